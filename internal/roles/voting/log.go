package voting

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/replication/replica"
)

// groupLog is a voter's [consensus.Log]. It raises the node's counter whenever a vote or an entry has become durable,
// and lets none be acknowledged under a disk id that has ended. To an only voter, a write is durable once a relay has its mark too.
type groupLog struct {
	*replica.Log
	voter *voter
}

var errDisowned = errors.New("this device's disk no longer answers for its seat")

func (l groupLog) Add(entries []*raftpb.Entry, term, vote, commit uint64) uint64 {
	if len(entries) > 0 {
		l.voter.appended.Store(true)
	}
	return uint64(l.Log.Add(entries, &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}))
}

func (l groupLog) Backlogged() bool { return l.voter.Device.Disk.Backlogged() }

func (l groupLog) Flush(mark uint64, within time.Duration, then *loop.Task) {
	v := l.voter
	v.syncer.Store(then)
	trip := v.nearestVoter()
	if trip > 0 {
		v.Device.Network.Loop().Wrote(v.ID, trip)
	}
	if within == 0 && v.sequencer.Load() == nil {
		within = v.shared.Syncs.space(v.ID, trip/syncsPerTrip)
	}
	v.shared.Syncs.await(store.LogMark(mark), within, then)
}

// nearestVoter returns the shortest round trip to another voter, or 0 if there is none.
func (v *voter) nearestVoter() (nearest time.Duration) {
	for i, d := range v.fellows().others {
		if trip := v.Device.Network.Delay(d); i == 0 || trip < nearest {
			nearest = trip
		}
	}
	return nearest
}

func (l groupLog) Durable() (uint64, error) {
	v, w := l.voter, l.voter.Device.Witness
	mark, err := v.Device.Disk.Durable() // first, so that a pause during the sync is noticed
	if !w.Alert() {
		v.Detach()
		w.AwaitAlert()
	}
	if w.Disk() != v.disk {
		return 0, errDisowned
	}
	w.Worked()
	durable := mark
	if relays := v.witnesses(); relays != nil && v.appended.Load() && err == nil {
		mark = w.Marked(relays, durable, v.syncer.Load())
	}
	v.unmarked.Store(mark < durable)
	if w.Disk() != v.disk { // the relay may have shown another copy's mark
		return 0, errDisowned
	}
	return uint64(mark), err
}

// Syncs asks for one sync at the end of a turn, for all the voters of a node, and tells each when its writes are durable.
type Syncs struct {
	disk    *store.Store
	flusher *loop.Task

	mu      sync.Mutex
	waiting []syncWaiter
	// within is the least patience among this turn's writes.
	within time.Duration
	spacing
}

type syncWaiter struct {
	mark store.LogMark
	then *loop.Task
}

const noWrites = time.Duration(math.MaxInt64)

// NewSyncs returns a node's Syncs.
func NewSyncs(l *loop.Loop, disk *store.Store) *Syncs {
	s := &Syncs{disk: disk, within: noWrites}
	s.flusher = l.NewFlush(s.flush)
	disk.OnDurable(s.release)
	return s
}

// space returns the time within which a follower's write should be durable.
func (s *Syncs) space(strand ids.Strand, gap time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if wait := s.wait(time.Now(), strand, gap); wait > 0 {
		return wait + s.disk.LogSyncTook()
	}
	return 0
}

func (s *Syncs) await(mark store.LogMark, within time.Duration, then *loop.Task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.within == noWrites {
		s.flusher.Kick()
	}
	s.waiting, s.within = append(s.waiting, syncWaiter{mark, then}), min(s.within, within)
}

func (s *Syncs) flush() {
	s.mu.Lock()
	within := s.within
	s.within = noWrites
	s.mu.Unlock()
	s.disk.FlushLogWithin(within)
	s.release() // another's sync may have covered a write before its waiter was listed
}

func (s *Syncs) release() {
	durable, err := s.disk.Durable()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = slices.DeleteFunc(s.waiting, func(w syncWaiter) bool {
		over := w.mark <= durable || err != nil
		if over {
			w.then.Kick()
		}
		return over
	})
}
