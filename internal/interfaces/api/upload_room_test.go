package api

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/store"
)

// shrinkingDisk is a disk of a gigabyte that has 150 MiB free, less what a real folder holds.
type shrinkingDisk struct {
	vfs.FS
	dir string
}

func (d shrinkingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 150 << 20}
	return usage, filepath.Walk(d.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			usage.AvailBytes -= uint64(info.Size())
		}
		return err
	})
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) { clear(b); return len(b), nil }

func TestAnUploadLeavesTheDisksReservesAlone(t *testing.T) {
	for size, want := range map[int64]error{20 << 20: nil, 40 << 20: failure.DiskFull} {
		free := shrinkingDisk{vfs.NewMem(), t.TempDir()}
		disk, err := store.Open("/data", store.Options{FS: free})
		if err != nil {
			t.Fatal(err)
		}
		defer disk.Close()
		upload := call{Request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", io.LimitReader(zeros{}, size))}
		_, err = receiveFile(t.Context(), upload, free.dir, disk)
		if usage, _ := free.GetDiskUsage(""); !errors.Is(err, want) || usage.AvailBytes < 128<<20 {
			t.Errorf("%d MiB gave %v, and left %d MiB", size>>20, err, usage.AvailBytes>>20)
		}
	}
}

// freezingDisk is also an upload. Once that has been read, the write's look at the free space hangs until it is thawed.
type freezingDisk struct {
	vfs.FS
	frozen atomic.Bool
	thawed context.Context //nolint:containedctx // it is only a signal
}

func (d *freezingDisk) Read(b []byte) (int, error) {
	d.frozen.Store(true)
	return len(b), io.EOF
}

func (d *freezingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.frozen.Swap(false) {
		<-d.thawed.Done()
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func TestAnUploadIsGivenUpOnADiskThatHangs(t *testing.T) {
	t.Parallel()
	thawed, thaw := context.WithTimeout(t.Context(), time.Minute)
	freezing := &freezingDisk{FS: vfs.NewMem(), thawed: thawed}
	disk, err := store.Open("/data", store.Options{FS: freezing})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	defer thaw()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	upload := call{Request: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", freezing)}
	if _, err = receiveFile(ctx, upload, t.TempDir(), disk); !errors.Is(err, context.DeadlineExceeded) || thawed.Err() != nil {
		t.Error("it gave", err, "and the wait for the disk", thawed.Err())
	}
}

func TestAnUploadsDeletionGoesOnByItselfOnADiskThatHangs(t *testing.T) {
	t.Parallel()
	thawed, thaw := context.WithTimeout(t.Context(), time.Minute)
	removed := make(chan string, 1)
	removeUpload("upload", func(dir string) error {
		<-thawed.Done()
		removed <- dir
		return nil
	})
	if thawed.Err() != nil {
		t.Error("the reply waited for the disk")
	}
	if thaw(); <-removed != "upload" {
		t.Error("another folder was deleted")
	}
}
