package recovery

import (
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/strands/arbiter"
)

// StateOf is what an arbiter needs of a replica's state.
func StateOf(s *replica.State) arbiter.State {
	return arbiter.State{Roster: s.Roster, Councils: s.Config.GetCouncils(), History: s.History(), Point: s.Point(), Usable: s.Usable()}
}
