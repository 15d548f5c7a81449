package strandline

import (
	"context"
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
