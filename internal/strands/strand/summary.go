package strand

import (
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Facts is what a node asks of all its strands, open or not. [Strand] describes each method.
type Facts interface {
	AsGuest() pool.Guest
	Hosted() bool
	Orphaned() bool
	HasLoneHost() bool
	LacksUnseated() bool
	KeepsChangelog() bool
	MayHaveKey(id string) bool
}

// Summary is the [Facts] of a strand that is not open. The zero value is that of one of which nothing is known.
type Summary struct {
	guest                                                   *pool.Guest
	hosted, orphaned, hasLoneHost, unseated, lacksChangelog bool
	// keyTags has the start of each personal key's id.
	keyTags string
}

// Summarize returns the strand's facts as they stand. To stay small, its guest bars only hosts.
func (s *Strand) Summarize() *Summary {
	summary := &Summary{nil, s.Hosted(), s.Orphaned(), s.HasLoneHost(), s.LacksUnseated(), !s.KeepsChangelog(), s.keyTags()}
	if g := s.asGuest(func(d roster.Device) bool { return d.Host }); g.ID == s.ID() {
		summary.guest = &g
	}
	return summary
}

// AsGuest implements [Facts].
func (s *Summary) AsGuest() (g pool.Guest) {
	if s.guest != nil {
		g = *s.guest
	}
	return g
}

// Hosted implements [Facts].
func (s *Summary) Hosted() bool { return s.hosted }

// Orphaned implements [Facts].
func (s *Summary) Orphaned() bool { return s.orphaned }

// HasLoneHost implements [Facts].
func (s *Summary) HasLoneHost() bool { return s.hasLoneHost }

// LacksUnseated implements [Facts].
func (s *Summary) LacksUnseated() bool { return s.unseated }

// KeepsChangelog implements [Facts].
func (s *Summary) KeepsChangelog() bool { return !s.lacksChangelog }
