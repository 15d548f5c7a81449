package admin

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// RecoverOptions are for [Strand.Recover].
type RecoverOptions struct {
	// Key is a recovery key, or nil for this device's own authority.
	Key ed25519.PrivateKey
	// Lost and Trust name devices or members: those that are not waited for, and those whose copy may be adopted though they have no storage.
	Lost, Trust []string
	// Backup, unless nil, is one more copy within reach.
	Backup *recovery.Backup
}

// Recovery is one that has been made.
type Recovery struct {
	strand.Recovery
	// KeyUnused says that the admin can now join with its key.
	KeyUnused bool
	// Warning says which promises it has suspended, and what each member must do.
	Warning string
}

// Recover continues the strand with this device as its only storage.
func (s Strand) Recover(ctx context.Context, o RecoverOptions) (Recovery, error) {
	lost, forfeit, err := s.devicesCalled(o.Lost, o.Backup)
	if err != nil {
		return Recovery{}, err
	}
	trusted, _, err := s.devicesCalled(o.Trust, o.Backup)
	if err != nil {
		return Recovery{}, err
	}
	options := strand.RecoverOptions{Backup: o.Backup, Key: o.Key, Lost: lost, Forfeit: forfeit, Trusts: func(d ids.Device) bool { return slices.Contains(trusted, d) }}
	p := s.Part()
	r, err := handle.OnDisk(ctx, p.Node, true, func() (strand.Recovery, error) { return p.RecoverWith(ctx, options) })
	if err != nil {
		return Recovery{}, err
	}
	members, _ := p.Roster() // it has one now
	return Recovery{r, o.Key != nil && recovery.MayRecover(members, ids.DeviceOf(o.Key)), o.warning(r, p.Node.Device())}, nil
}

func (o RecoverOptions) warning(r strand.Recovery, self ids.Device) string {
	warning := fmt.Sprintf("Any commit after position %d is lost, even if it was acknowledged, and that includes removals, changes of capabilities and redeemed invitations: check the members. "+
		"A queued write among them may commit again. This device is now the only storage device: add more, and replace unused invitations, and the address that is kept with any recovery key.", r.Adopted)
	if len(r.Unheard) > 0 {
		warning += fmt.Sprintf(" These storage devices did not answer: %s.", strings.Join(lists.Map(r.Unheard, ids.Device.Short), ", "))
	}
	if len(r.Missed) > 0 {
		warning += fmt.Sprintf(" These members' devices did not answer, and may hold later commits: %s.", firstNames(r.Missed))
	}
	if len(r.Unlisted) > 0 {
		warning += fmt.Sprintf(" The lists of members from these storage devices are not complete, so one that only they knew may hold later commits: %s.",
			strings.Join(lists.Map(r.Unlisted, ids.Device.Short), ", "))
	}
	if len(r.PassedOver) > 0 {
		warning += fmt.Sprintf(" These devices may hold commits of another history, which each saves to a file when it follows: %s.", firstNames(r.PassedOver))
	}
	if r.Unvouched != "" {
		warning += fmt.Sprintf(" The data came from %q, who had no storage and could have altered it: check it against an export.", r.Unvouched)
	}
	if o.Backup != nil {
		warning += " Every invitation and recovery key has ended, but for one with which the admin has yet to join: make new ones, and then a new backup."
	}
	if r.FromBackup && o.Key == nil && !o.Backup.State.Roster.Admits(self) {
		warning += " This device joined after the backup, so those that know of that will need `strandline join --overrule`."
	}
	if len(r.Removed) > 0 {
		warning += fmt.Sprintf(" These devices have been removed since the backup, and stay out: %s.", firstNames(r.Removed))
	}
	if len(r.Untold) > 0 {
		warning += fmt.Sprintf(" These devices don't know this one or its key, and so didn't say whom they know to be removed: %s. Check the members.", firstNames(r.Untold))
	}
	return warning + " No other device commits here until its user joins again, with the strand's new address or a new link. It keeps its identity and its queued writes."
}

// firstNames lists as many devices as a warning has room for.
func firstNames(devices []string) string {
	const maxNamed = 10
	names := strings.Join(devices[:min(len(devices), maxNamed)], ", ")
	if len(devices) > maxNamed {
		names += fmt.Sprintf(" and %d more", len(devices)-maxNamed)
	}
	return names
}

// devicesCalled finds devices by their ids, which the roster may lack, or by any name for them or their members.
// singly are those that were not named by way of their member.
func (s Strand) devicesCalled(names []string, from *recovery.Backup) (devices, singly []ids.Device, err error) {
	for _, name := range names {
		if d, err := ids.ParseDevice(strings.TrimSpace(name)); err == nil {
			devices, singly = append(devices, d), append(singly, d)
			continue
		}
		r, target, err := s.findForRecovery(name, from)
		if err != nil {
			return nil, nil, err
		}
		if !target.Device.IsZero() {
			singly = append(singly, target.Device)
		}
		for _, d := range r.DevicesOf(target.Member) {
			if target.Device.IsZero() || target.Device == d.ID {
				devices = append(devices, d.ID)
			}
		}
	}
	return devices, singly, nil
}

// findForRecovery looks in a backup's roster first, if there is one, since the device's own may be an outline.
func (s Strand) findForRecovery(name string, from *recovery.Backup) (*roster.Roster, roster.Target, error) {
	r, unknown := s.Part().Roster()
	if from != nil {
		if target, err := from.State.Roster.Find(name); err == nil || unknown != nil {
			return from.State.Roster, target, err
		}
	}
	if unknown != nil {
		return nil, roster.Target{}, failure.New(failure.Invalid, "this device has lost its copy, so it can't tell who %q is: give the device's whole id, which `strandline recover` prints", name)
	}
	target, err := r.Find(name)
	return r, target, err
}
