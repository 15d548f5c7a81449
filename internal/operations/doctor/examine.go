package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// tolerableClockError is well above any network's delay.
const tolerableClockError = time.Minute

// examine makes a fresh read, which needs all that a commit does, or only calls the voters' roll.
// Then it looks at what the attempt left behind. absentFellows, unless nil, spares a guest the wait for its voters.
func (s patient) examine(ctx context.Context, wake bool, absentFellows func() node.Absences) []Finding {
	var err error
	began, isGuest := time.Now(), s.Owner.Inner().Host().IsGuest(s.Part().Strand)
	if wake {
		err = s.Confirm(ctx, strand.Fresh)
	}
	if err == nil {
		err = s.Part().Poll(ctx) // the voters' answers also say how much room they have
	}
	if err == nil && !wake && s.Part().Behind() {
		return s.examine(ctx, true, absentFellows) // it is idle only because it has missed something
	}
	status := ReportOn(s.Strand)
	findings := []Finding{s.diagnose(status, err, wake)}
	known := s.Part().Status()
	if known.DiskRefuses && errors.Is(err, failure.CatchingUp) { // waiting won't mend that
		findings[0].Severity, findings[0].Summary = Problem, "A majority answers, but this device is behind, since its disk takes no writes."
		findings[0].Advice = "Check the disk, and that it has space."
	}
	// Whoever restarts the voters in turn waits for this one to pass, and then stops the next.
	if known.Abstains || errors.Is(err, failure.CatchingUp) && slices.Contains(status.Storage, status.Device) {
		absent := Finding{Strand: status.Name, Severity: Problem, Summary: "This device stores the strand, but commits can't count on it now."}
		if absent.Advice = "Keep the other storage devices running until it has caught up and votes."; slices.Equal(s.Part().Voters(), []ids.Device{s.Part().Node.Device()}) {
			absent.Advice = "It is the only storage device, so nothing commits until it votes."
		}
		findings = append(findings, absent)
	}
	s.explainNoRoom(&findings[0], err)
	if advice := s.Part().Advice(); advice != "" && errors.Is(err, failure.NoQuorum) {
		summary, next, _ := strings.Cut(advice, ". ")
		findings[0].Summary, findings[0].Advice = "The strand has no majority, and "+summary+".", sentence(next)+s.meanwhile()
		status.Warnings = slices.DeleteFunc(status.Warnings, func(w string) bool { return w == advice })
	}
	if shut := s.Part().Shut(); errors.Is(shut, failure.Frozen) && !status.Removed {
		summary, next, _ := strings.Cut(shut.Error(), ". ")
		findings = append(findings, Finding{Strand: status.Name, Severity: Problem, Summary: sentence(summary), Advice: sentence(next)})
		status.Warnings = slices.DeleteFunc(status.Warnings, func(w string) bool { return w == shut.Error() })
	}
	if status.Removed {
		if isGuest {
			return []Finding{s.dismissalFinding()}
		}
		return findings
	}
	findings = append(findings, relayFindings(status.Name, status.Relays)...)
	if off := s.Part().ClockError(); err == nil && wake && off.Abs() > tolerableClockError {
		findings = append(findings, Finding{
			Strand: status.Name, Severity: Warning, Summary: describeClock(off, "the strand's time"),
			Advice: "Have it set automatically. If it is right, ask the owners of the storage devices to check theirs.",
		})
	} else if off := s.offRelays(status); off.Abs() > tolerableClockError {
		findings = append(findings, Finding{
			Strand: status.Name, Severity: Warning, Summary: describeClock(off, "its relays'"),
			Advice: "Have it set automatically. If it is right, ask the relays' operators to check theirs. Links may expire at the wrong time until then.",
		})
	}
	var absent []ids.Device
	if err == nil && isGuest && absentFellows != nil {
		absent = absentFellows()[s.Part().ID()]
	} else if err == nil {
		absent = s.Part().Absent(ctx, began)
		findings = append(findings, s.unseated()...)
	}
	if err == nil && !known.Abstains && s.Part().Turnout(absent).Fragile() {
		findings = append(findings, Finding{
			Strand: status.Name, Severity: Problem, Summary: "A storage device is missing, and one more failure would stop all commits.",
			Advice: "Keep the others running until it is back, or has been replaced.",
		})
	}
	findings = append(findings, s.unanswering(status, absent)...)
	if !isGuest { // a host can do nothing about them
		status.Warnings = slices.Concat(status.Warnings, s.Part().Quarantined(), s.Part().CrowdedByKeys())
	}
	for _, warning := range status.Warnings {
		summary, advice, _ := strings.Cut(warning, ". ")
		findings = append(findings, Finding{Strand: status.Name, Severity: Warning, Summary: sentence(summary), Advice: sentence(advice)})
	}
	return findings
}

// explainNoRoom rewrites the finding of an attempt that gave err, if too many voters are full.
func (s patient) explainNoRoom(f *Finding, err error) {
	if full := s.Part().NoRoom(); full != nil && (err == nil || errors.Is(err, failure.NoQuorum)) {
		if err == nil { // a full voter may still confirm a read
			f.Severity, f.Summary = Problem, sentence("nothing can commit: "+full.Error())
		}
		f.Advice = "Ask the owners of the storage devices to free some disk, or to raise their quotas." + s.meanwhile()
	}
}

// unanswering names the voters that can't be reached, or are reached and absent.
func (s patient) unanswering(status Report, absent []ids.Device) (findings []Finding) {
	for _, device := range status.Storage {
		path := status.Paths[device]
		if path.OtherVersion != 0 {
			continue // a warning names it, and it is not to be removed
		}
		if path.Kind == "none" && path.Problem != "" {
			findings = append(findings, Finding{
				Strand: status.Name, Severity: Warning, Summary: fmt.Sprintf("Storage device %s can't be reached: %s.", s.describeDevice(device), path.Problem),
				Advice: "Ask its owner whether it is on and online. If it is gone for good and no pool replaces it, an admin should remove it and add another.",
			})
		} else if device != status.Device && slices.Contains(absent, device) {
			findings = append(findings, Finding{
				Strand: status.Name, Severity: Warning, Summary: fmt.Sprintf("Storage device %s doesn't answer as a voter, so commits can't count on it.", s.describeDevice(device)),
				Advice: "Ask its owner to run `strandline doctor` there. If it no longer has the strand, an admin should remove it and add another.",
			})
		}
	}
	return findings
}

// unseated names the other devices that were granted storage and are not voters. A member list counts them, but no commit does.
func (s patient) unseated() (findings []Finding) {
	r, err := s.Part().Roster()
	if err != nil {
		return nil
	}
	self, voters := s.Part().Node.Device(), s.Part().Status().Storage
	for _, d := range r.Active(func(d roster.Device) bool { return d.Storage && d.ID != self && !slices.Contains(voters, d.ID) }) {
		findings = append(findings, Finding{
			Strand: s.Name(), Severity: Warning, Summary: fmt.Sprintf("Storage device %s doesn't vote yet, so commits can't count on it.", r.Describe(d.ID)),
			Advice: "Ask its owner to run `strandline doctor` there. It may be away, be copying the strand, or keep no copy.",
		})
	}
	return findings
}

// offRelays is how far a storage device's clock is ahead of the closest of its relays'. Its own may be the strand's time,
// and an idle strand has none to compare.
func (s patient) offRelays(status Report) time.Duration {
	var errs []time.Duration
	for _, r := range status.Relays {
		if r.Reserved && !r.Time.IsZero() {
			errs = append(errs, s.Owner.Inner().Now().Sub(r.Time))
		}
	}
	if len(errs) == 0 || !slices.Contains(status.Storage, status.Device) {
		return 0
	}
	return slices.MinFunc(errs, func(a, b time.Duration) int { return cmp.Compare(a.Abs(), b.Abs()) })
}

func describeClock(off time.Duration, other string) string {
	direction := map[bool]string{true: "ahead of", false: "behind"}[off > 0]
	return fmt.Sprintf("This device's clock is %v %s %s.", off.Abs().Round(time.Second), direction, other)
}

// meanwhile says what works without a majority.
func (s patient) meanwhile() string {
	switch reads, queues := s.Part().ReadsStale() || s.Part().Kept().Any(), !s.Owner.Inner().Disk().Exhausted(); {
	case reads && queues:
		return " Until then, stale reads and queued writes work."
	case reads:
		return " Until then, only stale reads work, since the disk is full."
	case queues:
		return " Until then, only queued writes work."
	}
	return " Until then, nothing can be read here, and the disk is too full to queue a write."
}

// diagnose names the most likely cause of an attempt's outcome.
func (s patient) diagnose(status Report, err error, woken bool) Finding {
	f := Finding{Strand: status.Name, Severity: Problem}
	leader, unled := s.Part().Unled()
	switch {
	case err == nil && status.NoCopy:
		f.Severity, f.Summary = Healthy, "A majority answers. This device keeps no copy."
	case err == nil && !woken:
		f.Severity, f.Summary = Healthy, fmt.Sprintf("A majority answers, and the strand is idle at position %d.", status.Position)
	case err == nil:
		f.Severity, f.Summary = Healthy, fmt.Sprintf("A majority answers, and this device is up to date at position %d.", status.Position)
	case status.Deleted:
		f.Severity, f.Summary, f.Advice = Warning, "An admin has deleted the strand.", "This device keeps its copy until you forget it."
	case status.Removed:
		f.Summary, f.Advice = "This device is no longer a member.", "To come back, ask an admin for a new invitation."
	case errors.Is(err, failure.CatchingUp) && status.CatchUp != nil && status.CatchUp.Metered:
		f.Severity, f.Summary = Warning, "A majority answers, but this device is waiting for Wi-Fi to finish copying the data."
		f.Advice = "Move it to a network that isn't metered. One-shot writes and remote reads work meanwhile."
	case errors.Is(err, failure.CatchingUp):
		f.Severity, f.Summary = Warning, "A majority answers, but this device is still copying the data."
		f.Advice = "Wait. One-shot writes and remote reads work meanwhile."
	case errors.Is(err, failure.UpgradeRequired):
		f.Summary, f.Advice = sentence(err.Error()), "Finish the upgrade."+s.meanwhile()
	case errors.Is(err, failure.Overloaded):
		f.Summary, f.Advice = sentence(err.Error()), "Try again. If it lasts, tell the owners of the storage devices."+s.meanwhile()
	case !errors.Is(err, failure.NoQuorum):
		f.Summary = sentence(err.Error())
	case len(status.Relays) > 0 && !slices.ContainsFunc(status.Relays, func(r link.RelayState) bool { return r.Reserved }):
		f.Summary = fmt.Sprintf("None of the strand's relays can be used from here, so %v.", err)
		f.Advice = "Check this device's internet connection. If it works, ask the relays' operators whether they are running." + s.meanwhile()
	case !leader.IsZero():
		f.Summary = fmt.Sprintf("A majority answers, but this device can't reach its leader, storage device %s.", s.describeDevice(leader))
		f.Advice = "Check that both devices can use the same relay, or have the leader's owner stop it until another leads." + s.meanwhile()
	case unled:
		f.Summary = "A majority answers, but none of those storage devices leads."
		f.Advice = "Ask their owners to run `strandline doctor` there. They may not reach one another, or may have a leader that this device can't reach." + s.meanwhile()
	default:
		f.Summary = fmt.Sprintf("The strand has no majority: %v.", err)
		f.Advice = "Ask the owners of the storage devices to bring them online." + s.meanwhile() +
			" If they are gone for good, an admin can run `strandline recover`."
		f.stopped = true
		s.explainWait(&f)
	}
	return f
}

func relayFindings(strand string, relays []link.RelayState) (findings []Finding) {
	for _, r := range relays {
		if r.Problem != "" {
			findings = append(findings, Finding{
				Strand: strand, Severity: Warning, Summary: fmt.Sprintf("Relay %s can't be used: %s.", r.Address, r.Problem),
				Advice: "Ask its operator. An admin can replace it with `strandline relays`.",
			})
		}
	}
	return findings
}

// describeDevice shortens a device's id, and adds its owner's name if that is known.
func (s patient) describeDevice(device ids.Device) string {
	if r, err := s.Part().Roster(); err == nil {
		return r.Describe(device)
	}
	return device.Short()
}

func sentence(text string) string {
	if text == "" {
		return ""
	}
	first, size := utf8.DecodeRuneInString(text)
	return string(unicode.ToUpper(first)) + strings.TrimSuffix(text[size:], ".") + "."
}

// explainWait rewrites the finding of a missing majority, if a voter is there and only waits for proof of its disk.
func (s patient) explainWait(f *Finding) {
	if wait, waiting := s.Part().Waiting(); waiting {
		f.Summary = fmt.Sprintf("The strand has no majority: %s.", wait.Explain("storage device "+s.describeDevice(wait.Voter)))
		f.Advice = sentence(courier.VouchAdvice) + s.keepersAdvice() + s.meanwhile()
	} else if s.Part().AwaitsOperator() {
		f.Advice = "If this device's folder was only moved, and is no backup, say so with `strandline vouch`." + s.meanwhile()
	}
}

// keepersAdvice names the pool if this device knows it.
func (s patient) keepersAdvice() string {
	name := "POOL"
	if isPool(s.Part().Strand) {
		name = s.Name()
	} else if r, err := s.Part().Roster(); err != nil {
		return ""
	} else if id, pooled := r.PoolID(); !pooled {
		return ""
	} else if p, err := s.Owner.Inner().Strand(id.String()); err == nil && isPool(p) {
		name = p.Name()
	}
	return " The pool's keeper can say so for all its hosts at once, with `strandline pool vouch " + name + "`."
}

// dismissalFinding is all that the doctor says of a guest that has removed this host.
func (s patient) dismissalFinding() Finding {
	saved := s.Part().Membership().GetAbandonedCopy()
	if saved == "" {
		return Finding{Strand: s.Name(), Severity: Healthy, Summary: "The strand has removed this host, which will delete it when it needs the room."}
	}
	return Finding{
		Strand: s.Name(), Severity: Warning, Summary: "The strand has removed this host, which has saved commits that it gave up in " + saved + ".",
		Advice: "Offer the file to the strand's admin. Then delete it, and evict the guest.",
	}
}

func isPool(s *strand.Strand) bool {
	_, err := placement.Last(s)
	return err == nil
}
