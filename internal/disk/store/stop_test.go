package store

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestShutdownGivesAWaitingWriteAnotherTry(t *testing.T) {
	for spaceReturns, want := range map[bool]error{true: nil, false: ErrFull} {
		bubble.Test(t, func(t *testing.T) {
			full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWrite {
					return syscall.ENOSPC
				}
				return nil
			})}
			s, err := Open("/data", Options{FS: errorfs.Wrap(vfs.NewMem(), full)})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			full.On()
			time.AfterFunc(time.Second+recheck/2, func() {
				if spaceReturns {
					full.Off()
				}
				s.StopWaiting()
			})
			batch := s.NewBatch()
			batch.Set([]byte("k"), nil)
			if err := batch.Commit(true); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}
