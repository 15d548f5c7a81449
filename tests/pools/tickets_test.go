package pools_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
)

// The tickets pile up while the host waits for a dead relay.
func TestAnEmptiedHostGetsBackMoreIdleStrandsThanItHasTimeForAtOnce(t *testing.T) {
	inPool(t, nil, func(w *world) {
		fellow, shared, own := w.newMachine(nil), w.relay, w.startRelay()
		w.relay = own.Address()
		host := w.newMachine(new(node.HostQuota))
		for i := range 130 {
			w.strands = append(w.strands, fmt.Sprint("s", i))
			w.is(fellow.bring(w.strands[i], host.HostAddress()), nil)
		}
		host.stop()
		own.Close()
		host.config.Relays = []string{w.relay, shared}
		time.Sleep(time.Minute)
		host.empty()
		_, _ = must(fellow.Strand("s0")).Query(w.Context(), strandline.SQL("SELECT 1")) // which has no majority
		time.Sleep(2 * time.Minute)
		if got := len(host.guests()); got != len(w.strands) {
			w.Error("it has", got)
		}
	})
}

func TestARestoredHostDeletesTheStrandsThatHaveReplacedItMeanwhile(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(1)
		w.within(replaceAfter, "the hosts vote", w.whole)
		restored := w.holders("s0")[0]
		restored.stop()
		w.within(3*replaceAfter, "it is replaced", w.whole)
		restored.restartWithout("seal")
		w.within(5*replaceAfter, "only three hosts hold the strand", w.whole)
	})
}
