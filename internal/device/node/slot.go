package node

import (
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/collector"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
)

// reopenAfter is how long a strand that could not be opened stays closed.
const reopenAfter = time.Second

// slot is the one owner of a strand, which is opened when first needed.
type slot struct {
	id         ids.Strand
	membership *wire.Membership // as it was when the strand was last not open
	inbox      inbox
	// provisional says that the name is a link's, and that the call which brought that has yet to return. Node.naming guards it.
	provisional bool

	life atomic.Pointer[life]
	// moving is held to change the life, and for as long as that is opening or closing.
	moving task.LongLock
}

func newSlot(id ids.Strand, m *wire.Membership) *slot {
	s := &slot{id: id, membership: m, moving: task.NewLongLock()}
	s.life.Store(&life{phase: phaseClosed})
	return s
}

// become is the only way for a life to change. The caller holds s.moving.
func (s *slot) become(next life) {
	if err := s.life.Load().check(&next); err != nil {
		panic(err)
	}
	s.life.Store(&next)
}

// live returns the strand if it is open, and doesn't keep it from being folded.
func (s *slot) live() *strand.Strand { return s.life.Load().strand }

// facts is [life.facts].
func (s *slot) facts() strand.Facts { return s.life.Load().facts() }

// heldStrand is a slot, with the latest membership.
type heldStrand struct {
	*slot
	membership *wire.Membership
}

// voters asks an open strand, whose membership is saved only some time after they change.
func (s heldStrand) voters() []ids.Device {
	if open := s.live(); open != nil {
		return open.Voters()
	}
	return council.Devices(s.membership.GetCouncil())
}

// heldStrands lists all strands by name. Unlike [Node.Strands] it opens none, and keeps none from being folded.
func (n *Node) heldStrands() (held []heldStrand) {
	for _, slot := range n.allSlots() {
		open := slot.live()
		n.mu.RLock()
		m := slot.membership
		n.mu.RUnlock()
		if open != nil {
			m = open.Membership()
		}
		held = append(held, heldStrand{slot, m})
	}
	return held
}

// failureToOpen tries to open a strand, unless that is open or dormant.
func (n *Node) failureToOpen(s *slot) (err error) {
	if !s.life.Load().isLoaded() {
		_, err = n.open(s)
	}
	return err
}

// open returns a slot's strand. A failure, such as a lack of file descriptors, lasts only until a later call succeeds.
func (n *Node) open(s *slot) (*strand.Strand, error) {
	if open := s.live(); open != nil && open.Use() {
		return open, nil
	}
	n.device.Network.Loop().Detach(s.id)
	if err := n.lockToOpen(s); err != nil {
		return nil, err
	}
	defer s.moving.Unlock()
	was := s.life.Load()
	switch {
	case was.strand != nil:
		was.strand.Use()
		return was.strand, nil
	case was.phase == phaseEnded:
		return nil, strand.ErrClosed
	case was.phase == phaseFailed && time.Since(was.failedAt) < reopenAfter:
		return nil, was.cause
	}
	s.become(life{phase: phaseOpening, summary: was.summary, closingSince: was.closingSince, failingSince: was.failingSince})
	var open *strand.Strand
	err := task.Guard(func() (err error) { // an entry that made the strand panic is replayed here
		open, err = n.load(s, was.dormant)
		return err
	})
	if err != nil {
		n.loggerFor(err).Error("a strand could not be opened, and will be tried again", "strand", s.membership.GetName(), "error", err)
		n.fail(s, err)
		return nil, err
	}
	n.device.Disk.Own()
	s.become(life{phase: phaseOpen, strand: open})
	n.folder.Kick()
	open.Reconsider() // news of the disk may have come while it was opening
	if was.dormant == nil {
		collector.StrandOpened()
		open.Start()
	}
	return open, nil
}

func (n *Node) load(s *slot, dormant *strand.Dormant) (*strand.Strand, error) {
	if dormant == nil {
		if err := n.finishErasure(s.id); err != nil {
			return nil, err
		}
		dormant = new(strand.Dormant)
	}
	return strand.Open(n.device, s.id, s.membership, *dormant, func() { n.spawn(func() { n.readmit(s) }) })
}

// fail has a strand tried again in the background, since no call or message may come for one that has writes to send.
// The caller holds s.moving.
func (n *Node) fail(s *slot, cause error) {
	was := s.life.Load()
	now := was.failed(cause)
	if s.become(now); !was.failingSince.IsZero() {
		return
	}
	n.spawn(func() {
		stillFails := func() bool { return s.life.Load().failingSince.Equal(now.failingSince) }
		for tries := 1; stillFails() && task.Retry(n.ctx, tries, reopenAfter, timing.OutageRetry); tries++ {
			_, _ = n.open(s) // which logs a failure
		}
	})
}

// lockToOpen takes s.moving, unless the disk is holding up the strand's closing. Whatever lists the strands would wait too.
func (n *Node) lockToOpen(s *slot) error {
	for locked := s.moving.TryLock(); !locked; locked = s.moving.LockWithin(timing.FirstRetry) {
		if since := s.life.Load().closingSince; !since.IsZero() {
			if took := time.Since(since); min(took, n.device.Disk.Stalled()) > time.Second || took > timing.Patience {
				return errClosing
			}
		}
	}
	return nil
}

var errClosing = failure.New(failure.Overloaded, "the strand is being deleted or reopened, and this device's disk is full or slow; try again")

// closeSlot closes a slot's strand, and calls meanwhile before anything can open it again. That may end it, or have it fail.
func (n *Node) closeSlot(s *slot, meanwhile func() error) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	was := s.life.Load()
	if was.phase == phaseEnded {
		return strand.ErrClosed
	}
	closing := life{phase: phaseClosing, closingSince: time.Now(), failingSince: was.failingSince}
	if s.become(closing); was.strand != nil {
		_ = was.strand.Close() // the log makes up for its last checkpoint
		n.mu.Lock()
		s.membership = proto.CloneOf(was.strand.Membership())
		n.mu.Unlock()
	}
	defer func() {
		if closing.phase = phaseClosed; s.life.Load().phase == phaseClosing {
			s.become(closing)
		}
	}()
	return meanwhile()
}

// shut keeps a slot from opening, and returns its strand if it already has.
func (s *slot) shut() *strand.Strand {
	s.moving.Lock()
	defer s.moving.Unlock()
	if was := s.life.Load(); was.phase != phaseEnded {
		s.become(life{phase: phaseEnded, strand: was.strand, summary: was.summary})
	}
	return s.live()
}

// reconsider tells the strands that have been opened that there is news of the node's disk.
func (n *Node) reconsider() {
	n.spawn(func() {
		var folded []*slot
		for _, slot := range n.allSlots() {
			if l := slot.life.Load(); l.strand != nil && l.strand.Use() {
				l.strand.Reconsider()
			} else if l.isLoaded() {
				folded = append(folded, slot)
			}
		}
		for _, slot := range folded {
			if task.Sleep(n.ctx, sweepPause) {
				_, _ = n.open(slot) // which has it reconsider, or logs a failure
			}
		}
	})
}

// Unopened is a strand that [Node.Strands] leaves out because of a fault.
type Unopened struct {
	ID   ids.Strand
	Name string
	// Creator is as in [Host.Creator].
	Creator ids.Device
	// Bytes is the disk that its pages take.
	Bytes int64
	Cause error
}

// Err says which strand it is, and has the code of the cause.
func (u Unopened) Err() error {
	return fmt.Errorf("the strand %q can't be opened: %w", u.Name, u.Cause)
}

// Unopened tries to open every strand, and returns those that it can't. Call it before [Node.Strands], or one that opens in between is in neither.
func (n *Node) Unopened() (unopened []Unopened) {
	for _, slot := range n.allSlots() {
		if err := n.failureToOpen(slot); err != nil && err != strand.ErrClosed && err != errClosing { //nolint:errorlint // failures with one code would match
			n.mu.RLock()
			name := slot.membership.GetName()
			n.mu.RUnlock()
			unopened = append(unopened, Unopened{slot.id, name, n.host.recordedCreator(slot.id), n.device.Disk.PageFileBytes(slot.id), err})
		}
	}
	return unopened
}
