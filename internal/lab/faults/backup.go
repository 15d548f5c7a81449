package faults

import (
	"context"
	"os"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// recoverFromBackups loses the only admin's device and the strand's majority twice, and each time a new device goes on with a key and
// a backup. The first is made under load amid faults, and a surviving voter holds what came after it. The second is the only copy
// of the last commits. So no acknowledged commit may be lost, and none may count twice.
func (f *fault) recoverFromBackups() error {
	return f.aside(cast{voters: 3, devices: 2}, func(f *fault) error {
		admin, member := f.admin(), f.lasting(devnet.Device)[1]
		path, key := admin.process.Data+".backup-of-strand", f.newRecoveryKey(admin)
		defer os.Remove(path)
		f.loadLightly(f.session) // which also shows every device the key
		if err := f.amid(func() {
			f.wait(time.Second/2, 2*time.Second)
			f.saveStrand(f.aim(devnet.Storage), path)
			f.wait(time.Second/2, 2*time.Second)
		}); err != nil {
			return err
		}
		if err := f.destroy(admin); err != nil {
			return err
		}
		lost, err := f.destroyMajority(member)
		if err != nil || f.stopped() {
			return err
		}
		others := f.lasting(devnet.Storage, devnet.Device)
		heir, err := f.succeed(path, key, append(lost, admin.device), false)
		if err != nil || f.stopped() || !f.follow(f.session, heir, others...) {
			return err
		}
		key = f.newRecoveryKey(heir)
		f.load(heir.node, f.options.ratePerNode()/sideShare) // the others' has gone on
		f.wait(time.Second/2, 2*time.Second)
		f.auditHistory(f.session)

		if err := f.whileDown(others, func() (err error) {
			f.awaitCommit(heir.node)
			f.saveStrand(heir, path)
			if err := f.destroy(heir); err != nil || f.stopped() {
				return err
			}
			lost = append(lost, heir.device)
			for _, m := range others { // waiting for them would take all of a request's time
				lost = append(lost, m.device)
			}
			heir, err = f.succeed(path, key, lost, true)
			return err
		}); err != nil || f.stopped() || !f.follow(f.session, heir, others...) {
			return err
		}
		f.useAndAudit(f.session)
		return nil
	})
}

func (f *fault) newRecoveryKey(admin *machine) (key strandline.RecoveryKey) {
	f.await(f.ctx, check.Converges, "a recovery key", func(ctx context.Context) (err error) {
		key, err = admin.strand.NewRecoveryKey(ctx)
		return err
	})
	return key
}

func (f *fault) saveStrand(m *machine, path string) {
	f.await(f.ctx, check.Converges, "a backup", func(ctx context.Context) error {
		stamp, err := m.strand.Backup(ctx, path, client.Fresh)
		f.note("%s, at position %d, or %v", m.name, stamp.Position, err)
		return err
	})
}

// succeed has a new device recover the strand. It trusts every device from the first try.
func (f *fault) succeed(path string, key strandline.RecoveryKey, lost []string, isLatest bool) (*machine, error) {
	heir, err := f.add(f.ctx, devnet.Device, "")
	if err != nil {
		return nil, err
	}
	o := strandline.RecoverFromOptions{ConfirmMembers: true, RecoverOptions: strandline.RecoverOptions{RecoveryKey: key.Key, Lost: lost}}
	for _, other := range f.nodes() {
		o.Trust = append(o.Trust, other.device)
	}
	if f.await(f.ctx, check.Converges, "a recovery from the backup", func(ctx context.Context) error {
		recovery, err := heir.strand.RecoverFrom(ctx, path, o)
		if f.note("%s, from position %d, or %v", heir.name, recovery.Adopted, err); err == nil && recovery.FromBackup != isLatest {
			f.breach(check.Converges, "the backup was the latest copy: %t, and was adopted: %t", isLatest, recovery.FromBackup)
		}
		return err
	}) {
		f.keep(heir)
	}
	return heir, nil
}

// whileDown kills some machines, and starts them again after do.
func (f *fault) whileDown(machines []*machine, do func() error) error {
	if len(machines) == 0 {
		return do()
	}
	return f.takeDown(f.ctx, machines[0], kill, func() error { return f.whileDown(machines[1:], do) })
}
