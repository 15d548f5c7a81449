package light_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/disk/kv"
)

// failing is records that store no batch while they fail, and can't say so for certain.
type failing struct {
	kv.Store
	fails atomic.Bool
}

type failingBatch struct {
	kv.Batch
	fails *atomic.Bool
}

func (f *failing) NewBatch() kv.Batch { return failingBatch{f.Store.NewBatch(), &f.fails} }

func (b failingBatch) Commit(sync bool) error {
	if b.fails.Load() {
		return kv.ErrUnfinished
	}
	return b.Batch.Commit(sync)
}

func TestAWriteThatWasNeverStoredDoesNotGetTheVerdictOfTheNext(t *testing.T) {
	w := startWorld(t)
	p := &phone{records: w.addPhone().sleep()}
	c, records := p.config(), &failing{Store: p.records}
	c.Records = records
	p.Device = must(light.Open(w.ctx, c))
	check(w.verdict(p, w.queue(p, pay("before", 1))))
	records.fails.Store(true)
	_, doubt := p.Queue(w.ctx, "", time.Time{}, pay("never", 1))
	w.wantCode(doubt, failure.UnknownOutcome)
	records.fails.Store(false)
	check(w.verdict(p, w.queue(p, pay("after", 1))))

	p = w.open(p.sleep())
	w.wantCode(w.verdict(p, failure.From(doubt).ID), failure.Rejected)
	w.wantPaid("before", "after")
}
