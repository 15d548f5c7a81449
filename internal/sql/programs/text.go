package programs

import (
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
)

// CheckText refuses a query's rows to a caller whose strings can't hold text that isn't UTF-8, as SQLite's can.
// A write's rows are never checked, since it has taken effect: such a caller gets the text's bytes.
func CheckText(rows [][]any) error {
	for i, row := range rows {
		for j, value := range row {
			if text, ok := value.(string); ok && !utf8.ValidString(text) {
				return failure.New(failure.Invalid, "row %d, column %d of the result is text that is not UTF-8, which would be altered: "+
					"select it with CAST(… AS BLOB)", i+1, j+1)
			}
		}
	}
	return nil
}
