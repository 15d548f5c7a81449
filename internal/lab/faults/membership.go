package faults

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// insist repeats a request until it succeeds or gets one of the final codes.
func (f *fault) insist(n *node, op check.Op, send func(context.Context, *check.Op) error, final ...failure.Code) (last check.Op) {
	f.await(f.ctx, check.Converges, n.name+"'s request to "+string(op.Kind), func(context.Context) error {
		if last = f.request(n, op, send); slices.Contains(final, last.Code) {
			return nil
		}
		return failureOf(last)
	})
	return last
}

func (f *fault) invite(can string, lifetime time.Duration) (i strandline.Invitation, ok bool) {
	admin := f.admin()
	op := f.insist(admin.node, check.Op{Kind: check.Invite, Lifetime: lifetime}, func(ctx context.Context, op *check.Op) (err error) {
		i, err = admin.strand.Invite(ctx, strandline.InviteOptions{Can: can, Expires: lifetime})
		op.Subject = i.ID
		return err
	})
	return i, op.Code == ""
}

func (f *fault) join(m *machine, i strandline.Invitation) (admitted bool) {
	return f.joinWith(m, i, strandline.JoinOptions{})
}

func (f *fault) joinWith(m *machine, i strandline.Invitation, o strandline.JoinOptions) (admitted bool) {
	if o.NoWait, o.NoCopy = true, m.noCopy; o.RecoveryKey == "" {
		o.As = m.name
	}
	return f.insist(m.node, check.Op{Kind: check.Join, Subject: i.ID}, func(ctx context.Context, _ *check.Op) error {
		_, err := m.client.Join(ctx, i.Link, o)
		return err
	}, failure.InviteUsed, failure.InviteExpired, failure.InviteInvalid).Code == ""
}

// settleIn waits for a new member's first copy, and puts it under load.
func (f *fault) settleIn(m *machine) bool {
	defer f.suffer(f.name, m.node, check.Copying)()
	f.load(m.node, f.options.ratePerNode())
	return f.awaitWhole(f.ctx, m)
}

// hostGuest has three new devices race for one invitation while one of them crashes. The winner works, and is removed.
func (f *fault) hostGuest() (err error) {
	i, ok := f.invite("write", time.Hour)
	if !ok {
		return nil
	}
	var racers []*machine
	noCopy := f.random.IntN(2) == 0
	defer func() { err = errors.Join(err, each(racers, f.retire)) }()
	for range 3 {
		m, err := f.add(f.ctx, devnet.Device, "")
		if err != nil {
			return err
		}
		m.noCopy, racers = noCopy, append(racers, m)
		if noCopy {
			f.AddFault(check.Fault{Name: f.name, Node: m.name, Effect: check.JoinedWithoutCopy, Start: f.now(), End: check.Forever})
		}
	}
	crashed := make(chan error)
	go func() {
		f.wait(0, 100*time.Millisecond)
		crashed <- f.takeDown(f.ctx, racers[0], kill, func() error { return nil })
	}()
	winners := make(chan *machine, len(racers))
	_ = each(racers, func(m *machine) error {
		if f.join(m, i) {
			winners <- m
		}
		return nil
	})
	if err := <-crashed; err != nil || len(winners) == 0 {
		return err // with no winner, the checker has something to say
	}
	guest := <-winners
	f.note("%s joined, with no copy: %v", guest.name, noCopy)
	if !f.settleIn(guest) {
		return nil
	}
	f.wait(0, longestFault/2)
	switch f.random.IntN(4) {
	case 0:
		return f.expel(guest, false, func() check.Op { return f.leave(guest) })
	case 1:
		f.demote(guest)
	}
	return f.remove(guest)
}

// demote takes away a device's right to write, while it goes on trying.
func (f *fault) demote(m *machine) {
	admin := f.admin()
	f.insist(admin.node, check.Op{Kind: check.Demote, Subject: m.device}, func(ctx context.Context, op *check.Op) (err error) {
		op.Position, err = admin.strand.Grant(ctx, m.name, "read")
		return err
	})
	f.wait(0, time.Second)
}

func (f *fault) leave(m *machine) check.Op {
	return f.insist(m.node, check.Op{Kind: check.Remove, Subject: m.device}, func(ctx context.Context, op *check.Op) (err error) {
		if op.Position, err = m.strand.Leave(ctx); errors.Is(err, failure.Removed) {
			return nil // an earlier try did it
		}
		return err
	})
}

func (f *fault) joinLate() error {
	return f.withInvitation(time.Second, func(m *machine, i strandline.Invitation) {
		sleep(f.ctx, time.Second+check.ExpirySlack)
		f.join(m, i)
	})
}

func (f *fault) revokeDuringJoin() error {
	return f.withInvitation(time.Hour, func(m *machine, i strandline.Invitation) {
		var joining sync.WaitGroup
		joining.Go(func() { f.join(m, i) })
		f.wait(0, 30*time.Millisecond)
		admin := f.admin()
		f.request(admin.node, check.Op{Kind: check.Revoke, Subject: i.ID}, func(ctx context.Context, op *check.Op) (err error) {
			op.Position, err = admin.strand.Revoke(ctx, i.ID)
			return err
		})
		joining.Wait()
	})
}

// withInvitation calls try with a new invitation, and a new device that lasts as long as the call.
func (f *fault) withInvitation(lifetime time.Duration, try func(*machine, strandline.Invitation)) error {
	i, ok := f.invite("write", lifetime)
	if !ok {
		return nil
	}
	m, err := f.add(f.ctx, devnet.Device, "")
	if err != nil {
		return err
	}
	try(m, i)
	return f.retire(m)
}

// addVoter returns once a new storage device votes, unless there is a breach.
func (f *fault) addVoter() error {
	newcomer, err := f.recruit(devnet.Storage, "write,schema,storage")
	if newcomer != nil {
		f.settleIn(newcomer)
	}
	return err
}

// recruit makes a new node a lasting member. It returns nil after a breach.
func (f *fault) recruit(role devnet.Role, can string) (*machine, error) {
	i, ok := f.invite(can, time.Hour)
	if !ok {
		return nil, nil //nolint:nilnil // the breach has been recorded
	}
	newcomer, err := f.add(f.ctx, role, "")
	if err != nil || !f.join(newcomer, i) {
		return nil, err
	}
	f.note("%s joined", newcomer.name)
	f.keep(newcomer)
	return newcomer, nil
}

func (f *fault) replaceVoter() error { return f.replaceBy(f.addVoter) }

// replaceBy adds a storage device and removes an old one, often the leader.
func (f *fault) replaceBy(add func() error) error {
	if err := add(); err != nil || f.stopped() {
		return err
	}
	old := f.claim(devnet.Storage)
	f.setTransient(old, true)
	if err := f.remove(old); err != nil {
		return err
	}
	return f.retire(old)
}

// remove removes a device that is under load, and goes on loading it. Sometimes it sleeps through its removal.
func (f *fault) remove(m *machine) error {
	if m.rights == mayRead {
		defer f.suffer(f.name, m.node, check.Dismissed)()
	}
	asleep := f.random.IntN(3) == 0
	return f.expel(m, asleep, func() check.Op {
		if asleep && m.process.Role == devnet.Storage {
			defer f.vouchWhileAway(m)()
		}
		return f.requestRemoval(m)
	})
}

func (f *fault) requestRemoval(m *machine) check.Op {
	admin := f.admin()
	remove := admin.strand.Remove
	if m.rights == mayRead {
		remove = admin.strand.RemoveHost
	}
	return f.insist(admin.node, check.Op{Kind: check.Remove, Subject: m.device}, func(ctx context.Context, op *check.Op) (err error) {
		op.Position, err = remove(ctx, m.device)
		return err
	})
}

// expel checks that a device's writes are all settled, and that nothing reaches it, after the removal that request makes.
func (f *fault) expel(m *machine, asleep bool, request func() check.Op) error {
	var removal check.Op
	var canary []byte
	removeNow := func() {
		removal = request()
		canary = f.writeCanary()
	}
	if !asleep {
		removeNow()
	} else if err := f.holdStill(m, removeNow); err != nil {
		return err
	}
	if removal.Code != "" {
		return nil
	}
	f.note("%s was removed at position %d", m.name, removal.Position)
	f.wait(time.Second, longestFault/2)
	m.stopLoad()
	f.await(f.ctx, check.Settled, m.name+"'s outbox to drain", func(ctx context.Context) error {
		if err := f.collectVerdicts(ctx, m.node); m.rights != mayRead || !errors.Is(err, failure.NotFound) {
			return err
		}
		return nil // a host deletes the strand, unless its outbox holds something
	})
	return f.searchDisk(m, canary)
}

// searchDisk ends a removed device, and looks on its disk for what was written after its removal.
func (f *fault) searchDisk(m *machine, canary []byte) error {
	m.down.Store(true)
	if err := m.process.Kill(); err != nil {
		return err
	}
	leaked, err := holds(m.process.Data, canary)
	if leaked {
		f.breach(check.RemovedReads, "%s has bytes on its disk that were written after its removal", m.name)
	}
	return err
}

// writeCanary commits bytes that no compression can disguise, so that they can be found on any disk that they reach.
// They go in small writes, since a large one's bytes lie sealed in the log, and then whole, which takes another path.
func (f *fault) writeCanary() []byte {
	const part = 32 << 10
	canary := f.noise(8 * part)
	db := f.admin().client.DB(f.strand, client.Fresh)
	for id, bytes := range append(slices.Collect(slices.Chunk(canary, part)), canary) {
		if f.stopped() {
			break
		}
		f.await(f.ctx, check.Converges, "a canary to commit", func(ctx context.Context) error {
			_, err := db.Batch(ctx, "", client.SQL(`CREATE TABLE IF NOT EXISTS canary(id INT PRIMARY KEY, bytes BLOB)`),
				client.SQL(`REPLACE INTO canary VALUES(?, ?)`, id, bytes))
			return err
		})
	}
	return canary
}

// holds reports whether a file under dir contains any of several short pieces of canary. Pages and records split it.
func holds(dir string, canary []byte) (bool, error) {
	const piece, stride = 24, 30_000
	files, err := filesIn(dir)
	if err != nil {
		return false, err
	}
	for _, path := range files {
		content, err := os.ReadFile(path)
		if err != nil {
			return false, err
		}
		for at := 0; at+piece <= len(canary); at += stride {
			if bytes.Contains(content, canary[at:at+piece]) {
				return true, nil
			}
		}
	}
	return false, nil
}
