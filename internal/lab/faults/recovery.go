package faults

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
)

// recoverOn trusts every device, since the lab's are honest, and the checker demands all that they hold.
func (s *session) recoverOn(ctx context.Context, n *node, key string, lost []string) (strandline.Recovery, error) {
	o := strandline.RecoverOptions{RecoveryKey: key, Lost: lost}
	for _, other := range s.nodes() {
		o.Trust = append(o.Trust, other.device)
	}
	return n.strand.RecoverWith(ctx, o)
}

// recoverStrand destroys a majority of the voters under load, has the admin recover, and adds storage again.
func (f *fault) recoverStrand() error {
	admin, doomed := f.admin(), len(f.lasting(devnet.Storage))/2+1
	lost, err := f.destroyMajority(admin)
	if err != nil || f.stopped() {
		return err
	}
	f.recoveredAt = time.Now()
	recovered := f.await(f.ctx, check.Converges, "a recovery", func(ctx context.Context) error {
		recovery, err := f.recoverOn(ctx, admin.node, "", lost)
		f.note("from position %d, or %v", recovery.Adopted, err)
		return err
	})
	members := f.lasting(devnet.Storage, devnet.Device)
	for _, p := range f.phones {
		members = append(members, &machine{node: p.node}) // following needs only its API
	}
	recovered = recovered && f.follow(f.session, admin, members...)
	for _, m := range f.lasting(devnet.Storage) {
		recovered = recovered && f.grant(m, "storage")
	}
	// The admin's device was the only storage. Lasting voters take its place.
	if !recovered || !f.grant(admin, "admin") {
		return nil
	}
	for i := 0; i < doomed && !f.stopped(); i++ {
		if err := f.addVoter(); err != nil {
			return err
		}
	}
	return nil
}

// destroyMajority ends voters one after the other, with a commit by the payer before each, so a survivor holds every
// acknowledged commit and none may be lost. It returns their ids.
func (f *fault) destroyMajority(payer *machine) (lost []string, _ error) {
	for left := len(f.lasting(devnet.Storage))/2 + 1; left > 0 && f.awaitCommit(payer.node); left-- {
		victim := f.aim(devnet.Storage)
		if left == 1 {
			victim = cmp.Or(f.leader(f.ctx), victim)
		}
		if err := f.destroy(victim); err != nil {
			return nil, err
		}
		lost = append(lost, victim.device)
	}
	return lost, nil
}

// follow has the user of each machine open the address of a strand that has been recovered, and reports whether all did.
func (f *fault) follow(s *session, recovered *machine, machines ...*machine) bool {
	var address string
	return s.await(f.ctx, check.Converges, "an address", func(ctx context.Context) (err error) {
		address, err = s.nodeNamed(recovered.name).strand.Address(ctx)
		return err
	}) && each(machines, func(m *machine) error {
		if !s.await(f.ctx, check.Converges, m.name+" to follow the recovery", func(ctx context.Context) error {
			_, err := m.client.Join(ctx, address, strandline.JoinOptions{NoWait: true})
			return err
		}) {
			return errors.New("it has not followed")
		}
		return nil
	}) == nil
}

// destroy ends a machine and its disk in the middle of their work. With root it falls silent first, so that a leader
// acknowledges commits to its own users which its followers have stored, and will never hear the end of.
func (f *fault) destroy(m *machine) error {
	f.note("%s", m.name)
	if f.wait(0, pollInterval); f.bed != nil {
		f.bed.Host(m.process).Cut(netlab.Outbound)
		sleep(f.ctx, pollInterval)
	}
	f.giveUp(m)
	m.down.Store(true)
	return errors.Join(m.process.Kill(), f.retire(m))
}

func (f *fault) grant(m *machine, can string) bool {
	return f.await(f.ctx, check.Converges, m.name+" to be granted "+can, func(ctx context.Context) error {
		_, err := f.admin().strand.Grant(ctx, m.device, can)
		return err
	})
}
