package outbox

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func openOffline(t *testing.T) *Outbox {
	t.Helper()
	disk, err := store.Open("/data", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	o, err := Open(Options{Disk: disk.Records(), Now: time.Now, MaySend: func() bool { return false }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		o.Close()
		if err := disk.Close(); err != nil {
			t.Error(err)
		}
	})
	return o
}

func TestCloseEndsADrain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := openOffline(t)
		if _, err := o.Add(t.Context(), []byte("a program"), "", time.Time{}); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Second, o.Close)
		if err := o.Drain(t.Context()); !errors.Is(err, store.ErrClosed) {
			t.Fatalf("got %v", err)
		}
	})
}
