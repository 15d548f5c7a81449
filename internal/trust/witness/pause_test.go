package witness

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestOnlyAPauseMakesANodeLookForAClone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, pause := open(t, vfs.NewMem()), make(chan time.Duration, 1)
		go w.WatchForPauses(t.Context(), func(context.Context) error {
			select {
			case d := <-pause:
				time.Sleep(d)
			default:
			}
			return nil
		})
		for range 100 {
			if time.Sleep(tickEvery / 3); !w.Alert() {
				t.Fatal("a node that ran all the time counts a pause")
			}
		}
		for _, askedAfter := range []time.Duration{rivalTime + tickEvery/2, 10 * rivalTime} { // before the next tick, and after
			pause <- 2 * rivalTime
			if time.Sleep(askedAfter); w.Alert() {
				t.Fatal("a pause went unnoticed after", askedAfter)
			}
			time.Sleep(10 * rivalTime)
			if w.AwaitAlert(); !w.Alert() {
				t.Fatal("one look was not enough")
			}
		}
	})
}
