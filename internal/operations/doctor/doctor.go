// Package doctor says in plain words what stands in the way of a node's strands, and what to do about it.
package doctor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/operations/handle"
)

// Severity grades a [Finding].
type Severity string

// The severities.
const (
	Healthy Severity = "ok"
	Warning Severity = "warning"
	Problem Severity = "problem"
)

// Finding is one conclusion, in plain words. The public type of that name explains its fields.
type Finding struct {
	Strand          string
	Strands         []string
	Severity        Severity
	Summary, Advice string

	// stopped says that the strand has no majority.
	stopped bool
}

// clinic is a node that is being examined, and patient one of its strands.
type (
	clinic  struct{ *handle.Node }
	patient struct{ *handle.Strand }
)

// ExamineNode tries to reach each strand, and explains what stands in the way. It wakes none that is idle.
func ExamineNode(ctx context.Context, held *handle.Node) []Finding {
	n := clinic{held}
	if n.Inner().Suspended() {
		return []Finding{{Severity: Problem, Summary: "The node is suspended, so it reaches nobody.", Advice: "Resume it."}}
	}
	if err := n.Inner().AwaitAllOpen(ctx, true); err != nil {
		return []Finding{{Severity: Problem, Summary: sentence("the strands could not be opened in time: " + err.Error()), Advice: "Check the disk."}}
	}
	findings := lists.Map(n.Inner().Unopened(), func(u node.Unopened) Finding {
		return Finding{
			Strand: u.Name, Severity: Problem, Summary: sentence("the strand can't be opened: " + u.Cause.Error()),
			Advice: "Check the disk, and that the node's user owns all of the data folder. The node tries again whenever the strand is needed.",
		}
	})
	fellows := n.absentFellows(ctx)
	findings = append(findings, slices.Concat(handle.Each(n.Node, func(s *handle.Strand) []Finding { return patient{s}.examine(ctx, !s.Part().Idle(), fellows) })...)...)
	if len(findings) == 0 {
		findings = append(relayFindings("", n.Inner().Network().Relays(ids.Strand{})),
			Finding{Severity: Healthy, Summary: "The node is running, and is in no strand yet.", Advice: "Create one, or join one with an invitation."})
	}
	findings = slices.Concat(findings, n.memoryFindings(), n.sealFindings(), n.stuckFindings(findings))
	if at, lately := n.Inner().Salvaged(); lately {
		findings = append(findings, Finding{
			Severity: Warning, Summary: "The node's records were found damaged on " + at.Format(time.DateOnly) + ".",
			Advice: "If a strand is missing, join it again. Writes that were queued then, and are in no outbox now, may never have been sent.",
		})
	}
	return worstFirst(groupByCause(findings))
}

// absentFellows asks a host's fellow voters once for all its guests, in thousands of which each would be waited for.
func (n clinic) absentFellows(ctx context.Context) func() node.Absences {
	var (
		asking = task.NewLongLock()
		asked  bool
		absent node.Absences
	)
	return func() node.Absences {
		asking.Lock()
		defer asking.Unlock()
		if !asked {
			absent, asked = n.Inner().AbsentFellows(ctx), true
		}
		return absent
	}
}

// ExamineStrand is [ExamineNode] for one strand, which it wakes.
func ExamineStrand(ctx context.Context, s *handle.Strand) []Finding {
	if s.Owner.Inner().Suspended() {
		return ExamineNode(ctx, s.Owner)
	}
	return worstFirst(patient{s}.examine(ctx, true, nil))
}

func worstFirst(findings []Finding) []Finding {
	rank := func(f Finding) int { return slices.Index([]Severity{Problem, Warning, Healthy}, f.Severity) }
	slices.SortStableFunc(findings, func(a, b Finding) int { return rank(a) - rank(b) })
	return findings
}

// stuckFindings leaves out the guests that have been found without a majority, which no new host would mend.
func (n clinic) stuckFindings(found []Finding) []Finding {
	stopped := map[string]bool{}
	for _, f := range found {
		stopped[f.Strand] = stopped[f.Strand] || f.stopped
	}
	return lists.Map(slices.DeleteFunc(n.Inner().Host().StuckGuests(), func(name string) bool { return stopped[name] }), func(name string) Finding {
		return Finding{
			Strand: name, Severity: Warning, Summary: "The strand needs another of the pool's hosts, and none can take it.",
			Advice: "Have the pool's keeper add a host. The others need an upgrade, are in trouble, full or draining, have barred it, or are kept out by its admin.",
		}
	})
}

// sealFindings warns for as long as a rollback could pass for a clean reboot.
func (n clinic) sealFindings() []Finding {
	relays := n.Inner().ExposedSeal()
	if relays == nil {
		return nil
	}
	return []Finding{{
		Severity: Warning,
		Summary: fmt.Sprintf("This device votes on a person's word, and has yet to spend the seal of an earlier stop at %s. "+
			"If its disk went back to that stop, that could pass unnoticed, and lose commits.", strings.Join(relayaddr.HostPorts(relays), ", ")),
		Advice: "Bring those relays back, and the node spends it by itself. Until then, restore no snapshot of this disk. " +
			"A relay that is gone for good can hand no seal out: take it out of `--relay` and of the strands' lists, and this warning ends.",
	}}
}

// memoryFindings warns a device that could go on without one of its fellow voters, but not across a crash.
func (n clinic) memoryFindings() []Finding {
	cause := n.Inner().CannotResume()
	oneOfSeveral := func(s *handle.Strand) bool {
		status := s.Part().Status()
		return (status.Abstains && len(status.Storage) >= 2) || (len(status.Storage) >= 3 && slices.Contains(status.Storage, n.Inner().Device()))
	}
	if cause == nil || !slices.ContainsFunc(n.Strands(), oneOfSeveral) {
		return nil
	}
	return []Finding{{
		Severity: Warning,
		Summary:  fmt.Sprintf("The node can keep no note in this machine's memory (%v), so after every crash it waits for any storage device that is away.", cause),
		Advice: "On Linux, set RUNTIME_DIRECTORY to a folder in memory that outlasts the node, such as one under /run. " +
			"If the disk is never restored from a snapshot or cloned, use --trust-disk.",
	}}
}
