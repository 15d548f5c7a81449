package strandline_test

import (
	"database/sql"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestUpdateIgnoresWithQueuedAndScansNullableTimes(t *testing.T) {
	n := newNetwork(t)
	ada := n.join("ada", "write,schema")
	when := time.Date(2026, time.May, 4, 3, 2, 1, 0, time.UTC)
	var (
		old     sql.NullTime
		generic sql.Null[time.Time]
		absent  = sql.NullTime{Valid: true}
	)
	_, err := ada.Update(n.ctx, func(tx *strandline.Tx) error {
		if err := tx.QueryRow("SELECT ?1, ?1, NULL", when).Scan(&old, &generic, &absent); err != nil {
			return err
		}
		_, err := tx.Run(n.ctx, spend(1)[0])
		return err
	}, strandline.WithQueued())
	if err != nil || !old.Valid || !old.Time.Equal(when) || !generic.Valid || !generic.V.Equal(when) || absent.Valid {
		t.Fatalf("it scanned %v, %v and %v, and gave %v", old, generic, absent, err)
	}
	n.shows(ada, firstBalance, "[[99]]")
}
