package load

import (
	"context"
	"testing"
)

// fixedRows answers every query alike.
type fixedRows struct {
	DB
	rows [][]any
}

func (f fixedRows) Query(context.Context, Statement) ([][]any, error) { return f.rows, nil }

func TestTheAuditOfMessagesFindsALostRowAndAFlippedBit(t *testing.T) {
	m := Messages{Seed: 1}
	var rows [][]any
	for _, insert := range m.Batch(0) {
		rows = append(rows, insert.Args[1:])
	}
	expect := func(rows [][]any, violations int) {
		t.Helper()
		if v, err := m.Audit(t.Context(), fixedRows{rows: rows}, 1); err != nil || v.Violations != violations {
			t.Errorf("the verdict is %+v, %v", v, err)
		}
	}
	expect(rows, 0)
	expect(rows[1:], 1)
	rows[9][0].([]byte)[999] ^= 1
	expect(rows, 1)
}
