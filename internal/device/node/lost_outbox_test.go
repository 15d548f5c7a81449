package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAQueuedWriteThatARestoredDiskLacksGetsAVerdict(t *testing.T) {
	for _, how := range []string{"restored", "rolled back unnoticed", "restored with no copy"} {
		t.Run(how, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				phone := c.devices[3]
				if how == "restored with no copy" {
					c.must(phone.strand().DropCopy(c.Context()))
					time.Sleep(time.Second)
				}
				without := phone.backUp()
				c.isolate(phone)
				phone.start()
				lost := phone.queue(increment)
				with := phone.backUp()
				phone.fs = without
				if how != "rolled back unnoticed" {
					phone.copyFolder()
				}
				c.net.SetFate(healthy)
				phone.start()
				phone.wantOutcome(lost, outbox.Rejected)
				phone.restore(with) // the verdict is final, though the write itself comes back
				phone.wantOutcome(lost, outbox.Rejected)
				phone.settled(phone.queue("UPDATE t SET n = n + 10"))
				c.devices[0].wantCount(strand.Fresh, 10)
				c.eventually("the warning", func() bool { return phone.warnsOf("restored, copied or emptied") })
			})
		})
	}
}

func TestAwaitingALostWriteLetsTheEarlierOnesOfItsRunCommit(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		c.isolate(phone)
		for range 20 { // more than the first message carries
			phone.queue(increment)
		}
		midway := phone.fs.CrashClone(vfs.CrashCloneCfg{})
		lost := phone.queue("UPDATE t SET n = n + 100")
		phone.stop()
		c.net.SetFate(healthy)
		phone.startFrom(midway)
		phone.wantOutcome(lost, outbox.Rejected)
		c.must(phone.strand().Outbox().Drain(c.Context()))
		c.devices[0].wantCount(strand.Fresh, 20)
	})
}

func TestALostWriteIsCommittedIfAnotherAttemptUnderItsKeyWas(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		without := phone.backUp()
		phone.start()
		paid, err := phone.strand().Submit(c.Context(), strand.Request{Program: phone.program(increment), Key: "paid"})
		c.must(err)
		c.isolate(phone)
		repeat, err := phone.queueWithin("paid", increment)
		c.must(err)
		unpaid, err := phone.queueWithin("unpaid", increment)
		c.must(err)
		phone.stop()
		c.net.SetFate(healthy)
		phone.startFrom(without)
		if w, _ := phone.strand().Await(c.Context(), repeat); w.State != outbox.Committed || w.Position != paid.Position || w.Key != "paid" {
			c.Errorf("the repeat of the commit at %d is %+v", paid.Position, w)
		}
		phone.wantOutcome(unpaid, outbox.Rejected)
		again, err := phone.queueWithin("unpaid", increment) // nobody gave it up, so its key is still free
		c.must(err)
		phone.wantOutcome(again, outbox.Committed)
		c.devices[0].wantCount(strand.Fresh, 2)
	})
}

func TestAWriteThatARestoredDiskLacksGetsTheVerdictThatTheStrandRemembers(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		backup := phone.backUp()
		phone.start()
		var lost []outbox.Write
		for i := range 60 { // the leader keeps the oldest positions, the later ones and the last verdict in three ways
			lost = append(lost, phone.settled(phone.queue([]string{increment, "UPDATE t SET n = n - 100"}[i%5/4])))
		}
		c.must(phone.strand().Outbox().Dismiss(c.Context(), lost[0].ID))
		if _, err := phone.strand().Await(c.Context(), lost[0].ID); !errors.Is(err, failure.NotFound) {
			c.Error("a write that was dismissed from a sound outbox gave", err)
		}
		others := c.devices[0].settled(c.devices[0].queue(increment)).ID
		phone.stop()
		c.isolate(phone)
		phone.startFrom(backup)
		if _, err := phone.strand().Await(c.Context(), lost[0].ID); !errors.Is(err, failure.NoQuorum) {
			c.Error("with nobody to ask, it gave", err)
		}
		c.net.SetFate(healthy)
		phone.awaitCount(49)
		for _, want := range lost {
			got, err := phone.strand().Await(c.Context(), want.ID)
			if err != nil || got.ID != want.ID || got.State != want.State || got.Position != want.Position || fmt.Sprint(got.Reason) != fmt.Sprint(want.Reason) {
				c.Errorf("%s was %s at %d, and is now %+v, %v", want.ID, want.State, want.Position, got, err)
			}
			bare := want.ID[:strings.LastIndex(want.ID, "-")]
			if got, err := phone.strand().Await(c.Context(), bare); err != nil || got.State != want.State || got.Position != want.Position {
				c.Errorf("%s was %s at %d, and is now %+v, %v", bare, want.State, want.Position, got, err)
			}
		}
		mistyped := strings.Replace(lost[0].ID, "-1-", "-61-", 1)
		run, _, _ := strings.Cut(lost[0].ID, "-")
		for _, unknown := range []string{others, mistyped, run + "-0", run + "-61", "nonsense"} {
			if w, err := phone.strand().Await(c.Context(), unknown); !errors.Is(err, failure.NotFound) {
				c.Errorf("%s is %+v, %v", unknown, w, err)
			}
		}
	})
}

// backUp leaves the device stopped.
func (d *device) backUp() *vfs.MemFS {
	d.stop()
	return d.fs.CrashClone(vfs.CrashCloneCfg{})
}

// startFrom starts a device that is stopped on a copy of a backup.
func (d *device) startFrom(backup *vfs.MemFS) {
	d.fs = backup.CrashClone(vfs.CrashCloneCfg{})
	d.copyFolder()
	d.start()
}

func TestAQueuedWriteThatABackupBringsBackDoesNotCommitAfterLaterOnes(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		without := phone.backUp()
		c.isolate(phone)
		phone.start()
		first, second := phone.queue("UPDATE t SET n = 1"), phone.queue(increment)
		with := phone.backUp()
		c.net.SetFate(healthy)
		phone.startFrom(without)
		phone.settled(phone.queue("UPDATE t SET n = 20"))
		for range 2 { // the same backup gets the same verdicts again
			phone.stop()
			phone.startFrom(with)
			later := phone.queue("UPDATE t SET n = n + 10")
			for _, id := range []string{first, second} {
				if w := phone.settled(id); !errors.Is(w.Reason, failure.Rejected) || !strings.Contains(w.Reason.Error(), "backup") {
					c.Errorf("%s is %s: %v", id, w.State, w.Reason)
				}
			}
			phone.wantOutcome(later, outbox.Committed)
		}
		c.devices[0].wantCount(strand.Fresh, 40)
	})
}

func TestABackupsWriteThatWasMadeAgainUnderItsKeyLetsNoOtherCommitLate(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		without := phone.backUp()
		c.isolate(phone)
		phone.start()
		keyed, err := phone.queueWithin("k", increment)
		c.must(err)
		phone.stop()
		phone.start()
		next := phone.queue("UPDATE t SET n = 5")
		with := phone.backUp()
		c.net.SetFate(healthy)
		phone.startFrom(without)
		_, err = phone.queueWithin("k", increment)
		c.must(err)
		phone.settled(phone.queue("UPDATE t SET n = n + 10"))
		phone.restore(with)
		phone.wantOutcome(keyed, outbox.Committed)
		phone.wantOutcome(next, outbox.Rejected)
		phone.wantCount(strand.Fresh, 11)
	})
}

// The first write is dismissed, so only the outbox's own record says that its commit came before the second.
func TestTheWritesOfSeveralRunsCommitFromAFolderThatWasMoved(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		c.isolate(phone)
		first := phone.queue(increment)
		phone.stop()
		phone.start()
		large := phone.queue("UPDATE t SET n = n * 10 + length('" + strings.Repeat("x", 2000) + "') / 1000")
		next := phone.queue(increment)
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, from == phone.id && len(message) > 2000
		})
		phone.wantOutcome(first, outbox.Committed)
		c.must(phone.strand().Outbox().Dismiss(c.Context(), first))
		phone.startFrom(phone.backUp())
		c.net.SetFate(healthy)
		phone.wantOutcome(large, outbox.Committed)
		phone.wantOutcome(next, outbox.Committed)
		phone.wantCount(strand.Fresh, 13)
	})
}

func TestAWriteThatIsQueuedAfterARestoreCommits(t *testing.T) {
	for _, then := range []string{"restarted", "moved"} {
		t.Run(then, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone := c.devices[1]
				backup := phone.backUp()
				phone.start()
				phone.settled(phone.queue(increment))
				if then == "restarted" {
					c.isolate(phone)
				}
				if phone.restore(backup); then == "moved" { // its replica then shows which came first
					phone.awaitCount(1)
					c.isolate(phone)
				}
				later := phone.queue(increment)
				if phone.stop(); then == "moved" {
					phone.copyFolder()
				}
				c.net.SetFate(healthy)
				phone.start()
				if then == "restarted" { // it can't be told from a write that an unnoticed rollback has brought back
					phone.wantOutcome(later, outbox.Rejected)
				} else {
					phone.wantOutcome(later, outbox.Committed)
				}
			})
		})
	}
}

func TestAWriteCommitsFromTheMovedFolderOfADeviceWithNoCopy(t *testing.T) {
	for _, online := range []string{"reads", "writes", "reads and restarts", "drops its copy"} {
		t.Run(online, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone := c.devices[1]
				drop := func() {
					c.must(phone.strand().DropCopy(c.Context()))
					time.Sleep(time.Second)
					c.must(phone.node.Reopen(phone.strand()))
				}
				if online != "drops its copy" {
					drop()
				}
				backup := phone.backUp()
				phone.start()
				phone.settled(phone.queue(increment))
				switch phone.restore(backup); online {
				case "writes":
					phone.mustExec("UPDATE t SET n = n")
				case "drops its copy":
					phone.awaitCount(1)
					drop()
				default:
					_, err := phone.strand().Remote(c.Context(), phone.program("SELECT n FROM t"))
					c.must(err)
				}
				time.Sleep(time.Second)
				if c.isolate(phone); online == "reads and restarts" {
					phone.stop()
					phone.start()
				}
				later := phone.queue(increment)
				phone.stop()
				phone.copyFolder()
				c.net.SetFate(healthy)
				phone.start()
				phone.wantOutcome(later, outbox.Committed)
			})
		})
	}
}

func TestAnotherAttemptsCommitDoesNotPlaceTheRevivedWritesBehindAKey(t *testing.T) {
	for name, test := range map[string]struct {
		direct, restarts, restoresTwice bool
		behind                          int // so many make a second message, after which the leader drops the key's verdict from the session
	}{
		"queued again":                {},
		"made directly":               {direct: true},
		"told before a restart":       {restarts: true},
		"told by the session":         {restoresTwice: true},
		"told from beneath its floor": {restoresTwice: true, behind: 9},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone := c.devices[1]
				without := phone.backUp()
				c.isolate(phone)
				phone.start()
				keyed, err := phone.queueWithin("k", increment)
				c.must(err)
				for range test.behind {
					phone.queue(increment)
				}
				phone.stop()
				phone.start()
				old := phone.queue("UPDATE t SET n = length('" + strings.Repeat("x", 2000) + "')")
				with := phone.backUp()
				c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					return oneWay, from == phone.id && len(message) > 2000 // which holds old back
				})
				phone.startFrom(without)
				phone.settled(phone.queue("UPDATE t SET n = 20"))
				if test.direct {
					_, err = phone.strand().Submit(c.Context(), strand.Request{Program: phone.program(increment), Key: "k"})
				} else {
					_, err = phone.queueWithin("k", increment)
				}
				c.must(err)
				c.must(phone.strand().Outbox().Drain(c.Context()))
				phone.stop()
				phone.startFrom(with)
				phone.wantOutcome(keyed, outbox.Committed)
				time.Sleep(time.Second)
				if test.restoresTwice {
					phone.stop()
					phone.startFrom(with)
				} else if test.restarts {
					phone.stop()
					phone.start()
				}
				c.net.SetFate(healthy)
				phone.wantOutcome(keyed, outbox.Committed)
				phone.wantOutcome(old, outbox.Rejected)
				phone.wantCount(strand.Fresh, 21)
			})
		})
	}
}

func TestAWriteThatWasOnItsWayAsItsDiskWasLostDoesNotCommitAfterLaterOnes(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		without := phone.backUp()
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if from == phone.id && bytes.Contains(message, []byte("n = 5")) {
				return time.Minute, false
			}
			return oneWay, false
		})
		phone.start()
		late := phone.queue("UPDATE t SET n = 5 WHERE length('" + strings.Repeat("x", 100_000) + "')") // which has a lane of its own
		time.Sleep(time.Second)
		phone.stop()
		phone.startFrom(without)
		phone.wantOutcome(phone.queue("UPDATE t SET n = 20"), outbox.Committed)
		time.Sleep(2 * time.Minute)
		c.devices[0].wantCount(strand.Fresh, 20)
		phone.wantOutcome(late, outbox.Rejected)
	})
}

func TestARevivedWriteNeverCommitsLate(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		without := phone.backUp()
		c.isolate(phone)
		phone.start()
		old := phone.queue("UPDATE t SET n = 5")
		with := phone.backUp()
		c.net.SetFate(healthy)
		phone.startFrom(without)
		phone.settled(phone.queue("UPDATE t SET n = 20"))
		phone.stop()
		phone.fs = with // which nothing notices
		phone.start()
		if w := phone.settled(old); w.State != outbox.Rejected {
			c.Fatalf("the write is %s", w.State)
		}
		c.devices[0].wantCount(strand.Fresh, 20)
	})
}
