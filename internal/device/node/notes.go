package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
)

// A voter keeps a note of each strand that an admin has deleted, with which it answers those who come later.
// See docs/formats/deletion.md.
const (
	// These are followed by the strand's id, and hold a [wire.Note] and its [wire.Remains].
	notePrefix, remainsPrefix = 'D', 'R'
	// The oldest notes give way beyond these, since anyone who may create strands on a host can leave some.
	maxNotes, maxNoteBytes = 10_000, 256 << 20
	// tellingLasts is how long a storage device that was away is sought. After that it must ask.
	tellingLasts = 90 * 24 * time.Hour
)

// notes is safe for concurrent use.
type notes struct {
	*Node
	// byStrand holds notes that are never changed. burying holds the ids for which bury runs.
	byStrand, burying sync.Map
	// writing is held while any is saved or dropped, and settling while remains are in memory.
	writing  sync.Mutex
	settling task.LongLock
}

func (n *notes) load() error {
	return n.device.Disk.Scan([]byte{notePrefix}, []byte{notePrefix + 1}, func(key, value []byte) bool {
		id, _ := ids.StrandFrom(key[1:])
		if note := new(wire.Note); wire.Unmarshal(value, note) == nil { // the other voters have theirs
			n.byStrand.Store(id, note)
		}
		return true
	})
}

func (n *notes) all() iter.Seq2[ids.Strand, *wire.Note] {
	return func(yield func(ids.Strand, *wire.Note) bool) {
		n.byStrand.Range(func(id, note any) bool { return yield(id.(ids.Strand), note.(*wire.Note)) })
	}
}

func (n *notes) of(id ids.Strand) *wire.Note {
	note, _ := n.byStrand.Load(id)
	found, _ := note.(*wire.Note)
	return found
}

// speakingFor returns a strand's note, unless the node holds a living strand of that id, or has outlived those voters: anyone can have a host store one under another's.
func (n *notes) speakingFor(id ids.Strand, held *strand.Strand) *wire.Note {
	if held == nil && n.slotOf(id) == nil || held != nil && held.Deleted() {
		if note := n.of(id); note != nil && !council.Outlived(n.savedMembership(id).GetOutlived()).Bars(n.device.Self, lastVoters(note)) {
			return note
		}
	}
	return nil
}

func lastVoters(note *wire.Note) *wire.Council {
	return note.GetCouncils()[len(note.GetCouncils())-1]
}

func (n *notes) start() {
	for id := range n.all() {
		n.announce(id)
		n.spawn(func() { n.tell(id) })
	}
}

// circleOf names the note's own circle, which outlasts the strand's.
func circleOf(id ids.Strand) ids.Strand {
	sum := sha256.Sum256(append([]byte("strandline note\x00"), id[:]...))
	return ids.Strand(sum[:len(id)])
}

// announce keeps the node where the strand's devices will look for it, if it has the note.
func (n *notes) announce(id ids.Strand) {
	if note := n.of(id); note != nil {
		untold := ids.DevicesFrom(note.GetUntold())
		n.device.Network.SetCircle(circleOf(id), link.Circle{Relays: note.GetRelays(), Peers: untold, Stores: untold, Storage: true})
		n.device.Network.Publish(discovery.LastResort(id), note.GetRelays(), wire.Marshal(new(wire.Whereabouts)))
	}
}

// bury is [strand.Device.Deleted]. A host then erases its copy as it does any that has removed it.
func (n *notes) bury(id ids.Strand) {
	if _, running := n.burying.LoadOrStore(id, true); running {
		return
	}
	n.spawn(func() {
		defer n.burying.Delete(id)
		for tries := 1; n.device.Awake(n.ctx) == nil && n.slotOf(id) != nil; tries++ {
			s, err := n.StrandByID(id)
			if err == nil && !s.Deleted() {
				err = s.Bury(n.ctx, func(note *wire.Note, remains *wire.Remains) error { return n.keep(id, note, remains) })
			}
			if err == nil || !task.Retry(n.ctx, tries, timing.FirstRetry, timing.OutageRetry) {
				return
			}
			n.device.Logger.Debug("a deleted strand is not yet given up", "cause", err)
		}
	})
}

func (n *notes) keep(id ids.Strand, note *wire.Note, remains *wire.Remains) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	encoded := wire.Marshal(remains)
	note.MadeMs, note.Bytes = n.device.Now().UnixMilli(), int64(len(encoded)+proto.Size(note))
	batch, dropped := n.device.Disk.NewBatch(), n.inTheWay(note)
	for _, old := range dropped {
		batch.Delete(hostKey(notePrefix, old[:]))
		batch.Delete(hostKey(remainsPrefix, old[:]))
	}
	batch.Set(hostKey(notePrefix, id[:]), wire.Marshal(note))
	batch.Set(hostKey(remainsPrefix, id[:]), encoded)
	if err := batch.Commit(true); err != nil {
		return err
	}
	for _, old := range dropped {
		n.byStrand.Delete(old)
		if n.device.Network.DropCircle(circleOf(old)); n.slotOf(old) == nil {
			n.device.Network.Publish(discovery.LastResort(old), nil, nil)
		}
	}
	n.byStrand.Store(id, note)
	n.announce(id)
	n.spawn(func() { n.tell(id) })
	return nil
}

// inTheWay returns the strands whose notes must go to make room for one more.
func (n *notes) inTheWay(next *wire.Note) []ids.Strand {
	kept := maps.Collect(n.all())
	newestFirst := slices.SortedFunc(maps.Keys(kept), func(a, b ids.Strand) int { return cmp.Compare(kept[b].GetMadeMs(), kept[a].GetMadeMs()) })
	total := next.GetBytes()
	for i, id := range newestFirst {
		if total += kept[id].GetBytes(); total > maxNoteBytes || i+1 == maxNotes {
			return newestFirst[i:]
		}
	}
	return nil
}

// tell calls the storage devices that may not have heard, ever more rarely. An idle strand would never ask.
func (n *notes) tell(id ids.Strand) {
	for began := time.Now(); len(n.of(id).GetUntold()) > 0 && n.device.Now().Sub(time.UnixMilli(n.of(id).GetMadeMs())) < tellingLasts; {
		if !task.Sleep(n.ctx, min(max(time.Since(began)/8, time.Second), timing.MaxRelayRest)) || n.device.Awake(n.ctx) != nil {
			return
		}
		for _, d := range ids.DevicesFrom(n.of(id).GetUntold()) {
			ctx, cancel := context.WithTimeout(n.ctx, timing.Answer)
			_, err := n.device.Call(ctx, d, link.Urgent, id, &wire.Call{Request: &wire.Call_Deletion{Deletion: new(wire.Council)}}, nil)
			if cancel(); err == nil || errors.Is(err, failure.CatchingUp) && n.device.Network.Level(d) >= level.Ledger { // it doesn't hold the strand
				n.noteTold(id, d)
			}
		}
	}
}

func (n *notes) noteTold(id ids.Strand, d ids.Device) {
	n.writing.Lock()
	defer n.writing.Unlock()
	if note := proto.CloneOf(n.of(id)); note != nil {
		note.Untold = slices.DeleteFunc(note.Untold, func(other []byte) bool { return bytes.Equal(other, d[:]) })
		_ = n.record(hostKey(notePrefix, id[:]), wire.Marshal(note)) // at worst it is told again after a restart
		n.byStrand.Store(id, note)
		n.announce(id)
	}
}

// answerProbe tells anyone, as a voter tells anyone its councils. An earlier release takes a majority of these for its removal.
func (n *notes) answerProbe(to ids.Device, id ids.Strand, note *wire.Note, e *wire.Envelope) {
	last := lastVoters(note)
	standing := &wire.Standing{
		ProbeSent: e.GetProbe().GetSent(), Term: last.GetEpoch() << council.EpochShift, Deletion: note.GetDeletion(),
		Councils: council.Page(council.Since(note.GetCouncils(), e.GetHistory(), e.GetProbe().GetNumber())),
	}
	if theirs := n.device.Network.Level(to); theirs != level.None && theirs < level.Ledger {
		standing.RemovedAt = math.MaxInt64
	}
	n.device.Send(to, link.Urgent, id, &wire.Envelope{History: council.History(last), Body: &wire.Envelope_Standing{Standing: standing}})
}

func isAboutDeletion(call *wire.Call) bool {
	return call.GetDeletion() != nil || call.GetSettle() != nil
}

// serve answers a call that isAboutDeletion. s is nil unless the strand is open.
func (n *notes) serve(ctx context.Context, from ids.Device, id ids.Strand, s *strand.Strand, call *wire.Call) (*wire.Reply, error) {
	switch note := n.speakingFor(id, s); {
	case note != nil && call.GetDeletion() != nil:
		own := council.SignDeletion(n.device.Key, id, note.GetCouncils(), n.savedMembership(id).GetOutlived(), call.GetDeletion())
		return &wire.Reply{Body: wire.Marshal(note.GetDeletion().With(own))}, nil
	case note != nil:
		return n.settle(ctx, from, id, call)
	case s == nil && n.slotOf(id) == nil:
		return nil, errNotHeld
	case s == nil || call.GetDeletion() == nil:
		return nil, strand.ErrNotDeleted
	}
	signed, err := s.SignDeletion(ctx, from, call.GetDeletion())
	if err != nil {
		return nil, err
	}
	return &wire.Reply{Body: wire.Marshal(signed)}, nil
}

func (n *notes) settle(ctx context.Context, from ids.Device, id ids.Strand, call *wire.Call) (*wire.Reply, error) {
	if len(call.GetSettle().GetTransactions()) > protocol.MaxWindow {
		return nil, failure.New(failure.TooLarge, "a message may have %d transactions", protocol.MaxWindow)
	} else if err := n.settling.LockUnless(ctx); err != nil {
		return nil, err
	}
	defer n.settling.Unlock()
	remains := new(wire.Remains)
	stored, err := n.device.Disk.Get(hostKey(remainsPrefix, id[:]))
	if err = cmp.Or(err, wire.Unmarshal(stored, remains)); err != nil || stored == nil {
		return nil, cmp.Or(err, errNotHeld)
	}
	return &wire.Reply{Body: wire.Marshal(sequencer.Settle(remains, from, call.GetSettle()))}, nil
}
