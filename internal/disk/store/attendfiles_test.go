package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestWorkOnOtherFilesIsGivenUpOnADiskThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk, thawed, late := &faultyDisk{MemFS: vfs.NewMem()}, make(chan struct{}), make(chan error, 1)
		s := open(t, "data", Options{FS: disk.fs()})
		disk.set(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate {
				<-thawed
			}
			return nil
		})
		time.AfterFunc(time.Hour, func() { close(thawed) })
		began := time.Now()
		err := s.AttendFiles(t.Context(), func(begin func() error) error {
			<-thawed
			late <- begin()
			return nil
		})
		if !errors.Is(err, ErrHung) || time.Since(began) > 20*time.Second {
			t.Error("it gave", err, "after", time.Since(began))
		}
		if err := <-late; !errors.Is(err, ErrHung) {
			t.Error("work that was given up may begin:", err)
		}
	})
}
