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

// slot holds a strand, which is opened when first needed.
type slot struct {
	id         ids.Strand
	membership *wire.Membership // as it was when the strand was last not open
	inbox      inbox
	// provisional says that the name is a link's, and that the call which brought that has yet to return. Node.naming guards it.
	provisional bool

	strand  atomic.Pointer[strand.Strand]
	opening task.LongLock
	// dormant is nil unless the strand has been folded. It changes under opening.
	dormant atomic.Pointer[strand.Dormant]
	// closingSince is set while the strand is being closed, and then erased or opened again.
	closingSince atomic.Pointer[time.Time]
	// These are guarded by opening.
	err      error
	failedAt time.Time
	closed   bool

	// failing is set from a panic until the strand has been closed.
	retrying, failing atomic.Bool
}

func newSlot(id ids.Strand, m *wire.Membership) *slot {
	return &slot{id: id, membership: m, opening: task.NewLongLock()}
}

// heldStrand is a slot, with the latest membership.
type heldStrand struct {
	*slot
	membership *wire.Membership
}

// voters asks an open strand, whose membership is saved only some time after they change.
func (s heldStrand) voters() []ids.Device {
	if open := s.strand.Load(); open != nil {
		return open.Voters()
	}
	return council.Devices(s.membership.GetCouncil())
}

// heldStrands lists all strands by name. Unlike [Node.Strands] it opens none, and keeps none from being folded.
func (n *Node) heldStrands() (held []heldStrand) {
	for _, slot := range n.allSlots() {
		open := slot.strand.Load()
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
	if s.strand.Load() == nil && s.dormant.Load() == nil {
		_, err = n.open(s)
	}
	return err
}

// open returns a slot's strand. A failure, such as a lack of file descriptors, lasts only until a later call succeeds.
func (n *Node) open(s *slot) (*strand.Strand, error) {
	if open := s.strand.Load(); open != nil && open.Use() {
		return open, nil
	}
	n.device.Network.Loop().Detach(s.id)
	if err := n.lockToOpen(s); err != nil {
		return nil, err
	}
	defer s.opening.Unlock()
	defer s.closingSince.Store(nil)
	switch open := s.strand.Load(); {
	case open != nil:
		open.Use()
		return open, nil
	case s.closed:
		return nil, strand.ErrClosed
	case s.err != nil && time.Since(s.failedAt) < reopenAfter:
		return nil, s.err
	}
	var open *strand.Strand
	var err error
	dormant, folded := s.takeDormant()
	if !folded {
		err = n.finishErasure(s.id)
	}
	if err == nil {
		// An entry that made the strand panic is replayed here.
		err = task.Guard(func() (err error) {
			open, err = strand.Open(n.device, s.id, s.membership, dormant, func() { n.spawn(func() { n.readmit(s) }) })
			return err
		})
	}
	if err != nil {
		s.err, s.failedAt = err, time.Now()
		n.loggerFor(err).Error("a strand could not be opened, and will be tried again", "strand", s.membership.GetName(), "error", err)
		n.keepOpening(s)
		return nil, err
	}
	n.device.Disk.Own()
	s.strand.Store(open)
	n.folder.Kick()
	open.Reconsider() // news of the disk may have come while it was opening
	if !folded {
		collector.StrandOpened()
		open.Start()
	}
	return open, nil
}

// keepOpening tries again in the background, since no call or message may come for a strand that has writes to send.
func (n *Node) keepOpening(s *slot) {
	if s.retrying.Swap(true) {
		return
	}
	n.spawn(func() {
		defer s.retrying.Store(false)
		for tries := 1; task.Sleep(n.ctx, task.Backoff(tries, reopenAfter, timing.OutageRetry)) && n.slotOf(s.id) == s; tries++ {
			if _, err := n.open(s); err == nil {
				return
			}
		}
	})
}

// lockToOpen takes s.opening, unless the disk is holding up the strand's closing. Whatever lists the strands would wait too.
func (n *Node) lockToOpen(s *slot) error {
	for locked := s.opening.TryLock(); !locked; locked = s.opening.LockWithin(timing.FirstRetry) {
		if since := s.closingSince.Load(); since != nil {
			if took := time.Since(*since); min(took, n.device.Disk.Stalled()) > time.Second || took > timing.Patience {
				return errClosing
			}
		}
	}
	return nil
}

var errClosing = failure.New(failure.Overloaded, "the strand is being deleted or reopened, and this device's disk is full or slow; try again")

// closeSlot closes a slot's strand, and calls meanwhile before anything can open it again.
func (n *Node) closeSlot(s *slot, meanwhile func() error) error {
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.closed { // the node is closing it
		return strand.ErrClosed
	}
	s.closingSince.Store(new(time.Now()))
	s.dormant.Store(nil)
	if open := s.strand.Swap(nil); open != nil {
		_ = open.Close() // the log makes up for its last checkpoint
		n.mu.Lock()
		s.membership = proto.CloneOf(open.Membership())
		n.mu.Unlock()
	}
	return meanwhile()
}

// shut keeps a slot from opening, and returns its strand if it already has.
func (s *slot) shut() *strand.Strand {
	s.opening.Lock()
	defer s.opening.Unlock()
	s.closed = true
	return s.strand.Load()
}

// reconsider tells the strands that have been opened that there is news of the node's disk.
func (n *Node) reconsider() {
	n.spawn(func() {
		slots := n.allSlots()
		for _, slot := range slots {
			if s := slot.strand.Load(); s != nil && s.Use() {
				s.Reconsider()
			}
		}
		for _, slot := range slots {
			if s := slot.strand.Load(); (s != nil && !s.Use() || slot.dormant.Load() != nil) && task.Sleep(n.ctx, sweepPause) {
				_, _ = n.open(slot) // which has it reconsider, or logs a failure
			}
		}
	})
}

// Unopened is a strand that [Node.Strands] leaves out because of a fault.
type Unopened struct {
	ID   ids.Strand
	Name string
	// Creator is as in [Node.Creator].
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
			unopened = append(unopened, Unopened{slot.id, name, n.recordedCreator(slot.id), n.device.Disk.PageFileBytes(slot.id), err})
		}
	}
	return unopened
}
