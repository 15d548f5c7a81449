package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// showResult prints a transaction's rows, if it has any to give, and then its place in the strand's order.
func (a *app) showResult(r client.Result, committed bool) error {
	r.Columns = list(r.Columns)
	return a.answer(r, func() error {
		where := describeStamp(r.Stamp)
		if committed {
			where = "committed at " + where
		}
		return showRows(a.stdout, r.Columns, r.Rows, r.RowsAffected, where)
	})
}

// showRows prints a table, and under it a count and where the rows stand.
func showRows(w io.Writer, columns []string, rows [][]any, changed int64, where string) error {
	if len(columns) == 0 {
		return say(w, "(%s%s)", when(changed > 0, screen.Count(changed, "row")+" changed, "), where)
	}
	table := screen.Table{Header: columns, Right: make([]bool, len(columns))}
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, value := range row {
			var numeric bool
			cells[i], numeric = spell(value)
			table.Right[i] = table.Right[i] || numeric
		}
		table.Add(cells...)
	}
	if err := table.Write(w); err != nil {
		return err
	}
	return say(w, "(%s, %s)", screen.Count(len(rows), "row"), where)
}

func spell(value any) (text string, numeric bool) {
	switch v := value.(type) {
	case nil:
		return "NULL", false
	case string:
		return v, false
	case []byte:
		return fmt.Sprintf("x'%x'", v), false
	case float64:
		return string(hrana.AppendFloat(nil, v)), true
	default:
		return fmt.Sprint(v), true
	}
}

func describeStamp(s strandline.Stamp) string {
	return fmt.Sprint("position ", s.Position) + when(s.Stale, ", stale") + when(s.Queued > 0, ", with "+screen.Count(s.Queued, "queued write")) +
		when(s.LacksOwnWrites, ", perhaps without your latest writes")
}

// explainScript adds to an error what the script shows of the statement that failed.
func explainScript(err error, script string, statements []string) error {
	number := failure.From(err).Statement
	if number < 1 || number > len(statements) {
		return err
	}
	if kind := sqltext.Classify(statements[number-1]); kind.IsBegin() || kind == sqltext.Commit || kind == sqltext.Rollback {
		err = withHint(err, "The whole text is one transaction. Each BEGIN in it needs its COMMIT or ROLLBACK.")
	}
	if _, starts := sqltext.Cut(script); len(statements) > 1 {
		return fmt.Errorf("line %d: %w", 1+strings.Count(script[:starts[number-1]], "\n"), err)
	}
	return err
}
