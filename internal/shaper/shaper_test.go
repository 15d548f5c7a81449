package shaper

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
)

const testCap = 10 << 20

func flowTo(n int, class Class) Flow {
	return Flow{To: ids.Device{byte(n), byte(n >> 8)}, Class: class}
}

// flood keeps some circuits of one flow full, and counts what gets through.
func flood(s *Shaper, f Flow, circuits int) *atomic.Int64 {
	var sent atomic.Int64
	for range circuits {
		go func() {
			for chunk := make([]byte, 32<<10); s.Send(io.Discard, chunk, f, nil) == nil && s.ctx.Err() == nil; {
				sent.Add(int64(len(chunk)))
			}
		}()
	}
	return &sent
}

func withShaper(t *testing.T, test func(*testing.T, *Shaper)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		test(t, New(ctx, testCap, new(atomic.Int64)))
	})
}

func expectShare(t *testing.T, who string, sent *atomic.Int64, seconds, want float64) {
	t.Helper()
	if got := float64(sent.Load()) / seconds / testCap; math.Abs(got-want) > 0.03 {
		t.Errorf("%s got %.3f of the cap, want %.3f", who, got, want)
	}
}

func TestCapIsSharedByDeviceNotByCircuit(t *testing.T) {
	withShaper(t, func(t *testing.T, s *Shaper) {
		greedy, modest := flood(s, flowTo(1, Bulk), 16), flood(s, flowTo(2, Bulk), 1)
		time.Sleep(10 * time.Second)
		expectShare(t, "16 circuits", greedy, 10, 0.5)
		expectShare(t, "one circuit", modest, 10, 0.5)
	})
}

func TestLiveTrafficGoesFirstButBulkIsNotStarved(t *testing.T) {
	withShaper(t, func(t *testing.T, s *Shaper) {
		bulk, live := flood(s, flowTo(1, Bulk), 8), flood(s, flowTo(2, Live), 8)
		time.Sleep(10 * time.Second)
		expectShare(t, "bulk", bulk, 10, 0.05)
		expectShare(t, "live", live, 10, 0.95)
	})
}

func TestSmallMessageBarelyWaitsBehindFloods(t *testing.T) {
	withShaper(t, func(t *testing.T, s *Shaper) {
		for n := range 500 {
			flood(s, flowTo(n, Bulk), 1)
		}
		flood(s, flowTo(-1, Live), 16)
		for range 100 {
			time.Sleep(7 * time.Millisecond)
			began := time.Now()
			if _ = s.Send(io.Discard, make([]byte, 400), flowTo(-2, Live), nil); time.Since(began) > 3*sliceTime {
				t.Fatalf("waited %v", time.Since(began))
			}
		}
	})
}

func TestLightFlowDoesNotWaitForHeavyOnesOfItsClass(t *testing.T) {
	withShaper(t, func(t *testing.T, s *Shaper) {
		for n := range 500 {
			flood(s, flowTo(n, Live), 1)
		}
		time.Sleep(time.Second)
		for n := range 100 {
			time.Sleep(7 * time.Millisecond)
			began := time.Now()
			if _ = s.Send(io.Discard, make([]byte, 4000), flowTo(-1-n, Live), nil); time.Since(began) > 3*sliceTime {
				t.Fatalf("waited %v", time.Since(began))
			}
		}
	})
}

// doubler is a link on which every byte costs two.
type doubler struct{ sent *atomic.Int64 }

func (d doubler) Write(b []byte) (int, error) {
	d.sent.Add(2 * int64(len(b)))
	return len(b), nil
}

func TestWhatIsSentWithoutAGrantCountsAgainstTheRate(t *testing.T) {
	withShaper(t, func(t *testing.T, s *Shaper) {
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
			_ = s.Send(doubler{s.sent}, make([]byte, 1000), flowTo(1, Live), nil)
		}
		expectShare(t, "the link", s.sent, 10, 1)
	})
}
