package localtxn_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A voter of an older program answers so when it is the one that was removed.
func TestAReaderAsksTheLeaderBeforeItBelievesThatItWasRemoved(t *testing.T) {
	simulate(t, func(w *world) {
		read := func() error {
			return errOf(w.phone.Remote(w.Context(), must(programs.OneShot(statements(balance), programs.OneShotOptions{}))))
		}
		w.refuseCalls(2*time.Second, member.ErrRemoved)
		if err := read(); err != nil || w.phone.Removed() {
			w.Fatalf("a member's read gave %v, and it takes itself for removed: %v", err, w.phone.Removed())
		}
		w.starved.Store(true)
		must(w.voters[0].Submit(w.Context(), strand.Request{Op: roster.Remove(w.phone.node.Device().String())}))
		if w.wantCode(read(), failure.Removed); !w.phone.Removed() {
			w.Error("a true removal was not recorded")
		}
	})
}
