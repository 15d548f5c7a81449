package strandline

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

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Severity grades a [Finding].
type Severity string

// The severities.
const (
	Healthy Severity = "ok"
	Warning Severity = "warning"
	Problem Severity = "problem"
)

// Finding is one conclusion of [Node.Doctor], in plain words.
type Finding struct {
	// Strand is the name of the strand concerned, or "" for the node.
	Strand string `json:"strand,omitempty"`
	// Strands is set if more than three have the finding in common. Its words and figures are then those of the first.
	Strands  []string `json:"strands,omitempty"`
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	// Advice says what to do.
	Advice string `json:"advice,omitempty"`

	// stopped says that the strand has no majority.
	stopped bool
}

// Doctor tries to reach each strand, and explains what stands in the way. It takes a few seconds if something does.
// The worst findings come first. Idle strands that this device stores are not woken.
func (n *Node) Doctor(ctx context.Context) []Finding {
	if n.node().Suspended() {
		return []Finding{{Severity: Problem, Summary: "The node is suspended, so it reaches nobody.", Advice: "Resume it."}}
	}
	if err := n.node().AwaitAllOpen(ctx, true); err != nil {
		return []Finding{{Severity: Problem, Summary: sentence("the strands could not be opened in time: " + err.Error()), Advice: "Check the disk."}}
	}
	findings := convert(n.node().Unopened(), func(u node.Unopened) Finding {
		return Finding{
			Strand: u.Name, Severity: Problem, Summary: sentence("the strand can't be opened: " + u.Cause.Error()),
			Advice: "Check the disk, and that the node's user owns all of the data folder. The node tries again whenever the strand is needed.",
		}
	})
	fellows := n.absentFellows(ctx)
	findings = append(findings, slices.Concat(eachStrand(n, func(s *Strand) []Finding { return s.examine(ctx, !s.strand().Idle(), fellows) })...)...)
	if len(findings) == 0 {
		findings = append(relayFindings("", n.node().Network().Relays(ids.Strand{})),
			Finding{Severity: Healthy, Summary: "The node is running, and is in no strand yet.", Advice: "Create one, or join one with an invitation."})
	}
	findings = slices.Concat(findings, n.memoryFindings(), n.sealFindings(), n.stuckFindings(findings))
	if at, lately := n.node().Salvaged(); lately {
		findings = append(findings, Finding{
			Severity: Warning, Summary: "The node's records were found damaged on " + at.Format(time.DateOnly) + ".",
			Advice: "If a strand is missing, join it again. Writes that were queued then, and are in no outbox now, may never have been sent.",
		})
	}
	return worstFirst(groupByCause(findings))
}

// absentFellows asks a host's fellow voters once for all its guests, in thousands of which each would be waited for.
func (n *Node) absentFellows(ctx context.Context) func() node.Absences {
	var (
		asking = task.NewLongLock()
		asked  bool
		absent node.Absences
	)
	return func() node.Absences {
		asking.Lock()
		defer asking.Unlock()
		if !asked {
			absent, asked = n.node().AbsentFellows(ctx), true
		}
		return absent
	}
}

// Doctor is [Node.Doctor] for one strand, which it wakes.
func (s *Strand) Doctor(ctx context.Context) []Finding {
	if s.owner.node().Suspended() {
		return s.owner.Doctor(ctx)
	}
	return worstFirst(s.examine(ctx, true, nil))
}

func worstFirst(findings []Finding) []Finding {
	rank := func(f Finding) int { return slices.Index([]Severity{Problem, Warning, Healthy}, f.Severity) }
	slices.SortStableFunc(findings, func(a, b Finding) int { return rank(a) - rank(b) })
	return findings
}

// tolerableClockError is well above any network's delay.
const tolerableClockError = time.Minute

// examine makes a fresh read, which needs all that a commit does, or only calls the voters' roll.
// Then it looks at what the attempt left behind. absentFellows, unless nil, spares a guest the wait for its voters.
func (s *Strand) examine(ctx context.Context, wake bool, absentFellows func() node.Absences) []Finding {
	var err error
	began, isGuest := time.Now(), s.owner.node().Host().IsGuest(s.strand().Strand)
	if wake {
		err = s.confirm(ctx, options{})
	}
	if err == nil {
		err = s.strand().Poll(ctx) // the voters' answers also say how much room they have
	}
	if err == nil && !wake && s.strand().Behind() {
		return s.examine(ctx, true, absentFellows) // it is idle only because it has missed something
	}
	status := s.status()
	findings := []Finding{s.diagnose(status, err, wake)}
	known := s.strand().Status()
	if known.DiskRefuses && errors.Is(err, ErrCatchingUp) { // waiting won't mend that
		findings[0].Severity, findings[0].Summary = Problem, "A majority answers, but this device is behind, since its disk takes no writes."
		findings[0].Advice = "Check the disk, and that it has space."
	}
	// Whoever restarts the voters in turn waits for this one to pass, and then stops the next.
	if known.Abstains || errors.Is(err, ErrCatchingUp) && slices.Contains(status.Storage, status.Device) {
		absent := Finding{Strand: status.Strand, Severity: Problem, Summary: "This device stores the strand, but commits can't count on it now."}
		if absent.Advice = "Keep the other storage devices running until it has caught up and votes."; slices.Equal(s.strand().Voters(), []ids.Device{s.strand().node.Device()}) {
			absent.Advice = "It is the only storage device, so nothing commits until it votes."
		}
		findings = append(findings, absent)
	}
	s.explainNoRoom(&findings[0], err)
	if advice := s.strand().Advice(); advice != "" && errors.Is(err, ErrNoQuorum) {
		summary, next, _ := strings.Cut(advice, ". ")
		findings[0].Summary, findings[0].Advice = "The strand has no majority, and "+summary+".", sentence(next)+s.meanwhile()
		status.Warnings = slices.DeleteFunc(status.Warnings, func(w string) bool { return w == advice })
	}
	if shut := s.strand().Shut(); errors.Is(shut, ErrFrozen) && status.State != Removed {
		summary, next, _ := strings.Cut(shut.Error(), ". ")
		findings = append(findings, Finding{Strand: status.Strand, Severity: Problem, Summary: sentence(summary), Advice: sentence(next)})
		status.Warnings = slices.DeleteFunc(status.Warnings, func(w string) bool { return w == shut.Error() })
	}
	if status.State == Removed {
		if isGuest {
			return []Finding{s.dismissalFinding()}
		}
		return findings
	}
	findings = append(findings, relayFindings(status.Strand, status.Relays)...)
	if off := s.strand().ClockError(); err == nil && wake && off.Abs() > tolerableClockError {
		findings = append(findings, Finding{
			Strand: status.Strand, Severity: Warning, Summary: describeClock(off, "the strand's time"),
			Advice: "Have it set automatically. If it is right, ask the owners of the storage devices to check theirs.",
		})
	} else if off := s.offRelays(status); off.Abs() > tolerableClockError {
		findings = append(findings, Finding{
			Strand: status.Strand, Severity: Warning, Summary: describeClock(off, "its relays'"),
			Advice: "Have it set automatically. If it is right, ask the relays' operators to check theirs. Links may expire at the wrong time until then.",
		})
	}
	var absent []ids.Device
	if err == nil && isGuest && absentFellows != nil {
		absent = absentFellows()[s.strand().ID()]
	} else if err == nil {
		absent = s.strand().Absent(ctx, began)
		findings = append(findings, s.unseated()...)
	}
	if err == nil && !known.Abstains && s.strand().Turnout(absent).Fragile() {
		findings = append(findings, Finding{
			Strand: status.Strand, Severity: Problem, Summary: "A storage device is missing, and one more failure would stop all commits.",
			Advice: "Keep the others running until it is back, or has been replaced.",
		})
	}
	findings = append(findings, s.unanswering(status, absent)...)
	if !isGuest { // a host can do nothing about them
		status.Warnings = slices.Concat(status.Warnings, s.strand().Quarantined(), s.strand().CrowdedByKeys())
	}
	for _, warning := range status.Warnings {
		summary, advice, _ := strings.Cut(warning, ". ")
		findings = append(findings, Finding{Strand: status.Strand, Severity: Warning, Summary: sentence(summary), Advice: sentence(advice)})
	}
	return findings
}

// explainNoRoom rewrites the finding of an attempt that gave err, if too many voters are full.
func (s *Strand) explainNoRoom(f *Finding, err error) {
	if full := s.strand().NoRoom(); full != nil && (err == nil || errors.Is(err, ErrNoQuorum)) {
		if err == nil { // a full voter may still confirm a read
			f.Severity, f.Summary = Problem, sentence("nothing can commit: "+full.Error())
		}
		f.Advice = "Ask the owners of the storage devices to free some disk, or to raise their quotas." + s.meanwhile()
	}
}

// unanswering names the voters that can't be reached, or are reached and absent.
func (s *Strand) unanswering(status Status, absent []ids.Device) (findings []Finding) {
	for _, device := range status.Storage {
		path := status.Paths[device]
		if path.OtherVersion != 0 {
			continue // a warning names it, and it is not to be removed
		}
		if path.Kind == "none" && path.Problem != "" {
			findings = append(findings, Finding{
				Strand: status.Strand, Severity: Warning, Summary: fmt.Sprintf("Storage device %s can't be reached: %s.", s.describeDevice(device), path.Problem),
				Advice: "Ask its owner whether it is on and online. If it is gone for good and no pool replaces it, an admin should remove it and add another.",
			})
		} else if device != status.Device && slices.ContainsFunc(absent, func(d ids.Device) bool { return d.String() == device }) {
			findings = append(findings, Finding{
				Strand: status.Strand, Severity: Warning, Summary: fmt.Sprintf("Storage device %s doesn't answer as a voter, so commits can't count on it.", s.describeDevice(device)),
				Advice: "Ask its owner to run `strandline doctor` there. If it no longer has the strand, an admin should remove it and add another.",
			})
		}
	}
	return findings
}

// unseated names the other devices that were granted storage and are not voters. A member list counts them, but no commit does.
func (s *Strand) unseated() (findings []Finding) {
	r, err := s.strand().Roster()
	if err != nil {
		return nil
	}
	self, voters := s.strand().node.Device(), s.strand().Status().Storage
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
func (s *Strand) offRelays(status Status) time.Duration {
	var errs []time.Duration
	for _, r := range status.Relays {
		if r.Reserved && !r.Time.IsZero() {
			errs = append(errs, s.owner.node().Now().Sub(r.Time))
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
func (s *Strand) meanwhile() string {
	switch reads, queues := s.strand().ReadsStale() || s.strand().Kept().Any(), !s.owner.node().Disk().Exhausted(); {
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
func (s *Strand) diagnose(status Status, err error, woken bool) Finding {
	f := Finding{Strand: status.Strand, Severity: Problem}
	leader, unled := s.strand().Unled()
	switch {
	case err == nil && status.NoCopy:
		f.Severity, f.Summary = Healthy, "A majority answers. This device keeps no copy."
	case err == nil && !woken:
		f.Severity, f.Summary = Healthy, fmt.Sprintf("A majority answers, and the strand is idle at position %d.", status.Position)
	case err == nil:
		f.Severity, f.Summary = Healthy, fmt.Sprintf("A majority answers, and this device is up to date at position %d.", status.Position)
	case status.Deleted:
		f.Severity, f.Summary, f.Advice = Warning, "An admin has deleted the strand.", "This device keeps its copy until you forget it."
	case status.State == Removed:
		f.Summary, f.Advice = "This device is no longer a member.", "To come back, ask an admin for a new invitation."
	case errors.Is(err, ErrCatchingUp) && status.CatchUp != nil && status.CatchUp.WaitingForWiFi:
		f.Severity, f.Summary = Warning, "A majority answers, but this device is waiting for Wi-Fi to finish copying the data."
		f.Advice = "Move it to a network that isn't metered. One-shot writes and remote reads work meanwhile."
	case errors.Is(err, ErrCatchingUp):
		f.Severity, f.Summary = Warning, "A majority answers, but this device is still copying the data."
		f.Advice = "Wait. One-shot writes and remote reads work meanwhile."
	case errors.Is(err, ErrUpgradeRequired):
		f.Summary, f.Advice = sentence(err.Error()), "Finish the upgrade."+s.meanwhile()
	case errors.Is(err, ErrOverloaded):
		f.Summary, f.Advice = sentence(err.Error()), "Try again. If it lasts, tell the owners of the storage devices."+s.meanwhile()
	case !errors.Is(err, ErrNoQuorum):
		f.Summary = sentence(err.Error())
	case len(status.Relays) > 0 && !slices.ContainsFunc(status.Relays, func(r RelayState) bool { return r.Reserved }):
		f.Summary = fmt.Sprintf("None of the strand's relays can be used from here, so %v.", err)
		f.Advice = "Check this device's internet connection. If it works, ask the relays' operators whether they are running." + s.meanwhile()
	case !leader.IsZero():
		f.Summary = fmt.Sprintf("A majority answers, but this device can't reach its leader, storage device %s.", s.describeDevice(leader.String()))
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

func relayFindings(strand string, relays []RelayState) (findings []Finding) {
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
func (s *Strand) describeDevice(id string) string {
	device, _ := ids.ParseDevice(id) // it came from Status
	if r, err := s.strand().Roster(); err == nil {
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
