package transactions_test

import (
	"context"
	"database/sql"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAHandleFromSQLOpenKeepsOnlyItsLatestDoubts(t *testing.T) {
	n := testkit.NewNetwork(t)
	phone := n.Join("ben", "write")
	n.Is(phone.Node.Close(), nil)
	source := phone.Config.Dir + "?strand=market"
	db := must(sql.Open("strandline", source))
	var ids []string
	for patience := time.Millisecond; len(ids) < 110; {
		ctx, cancel := context.WithTimeout(n.Ctx, patience)
		_, err := db.ExecContext(ctx, "INSERT INTO notes(at) VALUES (1)")
		cancel()
		if e, _ := errors.AsType[*strandline.Error](err); errors.Is(err, strandline.ErrUnknownOutcome) && e.ID != "" {
			ids = append(ids, e.ID)
			continue
		}
		must(db.ExecContext(n.Ctx, "INSERT INTO notes(at) VALUES (1)"))
		if patience += patience / 4; err == nil {
			patience /= 2
		}
	}
	for listed := len(ids); listed > 100; db = must(sql.Open("strandline", source)) {
		must(db.ExecContext(n.Ctx, "INSERT INTO notes(at) VALUES (1)"))
		n.Is(db.Close(), nil)
		node := must(strandline.Open(phone.Config))
		s := must(node.Strand("market"))
		if listed = len(must(s.Outbox())); listed < 100 || must(s.Await(n.Ctx, ids[0])).State == strandline.Queued {
			t.Errorf("the outbox lists %d writes, or has lost the first one's outcome", listed)
		}
		n.Is(node.Close(), nil)
	}
	n.Is(db.Close(), nil)
}
