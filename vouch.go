package strandline

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// Vouch says that this device's disk has not been restored, rolled back or cloned, and that no other copy of it will run.
// A storage device that waits for another after a restart, or whose folder was moved, then votes again. Vouch reports
// whether it was waiting. If what it says is untrue, acknowledged commits can be lost.
//
// It fails with [ErrInvalid] if something shows that the disk is an old one.
func (s *Strand) Vouch(ctx context.Context) (vouched bool, err error) { return s.strand().Vouch(ctx) }

// Vouching is what [Node.Vouch] did.
type Vouching struct {
	// Vouched names the strands in which the device now votes on its operator's word.
	Vouched []string `json:"vouched"`
	// Refused gives the reason for each strand in which it still can't vote.
	Refused map[string]string `json:"refused,omitempty"`
}

// Vouch is [Strand.Vouch] for every strand.
func (n *Node) Vouch(ctx context.Context) Vouching {
	type outcome struct {
		name    string
		vouched bool
		err     error
	}
	outcomes := eachStrand(n, func(s *Strand) outcome {
		vouched, err := s.Vouch(ctx)
		return outcome{s.Name(), vouched, err}
	})
	result := Vouching{Vouched: []string{}, Refused: map[string]string{}}
	for _, o := range outcomes {
		if o.err != nil {
			result.Refused[o.name] = o.err.Error()
		} else if o.vouched {
			result.Vouched = append(result.Vouched, o.name)
		}
	}
	return result
}

// explainWait rewrites the finding of a missing majority, if a voter is there and only waits for proof of its disk.
func (s *Strand) explainWait(f *Finding) {
	if wait, waiting := s.strand().Waiting(); waiting {
		f.Summary = fmt.Sprintf("The strand has no majority: %s.", wait.Explain("storage device "+s.describeDevice(wait.Voter.String())))
		f.Advice = sentence(courier.VouchAdvice) + s.keepersAdvice() + s.meanwhile()
	} else if s.strand().AwaitsOperator() {
		f.Advice = "If this device's folder was only moved, and is no backup, say so with `strandline vouch`." + s.meanwhile()
	}
}

// keepersAdvice names the pool if this device knows it.
func (s *Strand) keepersAdvice() string {
	id, name := s.PoolID(), "POOL"
	if s.isPool() {
		name = s.Name()
	} else if id == "" {
		return ""
	} else if p, err := s.owner.Pool(id); err == nil {
		name = p.Name()
	}
	return " The pool's keeper can say so for all its hosts at once, with `strandline pool vouch " + name + "`."
}

// sealFindings warns for as long as a rollback could pass for a clean reboot.
func (n *Node) sealFindings() []Finding {
	relays := n.node().ExposedSeal()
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
func (n *Node) memoryFindings() []Finding {
	cause := n.node().CannotResume()
	oneOfSeveral := func(s *Strand) bool {
		status := s.strand().Status()
		return (status.Abstains && len(status.Storage) >= 2) || (len(status.Storage) >= 3 && slices.Contains(status.Storage, n.node().Device()))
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
