package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
)

// recoverOn trusts a device only once a refusal has named it. The lab's are honest, and the checker demands all that they hold.
func (s *session) recoverOn(ctx context.Context, n *node, key string, lost []string) (strandline.Recovery, error) {
	for {
		recovery, err := n.strand.RecoverWith(ctx, strandline.RecoverOptions{RecoveryKey: key, Lost: lost, Trust: n.trusted})
		if unlisted := check.AskedToGiveUp(err); unlisted != nil && !slices.Contains(lost, unlisted[0]) {
			s.logf("%s is asked to do without the lists of %v", n.name, unlisted)
			lost = slices.Concat(lost, unlisted)
			continue
		}
		named := check.AskedToTrust(err)
		if err == nil {
			s.checkDonor(ctx, n, recovery)
		}
		if named == "" {
			return recovery, err
		}
		if undue := s.whyNeedless(ctx, n, named); undue != "" {
			s.breach(check.Converges, "%s's recovery was refused for want of trust in a device that %s: %v", n.name, undue, err)
			return recovery, err
		}
		s.logf("%s is asked to trust %s", n.name, named)
		n.trusted = append(n.trusted, named)
	}
}

// whyNeedless says why an admin should not have been asked to trust a device, or returns "".
func (s *session) whyNeedless(ctx context.Context, admin *node, named string) string {
	members, _ := admin.strand.Members(ctx, client.Stale) // an emptied disk knows of none
	isTrusted := func(device string) bool {
		return slices.Contains(admin.trusted, device) || slices.ContainsFunc(members, func(m strandline.Member) bool {
			return slices.ContainsFunc(m.Devices, func(d strandline.Device) bool {
				return d.ID == device && (d.Storage || isAdmin(m) || d.ID == admin.device)
			})
		})
	}
	if isTrusted(named) {
		return "is trusted already"
	}
	// Only the admin's own position is sure to be the one that the recovery saw.
	own, _ := admin.strand.Status(ctx)
	for _, n := range s.nodes() {
		if n.device == named {
			if status, err := n.strand.Status(ctx); err == nil && status.Position < own.Position {
				return "holds less than the admin's own"
			}
		}
	}
	return ""
}

// checkDonor objects if a recovery has taken a member's copy unasked.
func (s *session) checkDonor(ctx context.Context, admin *node, recovery strandline.Recovery) {
	members, _ := admin.strand.Members(ctx, client.Stale) // if it has just been killed, the audit still sees its data
	for _, m := range members {
		wasNamed := slices.ContainsFunc(m.Devices, func(d strandline.Device) bool { return slices.Contains(admin.trusted, d.ID) })
		if strings.Contains(recovery.Warning, fmt.Sprintf("came from %q", m.Name)) && !isAdmin(m) && !wasNamed {
			s.breach(check.Durable, "%s's recovery took the copy of %s, whom nobody had trusted", admin.name, m.Name)
		}
	}
}

func isAdmin(m strandline.Member) bool { return slices.Contains(strings.Split(m.Can, ","), "admin") }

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
