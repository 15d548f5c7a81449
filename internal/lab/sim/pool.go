package sim

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/sim/exact"
	"github.com/strandline/strandline/internal/trust/pool"
)

const poolName = "pool"

// RunPool is Run for a strand whose voters a pool chooses. That gives hosts up so soon that many faults start a repair.
func RunPool(t *testing.T, seed uint64, trace io.Writer) exact.Result {
	return run(t, seed, pooled, trace)
}

func isHost(m *machine) bool { return m.host.Load() }

// insist repeats a call on a machine until it succeeds, through whatever happens to that.
func (w *world) insist(m *machine, what string, call func(*life, *strandline.Node) error) bool {
	return w.eventually(m.name+": "+what, func() bool {
		l := m.life.Load()
		if l == nil {
			return false
		}
		err := call(l, node.Wrap(l.node).(*strandline.Node))
		w.add(event{who: m.name, what: what, details: []any{err}})
		return err == nil
	})
}

// asKeeper is insist on the founder's machine.
func (w *world) asKeeper(what string, call func(*life, *strandline.Pool) error) bool {
	return w.insist(w.all()[0], what, func(l *life, n *strandline.Node) error {
		p, err := n.Pool(poolName)
		if err != nil {
			return err
		}
		return call(l, p)
	})
}

// foundPool hands the strand to a new pool, on a healthy network.
func (w *world) foundPool() bool {
	w.calm.Store(true)
	defer w.calm.Store(false)
	founder, address := w.all()[0], ""
	ok := w.insist(founder, "create the pool", func(l *life, n *strandline.Node) error {
		p, err := n.CreatePool(l.ctx, poolName, strandline.PoolOptions{ReplaceAfter: oneOf(w.dice, 3*time.Second, 10*time.Second)})
		if err == nil {
			address, err = p.Address()
		}
		return err
	})
	for range 4 + w.IntN(2) {
		ok = ok && w.addHost()
	}
	founder.storage.Store(false)
	w.minVoters = pool.Replicas
	return ok && w.insist(founder, "hand over", func(l *life, n *strandline.Node) error {
		s, err := n.Strand(strandName)
		if err != nil {
			return err
		}
		return s.SetPool(l.ctx, address)
	})
}

func (w *world) addHost() bool {
	if len(w.all()) == maxMachines {
		return true
	}
	var invitation strandline.Invitation
	if !w.asKeeper("invite a host", func(l *life, p *strandline.Pool) (err error) {
		invitation, err = p.Invite(l.ctx)
		return err
	}) {
		return false
	}
	m := w.newMachine()
	defer m.process.release()
	m.takeDown((*machine).stop, func() { m.host.Store(true) })
	w.note(m.name, "new host")
	return w.insist(m, "join the pool", func(l *life, n *strandline.Node) error {
		_, err := n.JoinPool(l.ctx, invitation.Link, strandline.JoinPoolOptions{Site: oneOf(w.dice, "", "north", "south")})
		return err
	})
}

// changeHosts is changeMembers for a pool. It always leaves one host to spare.
func (w *world) changeHosts() {
	var retired []*machine
	for ok := true; ok && w.wait(0, 10*time.Second); {
		serving := w.all(isHost, func(m *machine) bool { return !slices.Contains(retired, m) })
		m := oneOf(w.dice, slices.DeleteFunc(slices.Clone(serving), func(m *machine) bool { return m.strand() == nil })...)
		switch {
		case m == nil:
		case len(serving) <= pool.Replicas+1:
			ok = w.addHost()
		case w.oneIn(2):
			w.note(m.name, "drain")
			retired, ok = append(retired, m), w.insist(m, "drain", func(l *life, n *strandline.Node) error {
				_, err := n.Drain(l.ctx)
				return err
			})
		default:
			w.note(m.name, "removal from the pool")
			retired, ok = append(retired, m), w.asKeeper("remove a host", func(l *life, p *strandline.Pool) error {
				_, err := p.Remove(l.ctx, m.id.String())
				return err
			})
		}
	}
	w.retired = retired
}

// settlePool demands that the healed pool brings the strand to rest on three hosts that are meant to have it, and that it
// has never had fewer voters. It then ends the pool, so that those can be checked like any voters.
func (w *world) settlePool() {
	var voters []*machine
	restingSince, changes := time.Now(), 0
	w.insist(w.all()[0], "the strand rests on three hosts", func(l *life, _ *strandline.Node) error {
		s := l.strand()
		if err := s.Refresh(l.ctx); err != nil {
			return err
		}
		voters = w.all(isHost, func(m *machine) bool { return slices.Contains(s.Voters(), m.id) && !slices.Contains(w.retired, m) })
		if len(voters) != pool.Replicas || len(s.Voters()) != pool.Replicas || len(s.Councils()) != changes {
			restingSince, changes = time.Now(), len(s.Councils())
		}
		if time.Since(restingSince) < 30*time.Second {
			return errors.New("not yet")
		}
		return nil
	})
	chain := w.all()[0].strand().Councils()
	for i, c := range chain {
		if len(c.GetDevices()) < min(i+1, pool.Replicas) {
			w.report(check.Converges, "a pool left the strand with %d voters", len(c.GetDevices()))
		}
		if i > pool.Replicas+1 && len(c.GetDevices()) == pool.Replicas {
			w.note("", "host replaced")
		}
	}
	hosts := w.all(isHost)
	bringBack := w.putAway((*machine).stop, voters...)
	for _, m := range hosts {
		m.stop()
		m.host.Store(false)
		m.member.Store(slices.Contains(voters, m))
		m.storage.Store(slices.Contains(voters, m))
	}
	bringBack()
	w.network.noteParted()
}
