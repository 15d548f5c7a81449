package api_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func TestASpentKeyNamesItsCommitOverHTTP(t *testing.T) {
	t.Parallel()
	var ahead atomic.Int64
	d, ctx := startDeviceWith(t, strandline.Config{Dir: t.TempDir(), Now: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }}), t.Context()
	must(d.Create(ctx, "bank", strandline.CreateOptions{}))
	bank, db, pay := d.Strand("bank"), d.DB("bank", client.Fresh), client.Transaction{SQL: debit, Key: "rent"}
	must(bank.Run(ctx, client.Transaction{SQL: bankSchema}))
	first := must(bank.Run(ctx, pay)).Position
	ahead.Store(int64(32 * 24 * time.Hour))

	_, err := bank.Run(ctx, pay)
	wantCode(t, err, failure.Spent)
	equal(t, failure.From(err).CommittedAt, first)
	queued := must(bank.Await(ctx, must(bank.Queue(ctx, pay))))
	equal(t, []any{queued.State, queued.CommittedAt}, []any{strandline.Spent, first})
	_, err = db.Batch(ctx, "rent", client.SQL(debit))
	if wantCode(t, err, failure.Spent); !strings.Contains(err.Error(), fmt.Sprint("position ", first)) {
		t.Error("a libSQL client is told", err)
	}
	for _, texts := range [][]string{{debit, debit}, {"BEGIN", debit, "COMMIT"}} {
		if got, _ := runBatch(t, db, "rent", loose(texts...)); !strings.Contains(got, "spent") {
			t.Errorf("%v gave %s", texts, got)
		}
	}
	d.wantBalances(t, 90, 100)

	must(bank.ForgetKeys(ctx))
	must(bank.Run(ctx, pay))
	d.wantBalances(t, 80, 100)
}
