package voting

import (
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/witness"
)

// A frame leaves once it has frameBytes, so that one lost packet holds up few strands. A larger message goes by itself.
const frameBytes = 4 << 10

// waitingFrames is how many bytes may wait in a lane before that counts as a queue. On a busy node, the last turn's frames are
// often still waiting for the network's writer.
const waitingFrames = 4 * frameBytes

// Frames gathers what a node's voters send to each peer during a turn, and sends it as one frame in each lane.
//
// The restart rule sees no difference. The receiver checks each part against the frame's stamp, which is of the disk
// under which the part was posted, and is taken later, so that its count is no lower.
type Frames struct {
	network link.Network
	witness *witness.Witness
	flusher *loop.Task

	// mu is held while a frame is given to the network, which keeps them in order.
	mu sync.Mutex
	// open has a frame for each peer and lane that this turn has used. Those beyond its length keep their buffers.
	open []frame
	// alone has the peers whose Steady lane may still hold a message that went by itself.
	alone map[ids.Device]bool
}

type frame struct {
	to   ids.Device
	lane link.Lane
	// backlogged says that a queue has built up in the lane, or that a frame could overtake a message there. The frame then stays empty.
	backlogged bool
	// disk is the one under which all the parts were posted.
	disk uint64
	// hurried says that somebody waits for one of the parts, and due that one of them can't wait for another frame.
	hurried, due bool
	count        int
	parts        []byte
}

// NewFrames returns a node's Frames.
func NewFrames(network link.Network, w *witness.Witness) *Frames {
	f := &Frames{network: network, witness: w, alone: map[ids.Device]bool{}}
	f.flusher = network.Loop().NewFlush(f.flush)
	return f
}

// poster is whom a part speaks for.
type poster struct {
	strand                     ids.Strand
	history, disk, incarnation uint64
}

// add reports whether a frame has taken a message. If not, the caller may send it without overtaking any, and then calls sentAlone.
func (f *Frames) add(by poster, out consensus.Message) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	open := f.frameFor(out.To, out.Lane)
	fits := out.Deadline.IsZero() && len(out.Peer.GetRaft()) < frameBytes && out.Peer.FitsFrame()
	if !fits || open.disk != by.disk || len(open.parts) >= frameBytes || open.count == wire.MaxFrameParts {
		f.send(open)
	}
	// Where a queue has built up, the network shares the lane among the strands, for which it needs their messages apart.
	if !fits || open.backlogged {
		return false
	}
	open.parts = wire.AppendPart(open.parts, by.strand, by.history, by.incarnation, out.Peer)
	open.disk, open.count, open.hurried, open.due = by.disk, open.count+1, open.hurried || !out.Unhurried, open.due || !out.MayWait
	return true
}

// sentAlone keeps a strand's next message from overtaking, in a frame, one that the network has just been given.
// It can't be done sooner: while that was encoded, another turn may have begun and found the lane empty.
func (f *Frames) sentAlone(to ids.Device, lane link.Lane) {
	if lane != link.Steady { // no other keeps an order
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	open := f.frameFor(to, lane)
	f.send(open)
	open.backlogged, f.alone[to] = true, true
}

func (f *Frames) frameFor(to ids.Device, lane link.Lane) *frame {
	for i := range f.open {
		if f.open[i].lane == lane && f.open[i].to == to {
			return &f.open[i]
		}
	}
	unsent := f.network.Unsent(to, lane)
	if unsent == 0 && lane == link.Steady {
		delete(f.alone, to)
	}
	next := frame{to: to, lane: lane, backlogged: unsent > waitingFrames || lane == link.Steady && f.alone[to]}
	if n := len(f.open); n < cap(f.open) {
		next.parts = f.open[:n+1][n].parts
	}
	f.open = append(f.open, next)
	f.flusher.Kick()
	return &f.open[len(f.open)-1]
}

func (f *Frames) flush() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.open {
		f.send(&f.open[i])
	}
	f.open = f.open[:0]
}

func (f *Frames) send(open *frame) {
	if open.count == 0 {
		return
	}
	if stamp := f.witness.Stamp(); stamp.GetDisk() == open.disk {
		f.network.Send(open.to, link.Message{
			Lane: open.lane, Data: wire.MarshalFrame(stamp, open.parts), Stems: wire.FrameStems, Flow: link.AheadFlow,
			Unhurried: !open.hurried, MayWait: !open.due,
		})
	}
	open.parts, open.count, open.hurried, open.due = open.parts[:0], 0, false, false
}
