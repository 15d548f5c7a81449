package strand

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/engine"
)

// SalvageNotice is how long the status tells of damage that may have cost queued writes.
const SalvageNotice = 30 * 24 * time.Hour

func (s *Strand) warnings(status Status) (warnings []string) {
	warn := func(when bool, format string, args ...any) {
		if when && !status.Removed {
			warnings = append(warnings, fmt.Sprintf(format, args...))
		}
	}
	state, m, voters := s.local.Replica.State(), s.local.Membership(), len(status.Storage)
	warn(voters < 3, "storage is too thin: with fewer than three storage devices, commits stop whenever one is away. "+
		"Add hosts, or invite devices that stay on with the storage capability")
	warn(len(m.GetRelays()) == 0, "the strand has no relay, so other devices can't find it. Add one with `strandline relays`")
	awaited := s.seat.Awaited()
	warn(state.Roster != nil && !s.local.Verified() && len(awaited) == 0 && !s.seat.AwaitsOperator(), "this device's data may have been restored or copied, so it neither answers nor votes "+
		"until it has caught up with a majority of the storage members, or all of them are running. "+
		"If they are gone for good, or most were restored from old backups, an admin can run `strandline recover`")
	warn(len(awaited) > 0, "%s. %s", courier.Wait{Awaited: awaited}.Explain("this device"), courier.VouchAdvice)
	relays := s.seat.AwaitedRelays()
	warn(len(awaited) > 0 && len(relays) > 0, "this device stopped cleanly, so it also votes again as soon as it hears from the relays that hold its seal: %s", strings.Join(relayaddr.HostPorts(relays), ", "))
	warn(s.seat.AwaitsLog(), "this device has restarted, and helps to elect no leader that lacks the entries which another storage device then had. %s", courier.VouchAdvice)
	warn(s.seat.BelowFloor() && m.GetFloorAfterLoss(), "this device's disk is an old one, and it waits for the entries that another storage device has. Bring every storage device online")
	warn(s.seat.AwaitsOperator(), "this device is the only storage, and its folder has been moved or restored. It votes once every relay of the strands "+
		"that it stores has shown that the folder is no old backup. If you know that it is none, and that the original will never run again, "+
		"say so with `strandline vouch`. If it is a backup, an admin can run `strandline recover`")
	unwitnessed := s.seat.AwaitsRelaysInVain()
	warn(unwitnessed, "%v", courier.ErrUnwitnessed)
	if cause := s.seat.Failure(); cause != nil {
		warn(true, "this device has stopped voting after an error, and keeps trying to start again: %v", cause)
	}
	warn(state.Roster != nil && state.Roster.Devices.Get(s.local.Device.Self).Storage && !state.Seat(s.local.Facts().Seat()).GetVoting() && !s.seat.AwaitsOperator() && !unwitnessed,
		"this device stores the strand but doesn't vote yet; keep the other storage devices running until it does")
	warn(m.GetNoCopy() && s.local.KnownState().Roster != nil && s.local.KnownState().Roster.Devices.Get(s.local.Device.Self).Storage,
		"this device is meant to store the strand, but keeps no copy. Fetch one with `strandline copy`")
	salvaged := time.UnixMilli(m.GetSalvagedMs()).UTC()
	warn(s.local.Device.Now().Sub(salvaged) < SalvageNotice, "this device's records were found damaged on %s. Writes that were queued "+
		"then, and are not in the outbox now, may never have been sent", salvaged.Format(time.DateOnly))
	restored, isHost := time.UnixMilli(m.GetRestoredMs()).UTC(), state.Roster != nil && state.Roster.Devices.Get(s.local.Device.Self).Host
	warn(!isHost && s.local.Device.Now().Sub(restored) < SalvageNotice && s.local.Device.Now().Sub(salvaged) >= SalvageNotice,
		"this device's folder was found restored, copied or emptied on %s. If that took it back in time, writes that were queued "+
			"in between, and are not in the outbox now, may never have been sent", restored.Format(time.DateOnly))
	warn(m.GetReplacing() != "" && m.GetJoinedAt() != 0 && !m.GetRemoved(), "this device has joined with a recovery key, but the lost one may still be a member. It is removed once the strand can commit that")
	keyWarning := s.keyWarning()
	warn(keyWarning != "", "%s", keyWarning)
	if cause := s.submitter.Outbox.Refusal(); cause != nil {
		warn(true, "the oldest queued write keeps being refused, and later ones wait behind it: %v. It is tried again until it commits, expires or is cancelled", cause)
	}
	warn(state.Damaged, "this device's replica is damaged, and is being repaired from the storage members")
	warn(s.diskHangs() && !s.local.Replica.DiskFull(), "this device's disk hangs or fails, so it stores no new commits. It resumes by itself once the disk takes writes")
	warn(s.local.Replica.DiskFull(), "this device's disk is full, so its copy of the strand falls behind. It resumes by itself once there is space")
	warn(s.local.Device.Quota.Over(s.local.ID), "the strand has outgrown this host's quota, so the host takes no more of its commits. "+
		"Raise --host-bytes, or have the strand use another host")
	for _, warning := range append(s.circle.presence.Warnings(), s.histories.warnings()...) {
		warn(true, "%s", warning)
	}
	return warnings
}

func (s *Strand) diskHangs() bool {
	return s.seat.Status().Hung || s.local.Device.Disk.Stalled() > timing.Patience
}

// roomWarnings tells of a copy that doesn't fit here or waits for its user, and of voters that have lately said that they have little or no room left.
func (s *Strand) roomWarnings() (warnings []string) {
	if copying := s.copier.Progress(); copying != nil && copying.NoRoom != nil {
		warnings = append(warnings, fmt.Sprintf("this device's copy can't be brought up to date: %v. Make room, or go on without a copy", copying.NoRoom))
	}
	if obstacle := s.copier.Obstacle(); obstacle != nil {
		warnings = append(warnings, obstacle.Error())
	}
	head, err := s.local.Replica.Head()
	if err != nil {
		return warnings
	}
	defer head.Release()
	size, answers := head.Count(), s.local.Courier.Vouched()
	used := size - engine.FreePages(head)
	for _, voter := range slices.SortedFunc(maps.Keys(answers), ids.Device.Compare) {
		room := answers[voter].GetRoomPages()
		// Free pages are room only as far as the disk lets them be used again.
		usable := min(max(quota.OrUnlimited(room), size), quota.OrUnlimited(answers[voter].GetDiskPages()))
		switch {
		case room != 0 && size > room && !answers[voter].GetVoting():
			warnings = append(warnings, fmt.Sprintf("the strand has outgrown storage device %s, which has room for %s and takes no more commits. "+
				"Ask its owner for more room, or replace it", voter.Short(), megabytes(room)))
		case used > usable/5*4:
			warnings = append(warnings, fmt.Sprintf("storage device %s is nearly full: the strand uses %s, and its quota or disk has room for %s. "+
				"Writes that add data are refused once a majority is full: delete something, ask its owner for more room, or replace it",
				voter.Short(), megabytes(used), megabytes(min(quota.OrUnlimited(room), usable))))
		}
	}
	return warnings
}

func megabytes(count uint32) string { return fmt.Sprintf("%.1f MB", float64(count)*pages.Size/1e6) }
