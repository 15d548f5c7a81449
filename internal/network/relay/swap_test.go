package relay

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

func TestASwapIsAnsweredOnlyOnceItIsSynced(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		var failing atomic.Bool
		r.onSync(func() error {
			if time.Sleep(time.Second); failing.Load() {
				return syscall.EIO
			}
			return nil
		})
		server := r.visitor("server").connect(true)
		swap := func(old, next uint64) (uint64, error) {
			return rendezvous.Swap(t.Context(), func(_ context.Context, request []byte) ([]byte, error) {
				server.send(hop.Frame{Type: hop.TypeRequest, Body: slices.Concat([]byte{0, 0, 0, 1}, request)})
				if early, refusals := server.answers(); early+refusals != 0 {
					t.Fatal("it was answered before its sync")
				}
				time.Sleep(time.Second)
				settle()
				frames, _ := server.take()
				return frames[slices.IndexFunc(frames, func(f hop.Frame) bool { return f.Type == hop.TypeReply })].Body[4:], nil
			}, rendezvous.Secret{}, ids.Device{}, old, next)
		}
		if held, err := swap(0, 7); held != 7 || err != nil {
			t.Errorf("it holds %d, %v", held, err)
		}
		failing.Store(true)
		if _, err := swap(7, 8); !errors.Is(err, rendezvous.ErrNoRoom) {
			t.Errorf("a swap whose sync failed gave %v", err)
		}
	})
}
