package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// deleteStrand deletes a strand while members pay and its storage fails. One member is killed with writes on their way,
// and wakes afterwards. The others are only cut off, so that each of their writes has an answer, which the checker needs.
func (f *fault) deleteStrand() error {
	asHosts := []string{}
	return f.aside(cast{voters: 3, devices: 2, hostFlags: oneOf(f.random, asHosts, asHosts, nil)}, func(f *fault) error {
		f.createWallets()
		w, err := f.addWallet(check.Accounts-1, true)
		if w == nil {
			return err
		}
		devices := f.lasting(devnet.Device)
		sleeper, payers := devices[1], slices.Delete(slices.Clone(devices), 1, 2)
		for _, m := range devices {
			m.claimed.Lock()
			defer m.claimed.Unlock()
		}
		for _, m := range payers {
			f.load(m.node, f.options.ratePerNode())
		}
		stopWatching := f.watchWallet(w)
		var sleepErr error
		err = f.amid(func() {
			f.wait(time.Second, longestFault)
			for u, i := f.newUser(sleeper.node), 0; i < 20; i++ {
				u.queue()
			}
			sleepErr = f.takeDown(f.ctx, sleeper, kill, func() error {
				f.wait(0, time.Second)
				f.delete()
				f.wait(0, longestFault)
				return nil
			})
		})
		stopWatching()
		_ = each(devices, func(m *machine) error { m.stopLoad(); return nil })
		f.awaitDeleted(w.machine)
		f.awaitForgotten(w)
		f.auditRemains(w.note)
		return errors.Join(err, sleepErr)
	})
}

// delete is a removal of every device.
func (f *fault) delete() {
	admin, began := f.admin(), f.now()
	deleted := f.insist(admin.node, check.Op{Kind: check.Remove, Subject: admin.device}, func(ctx context.Context, _ *check.Op) error { return admin.strand.Delete(ctx) })
	f.note("deleted, or %q", deleted.Message)
	for _, m := range f.lasting(devnet.Storage, devnet.Device) {
		deleted.Subject, deleted.Start = m.device, began
		f.Add(deleted)
	}
}

// awaitDeleted waits until a member's device has been told, and has settled its outbox.
func (f *fault) awaitDeleted(m *machine) {
	u := f.newUser(m.node)
	f.await(f.ctx, check.Deletion, m.name+" to be told of the deletion", func(ctx context.Context) error {
		op := u.oneShot()
		status, err := m.strand.Status(ctx)
		if err == nil && (op.Code != failure.Removed || !status.Deleted) {
			err = fmt.Errorf("it is %s, and a payment gave %q", status.State, string(op.Code))
		}
		return err
	})
	f.awaitVerdicts(f.ctx, m.node)
}

// auditRemains waits until the hosts have erased the strand, and reads the members' copies. The longest gives the ledger.
func (f *fault) auditRemains(canary []byte) {
	var audit check.Audit
	for _, m := range f.lasting(devnet.Storage, devnet.Device) {
		switch m.rights {
		case mayRead:
			f.await(f.ctx, check.Deletion, m.name+" to erase the strand", func(ctx context.Context) error { return m.hasErased(ctx, canary) })
		case mayWrite:
			f.awaitDeleted(m)
			f.await(f.ctx, check.Deletion, m.name+"'s copy to be read", func(ctx context.Context) error { return f.auditCopy(ctx, m.node, &audit) })
		default:
		}
	}
	f.histories = append(f.histories, f.Finish(audit))
}

func (m *machine) hasErased(ctx context.Context, canary []byte) error {
	guests, err := m.client.Guests(ctx)
	if err == nil && (len(guests.Guests) > 0 || guests.Bytes > 0) {
		return fmt.Errorf("it has %+v", guests)
	}
	found, searchErr := holds(m.process.Data, canary)
	if found {
		return errors.New("its files still hold a row")
	}
	return errors.Join(err, searchErr)
}

func (f *fault) auditCopy(ctx context.Context, n *node, a *check.Audit) error {
	head := f.read(n, check.Stale)
	ledger, err := f.ledger(ctx, n)
	var members []strandline.Member
	if err = errors.Join(failureOf(head), err); err == nil {
		members, err = n.strand.Members(ctx, client.Stale)
	}
	if err != nil {
		return err
	}
	if head.Position > a.DeletedBeyond {
		a.Ledger, a.Devices, a.DeletedBeyond = ledger, devicesOf(members), head.Position
	}
	a.Replicas = append(a.Replicas, check.Replica{Node: n.name, State: head.State, Ledger: check.Digest(ledger)})
	return nil
}
