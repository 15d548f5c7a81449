package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/session"
)

func TestAFellowVoterWaitsBehindNoCrowdAndStarvesNone(t *testing.T) {
	const phones = 1000
	var s schedule
	for range phones {
		s.now(new(peer))
	}
	voter := &peer{current: &circuit{Session: &session.Session{Quorum: true}}}
	served := 0
	for range 2 * phones {
		if s.now(voter); s.next(time.Now()) == voter {
			served++
		}
	}
	if served != phones || len(s.ready) > 0 {
		t.Errorf("the voter had %d turns, and %d phones had none", served, len(s.ready))
	}
}
