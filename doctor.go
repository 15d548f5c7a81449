package strandline

import (
	"context"

	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/operations/doctor"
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
}

// Doctor tries to reach each strand, and explains what stands in the way. It takes a few seconds if something does.
// The worst findings come first. Idle strands that this device stores are not woken.
func (n *Node) Doctor(ctx context.Context) []Finding {
	return lists.Map(doctor.ExamineNode(ctx, n.held), findingOf)
}

// Doctor is [Node.Doctor] for one strand, which it wakes.
func (s *Strand) Doctor(ctx context.Context) []Finding {
	return lists.Map(doctor.ExamineStrand(ctx, s.held), findingOf)
}

func findingOf(f doctor.Finding) Finding {
	return Finding{Strand: f.Strand, Strands: f.Strands, Severity: Severity(f.Severity), Summary: f.Summary, Advice: f.Advice}
}
