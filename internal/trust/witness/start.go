package witness

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
)

// Nothing on a disk can show that it was not rolled back or cloned. So every start begins a new incarnation, in which
// each seat must be confirmed again (see package voting), unless the slate proves that the disk is as the last run left it:
//
//  1. The start resumes if the disk has the slate's token and at least its count, or has the token that it announced.
//  2. It announces a fresh token on the slate.
//  3. It saves that token on the disk. If it doesn't resume, the same batch saves the new incarnation.
//  4. It puts the token and the count on the slate. Only then may it vote, acknowledge or answer a roll call.
//
// From then on the slate gets the count after each sync, before anybody hears of that sync. The count is a pair, of
// batches and of bytes logged, and a disk has it only if it has both.
//
// So a disk that resumes holds all that its incarnation has ever told anyone. One token is only ever written by one run,
// and that run's counts only rise, so a token and a count name one state of the disk. A run that died before step 4 has
// told nobody anything. Each step is needed:
//
//   - If it spoke before step 4, a start could acknowledge a batch whose count a kill had kept from the slate, and a snapshot
//     from before that batch would pass.
//   - Without a fresh token, a disk could go back by that one batch, resume, and write another. Both would then pass.
//   - Without the one batch, a kill could leave an old disk with a good token and its old incarnation.
//
// The slate knows nothing of what a copy has done on another machine. The claims that the other voters save cover that.

// startKey holds the node's wire.Start.
var startKey = []byte{'w', 's'}

// start is how this run began.
type start struct {
	incarnation uint64
	trusted     bool
	// settled says that step 4 is over. It is set under mu.
	settled atomic.Bool

	mu sync.Mutex
	// slate is nil if the machine has none. It has note from step 4 on, and until then what step 2 wrote.
	slate Slate
	note  Note
}

// Incarnation names an unbroken line of runs, each of which is known to have found the disk as the one before left it.
func (w *Witness) Incarnation() uint64 { return w.start.incarnation }

// Run is different for each start of the node.
func (w *Witness) Run() uint64 { return w.run }

// Trusted reports whether the operator has said that the disk never goes back.
func (w *Witness) Trusted() bool { return w.start.trusted }

// Settled reports whether the node may speak for its disk. Only a disk that takes no writes at the start delays that.
func (w *Witness) Settled() bool { return w.start.settled.Load() }

// announce is steps 1 and 2. A trusted disk resumes without proof, but not against it.
func (w *Witness) announce(slate Slate, trusted bool) error {
	last := new(wire.Start)
	if err := w.load(startKey, last); err != nil {
		return err
	}
	found := Note{Token: last.GetToken(), Folder: w.disk.DiskID(), Synced: w.disk.Synced()}
	w.sealing.load(last.GetSealing(), trusted)
	w.start.slate, w.start.note = slate, Note{Token: w.run, Folder: found.Folder, Synced: found.Synced}
	w.start.incarnation, w.start.trusted = ids.Nonce(), trusted
	if trusted {
		w.start.incarnation = last.GetIncarnation()
	}
	if slate == nil {
		return nil
	}
	note, err := slate.Read()
	if err != nil {
		return fmt.Errorf("read the machine's memory: %w", err)
	}
	if note.proves(found) {
		// Only step 4 may raise the count, since what the disk shows beyond it may never have been synced.
		w.start.incarnation, note = last.GetIncarnation(), Note{Token: found.Token, Folder: found.Folder, Synced: found.Synced.Within(note.Synced)}
		// A kill is then no more than a pause. But trust may have let the last run resume unproved, and then it must have heard its relays.
		w.marks.needless = w.marks.needless || !trusted || w.lineage().GetMarker() == last.GetToken()
	} else {
		note.Token = 0 // if a full disk delays step 3, other batches may raise the count under the old token
	}
	if !found.Synced.Covers(note.Synced) && w.disk.ChangeSince(note.Folder) <= store.Touched {
		w.endFor(evidence{witness: "this machine's memory"}) // the note keeps the evidence until step 3 has saved this
	}
	note.Next = w.run
	w.disk.AfterSync(w.start.synced)
	return slate.Write(note)
}

// proves reports whether a disk is as the last run to have the slate left it.
func (n Note) proves(disk Note) bool {
	return disk.Token != 0 && (disk.Token == n.Next || (disk.Token == n.Token && disk.Synced.Covers(n.Synced)))
}

// startBatch is for step 3.
func (w *Witness) startBatch() *store.Batch {
	batch := w.disk.NewBatch()
	batch.Set(startKey, wire.Marshal(&wire.Start{Token: w.run, Incarnation: w.start.incarnation, Sealing: w.sealing.record()}))
	w.PutDisk(batch)
	return batch
}

// settle is step 4.
func (w *Witness) settle() error {
	s := &w.start
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slate != nil {
		if err := s.slate.Write(s.note); err != nil {
			return err
		}
	}
	s.settled.Store(true)
	return nil
}

// name replaces the token on the slate.
func (s *start) name(token uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.note.Token = token; s.slate == nil {
		return nil
	}
	return s.slate.Write(s.note)
}

// synced follows each sync of the disk.
func (s *start) synced(count store.Progress) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.note.Synced = s.note.Synced.With(count)
	if !s.settled.Load() {
		return nil
	}
	return s.slate.Write(s.note)
}
