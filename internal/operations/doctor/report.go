package doctor

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Report is a strand as this device sees it, with every warning that needs no network.
type Report struct {
	strand.Status
	Name            string
	Device          ids.Device
	NoCopy, Deleted bool
	// Kept lists the views that the device keeps. The position and size are then theirs.
	Kept []string
	// Paths says how each other storage device is reached.
	Paths  map[ids.Device]link.Path
	Relays []link.RelayState
}

// ReportOn sends nothing.
func ReportOn(s *handle.Strand) Report {
	p := s.Part()
	network := p.Node.Network()
	status := Report{Status: p.Status(), Name: p.Name(), Device: p.Node.Device(), NoCopy: p.KeepsNoCopy(), Paths: map[ids.Device]link.Path{}, Relays: network.Relays(p.ID())}
	kept, position, size, warnings := p.Kept().Status()
	if status.Kept, status.Warnings = kept, append(status.Warnings, warnings...); kept != nil {
		status.Position, status.Bytes = position, size
	}
	for _, d := range status.Storage {
		if d != status.Device {
			path := network.Path(d)
			path.LastHeard = network.Heard(d)
			status.Paths[d] = path
		}
	}
	if status.Removed {
		status.Deleted = p.Deleted()
		return status
	}
	if r, err := p.Roster(); err == nil && !r.Devices.Get(status.Device).Host { // whose operator can do nothing about them
		status.Warnings = slices.Concat(status.Warnings, setupWarnings(status.Name, r), restoreWarnings(r, time.Now()))
	}
	status.Warnings = patient{s}.withUpgradeWarnings(status)
	return status
}

// withUpgradeWarnings returns a status's warnings, and names the programs that an upgrade has left behind.
func (s patient) withUpgradeWarnings(status Report) []string {
	warnings := status.Warnings
	if own := s.Part().Node.Network().Level(status.Device); own < status.Level {
		warnings = append(warnings, fmt.Sprintf("this device's program has level %d, and the strand has level %d. "+
			"Upgrade it: until then, only one-shot and queued writes are sure to work", own, status.Level))
	}
	for _, device := range status.Storage {
		switch path := status.Paths[device]; {
		case path.OtherVersion != 0:
			// That is why this device waits, so whatever would take the voter for lost is beside the point.
			warnings = slices.DeleteFunc(warnings, func(w string) bool { return strings.Contains(w, "`strandline recover`") })
			warnings = append(warnings, fmt.Sprintf("storage device %s is there, but %s", s.describeDevice(device), path.Problem))
		case path.Level != level.None && path.Level < status.Level:
			warnings = append(warnings, fmt.Sprintf("storage device %s has a program of level %d, and the strand has level %d. "+
				"Upgrade it: until then it votes, but can't lead", s.describeDevice(device), path.Level, status.Level))
		}
	}
	if advice := s.Part().IrreplaceableLeader(); advice != "" {
		warnings = append(warnings, advice)
	}
	return warnings
}

// setupWarnings names the single losses that a strand would not survive, as it is set up.
// Each is a sentence, and then advice.
func setupWarnings(name string, r *roster.Roster) (warnings []string) {
	warn := func(when bool, format string, args ...any) {
		if when {
			warnings = append(warnings, fmt.Sprintf(format, args...))
		}
	}
	admins := r.Active(func(d roster.Device) bool { return r.Members.Get(d.Member).Caps.Has(caps.Admin) })
	warn(len(admins) == 1 && len(r.RecoveryKeys()) == 0, "there is one admin device and no recovery key, so losing that device would leave "+
		"the strand with no admin for good. On it, run `strandline recovery-key %s`, or grant admin to another member", name)

	storage := len(r.Active(func(d roster.Device) bool { return d.Storage }))
	warn(storage > 3 && storage%2 == 0, "%d storage devices survive no more losses than %d, and need more of them online. "+
		"Add one, or take storage from the one that is away most", storage, storage-1)

	warn(len(r.Relays) == 1, "the strand has one relay, so its devices can't find each other while that is down. "+
		"Add another with `strandline relays %s add ADDR`", name)
	numeric := numericRelays(r.Relays)
	warn(len(numeric) > 0, "a relay that is known only by its IP address is lost when that changes: %s. "+
		"Ask its operator to give it a DNS name with --announce, and add the new address", strings.Join(numeric, ", "))
	return warnings
}

// numericRelays returns the HOST:PORT of each relay that has no DNS name.
func numericRelays(addresses []string) (numeric []string) {
	for _, address := range addresses {
		a, _ := relayaddr.ParseAddress(address) // the roster has checked it
		host, _, _ := net.SplitHostPort(a.HostPort)
		if _, err := netip.ParseAddr(host); err == nil {
			numeric = append(numeric, a.HostPort)
		}
	}
	return numeric
}

// restoreNotice is how long a restore is a warning: as long as the keys of the writes that it undid may be repeated.
const restoreNotice = 30 * 24 * time.Hour

// restoreWarnings tells of each restore that still stands, and of the last undo. Those may be many, and each takes only one commit.
func restoreWarnings(r *roster.Roster, now time.Time) (warnings []string) {
	for _, one := range r.Restores {
		isUndo, later := !one.Unsure && one.Through == one.After+1, r.Restores.Undoing(one.Position)
		if now.Sub(one.Time) > restoreNotice || later.By != 0 || isUndo && one.Position != r.Restores.Latest() {
			continue
		}
		undone := fmt.Sprint("took the tables back to position ", one.After)
		if one.Unsure {
			undone = "may have undone any earlier write"
		} else if one.Through < one.Position-1 {
			undone = fmt.Sprint("undid the commit at position ", one.Through)
		}
		warnings = append(warnings, fmt.Sprintf("a restore on %s, at position %d, %s. Ask %s, who made it, before you make an undone write again",
			one.Time.Format(time.DateOnly), one.Position, undone, r.Members.Get(one.Member).Name))
	}
	return warnings
}
