package voting

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/witness"
)

// unfairLane lets frames overtake all else that waits, as a real one may.
type unfairLane struct {
	link.Network
	turns *loop.Loop

	mu            sync.Mutex
	frames, alone [][]byte
}

func (l *unfairLane) Loop() *loop.Loop { return l.turns }

func (l *unfairLane) Unsent(ids.Device, link.Lane) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(slices.Concat(slices.Concat(l.frames, l.alone)...))
}

func (l *unfairLane) Send(_ ids.Device, m link.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if m.Flow == link.AheadFlow {
		l.frames = append(l.frames, m.Data)
	} else {
		l.alone = append(l.alone, m.Data)
	}
}

// deliver empties the lane, and returns the most parts that a frame had.
func (l *unfairLane) deliver(t *testing.T, each func(*wire.Envelope)) (most int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, frame := range l.frames {
		parts := 0
		if err := wire.UnmarshalFrame(frame, func(e *wire.Envelope, _ int) { parts++; each(e) }); err != nil {
			t.Error(err)
		}
		most = max(most, parts)
	}
	for _, data := range l.alone {
		e := new(wire.Envelope)
		if err := wire.Unmarshal(data, e); err != nil {
			t.Error(err)
		}
		each(e)
	}
	l.frames, l.alone = nil, nil
	return most
}

func startFrames(t *testing.T) (*Frames, *unfairLane, *witness.Witness) {
	disk, err := store.Open("/data", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = disk.Close() })
	w, err := witness.Open(witness.Options{Disk: disk, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Changed: func() {}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { w.Close(nil) })
	lane := &unfairLane{turns: loop.New()}
	t.Cleanup(lane.turns.Close)
	return NewFrames(lane, w), lane, w
}

func TestFramesGoOnUntilAQueueOfThemHasBuiltUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		frames, _, w := startFrames(t)
		const size = 1000
		turns := 0
		for ; turns < 100 && frames.add(poster{disk: w.Disk()}, consensus.Message{Lane: link.Steady, Peer: &wire.Peer{Raft: make([]byte, size)}}); turns++ {
			synctest.Wait()
		}
		if most := waitingFrames/size + 1; turns < most-2 || turns > most {
			t.Errorf("with nothing leaving, %d turns had frames", turns)
		}
	})
}

// Strands post side by side, so anything may happen between a frame's refusal of a message and its sending.
func TestEachStrandsMessagesArriveOnceAndInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		frames, lane, w := startFrames(t)
		random := rand.New(rand.NewPCG(1, 2))

		const strands = 4
		var posted, arrived [strands]uint64
		var refused [strands]*wire.Envelope
		sendAlone := func(strand int) {
			lane.Send(ids.Device{}, link.Message{Data: wire.Marshal(refused[strand])})
			frames.sentAlone(ids.Device{}, link.Steady)
			refused[strand] = nil
		}
		post := func(strand, size int) {
			posted[strand]++
			id, m := ids.Strand{byte(strand)}, &wire.Peer{Applied: posted[strand], Raft: make([]byte, size)}
			if !frames.add(poster{strand: id, disk: w.Disk()}, consensus.Message{Lane: link.Steady, Peer: m}) {
				refused[strand] = &wire.Envelope{Strand: id[:], Body: &wire.Envelope_Peer{Peer: m}}
			}
		}
		arrive := func(e *wire.Envelope) {
			strand := e.GetStrand()[0]
			if arrived[strand]++; e.GetPeer().GetApplied() != arrived[strand] {
				t.Fatalf("message %d came in the place of %d", e.GetPeer().GetApplied(), arrived[strand])
			}
		}
		turn := lane.turns.NewTask(func() {
			sizes := [][]int{{1}, {1, 300, frameBytes - 1}, {1, 1, 300, frameBytes}}[random.IntN(3)]
			for range 1 << random.IntN(8) {
				if strand := random.IntN(strands); refused[strand] != nil {
					sendAlone(strand)
				} else {
					post(strand, sizes[random.IntN(len(sizes))])
				}
			}
		})
		most := 0
		for range 1000 {
			turn.Kick()
			if synctest.Wait(); random.IntN(4) > 0 {
				most = max(most, lane.deliver(t, arrive))
			}
		}
		for strand := range strands {
			if refused[strand] != nil {
				sendAlone(strand)
			}
		}
		if lane.deliver(t, arrive); arrived != posted || most != wire.MaxFrameParts {
			t.Errorf("%v of %v arrived, in frames of up to %d parts", arrived, posted, most)
		}
	})
}
