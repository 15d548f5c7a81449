package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// Each scenario here repeats a failure that another system has reported. None needs root.

// A restored client's writes were silently taken for duplicates: github.com/tursodatabase/turso/issues/8129.
func TestRestoredAndClonedPhonesKeepEveryWrite(t *testing.T) {
	s := newStage(t, true)
	phone := s.devices[1]
	s.verdict(phone, s.enqueue(phone, s.transfer(0, 1, 1)))
	s.without(s.voters, func() {
		s.enqueue(phone, s.transfer(1, 2, 1))
		s.enqueue(phone, s.transfer(2, 3, 5000))
		s.must(s.backUp(phone))
	})
	for range 5 {
		s.verdict(phone, s.enqueue(phone, s.transfer(3, 4, 1)))
	}
	s.awaitVerdicts(s.ctx, phone.node)

	s.must(s.harmDisk(phone, restore))
	twin, err := s.add(s.ctx, devnet.Device, backupOf(phone))
	s.must(err)
	end := s.suffer("clone", twin.node, check.DiskLost)
	ids := map[*machine][]string{}
	for i := range 10 {
		m := []*machine{phone, twin}[i%2]
		ids[m] = append(ids[m], s.enqueue(m, s.transfer(4, 5, 1)))
	}
	for _, m := range []*machine{twin, phone} {
		for _, id := range ids[m] {
			if w := s.verdict(m, id); w.State != strandline.Committed {
				t.Errorf("%s: %+v", m.name, w)
			}
		}
		if s.awaitVerdicts(s.ctx, m.node); m == twin {
			s.must(s.retire(twin))
			end()
		}
	}
}

// A node claimed a snapshot that it had never installed: github.com/rqlite/rqlite/issues/2747.
func TestKillsDuringCatchUp(t *testing.T) {
	s := newStage(t, true)
	_, followers := s.leaderAndFollowers()
	laggards := []*machine{followers[0], s.devices[1]}
	s.without(laggards, func() { s.bloat(48) })
	s.loadAll()
	for delay := time.Millisecond; delay < 2*time.Second; delay = delay*3/2 + 5*time.Millisecond {
		s.without(laggards, func() {})
		time.Sleep(delay)
	}
	s.sameBloat(s.devices[0], laggards...)
}

// sameBloat compares the table that the ledger's audit doesn't cover.
func (s *stage) sameBloat(reference *machine, others ...*machine) {
	s.t.Helper()
	digest := func(m *machine) (sum [sha256.Size]byte) {
		s.await(s.ctx, check.Converges, m.name+" to read all its pages", func(ctx context.Context) error {
			reply, err := m.client.DB(s.strand, client.Fresh).Exec(ctx, `SELECT group_concat(hex(substr(bytes, 1, 8)) || hex(substr(bytes, -8))) FROM bloat`)
			sum = sha256.Sum256(fmt.Append(nil, reply.Rows()))
			return err
		})
		return sum
	}
	for _, m := range others {
		if digest(m) != digest(reference) {
			s.t.Errorf("%s holds other rows than %s", m.name, reference.name)
		}
	}
}

// A paused leader served old data when it woke: github.com/etcd-io/etcd/issues/20418.
func TestWakingLeaderServesNoOldRead(t *testing.T) {
	s := newStage(t, true)
	s.loadAll() // so that it is paused with confirmations on their way
	for range 4 {
		leader, _ := s.leaderAndFollowers()
		var reads sync.WaitGroup
		s.must(s.holdStill(leader, func() {
			time.Sleep(pollInterval)
			s.commit(s.devices[0])
			for range 20 {
				reads.Go(func() { s.read(leader.node, check.Fresh) })
			}
			time.Sleep(pollInterval)
		}))
		reads.Wait()
	}
}

// Damaged files lost acknowledged writes, and spread: jepsen.io/blog/2025-12-08-nats-2.12.1.
func TestDamagedVoterElectsNoLaggard(t *testing.T) {
	for name, harm := range map[string]func(*stage, *machine) error{
		"flipped":           func(s *stage, m *machine) error { return s.damageAll(m, ".seg", "flip") },
		"shortened":         func(s *stage, m *machine) error { return s.damageAll(m, ".seg", "shorten") },
		"deleted":           func(s *stage, m *machine) error { return s.damageAll(m, ".seg", "delete") },
		"records flipped":   func(s *stage, m *machine) error { return s.damageAll(m, ".log", "flip") },
		"records shortened": func(s *stage, m *machine) error { return s.damageAll(m, ".log", "shorten") },
		"records deleted":   func(s *stage, m *machine) error { return s.damageAll(m, ".log", "delete") },
		// Old and empty disks made a voter panic: github.com/etcd-io/etcd/issues/13509.
		"restored": func(_ *stage, m *machine) error { return restore(m) },
		"emptied":  func(_ *stage, m *machine) error { return empty(m) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, true)
			_, followers := s.leaderAndFollowers()
			s.must(s.backUp(followers[0]))
			s.loseLastCopy(followers[0], func() error { return harm(s, followers[0]) })
		})
	}
}

// loseLastCopy makes commits that only the victim and one keeper hold, harms the victim, and has it meet the third voter
// while the keeper is away.
func (s *stage) loseLastCopy(victim *machine, harm func() error) {
	others := slices.DeleteFunc(slices.Clone(s.voters), func(m *machine) bool { return m == victim })
	keeper, laggard := others[0], others[1]
	defer s.suffer("harm", victim.node, check.DiskLost)()
	keeperBack, keeperGone, release := make(chan error, 1), make(chan struct{}), make(chan struct{})
	s.without([]*machine{laggard}, func() {
		for range 200 {
			s.commit(s.devices[0])
		}
		go func() {
			keeperBack <- s.takeDown(s.ctx, keeper, kill, func() error { close(keeperGone); <-release; return nil })
		}()
		<-keeperGone
		s.must(s.takeDown(s.ctx, victim, kill, harm))
	})
	// These may succeed only if the victim has lost nothing.
	_ = each([]*machine{laggard, victim, s.devices[1]}, func(m *machine) error {
		s.newUser(m.node).oneShot()
		s.read(m.node, check.Fresh)
		return nil
	})
	close(release)
	s.must(<-keeperBack)
	s.awaitWhole(s.ctx, victim)
}

// damageAll harms one kind of file: ".seg" has the newest entries, ".log" the newest records, and ".sst" older ones of both.
func (s *stage) damageAll(m *machine, suffix, way string) error {
	files, err := filesIn(m.process.Data)
	files = slices.DeleteFunc(files, func(path string) bool { return !strings.HasSuffix(path, suffix) })
	if len(files) == 0 {
		return errors.Join(err, fmt.Errorf("found no %s file to damage", suffix))
	}
	for _, path := range files {
		err = errors.Join(err, s.damageFile(path, way))
	}
	return err
}

// The same disks under one leader, which must carry on throughout: github.com/etcd-io/etcd/issues/13509.
func TestVoterReturnsWithOldAndEmptyDisks(t *testing.T) {
	s := newStage(t, true)
	s.loadAll()
	_, followers := s.leaderAndFollowers()
	s.must(s.backUp(followers[0]))
	time.Sleep(time.Second)
	for _, harm := range []func(*machine) error{restore, empty} {
		s.must(s.harmDisk(followers[0], harm))
	}
	s.without(followers[1:], func() { s.commit(s.devices[0]) }) // it really votes again
}

// Two replicas differed at one position, for good: github.com/superfly/litefs/issues/138.
func TestAlteredRowsAreNeverServed(t *testing.T) {
	s := newStage(t, true)
	honest, forged := strings.Repeat("owes 10;", 100), strings.Repeat("owes 99;", 100)
	_, err := s.devices[0].strand.Run(s.ctx, client.Transaction{SQL: `CREATE TABLE notes(note); INSERT INTO notes VALUES('` + honest + `')`})
	s.must(err)
	for _, m := range []*machine{s.devices[1], s.voters[1]} {
		s.awaitWhole(s.ctx, m)
		end := s.suffer("altered", m.node, check.DiskLost)
		s.must(s.takeDown(s.ctx, m, (*devnet.Process).Stop, func() error { return replaceInFiles(m.process.Data, honest, forged) }))
		s.await(s.ctx, check.Converges, m.name+" to repair itself", func(ctx context.Context) error {
			reply, err := m.strand.Run(ctx, client.Transaction{SQL: `SELECT note FROM notes`, Read: client.Stale})
			if err == nil && reply.Rows[0][0] != honest {
				t.Fatalf("%s served %.16q", m.name, reply.Rows[0][0])
			}
			return err
		})
		s.awaitWhole(s.ctx, m)
		end()
	}
}

func replaceInFiles(dir, old, replacement string) error {
	files, err := filesIn(dir)
	found := false
	for _, path := range files {
		content, readErr := os.ReadFile(path)
		if err = errors.Join(err, readErr); bytes.Contains(content, []byte(old)) {
			found = true
			err = errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(content, []byte(old), []byte(replacement)), 0o600))
		}
	}
	if !found {
		return errors.Join(err, errors.New("no file holds the row"))
	}
	return err
}

// Open readers made a log grow until the node hung, and then it couldn't restart: github.com/rqlite/rqlite/issues/2540.
func TestOpenSnapshotsCostBoundedDisk(t *testing.T) {
	s := newStage(t, true)
	s.loadAll()
	reader := s.devices[1]
	const megabytes, rounds = 8, 24
	for range rounds {
		s.bloat(megabytes)
		_, err := reader.client.DB(s.strand, client.Fresh).Begin().Exec(s.ctx, `SELECT count(*) FROM bloat`)
		s.must(err)
	}
	files, err := filesIn(filepath.Join(reader.process.Data, "pages"))
	s.must(err)
	// The store allows itself the strand, one more copy, a checkpoint, and 64 MiB.
	if info, err := os.Stat(files[0]); err != nil || info.Size() > (4*megabytes+64)<<20 {
		t.Errorf("%d open snapshots of %d MB take too much disk: %+v, %v", rounds, megabytes, info, err)
	}
	s.crash(reader)
	s.sameBloat(s.devices[0], reader)
}

// A removed member came back through compaction and a new node: github.com/etcd-io/etcd/issues/20967.
func TestRemovalOutlastsCompactionAndNewVoters(t *testing.T) {
	s := newStage(t, true)
	outcast := s.devices[1]
	s.must(s.backUp(outcast))
	s.dismiss(outcast.node)
	s.load(outcast.node, 100)
	s.must(s.remove(outcast))
	s.bloat(40)
	for _, m := range s.voters {
		s.must(s.takeDown(s.ctx, m, (*devnet.Process).Stop, func() error { return nil }))
	}
	s.must(s.replaceVoter())
	canary := s.writeCanary()

	// Its backup knows nothing of the removal, nor of today's voters.
	defer s.suffer("restored", outcast.node, check.DiskLost)()
	s.must(s.takeDown(s.ctx, outcast, kill, func() error { return restore(outcast) }))
	id := s.enqueue(outcast, s.transfer(0, 1, 1))
	s.load(outcast.node, 100)
	time.Sleep(2 * time.Second)
	outcast.stopLoad()
	s.awaitVerdicts(s.ctx, outcast.node)
	if op := s.newUser(outcast.node).oneShot(); op.Code != failure.Removed {
		t.Errorf("after %s, a payment got %q", id, op.Code)
	}
	s.without([]*machine{outcast}, func() {
		if leaked, err := holds(outcast.process.Data, canary); leaked || err != nil {
			t.Errorf("the removed device has the canary: %v, %v", leaked, err)
		}
	})

	// The search would have found it.
	member := s.devices[0]
	s.awaitWhole(s.ctx, member)
	s.without([]*machine{member}, func() {
		if found, err := holds(member.process.Data, canary); !found {
			t.Errorf("a member lacks the canary: %v", err)
		}
	})
}

// One conflict stopped a queue for good: github.com/tursodatabase/libsql/issues/2122.
func TestOfflinePhonesSpendOneCredit(t *testing.T) {
	s := newStage(t, true)
	var spends, others []string
	s.without(s.voters, func() {
		for i, phone := range s.devices {
			spends = append(spends, s.enqueue(phone, s.transfer(0, 1+i, check.OpeningBalance)))
			others = append(others, s.enqueue(phone, s.transfer(5, 6, 1)))
		}
	})
	var rejected []client.Write
	for i, phone := range s.devices {
		if w := s.verdict(phone, spends[i]); w.State == strandline.Rejected {
			rejected = append(rejected, w)
		}
		if w := s.verdict(phone, others[i]); w.State != strandline.Committed {
			t.Errorf("a later write ended as %+v", w)
		}
	}
	if len(rejected) != 1 || rejected[0].Code != failure.Rejected || !strings.Contains(rejected[0].Reason, "balance") {
		t.Errorf("rejected: %+v", rejected)
	}
}

// A crash left a queue that never moved: github.com/powersync-ja/powersync-sqlite-core/issues/162.
// Writes are always at every stage between queued and dismissed when the kill comes.
func TestOutboxSurvivesKills(t *testing.T) {
	s := newStage(t, true)
	phone := s.devices[1]
	ctx, stop := context.WithCancel(s.ctx)
	var users sync.WaitGroup
	defer users.Wait()
	defer stop()
	for range 4 {
		u := s.newUser(phone.node)
		users.Go(func() { u.work(ctx, []action{(*user).queue}, 200, time.Hour) })
	}
	users.Go(func() {
		for ; ctx.Err() == nil; sleep(ctx, 5*time.Millisecond) {
			_ = s.collectVerdicts(s.ctx, phone.node) // fails while it is down
		}
	})
	for range 25 {
		s.wait(100*time.Millisecond, 300*time.Millisecond)
		s.crash(phone)
	}
}

// Applications need to see pending writes before a reset: github.com/rocicorp/replicache/issues/490.
func TestQueuedWritesAreNeverDiscardedSilently(t *testing.T) {
	s := newStage(t, true)
	phone := s.devices[1]
	s.without(s.voters, func() {
		transfer := s.transfer(0, 1, 7)
		id := s.enqueue(phone, transfer)
		s.crash(phone)
		if err := phone.strand.Forget(s.ctx); err == nil {
			t.Fatal("a strand was forgotten with a write still queued")
		}
		writes, err := phone.strand.Outbox(s.ctx)
		s.must(err)
		if len(writes) != 1 || writes[0].ID != id || fmt.Sprint(writes[0].Statements) != fmt.Sprint(forJSON(phone.statements(transfer))) {
			t.Errorf("after a restart the outbox holds %+v", writes)
		}
	})
}

// A crash could burn a single-use token: github.com/matrix-org/matrix-spec-proposals/pull/3231.
func TestCrashedJoinerResumesAndRivalIsRefused(t *testing.T) {
	s := newStage(t, true)
	for delay := time.Millisecond; delay < 300*time.Millisecond; delay *= 3 {
		invitation, _ := s.invite("write", time.Hour)
		first, err := s.add(s.ctx, devnet.Device, "")
		s.must(err)
		rival, err := s.add(s.ctx, devnet.Device, "")
		s.must(err)
		var joining sync.WaitGroup
		var firstIn, rivalIn bool
		joining.Go(func() { firstIn = s.join(first, invitation) })
		time.Sleep(delay)
		s.without([]*machine{first}, func() { rivalIn = s.join(rival, invitation) })
		joining.Wait()
		if firstIn == rivalIn || s.join(first, invitation) != firstIn {
			t.Fatalf("killed after %v: admitted %v and %v, or the first couldn't resume", delay, firstIn, rivalIn)
		}
		if firstIn {
			s.commit(first)
		}
		s.must(errors.Join(s.retire(first), s.retire(rival)))
	}
}

// An invitation was stuck once its inviter had gone: github.com/matrix-org/synapse/issues/1564.
func TestInvitationOutlivesItsInviter(t *testing.T) {
	s := newStage(t, true)
	lasting, _ := s.invite("write", time.Hour)
	brief, _ := s.invite("write", time.Second)
	expired := time.After(time.Second + check.ExpirySlack)
	joiner, err := s.add(s.ctx, devnet.Device, "")
	s.must(err)
	late, err := s.add(s.ctx, devnet.Device, "")
	s.must(err)
	s.without([]*machine{s.admin()}, func() {
		s.without(s.voters, func() {
			ctx, cancel := context.WithTimeout(s.ctx, time.Second)
			defer cancel()
			if _, err := joiner.client.Join(ctx, lasting.Link, strandline.JoinOptions{}); err == nil {
				t.Fatal("joined with every member away")
			}
			s.await(s.ctx, check.Converges, "the abandoned join to leave no trace", func(ctx context.Context) error {
				if strands, err := joiner.client.Strands(ctx); err != nil || len(strands) == 0 {
					return err
				}
				return joiner.strand.Forget(ctx)
			})
		})
		if !s.join(joiner, lasting) {
			t.Error("the invitation failed without its inviter")
		}
		<-expired
		if _, err := late.client.Join(s.ctx, brief.Link, strandline.JoinOptions{}); !errors.Is(err, failure.InviteExpired) {
			t.Errorf("an expired invitation gave %v", err)
		}
	})
}
