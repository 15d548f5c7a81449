package sequencer

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

// A device asks only every few seconds, and gives up after a few answers that don't say so.
func TestALeaderIsBusyBetweenTheChunksOfAStagedWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := New(Options{})
		defer s.Stop()
		if err := s.queue.add("ada", &job{submit: new(wire.Submit), tx: new(wire.Transaction)}); err != nil {
			t.Fatal(err)
		}
		s.holdDuring(s.queue.next(), func() {})
		if time.Sleep(100 * time.Millisecond); !s.Busy() {
			t.Error("it is not busy while the next chunk waits its turn")
		}
		if time.Sleep(timing.Search); s.Busy() {
			t.Error("it is still busy long after")
		}
	})
}
