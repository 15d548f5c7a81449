package faults

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// recoverWithKey destroys the only admin's device and most voters, under load. A member recovers with the admin's key,
// and a new device then takes the admin's place. A survivor holds every acknowledged commit, so none may be lost.
func (f *fault) recoverWithKey() error {
	return f.aside(cast{voters: 3, devices: 2}, func(f *fault) error {
		admin, member := f.admin(), f.lasting(devnet.Device)[1]
		key := f.newRecoveryKey(admin)
		f.loadLightly(f.session) // which also shows every device the key
		f.wait(time.Second/2, 2*time.Second)
		if err := f.destroy(admin); err != nil {
			return err
		}
		lost, err := f.destroyMajority(member)
		if err != nil || f.stopped() {
			return err
		}
		var address string
		f.await(f.ctx, check.Converges, "a recovery", func(ctx context.Context) (err error) {
			_, err = f.recoverOn(ctx, member.node, key.Key, lost)
			return err
		})
		f.await(f.ctx, check.Converges, "an address", func(ctx context.Context) (err error) {
			address, err = member.strand.Address(ctx)
			return err
		})
		survivors := f.lasting(devnet.Storage, devnet.Device)
		heir, err := f.add(f.ctx, devnet.Device, "")
		if err != nil || f.stopped() {
			return err
		}
		err = f.amid(func() {
			if !f.joinWith(heir, strandline.Invitation{ID: key.ID, Link: address}, strandline.JoinOptions{RecoveryKey: key.Key}) {
				f.breach(check.SingleUse, "a recovery used up the admin's key")
			}
			f.admit(heir.node)
			f.follow(f.session, member, survivors...)
			f.awaitWork("it has been recovered", f.nodes()...)
		})
		f.auditHistory(f.session)
		return err
	})
}

// loseDevice has two new devices race to replace an admin's with its recovery key, while that one goes on working.
// The key is judged as an invitation, and its use as a removal.
func (f *fault) loseDevice() (err error) {
	var machines []*machine
	defer func() { err = errors.Join(err, each(machines, f.retire)) }()
	for range 3 {
		m, err := f.add(f.ctx, devnet.Device, "")
		if err != nil {
			return err
		}
		machines = append(machines, m)
	}
	lost := machines[0]
	if i, ok := f.invite("admin", time.Hour); !ok || !f.join(lost, i) || !f.settleIn(lost) {
		return nil
	}
	var key strandline.RecoveryKey
	made := f.request(lost.node, check.Op{Kind: check.Invite, Lifetime: 24 * time.Hour}, func(ctx context.Context, op *check.Op) (err error) {
		key, err = lost.strand.NewRecoveryKey(ctx)
		op.Subject = key.ID
		return err
	})
	if made.Code != "" {
		return f.remove(lost) // a second try might be overtaken by the first, which would end its key
	}
	var heir atomic.Pointer[machine]
	err = f.expel(lost, f.random.IntN(3) == 0, func() check.Op {
		removal := check.Op{Kind: check.Remove, Node: lost.name, Subject: lost.device, Start: f.now()}
		_ = each(machines[1:], func(m *machine) error {
			if f.joinWith(m, strandline.Invitation{ID: key.ID, Link: key.Address}, strandline.JoinOptions{RecoveryKey: key.Key}) {
				heir.Store(m)
			}
			return nil
		})
		if removal.End = f.now(); heir.Load() == nil {
			removal.Code = check.NotSent // the checker has something to say of the joins
		}
		f.Add(removal)
		return removal
	})
	if err != nil || heir.Load() == nil || !f.settleIn(heir.Load()) {
		return err
	}
	return f.remove(heir.Load())
}
