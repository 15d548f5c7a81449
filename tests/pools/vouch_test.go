package pools_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/trust/witness"
)

// loseMemory has the machine's next start be one after a reboot.
func (m *machine) loseMemory() {
	slate := new(witness.HeapSlate)
	m.config.Slate = func(ed25519.PrivateKey, string) (witness.Slate, error) { return slate, nil }
}

// blackOut cuts the power of every host, and returns the one that stays dead, which stores the pool's own strand.
func (w *world) blackOut(meanwhile func()) (dead *machine) {
	dead = w.hosts[slices.IndexFunc(w.hosts, func(m *machine) bool { return m.row().Voter })]
	for _, m := range w.hosts {
		m.stop()
		m.loseMemory()
	}
	meanwhile()
	for _, m := range w.hosts {
		if m != dead {
			m.start()
		}
	}
	time.Sleep(time.Minute)
	return dead
}

func TestAPoolReplacesADeadHostThoughTheOthersRebootCleanly(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		admin := w.found(8)
		w.within(time.Minute, "the strands are whole", w.whole)
		w.hosts[0].stop()
		for _, m := range w.hosts[1:] {
			m.Close()
			m.Node = nil
			m.loseMemory()
			m.start()
		}
		admin.start()
		admin.pay()
		w.within(10*replaceAfter, "the dead host is replaced", w.whole)
	})
}

func TestAKeeperEndsTheWaitsOfABlackoutThatKillsAHost(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		admin := w.found(8)
		w.within(time.Minute, "the strands are whole", w.whole)
		w.keeper.start()
		must(must(w.keeper.Pool("commons")).Status(w.Context())) // which leaves it a session with each host, for the blackout to end
		dead := w.blackOut(func() {})
		status := w.status()
		for _, h := range status.Hosts {
			if waits := h.Waiting != nil && slices.Equal(h.Waiting.Devices, []string{dead.id}); !status.Stale || waits == (h.Device == dead.id) || waits == (h.State == "silent") {
				w.Errorf("the status says %+v, and %+v", h, h.Waiting)
			}
		}
		survivor := w.running()[0]
		if !slices.ContainsFunc(survivor.Doctor(w.Context()), func(f strandline.Finding) bool { return strings.Contains(f.Advice, "`strandline pool vouch commons`") }) {
			w.Error("the doctor doesn't give the keeper's command")
		}

		w.is(errOf(must(survivor.Pool("commons")).Vouch(w.Context())), strandline.ErrForbidden)
		inner, fellow := node.Unwrap(survivor.Node), node.Unwrap(w.running()[1].Node).Device()
		run := must(inner.AskHost(w.Context(), must(inner.Strand("commons")), fellow, 0)).GetRun()
		w.is(errOf(inner.AskHost(w.Context(), must(inner.Strand("commons")), fellow, run)), strandline.ErrForbidden)

		w.asKeeper(func(p *strandline.Pool) {
			keeper := node.Unwrap(w.keeper.Node)
			w.is(errOf(keeper.AskHost(w.Context(), must(keeper.Strand("commons")), fellow, run+1)), strandline.ErrCatchingUp)
			for _, h := range must(p.Vouch(w.Context())).Hosts {
				if alive := h.Device != dead.id; h.Answered != alive || (h.Vouched > 0) != alive || h.Refused != "" {
					w.Errorf("the outcome is %+v", h)
				}
			}
		})
		admin.start()
		admin.pay()
		w.within(10*replaceAfter, "the dead host is replaced", w.whole)
	})
}

func TestAKeeperCannotVouchForADiskThatIsOldOrHasMoved(t *testing.T) {
	for harm, want := range map[string]string{"old": "known to be an old one", "moved": "only its own operator"} {
		t.Run(harm, func(t *testing.T) {
			inPool(t, unnamed(3), func(w *world) {
				admin, victim := w.found(1), w.hosts[2]
				w.within(time.Minute, "the strand is whole", w.whole)
				victim.stop()
				old := vfs.NewMem()
				must(vfs.Clone(victim.config.FS, old, "/data", "/data"))
				victim.start()
				admin.start()
				time.Sleep(10 * time.Second)
				admin.pay()
				time.Sleep(10 * time.Second)
				w.blackOut(func() {
					if harm == "old" {
						victim.config.FS = old
					} else {
						must(0, victim.config.FS.Remove("/data/seal"))
					}
				})
				w.asKeeper(func(p *strandline.Pool) {
					if h := must(p.Vouch(w.Context())).Hosts[2]; h.Vouched != 0 || !strings.Contains(h.Refused, want) {
						w.Errorf("the outcome is %+v", h)
					}
				})
				w.is(errOf(must(admin.Strand("s0")).Exec(w.Context(), "UPDATE t SET n = n + 1")), strandline.ErrNoQuorum)
			})
		})
	}
}
