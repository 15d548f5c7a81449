package sequencer

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// foundedReplica returns the replica of a new strand, at index 1.
func foundedReplica(t *testing.T, pool *engine.Pool) *replica.Replica {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	strand, founder := ids.Strand{1}, ids.Device{1}
	disk, err := store.Open("/data", store.Options{FS: vfs.NewMem()})
	check(err)
	held, err := disk.Pages(strand)
	check(err)
	genesis := func(s programs.System) error {
		return roster.Genesis(s, roster.Founding{Name: "s", Device: founder, Seat: 1, Consent: make([]byte, 64)})
	}
	check(replica.Beginning{From: pages.Empty{}, Change: genesis, Councils: []*wire.Council{council.New(0, 0, founder)}, Seat: 1}.Install(t.Context(), pool, held))
	r, err := replica.Open(replica.Options{
		Strand: strand, Disk: disk, Pool: pool, Logger: slog.New(slog.DiscardHandler),
		KeepLog: func(*replica.State) (bool, uint64) { return false, 0 }, Unpin: func(uint64) {}, Changed: func() {},
	})
	check(err)
	t.Cleanup(func() { check(errors.Join(r.Close(), disk.Close())) })
	return r
}

// A leader that was paused may apply its successor's entry, in its own batch's place, before it is told to stop.
func TestABatchIsAnnouncedOnlyIfItsOwnTermFilledItsPlace(t *testing.T) {
	pool := engine.NewPool("")
	t.Cleanup(pool.Close)
	const ownTerm = 2
	now := func() (earliest, latest time.Time) { return time.Now(), time.Now() }
	for _, term := range []uint64{ownTerm, ownTerm + 1} {
		r, announced := foundedReplica(t, pool), false
		s := New(Options{Term: ownTerm, Replica: r, Pool: pool, Now: now, Send: func(ids.Device, link.Lane, *wire.Envelope) { announced = true }})
		b, index := &batch{verdicts: map[ids.Device]*wire.Verdicts{{2}: {}}}, r.State().Index+1
		s.flights.takeOff(b, true)
		s.flights.proposed(b, index)
		entries := []*raftpb.Entry{{Index: &index, Term: &term}}
		if err := errors.Join(r.Log().AppendCommitted(entries), r.Apply(entries)); err != nil {
			t.Fatal(err)
		}
		if s.Applied(); announced != (term == ownTerm) {
			t.Errorf("after an entry of term %d, announced = %v", term, announced)
		}
		s.Stop()
	}
}
