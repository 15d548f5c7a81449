package pools_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestARepairAsksEveryHostAndCommitsNothingWhileAllRefuse(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin, leaving := w.found(1), w.hosts[0]
		for range 5 {
			must(w.addHost("", node.HostQuota{}).Evict(w.Context(), admin.id))
		}
		position := func() strandline.Position { return must(must(leaving.Strand("s0")).Status(w.Context())).Position }
		before := position()
		must(leaving.Drain(w.Context()))
		if time.Sleep(replaceAfter); position() != before {
			w.Errorf("the refusals took %d commits", position()-before)
		}
		if findings := fmt.Sprint(leaving.Doctor(w.Context())); !strings.Contains(findings, "none can take it") {
			w.Error("the doctor finds", findings)
		}
		p, _, _ := node.Unwrap(leaving.Node).Host().Tender().Pool()
		ranked := p.Next(must(node.Unwrap(leaving.Node).Strand("s0")).AsGuest(), [32]byte{}).Appoint
		last := w.hosts[slices.IndexFunc(w.hosts, func(m *machine) bool { return m.id == ranked[4].String() })]
		w.is(last.Unbar(admin.id), nil)
		w.within(3*replaceAfter, "the last host takes the strand", func() bool { return len(last.guests()) == 1 })
	})
}

func TestHandingAStrandOverAgainLeavesOutAHostWhoseRemovalHasBegun(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin, unwelcome := w.found(1), w.hosts[0]
		admin.start()
		must(must(node.Unwrap(admin.Node).Strand("s0")).Submit(w.Context(), strand.Request{Op: roster.Unseat(unwelcome.id)}))
		s := must(admin.Strand("s0"))
		w.is(s.SetPool(w.Context(), w.address), nil)
		time.Sleep(replaceAfter)
		if admin.pay(); slices.Contains(must(s.Status(w.Context())).Storage, unwelcome.id) {
			w.Error("the host is back")
		}
	})
}

// cramped is a disk that takes every write, and can say that it has less room than a node keeps in reserve.
type cramped struct {
	vfs.FS
	is *atomic.Bool
}

func (c cramped) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if c.is.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 40 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

func TestAPoolReplacesAHostThatIsDownToItsReserve(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(1)
		full, isFull := w.holders("s0")[0], new(atomic.Bool)
		full.stop()
		full.config.FS = cramped{full.config.FS, isFull}
		full.start()
		time.Sleep(10 * time.Second)
		isFull.Store(true)
		w.hosts = slices.DeleteFunc(w.hosts, func(m *machine) bool { return m == full })
		w.within(3*replaceAfter, "the host is replaced", w.whole)
	})
}

func TestAnEmptiedHostDeletesTheStrandsThatHaveReplacedIt(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(1)
		emptied, blank := w.holders("s0")[0], vfs.NewMem()
		time.Sleep(replaceAfter) // it files its tickets
		emptied.stop()
		w.is(blank.MkdirAll("/data", 0o700), nil)
		w.is(vfs.CopyAcrossFS(emptied.config.FS, "/data/device.key", blank, "/data/device.key"), nil)
		emptied.config.FS = blank
		w.within(3*replaceAfter, "the host is replaced", w.whole)
		emptied.start()
		if time.Sleep(replaceAfter); len(emptied.guests()) > 0 {
			w.Error("the strand takes one of its places")
		}
	})
}

func TestACreateThatIsInterruptedStillHandsItsStrandToThePool(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		app, o := w.newMachine(nil), strandline.CreateOptions{Pool: w.address, Hosts: []string{w.hosts[0].HostAddress()}}
		ctx, interrupt := context.WithCancel(w.Context())
		go func() {
			defer interrupt()
			for ctx.Err() == nil && errOf(app.Strand("s0")) != nil {
				time.Sleep(time.Millisecond)
			}
		}()
		w.is(errOf(app.Create(ctx, "s0", o)), strandline.ErrUnknownOutcome)
		w.strands = []string{"s0"}
		w.within(replaceAfter, "the strand has three hosts", w.whole)
	})
}
