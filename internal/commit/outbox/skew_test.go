package outbox

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestARestartedOutboxAllowsForAClockThatWasFast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := openOffline(t)
		restart := func(fast time.Duration, online bool) {
			synctest.Wait()
			o.Close()
			next := o.Options
			next.Now = func() time.Time { return time.Now().Add(fast) }
			next.StrandTime = func() (time.Time, bool) { return time.Now(), online }
			var err error
			o, err = Open(next)
			noError(t, err)
		}
		restart(time.Hour, true)
		o.NoteVerdict(t.Context(), &wire.Transaction{Key: "rent"}, nil)
		restart(time.Hour, false)
		_, err := o.Add(t.Context(), []byte("pay"), "rent", time.Time{})
		noError(t, err)
		restart(0, true)
		defer o.Close()
		for _, want := range []bool{false, true} {
			time.Sleep(50 * time.Minute)
			w, err := o.load(1)
			if noError(t, err); protocol.HasOutwaitedKeys(o.dated(w), time.Now(), time.Hour) != want {
				t.Errorf("%v has outwaited its key: want %v", w, want)
			}
		}
	})
}
