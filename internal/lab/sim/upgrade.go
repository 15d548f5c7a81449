package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// nextLevel changes no request, so every promise holds as in any other run.
const nextLevel = level.TrialMigration

// Connect gives the next level to each node that starts once the upgrade has begun.
func (n *network) Connect(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
	if n.upgrading.Load() {
		n.mu.Lock()
		if m := n.machines[ids.DeviceOf(key)]; m != nil {
			m.upgraded.Store(true)
		}
		n.mu.Unlock()
		return n.ConnectAt(nextLevel, key, h), nil
	}
	return n.Net.Connect(key, h)
}

// upgrade restarts one machine after another, among the other faults, until none runs the old program.
// A calm holds that up, except for a machine that has been told to upgrade: it gets no seat before, and a calm waits for every seat.
func (w *world) upgrade() {
	w.wait(0, 5*time.Second)
	w.network.upgrading.Store(true)
	for gap := oneOf(w.dice, time.Second, 5*time.Second, 20*time.Second); ; w.wait(0, gap) {
		m := oneOf(w.dice, w.all(runsOldProgram)...)
		if m == nil {
			return
		}
		told := w.all(runsOldProgram, wasToldToUpgrade)
		if len(told) > 0 && w.calm.Load() {
			m = told[0]
		}
		w.activeFaults.Add(1)
		if (!w.calm.Load() || wasToldToUpgrade(m)) && m.process.try() {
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

// tellToUpgrade notes a refusal for a machine's level. Only a leader of the new program has cause for one,
// and upgrading the machine would hide any other.
func (w *world) tellToUpgrade(leader, refused *machine) {
	if !leader.upgraded.Load() {
		w.report(check.Answered, "%s told %s to upgrade, though it runs the old program itself", leader.name, refused.name)
		return
	}
	refused.toldToUpgrade.Store(true)
}

func wasToldToUpgrade(m *machine) bool { return m.toldToUpgrade.Load() }

// demandsUpgrade reports whether a message refuses a request for its sender's level. At nextLevel that is a request for a seat.
func demandsUpgrade(e *wire.Envelope) bool {
	return slices.ContainsFunc(e.GetVerdicts().GetVerdicts(), func(v *wire.Verdict) bool {
		return v.GetFailure().GetCode() == string(failure.UpgradeRequired)
	})
}

func holdsNextLevel(m *machine) bool {
	s := m.strand()
	if s == nil {
		return false
	}
	r, err := s.Roster()
	return err == nil && r.Level == nextLevel
}
