package history_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestADeviceJoinsAfterWritesHaveReturnedMoreThanARecordHolds(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		s := foundOn(e, e.Open(nil))
		for range 5 {
			s.write("INSERT INTO notes SELECT value FROM generate_series(1, 15) RETURNING randomblob(950000)")
		}
		time.Sleep(2 * time.Minute)
		s.admit(e.Open(nil), "write", strandline.JoinOptions{NoCopy: true})
	})
}

// tightDisk says that it has so many bytes free.
type tightDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: d.free.Load()}, nil
}

func TestADeletionWhoseRecordHasNoRoomIsRefused(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk := &tightDisk{FS: vfs.NewMem()}
		disk.free.Store(250 << 20)
		s := foundOn(e, e.OpenOn(disk, nil))
		s.write("INSERT INTO notes SELECT randomblob(900000) FROM generate_series(1, 20)")
		time.Sleep(time.Minute)
		disk.free.Store(40 << 20)
		time.Sleep(time.Minute)
		s.is(errOf(s.Admin.Exec(s.Context(), "DELETE FROM notes")), strandline.ErrDiskFull)
		s.write("DELETE FROM notes WHERE rowid <= 3")
	})
}

// unnoticed is a network that is never seen to be backed up, as any is while an entry is still being encoded.
type unnoticed struct{ link.Network }

func (unnoticed) Unsent(ids.Device, link.Lane) int { return 0 }

func TestAPaymentIsAnsweredWhileALargeWriteCrossesASlowLink(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		s := foundOn(e, openThrough(e, vfs.NewMem(), func(n link.Network) link.Network { return unnoticed{n} }))
		s.join("storage", strandline.JoinOptions{})
		time.Sleep(time.Minute)
		payer := s.join("write", strandline.JoinOptions{NoCopy: true})
		s.Net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return testkit.Hop + time.Duration(len(message))*time.Second/40_000, false
		})
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() {
			_, _ = s.Admin.Exec(s.Context(), "INSERT INTO notes SELECT randomblob(800000) FROM generate_series(1, 3)") // it may outlast its call
		})
		time.Sleep(2 * time.Second)
		began := time.Now()
		_, err := payer.Exec(s.Context(), "INSERT INTO notes VALUES (1)")
		if err == nil {
			s.Fatal(testkit.FaultIsGone)
		}
		if s.is(err, strandline.ErrOverloaded); time.Since(began) > timing.Call {
			s.Error("the answer took", time.Since(began))
		}
		s.Net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return testkit.Hop, false })
		time.Sleep(10 * time.Minute)
		if rows := must(payer.Exec(s.Context(), "DELETE FROM notes WHERE length(body) < 9 OR rowid = 3")).RowsAffected(); rows != 1 {
			s.Error("of the large write's last row and the refused one, the strand has", rows)
		}
	})
}

func TestAnIdleStrandsHistoryGivesWayToAnotherStrand(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		host := s.Open(&node.HostQuota{Bytes: 8 << 20})
		s.is(s.Admin.AddHost(s.Context(), host.HostAddress()), nil)
		for range 40 {
			s.write("DELETE FROM notes; INSERT INTO notes VALUES (randomblob(40000))")
		}
		time.Sleep(time.Hour)

		shop := must(s.Open(nil).Create(s.Context(), "shop", strandline.CreateOptions{}))
		s.is(shop.AddHost(s.Context(), host.HostAddress()), nil)
		must(shop.Exec(s.Context(), "CREATE TABLE photos(image)"))
		for range 11 {
			time.Sleep(time.Minute)
			s.is(errOf(shop.Exec(s.Context(), "INSERT INTO photos VALUES (randomblob(500000))")), nil)
		}
	})
}

func TestARestoresTemporaryFilesCostNoHistory(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk, temp := &tightDisk{FS: vfs.NewMem()}, e.TempDir()
		disk.free.Store(250 << 20)
		alone := testkit.Wrap(must(node.Open(node.Config{Dir: "/data", FS: disk, TempDir: temp, Connect: e.Net.Connect})))
		defer alone.Close()
		s := foundOn(e, alone)
		s.write("INSERT INTO notes VALUES (randomblob(100000))")

		copied := must(os.Create(filepath.Join(temp, "copy")))
		s.is(errors.Join(copied.Truncate(210<<20), copied.Close()), nil)
		disk.free.Store(40 << 20)
		s.write("DELETE FROM notes")
		time.Sleep(10 * time.Minute)
		if commits, err := s.log(s.Admin, s.start); len(commits) != 2 {
			s.Errorf("the log has %d commits: %v", len(commits), err)
		}
	})
}
