package faults

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/rig"
)

// These scenarios reach what random faults don't.

func TestCapabilityEndsAtItsPosition(t *testing.T) {
	s := newStage(t, true)
	writer := s.devices[1]
	db := writer.client.DB(s.strand, client.Fresh)
	_, err := db.Exec(s.ctx, `CREATE TABLE notes(n)`)
	s.must(err)
	var writers sync.WaitGroup
	last := make([]uint64, 16)
	for i := range last {
		writers.Go(func() {
			for {
				// The write runs on a snapshot in which it is still allowed.
				tx := db.BeginImmediate()
				reply, err := tx.Exec(s.ctx, `INSERT INTO notes VALUES(1)`)
				if err == nil {
					reply, err = tx.Commit(s.ctx)
				}
				if err != nil {
					if !errors.Is(err, failure.Forbidden) {
						t.Errorf("a writer stopped with %v", err)
					}
					return
				}
				last[i] = reply.Position
			}
		})
	}
	time.Sleep(pollInterval)
	demoted, err := s.admin().strand.Grant(s.ctx, writer.process.Member, "read")
	s.must(err)
	writers.Wait()
	for _, position := range last {
		if position > demoted {
			t.Errorf("a write committed at %d, after its capability ended at %d", position, demoted)
		}
	}
	_, err = s.admin().strand.Grant(s.ctx, writer.process.Member, "write")
	s.must(err)
}

func TestRunawayWritesStallNobodyElse(t *testing.T) {
	s := newStage(t, true)
	const endless = `UPDATE accounts SET balance = (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n)`
	stopped := make(chan error, 1)
	go func() {
		_, err := s.devices[1].client.DB(s.strand, client.Fresh).Exec(s.ctx, endless)
		stopped <- err
	}()
	// The runaway gets five seconds, so a member that had to wait for it would show.
	for len(stopped) == 0 {
		s.within(3*time.Second, "another member's payment", func() { s.commit(s.devices[0]) })
		time.Sleep(pollInterval / 4)
	}
	if err := <-stopped; !errors.Is(err, failure.TooLarge) {
		t.Errorf("the runaway ended with %v", err)
	}
}

// Damage in old entries shows only when something reads them, long after the start. It must not take a restart to mend.
func TestDamageFoundWhileRunningMendsByItself(t *testing.T) {
	for _, suffix := range []string{".seg", ".sst"} {
		t.Run(suffix, func(t *testing.T) { testDamageMends(t, suffix) })
	}
}

func testDamageMends(t *testing.T, suffix string) {
	s := newStage(t, true)
	_, followers := s.leaderAndFollowers()
	victim := followers[0]
	s.bloat(12)
	s.awaitWhole(s.ctx, victim)
	s.loadAll()
	defer s.suffer("damaged", victim.node, check.DiskLost)()
	if suffix == ".seg" {
		s.rot(victim, suffix)
		s.archive(victim) // which reads the segments
	} else {
		s.archive(victim)
		s.rot(victim, suffix)
		s.bloat(34) // enough for a checkpoint, which trims the archive, and reads it to do so
	}
	logged := func(words string) int {
		text, err := os.ReadFile(victim.process.Log)
		s.must(err)
		return bytes.Count(text, []byte(words))
	}
	s.await(s.ctx, check.Converges, victim.name+" to find the damage", func(context.Context) error {
		if logged("reopening the node") == 0 {
			return errors.New("it has not reopened")
		}
		return nil
	})
	s.awaitWhole(s.ctx, victim)
	s.without(followers[1:], func() { s.commit(victim) })
	s.sameBloat(s.devices[0], victim)
	if complaints := logged("damaged"); complaints > 20 {
		t.Errorf("it complained %d times of damage that it didn't mend", complaints)
	}
}

// archive has a machine move all of its log to the archive, as it does when it erases any strand.
func (s *stage) archive(m *machine) {
	founder := s.devices[1].client
	_, err := founder.Create(s.ctx, "scratch", strandline.CreateOptions{})
	s.must(err)
	invitation, err := founder.Strand("scratch").Invite(s.ctx, strandline.InviteOptions{})
	s.must(err)
	_, err = m.client.Join(s.ctx, invitation.Link, strandline.JoinOptions{})
	s.must(err)
	_, err = m.client.Strand("scratch").Leave(s.ctx)
	s.must(err)
	if err := m.client.Strand("scratch").Forget(s.ctx); err != nil {
		s.t.Log("the erasure failed, which it may if the node has reopened already:", err)
	}
}

// rot changes a few bytes in every 256 kB of a running machine's larger files of one kind, once it has any.
func (s *stage) rot(m *machine, suffix string) {
	const every = 256 << 10
	s.await(s.ctx, check.Converges, m.name+" to have a large "+suffix+" file", func(context.Context) error {
		paths, _ := filepath.Glob(filepath.Join(m.process.Data, "*", "*"+suffix)) // the pattern is sound
		err := errors.New("it has none")
		for _, path := range paths {
			file, unopened := os.OpenFile(path, os.O_WRONLY, 0)
			if unopened != nil {
				continue // it has just been deleted
			}
			size, _ := file.Seek(0, io.SeekEnd) // 0 after a failure
			for at := int64(every); at < size-every; at += every {
				_, err = file.WriteAt([]byte("rot"), at)
			}
			s.must(file.Close())
		}
		return err
	})
}

// A device that slept while every voter was replaced must find the new ones, and take no old one's word.
func TestSleeperIgnoresFormerVoters(t *testing.T) {
	s := newStage(t, true)
	sleeper := s.devices[1]
	former, _ := s.leaderAndFollowers()
	s.must(s.backUp(former))
	s.must(s.holdStill(sleeper, func() {
		for _, old := range s.voters {
			s.must(s.addVoter())
			s.setTransient(old, true)
			s.dismiss(old.node)
			s.must(s.remove(old))
			s.commit(s.devices[0])
		}
		// The old leader comes back from a copy that knows nothing of this.
		s.AddFault(check.Fault{Node: former.name, Effect: check.DiskLost, Start: s.now(), End: check.Forever})
		s.must(s.takeDown(s.ctx, former, kill, func() error { return restore(former) }))
	}))
	s.load(sleeper.node, 100)
	s.load(former.node, 100)
	defer former.stopLoad()
	s.commit(sleeper)
}

// With one voter away there are two clocks and no median. The slow one must not keep an invitation alive.
func TestSlowClockAdmitsNoExpiredInvitation(t *testing.T) {
	s := newStage(t, true)
	s.must(s.withInvitation(time.Second, func(joiner *machine, i strandline.Invitation) {
		clock := clockFile(s.voters[0].process.Data)
		s.must(os.WriteFile(clock, []byte("-72h"), 0o600))
		s.without(s.voters[2:], func() {
			time.Sleep(time.Second + check.ExpirySlack)
			s.commit(s.devices[0])
			if _, err := joiner.client.Join(s.ctx, i.Link, strandline.JoinOptions{NoWait: true}); err == nil {
				t.Error("an expired invitation admitted a device")
			}
		})
		s.join(joiner, i) // with a median again, it is told that it came too late
	}))
}

func TestFlippedVersionIsDamageNotALaterFormat(t *testing.T) {
	s := newStage(t, true)
	s.must(s.harmDisk(s.voters[1], func(m *machine) error {
		return replaceInFiles(m.process.Data, "data folder, format 4", "data folder, format 7")
	}))
}

// The proof of who the voters are grows with every change, and an emptied node takes only short messages from the
// strangers that its fellows have become.
func TestEmptiedVoterRejoinsAfterManyChanges(t *testing.T) {
	s := newStage(t, true)
	extra := s.devices[1]
	for change := range 220 {
		can, voters := "storage", 4
		if change%2 == 1 {
			can, voters = "admin", 3
		}
		s.await(s.ctx, check.Converges, "a grant", func(ctx context.Context) error {
			_, err := s.admin().strand.Grant(ctx, extra.device, can)
			return err
		})
		for deadline := time.Now().Add(recoveryLimit); ; time.Sleep(10 * time.Millisecond) {
			status, err := s.voters[0].strand.Status(s.ctx)
			if s.must(err); len(status.Storage) == voters {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("after change %d the voters are %v", change, status.Storage)
			}
		}
	}
	s.must(s.harmDisk(s.voters[1], empty))
}

// Recovery keeps all that any replica within reach holds, and old voters that return don't carry on by themselves.
func TestRecoveryAdoptsTheBestReplica(t *testing.T) {
	s := newStage(t, true)
	admin := s.admin()
	s.without([]*machine{admin}, func() {
		for range 50 {
			s.commit(s.devices[1])
		}
		s.must(failureOf(s.read(s.devices[1].node, check.Fresh)))
		s.stayDead(s.voters...)
	})
	queued := s.enqueue(s.devices[1], s.transfer(0, 1, 1))
	var lost []string
	for _, m := range s.voters {
		lost = append(lost, m.device)
	}
	recovery, err := s.recoverOn(s.ctx, admin.node, "", lost)
	s.must(err)
	_, err = s.devices[1].client.Join(s.ctx, recovery.Address, strandline.JoinOptions{})
	s.must(err)
	if op := s.commit(s.devices[1]); op.Position <= recovery.Adopted || recovery.Warning == "" {
		t.Errorf("after %+v a commit has position %d", recovery, op.Position)
	}
	s.verdict(s.devices[1], queued)
	for _, m := range s.voters {
		s.must(s.takeDown(s.ctx, m, kill, func() error { return nil }))
		_, err = m.client.Join(s.ctx, recovery.Address, strandline.JoinOptions{})
		s.must(err)
		s.commit(m)
	}
}

func TestARecoveryAsksBeforeItAdoptsAMembersReplica(t *testing.T) {
	s := newStage(t, true)
	admin, member := s.admin(), s.devices[1]
	_, err := admin.strand.Grant(s.ctx, member.device, "write,schema")
	s.must(err)
	var last check.Op
	s.without(slices.DeleteFunc(slices.Clone(s.devices), func(m *machine) bool { return m == member }), func() {
		last = s.commit(member)
		s.must(failureOf(s.read(member.node, check.Fresh)))
		s.stayDead(s.voters...)
	})
	var lost []string
	for _, m := range s.voters {
		lost = append(lost, m.device)
	}
	recovery, err := s.recoverOn(s.ctx, admin.node, "", lost)
	if s.must(err); recovery.Adopted < last.Position || !slices.Equal(admin.trusted, []string{member.device}) {
		t.Errorf("with %d committed, and trust in %v, the recovery is %+v", last.Position, admin.trusted, recovery)
	}
	for _, m := range s.voters {
		s.must(s.takeDown(s.ctx, m, kill, func() error { return nil }))
	}
	if !s.follow(s.session, admin, append(s.voters, s.devices[1:]...)...) {
		t.Fatal("not all have followed")
	}
	s.commit(member)
}

// stayDead kills machines until the test starts them again.
func (s *stage) stayDead(machines ...*machine) {
	for _, m := range machines {
		m.down.Store(true)
		s.must(m.process.Kill())
	}
}

func TestShortRunTestsThePromises(t *testing.T) {
	t.Parallel()
	path, err := program()
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), Options{
		Env: rig.Env{Seed: 1, Dir: t.TempDir(), Program: path}, Relays: 2, Storage: 3, Devices: 2,
		Duration: 8 * time.Second, Rate: 400, Unprivileged: true, Only: []string{"kill", "guest"},
	})
	if err != nil || result.Violations > 0 {
		t.Fatalf("%v: %v", err, result.Details)
	}
	for _, p := range []check.Promise{check.Durable, check.Serializable, check.FreshRead, check.Settled, check.RemovedReads, check.SingleUse} {
		if result.Tested[p] == 0 {
			t.Errorf("the run never tested %s", p)
		}
	}
}
