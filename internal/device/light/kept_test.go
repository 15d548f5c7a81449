package light_test

import (
	"context"
	"encoding/binary"
	"testing"

	"github.com/strandline/strandline/internal/transactions/txn/live"
)

// firstCount returns the first that a kept live query shows, or nil if it has none.
func (w *world) firstCount(p *phone) (count any) {
	check(p.Live().Watch(w.ctx, sql("SELECT count(*) FROM paid"), "count", func(a live.Answer) bool {
		if a.Result != nil {
			count = a.Result.Rows[0][0]
		}
		return false
	}))
	return count
}

// keptCount is what a phone shows once it has restarted offline.
func (w *world) keptCount(p *phone) any {
	p = w.open(p.sleep())
	p.Suspend()
	return w.firstCount(p)
}

// A recovered history has far higher positions than the old one, to which an admin may go back.
func TestAKeptResultAtAHigherPositionIsNotTakenForNewer(t *testing.T) {
	w := startWorld(t)
	p := w.addPhone()
	w.firstCount(p)
	id, _ := p.Strand()
	records, key := p.sleep(), append([]byte{'q'}, id[:]...)
	record, batch := must(records.Get(key)), records.NewBatch()
	_, size := binary.Varint(record)
	batch.Set(key, append(binary.AppendVarint(nil, 1e15), record[size:]...))
	check(batch.Commit(true))

	p = w.open(records)
	must(p.Commit(w.ctx, "", pay("a", 1)))
	check(p.Live().Reach(w.ctx, must(p.Read(w.ctx, sql("SELECT * FROM paid"))).Position))
	if count := w.keptCount(p); count != int64(1) {
		t.Errorf("it keeps a count of %v", count)
	}
}

func TestKeptResultsThatCannotReachACommitsRowsAreDropped(t *testing.T) {
	w := startWorld(t)
	p := w.addPhone()
	w.firstCount(p)
	p = w.open(p.sleep())
	reply := must(p.Commit(w.ctx, "", pay("a", 1), sql("SELECT * FROM paid")))
	p.Suspend()
	ctx, cancel := context.WithCancel(w.ctx)
	cancel()
	check(p.Live().ReachOrDrop(ctx, reply.Position))
	if count := w.keptCount(p); count != nil {
		t.Errorf("it keeps a count of %v", count)
	}
}
