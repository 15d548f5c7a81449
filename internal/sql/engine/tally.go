package engine

import (
	"github.com/strandline/strandline/internal/sql/programs"
)

// Tally holds results that are kept together to the limit of one, as a one-shot program's are. The zero value is empty.
type Tally struct {
	bytes   int
	scratch []byte
}

// Add counts rows as they would be encoded, and fails once all that it has counted passes [MaxResult].
func (t *Tally) Add(rows [][]any) error {
	for _, row := range rows {
		for _, value := range row {
			t.scratch, _ = programs.AppendValue(t.scratch[:0], value) // it came from SQLite, so it has an encoding
			t.bytes += len(t.scratch)
		}
	}
	if t.bytes > programs.MaxResult {
		return programs.ErrTooLarge("the result of these statements together", programs.MaxResult, "run fewer at a time")
	}
	return nil
}
