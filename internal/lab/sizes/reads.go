package sizes

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/load"
)

// query is a kind of read, which each interface makes so many times in a row.
type query struct {
	name  string
	inRow int
	draw  func(*rand.Rand) load.Statement
}

func (r *run) queries() []query {
	const largeRows = 20_000
	return []query{
		{"point", 200, func(random *rand.Rand) load.Statement {
			return strandline.SQL("SELECT payer, payee, amount FROM ledger WHERE id = ?", r.plain.oldPaymentID(random.Int64N(r.plain.payments)))
		}},
		{"history", 50, func(random *rand.Rand) load.Statement {
			return strandline.SQL("SELECT id, amount FROM ledger WHERE payer = ? AND at < (SELECT at FROM ledger WHERE rowid = ?) ORDER BY at DESC LIMIT 50",
				1+random.Int64N(40), -random.Int64N(r.plain.payments))
		}},
		{"large", 1, func(random *rand.Rand) load.Statement {
			return strandline.SQL("SELECT * FROM message WHERE id >= ? LIMIT ?", random.Int64N(max(r.plain.messages-largeRows, 1)), int64(largeRows))
		}},
		{"scan", 1, func(*rand.Rand) load.Statement { return strandline.SQL("SELECT count(*), sum(author) FROM message") }},
	}
}

// reader is one interface at one level.
type reader func(context.Context, load.Statement) ([][]any, error)

func (r *run) readers() (readers map[string]reader, closeAll func()) {
	readers = map[string]reader{
		"plain": func(_ context.Context, q load.Statement) ([][]any, error) { return r.plain.query(q.SQL, q.Args...) },
	}
	var handles []*sql.DB
	for level, options := range map[client.Level][]strandline.Option{
		client.Fresh: nil, client.Stale: {strandline.Stale()}, client.Remote: {strandline.Remote()},
	} {
		handle := r.embedded.DB(options...)
		handles = append(handles, handle)
		readers["go "+string(level)] = func(ctx context.Context, q load.Statement) ([][]any, error) {
			result, err := r.embedded.Query(ctx, q, options...)
			if err != nil {
				return nil, err
			}
			return result.Rows, nil
		}
		readers["sql "+string(level)] = func(ctx context.Context, q load.Statement) ([][]any, error) { return readHandle(ctx, handle, q) }
		readers["http "+string(level)] = load.HTTP{DB: r.device.Client().DB(r.bed.Strand(), level)}.Query
		readers["cli "+string(level)] = func(ctx context.Context, q load.Statement) ([][]any, error) { return r.command(ctx, level, inline(q)) }
	}
	return readers, func() {
		for _, handle := range handles {
			_ = handle.Close() // it owns nothing
		}
	}
}

func readHandle(ctx context.Context, db *sql.DB, q load.Statement) (table [][]any, err error) {
	rows, err := db.QueryContext(ctx, q.SQL, q.Args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	targets := make([]any, len(columns))
	for err == nil && rows.Next() {
		row := make([]any, len(columns))
		for i := range row {
			targets[i] = &row[i]
		}
		table, err = append(table, row), rows.Scan(targets...)
	}
	return table, errors.Join(err, rows.Err())
}

// inline writes a statement's arguments into its text. None of them has a quote.
func inline(s load.Statement) string {
	for _, arg := range s.Args {
		s.SQL = strings.Replace(s.SQL, "?", strings.ReplaceAll(fmt.Sprintf("%#v", arg), `"`, `'`), 1)
	}
	return s.SQL
}

// command gives a script to `strandline sql` on the device.
func (r *run) command(ctx context.Context, level client.Level, script string) ([][]any, error) {
	cmd := exec.CommandContext(ctx, r.env.Program, "sql", r.bed.Strand(), "--json", "--data", r.device.Data)
	if level != client.Fresh {
		cmd.Args = append(cmd.Args, "--"+string(level))
	}
	cmd.Stdin = strings.NewReader(script)
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	var result client.Result
	err = json.Unmarshal(output, &result)
	return result.Rows, err
}

// timeReads has the interfaces take turns, so that a busy machine slows them alike, and checks each answer against the plain file.
func (r *run) timeReads(ctx context.Context) error {
	readers, closeAll := r.readers()
	defer closeAll()
	random := r.env.Random(1)
	for _, q := range r.queries() {
		times := map[string]load.Durations{}
		for range r.Rounds {
			for _, name := range slices.Sorted(maps.Keys(readers)) {
				took, err := r.timeRead(ctx, q, name, readers[name], random)
				if err != nil {
					return fmt.Errorf("%s by %s: %w", q.name, name, err)
				}
				times[name] = append(times[name], took...)
			}
			if q.name == "point" {
				took, err := r.timeCommits(ctx, q.inRow)
				if times["go commit"] = append(times["go commit"], took...); err != nil {
					return err
				}
			}
		}
		r.ReadUs[q.name] = map[string]float64{}
		for name, took := range times {
			if slices.Sort(took); len(took) > 0 {
				r.ReadUs[q.name][name] = float64(took[len(took)/2]/100) / 10
			}
		}
		r.log.Printf("%s, in µs: %v", q.name, r.ReadUs[q.name])
	}
	return nil
}

func (r *run) timeRead(ctx context.Context, q query, name string, read reader, random *rand.Rand) (took load.Durations, err error) {
	if strings.HasPrefix(name, "cli") {
		q.inRow = min(q.inRow, 5)
	}
	if q.name == "scan" && !strings.HasPrefix(name, "go") && name != "plain" && name != "http fresh" {
		q.inRow = 0 // the others add nothing to seconds of SQL
	}
	asked, answers := make([]load.Statement, q.inRow), make([][][]any, q.inRow)
	for i := range asked {
		asked[i] = q.draw(random)
		began := time.Now()
		if answers[i], err = read(ctx, asked[i]); err != nil {
			return nil, err
		}
		took = append(took, time.Since(began))
	}
	for i, s := range asked {
		want, err := r.plain.query(s.SQL, s.Args...)
		if err != nil {
			return nil, err
		}
		if !slices.EqualFunc(answers[i], want, slices.Equal) {
			r.verdict.Violate("%s gave %d rows for %q that are not the plain file's %d", name, len(answers[i]), inline(s), len(want))
		}
	}
	return took, nil
}

// timeCommits makes the smallest commits there are, for a fresh read to be compared with.
func (r *run) timeCommits(ctx context.Context, count int) (took load.Durations, err error) {
	for range count {
		began := time.Now()
		if _, err := r.embedded.Exec(ctx, "UPDATE account SET credit = credit + 1 WHERE id = ?", load.FeeAccount); err != nil {
			return nil, err
		}
		took = append(took, time.Since(began))
	}
	return took, nil
}
