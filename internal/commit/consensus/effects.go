package consensus

import (
	"errors"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// effects are what the group has decided under its lock, and has yet to tell its host.
type effects struct {
	// untold is nil, or else not empty.
	untold *effectList
	// emitting says that some goroutine is working through untold. Only one does, which keeps their order.
	emitting bool
	emitted  sync.Cond
}

// effect is a message to send, or else a call to make. One of Raft's messages has no Peer yet, but an rpc and its entries.
type effect struct {
	message Message
	rpc     rpc
	entries []*raftpb.Entry
	call    func()
}

// effectList is some effects, and the memory in which each of Raft's messages is encoded in its turn.
type effectList struct {
	effects []effect
	peer    wire.Peer
	encoded [2 << 10]byte
}

// effectLists are shared by all groups, so that an idle one keeps none, and a busy one finds its list in the processor's cache.
var effectLists = sync.Pool{New: func() any { return new(effectList) }}

func (g *Group) decide(e effect) {
	if g.untold == nil {
		g.untold = effectLists.Get().(*effectList)
	}
	g.untold.effects = append(g.untold.effects, e)
}

// post sends a message that is not Raft's.
func (g *Group) post(to ids.Device, lane link.Lane, m *wire.Peer) {
	g.decide(effect{message: Message{To: to, Peer: m, Lane: lane, Deadline: g.expiry(to)}})
}

// expiry is when a question or its answer is not worth delivering any more, since it will have been asked again.
func (g *Group) expiry(to ids.Device) time.Time {
	return time.Now().Add(overdue + 2*g.Liveness.roundTrip(to))
}

func (g *Group) later(call func()) { g.decide(effect{call: call}) }

// do runs fn under the lock, and then tells the host what was decided. It reports false if the group has halted.
// A panic halts only this group.
func (g *Group) do(fn func()) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.halted {
		return false
	}
	if g.now.IsZero() {
		g.applySoon() // not in Open, since the host can't know its group before that has returned
	}
	g.now = time.Now()
	if err := task.Guard(func() error { fn(); g.saveVote(); return nil }); err != nil {
		g.halt(Failed, err)
	}
	g.emit()
	return true
}

// emit is called with the lock held, and releases it while the host's methods run.
func (g *Group) emit() {
	if g.emitting {
		return
	}
	g.emitting = true
	for g.untold != nil {
		batch := g.untold
		g.untold = nil
		g.mu.Unlock()
		var err error
		for i := range batch.effects {
			if failed := task.Guard(func() error { batch.run(&batch.effects[i], g.Host); return nil }); failed != nil {
				err = errors.Join(err, failed)
			}
		}
		clear(batch.effects)
		batch.effects, batch.peer.Raft = batch.effects[:0], nil
		effectLists.Put(batch)
		g.mu.Lock()
		if err != nil {
			g.halt(Failed, err)
		}
	}
	g.emitting = false
	g.emitted.Broadcast()
}

func (l *effectList) run(e *effect, host Host) {
	if e.call != nil {
		e.call()
		return
	}
	if e.message.Peer == nil {
		l.peer.Reset()
		l.peer.Raft, e.message.Peer = e.rpc.appendTo(l.encoded[:0], e.entries), &l.peer
	}
	host.Post(e.message)
}

func (g *Group) halt(why Trouble, err error) {
	if !g.halted {
		g.stop()
		g.later(func() { g.Host.Halt(why, err) })
	}
}

func (g *Group) stop() {
	g.halted = true
	g.stopClock()
	g.endCandidacy()
	g.leavePanel()
	g.endTenure()
}

// Close stops the group, and waits for its tasks and its last calls to the host.
func (g *Group) Close() {
	g.mu.Lock()
	g.stop()
	g.emit()
	for g.emitting {
		g.emitted.Wait()
	}
	g.mu.Unlock()
	g.syncer.Close()
	g.looker.Close()
	g.teller.Close()
	g.applier.Close()
}
