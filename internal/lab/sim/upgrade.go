package sim

import (
	"crypto/ed25519"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// nextLevel changes no request, so every promise holds as in any other run.
const nextLevel = level.TrialMigration

// Connect gives the next level to each node that starts once the upgrade has begun.
func (n *network) Connect(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
	if n.upgrading.Load() {
		return n.ConnectAt(nextLevel, key, h), nil
	}
	return n.Net.Connect(key, h)
}

// upgrade restarts one machine after another, among the other faults, until none runs the old program.
func (w *world) upgrade() {
	w.wait(0, 5*time.Second)
	w.network.upgrading.Store(true)
	for gap := oneOf(w.dice, time.Second, 5*time.Second, 20*time.Second); ; w.wait(0, gap) {
		m := oneOf(w.dice, w.all(runsOldProgram)...)
		if m == nil {
			return
		}
		w.activeFaults.Add(1)
		if !w.calm.Load() && m.process.try() {
			w.note(m.name, "fault: upgrade")
			m.takeDown((*machine).stop, func() {})
			m.process.release()
		}
		w.activeFaults.Add(-1)
		time.Sleep(100 * time.Millisecond)
	}
}

func runsOldProgram(m *machine) bool {
	l := m.life.Load()
	return l != nil && l.node.Network().Level(m.id) < nextLevel
}

func namesNextLevel(e *wire.Envelope) bool { return e.GetStanding().GetLevel() == uint32(nextLevel) }
