package history_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
)

func TestAFeedMissesNothingThoughItsDiskWasLongFull(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		ctx, stop := context.WithCancel(s.Context())
		defer stop()
		shown := map[string]*atomic.Uint64{}
		var disks []*tightDisk
		leave := func(free uint64) {
			for _, d := range disks {
				d.free.Store(free)
			}
		}
		s.join("storage", strandline.JoinOptions{})
		for _, can := range []string{"storage", "write"} {
			link := must(s.Admin.Invite(ctx, strandline.InviteOptions{Can: can})).Link
			disks = append(disks, &tightDisk{FS: vfs.NewMem()})
			leave(250 << 20)
			device := must(s.OpenOn(disks[len(disks)-1], nil).Join(ctx, link, strandline.JoinOptions{}))
			time.Sleep(time.Minute)
			last := new(atomic.Uint64)
			shown[can] = last
			last.Store(s.write("INSERT INTO notes VALUES (0)"))
			go func() {
				for commit, err := range device.Changes(ctx, last.Load()) {
					if before := last.Swap(commit.Position); err != nil || commit.Position != before+1 {
						s.Errorf("with %s, %d is followed by %d, %v", can, before, commit.Position, err)
					}
				}
			}()
		}
		leave(1 << 20)
		var end strandline.Position
		for range 13 * 10 {
			time.Sleep(6 * time.Second)
			end = s.write("INSERT INTO notes VALUES (randomblob(100))")
		}
		behind := end - shown["write"].Load()
		leave(250 << 20)
		time.Sleep(20 * time.Second)
		for can, last := range shown {
			if behind == 0 || last.Load() != end {
				s.Errorf("with %s, the feed is at %d of %d. The full phone's was %d behind", can, last.Load(), end, behind)
			}
		}
	})
}
