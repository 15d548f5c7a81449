package history_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// unwitnessed leaves nothing at the relays, by which a voter could tell that it has been rolled back.
type unwitnessed struct{ link.Network }

func (unwitnessed) Publish([32]byte, []string, []byte) {}

// openSaving opens a node that can save the commits which it has to give up. If it is an only voter, whose relay has no
// mark, its operator vouches for it, truly or not.
func openSaving(e *testkit.Errands, disk vfs.FS) *strandline.Node {
	n := openThrough(e, disk, func(n link.Network) link.Network { return unwitnessed{n} })
	for _, s := range n.Strands() {
		if status := must(s.Status(e.Context())); !slices.ContainsFunc(status.Storage, func(d string) bool { return d != status.Device }) {
			_, _ = s.Vouch(e.Context()) // evidence of an old disk outweighs it
		}
	}
	return n
}

// openTrusted is openSaving for a node that takes a rollback for no more than a restart, and so gives positions out again.
func openTrusted(e *testkit.Errands, disk vfs.FS) *strandline.Node {
	return openWith(e, node.Config{FS: disk, TrustDisk: true}, func(n link.Network) link.Network { return unwitnessed{n} })
}

func openThrough(e *testkit.Errands, disk vfs.FS, wrap func(link.Network) link.Network) *strandline.Node {
	return openWith(e, node.Config{FS: disk}, wrap)
}

func openWith(e *testkit.Errands, c node.Config, wrap func(link.Network) link.Network) *strandline.Node {
	relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
	connect := func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		return wrap(must(e.Net.Connect(key, h))), nil
	}
	c.Dir, c.CopiesDir, c.Connect, c.Relays = "/data", e.TempDir(), connect, relays
	n := must(node.Open(c))
	e.Cleanup(func() { n.Close() })
	return testkit.Wrap(n)
}

// foundOn returns a strand that keeps a history, and has one voter.
func foundOn(e *testkit.Errands, n *strandline.Node) story {
	own := &testkit.Errands{T: e.T, Net: e.Net, Admin: must(n.Create(e.Context(), "club", strandline.CreateOptions{KeepHistory: 24 * time.Hour}))}
	return story{own, must(own.Admin.Exec(e.Context(), "CREATE TABLE notes(body)")).Position}
}

func (s story) admit(n *strandline.Node, can string, o strandline.JoinOptions) *strandline.Strand {
	return must(n.Join(s.Context(), must(s.Admin.Invite(s.Context(), strandline.InviteOptions{Can: can})).Link, o))
}

func (s story) writeNotes(count int) (last strandline.Position) {
	for range count {
		last = s.write("INSERT INTO notes VALUES (1)")
	}
	time.Sleep(2 * time.Minute)
	return last
}

// endOfFeed gives the error that ends a feed, or nil after an hour.
func endOfFeed(ctx context.Context, of *strandline.Strand, after strandline.Position) <-chan error {
	ended := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, time.Hour)
		defer cancel()
		var last error
		for _, err := range of.Changes(ctx, after) {
			last = err
		}
		ended <- last
	}()
	return ended
}

func TestACursorDoesNotOutliveItsCommitInARollback(t *testing.T) {
	for _, c := range []struct{ noCopy, follows, leaps bool }{
		{false, true, false}, {true, true, false}, {false, false, false}, {false, true, true}, {true, true, true}, {true, false, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			testkit.Uninterrupted(t, func(e *testkit.Errands) {
				disk, membersDisk := vfs.NewCrashableMem(), vfs.NewMem()
				server, phone := openSaving(e, disk), openSaving(e, membersDisk)
				s := foundOn(e, server)
				member := s.admit(phone, "write", strandline.JoinOptions{NoCopy: c.noCopy})
				kept := s.writeNotes(1)
				server.Close()
				backup := disk.CrashClone(vfs.CrashCloneCfg{})
				reopen := openTrusted
				if c.leaps {
					reopen = openSaving
				}
				server = reopen(e, disk)
				s.Admin = must(server.Strand("club"))
				var ended <-chan error
				if c.follows {
					ended = endOfFeed(e.Context(), member, kept)
				}
				lost := s.writeNotes(3)

				server.Close()
				e.Net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					return testkit.Hop, from != to && e.Stalled.Load()
				})
				e.Stalled.Store(true) // until the strand has given the positions out again
				s.Admin = must(reopen(e, backup).Strand("club"))
				time.Sleep(time.Minute)
				for range 5 {
					s.write("INSERT INTO notes VALUES (2)")
				}
				e.Stalled.Store(false)
				if last := s.writeNotes(1); !c.leaps && len(must(s.log(member, lost+1))) != int(last-lost-1) {
					s.Error("it can't go on from a position that only the new history has")
				}
				if c.follows {
					s.is(<-ended, strandline.ErrHistoryGone)
				}
				_, _ = member.Query(e.Context(), strandline.SQL("SELECT 1")) // by which it notices, if it has yet to
				time.Sleep(time.Minute)
				phone.Close()
				member = must(openSaving(e, membersDisk).Strand("club"))
				if commits := must(s.log(member, kept)); len(commits) != 6 {
					s.Errorf("after a commit that was kept come %+v", commits)
				}
				for cursor := lost - 2; cursor <= lost; cursor++ {
					s.is(errOf(s.log(member, cursor)), strandline.ErrHistoryGone)
				}
			})
		})
	}
}

func TestAFeedEndsWhenAnotherHistoryIsChosen(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk, adminsDisk := vfs.NewMem(), vfs.NewMem()
		server, laptop := openSaving(e, disk), openSaving(e, adminsDisk)
		s := foundOn(e, server)
		s.admit(laptop, "admin", strandline.JoinOptions{})
		shared := s.writeNotes(1)
		laptop.Close()
		s.writeNotes(1)
		server.Close()
		admin := must(openSaving(e, adminsDisk).Strand("club"))
		ended := endOfFeed(e.Context(), admin, must(admin.Recover(e.Context(), "founder")).Position)
		abandoned := must(admin.Exec(e.Context(), "INSERT INTO notes VALUES (2)")).Position

		s.Admin = must(openSaving(e, disk).Strand("club"))
		time.Sleep(2 * time.Minute)
		s.is(s.Admin.Choose(e.Context(), must(s.Admin.Histories(e.Context()))[0].Name), nil)
		last := s.writeNotes(1)
		s.is(<-ended, strandline.ErrHistoryGone)
		s.is(errOf(s.log(admin, abandoned)), strandline.ErrHistoryGone)
		kept := must(s.log(admin, shared))
		if len(kept) != 2 || kept[1].Position != last {
			s.Errorf("up to %d the log has %+v", last, kept)
		}
		for _, commit := range kept {
			s.is(errOf(s.log(admin, commit.Position)), nil)
		}
	})
}

func TestTheFeedOfAllStrandsNoticesANewHistoryWithoutACopy(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		backend := e.Open(nil)
		must(backend.Join(e.Context(), e.Link(strandline.InviteOptions{}), strandline.JoinOptions{NoCopy: true}))
		time.AfterFunc(time.Second, func() {
			must(e.Admin.KeepHistory(e.Context(), time.Hour))
			must(e.Admin.Exec(e.Context(), "CREATE TABLE notes(body)"))
		})
		ctx, cancel := context.WithTimeout(e.Context(), 30*time.Second)
		defer cancel()
		var got []error
		for commit := range backend.Changes(ctx, nil) {
			got = append(got, commit.Err)
		}
		if len(got) != 1 || got[0] != nil {
			e.Error("the feed gave", got)
		}
	})
}

func TestAMemberKeepsItsHistoryThroughNewDevices(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		s.writeNotes(1)
		device := s.Open(nil)
		phone := s.admit(device, "write,devices", strandline.JoinOptions{})
		first := s.writeNotes(1)
		for range 2 {
			old := device.Device()
			device = s.Open(nil)
			phone = must(device.Join(s.Context(), must(phone.Invite(s.Context(), strandline.InviteOptions{Device: true})).Link, strandline.JoinOptions{}))
			if must(s.Admin.Remove(s.Context(), old)); must(s.log(phone, 0))[0].Position != first {
				s.Fatalf("the new phone's log is %+v", must(s.log(phone, 0)))
			}
		}
	})
}

func TestAMemberSeesAHistoryThatBeganWhileItHadNoDevice(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		must(s.Admin.KeepHistory(s.Context(), 0))
		lost := s.Open(nil)
		member := must(s.admit(lost, "write", strandline.JoinOptions{}).Status(s.Context())).Member
		must(s.Admin.Remove(s.Context(), lost.Device()))
		must(s.Admin.KeepHistory(s.Context(), time.Hour))
		first := s.writeNotes(1)
		phone := must(s.Open(nil).Join(s.Context(), s.Link(strandline.InviteOptions{For: member}), strandline.JoinOptions{}))
		if s.writeNotes(1); must(s.log(phone, 0))[0].Position != first {
			s.Fatalf("the new phone's log is %+v", must(s.log(phone, 0)))
		}
	})
}

func TestTheTimeBeforeTheFirstKeptCommitHasAPosition(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		s.is(errOf(s.Admin.PositionAt(s.Context(), time.Now().Add(-time.Second))), strandline.ErrHistoryGone)
		for good := s.start; good < s.start+2; good++ { // where the history began, and then a commit that has expired
			time.Sleep(25 * time.Hour)
			before := time.Now().Add(-time.Second)
			if s.writeNotes(1); must(s.Admin.PositionAt(s.Context(), before)) != good {
				s.Error("it is not at", good)
			}
		}
	})
}

func TestAConsumerOfARolledBackOnlyVoterIsToldOfTheLoss(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk := vfs.NewCrashableMem()
		server := openSaving(e, disk)
		s := foundOn(e, server)
		server.Close()
		var lost []strandline.Position
		for round := range 3 { // each from the same backup
			server = openSaving(e, disk.CrashClone(vfs.CrashCloneCfg{}))
			s.Admin = must(server.Strand("club"))
			last := s.writeNotes(1 + round)
			for _, position := range lost {
				s.is(errOf(s.log(s.Admin, position)), strandline.ErrHistoryGone)
				s.is(s.Admin.ExportAt(s.Context(), filepath.Join(s.TempDir(), "lost.db"), position), strandline.ErrHistoryGone)
			}
			if commits := must(s.log(s.Admin, s.start)); len(commits) != 1+round || commits[round].Position != last {
				s.Errorf("up to %d the log has %+v", last, commits)
			}
			lost = append(lost, last, s.start+1)
			server.Close()
		}
	})
}

func TestTheHistoryIsWholeAcrossReboots(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk := vfs.NewMem()
		server := openSaving(e, disk)
		s := foundOn(e, server)
		phone := s.admit(openSaving(e, vfs.NewMem()), "read", strandline.JoinOptions{NoCopy: true})
		written, times := []strandline.Position{s.writeNotes(1)}, []time.Time{time.Now()}
		ended := endOfFeed(s.Context(), phone, written[0])
		for range 3 {
			server.Close()
			time.Sleep(time.Minute)
			server = openSaving(e, disk)
			s.Admin = must(server.Strand("club"))
			written, times = append(written, s.writeNotes(1)), append(times, time.Now())
		}
		s.is(<-ended, nil)
		for i, position := range written {
			for _, device := range []*strandline.Strand{s.Admin, phone} {
				if later := must(s.log(device, position)); !slices.EqualFunc(later, written[i+1:], func(c strandline.Commit, p strandline.Position) bool { return c.Position == p }) {
					s.Errorf("of %v, the log after %d has %+v", written, position, later)
				}
			}
			if at := must(s.Admin.PositionAt(s.Context(), times[i])); at != position {
				s.Errorf("just after %d it was at %d", position, at)
			}
		}
		hasNotes := func(want int64) {
			s.Helper()
			if got := must(s.Admin.Query(s.Context(), strandline.SQL("SELECT count(*) FROM notes"))).Rows[0][0]; got != want {
				s.Errorf("it has %d notes, want %d", got, want)
			}
		}
		s.is(errOf(s.Admin.Undo(s.Context(), written[0]+1)), strandline.ErrInvalid)
		must(s.Admin.Undo(s.Context(), written[1]))
		must(s.Admin.Undo(s.Context(), written[0]))
		hasNotes(2)
		must(s.Admin.RestoreAt(s.Context(), written[3]-1))
		hasNotes(3)
		must(s.Admin.RestoreAt(s.Context(), written[0]))
		hasNotes(1)
	})
}

func TestACursorStaysRefusedAfterItsDeviceHasJoinedAgain(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk := vfs.NewCrashableMem()
		server, backend := openSaving(e, disk), openSaving(e, vfs.NewMem())
		s := foundOn(e, server)
		member := s.admit(backend, "admin", strandline.JoinOptions{NoCopy: true})
		server.Close()
		backup := disk.CrashClone(vfs.CrashCloneCfg{})
		server = openTrusted(e, disk)
		s.Admin = must(server.Strand("club"))
		lost := s.writeNotes(1)
		must(s.log(member, 0))
		server.Close()
		backend.Suspend()
		s.Admin = must(openTrusted(e, backup).Strand("club"))
		time.Sleep(time.Minute)
		s.writeNotes(3)
		backend.Resume()

		must(member.Leave(s.Context()))
		s.is(backend.Forget("club"), nil)
		s.is(errOf(s.log(s.admit(backend, "admin", strandline.JoinOptions{}), lost)), strandline.ErrHistoryGone)
	})
}

func TestAQueuedWriteAfterALeapIsNotPaidTwiceByARestoreOnTheChosenRecovery(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk, phonesDisk := vfs.NewMem(), vfs.NewMem()
		server, laptop, phone := openSaving(e, disk), openSaving(e, vfs.NewMem()), openSaving(e, phonesDisk)
		s := foundOn(e, server)
		s.admit(phone, "write", strandline.JoinOptions{})
		s.admit(laptop, "admin", strandline.JoinOptions{})
		server.Close()
		phone.Close()
		admin, apart := must(laptop.Strand("club")), must(ids.ParseDevice(laptop.Device()))
		must(admin.Recover(e.Context(), "founder"))
		e.Net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return testkit.Hop, (from == apart) != (to == apart)
		})

		time.Sleep(time.Hour) // by which the old history leaps past the recovery
		s.Admin = must(openSaving(e, disk).Strand("club"))
		for range 2 {
			phone = openSaving(e, phonesDisk)
			member := must(phone.Strand("club"))
			must(member.Await(e.Context(), must(member.Queue(e.Context(), testkit.Statements("INSERT INTO notes VALUES (1)")))))
			phone.Close()
		}
		s.Admin = admin
		e.Net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return testkit.Hop, false })
		time.Sleep(10 * time.Minute)
		histories := must(s.Admin.Histories(e.Context()))
		s.is(s.Admin.Choose(e.Context(), histories[1].Name), nil)
		s.is(errOf(s.Admin.Restore(e.Context(), histories[0].File)), strandline.ErrInvalid)
		member := must(openSaving(e, phonesDisk).Strand("club"))
		time.Sleep(10 * time.Minute)
		must(member.Exec(e.Context(), "INSERT INTO notes VALUES (0)"))
		s.shows("SELECT sum(body) FROM notes", "[[2]]")
	})
}

func TestComparingHistoriesCostsNoKeptHistory(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk, adminsDisk := &tightDisk{FS: vfs.NewMem()}, vfs.NewMem()
		disk.free.Store(1 << 40)
		server, laptop := openSaving(e, disk), openSaving(e, adminsDisk)
		s := foundOn(e, server)
		s.admit(laptop, "admin", strandline.JoinOptions{})
		laptop.Close()
		for range 8 {
			s.write("INSERT INTO notes VALUES (randomblob(1000000))")
		}
		s.write("UPDATE notes SET body = zeroblob(1000000) WHERE rowid <= 6")
		server.Close()
		must(must(openSaving(e, adminsDisk).Strand("club")).Recover(e.Context(), "founder"))
		s.Admin = must(openSaving(e, disk).Strand("club"))
		time.Sleep(2 * time.Minute)
		must(s.log(s.Admin, s.start))
		disk.free.Store(70 << 20) // which holds the copies, but not the history beside them
		s.is(errOf(s.Admin.Histories(e.Context())), strandline.ErrDiskFull)
		disk.free.Store(1 << 40)
		s.is(errOf(s.Admin.Histories(e.Context())), nil)
	})
}
