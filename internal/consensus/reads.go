package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// maxPendingReads bounds the reads that wait for a quorum.
const maxPendingReads = 16384

type pendingRead struct {
	round  uint64
	answer func(index uint64, err error)
}

// reads are the requests for a read index that a quorum has not yet confirmed, oldest first.
type reads struct {
	pending []pendingRead
	asked   uint64 // the last round given to Raft
}

// ReadIndex calls answer, under the group's lock, with an index that covers every commit acknowledged before the call.
// It trusts no clock: a quorum confirms that this member still leads.
func (g *Group) ReadIndex(answer func(index uint64, err error)) {
	var taken bool
	g.do(func() {
		if taken = g.leading && len(g.pending) < maxPendingReads; taken {
			g.pending = append(g.pending, pendingRead{g.asked + 1, answer})
			g.stir()
		}
	})
	if !taken {
		answer(0, ErrNotLeading)
		return
	}
	g.reader.Kick()
}

// askQuorum starts one round of heartbeats for all reads that arrived since the last.
func (g *Group) askQuorum() {
	if g.lastRound() > g.asked {
		g.asked++
		g.node.ReadIndex(binary.BigEndian.AppendUint64(nil, g.asked))
	}
}

// lastRound is the round that the latest read needs.
func (g *Group) lastRound() uint64 {
	if n := len(g.pending); n > 0 {
		return g.pending[n-1].round
	}
	return g.asked
}

func (g *Group) answerReads(confirmed []raft.ReadState) {
	for _, state := range confirmed {
		round := binary.BigEndian.Uint64(state.RequestCtx)
		for len(g.pending) > 0 && g.pending[0].round <= round {
			g.pending[0].answer(state.Index, nil)
			g.pending[0], g.pending = pendingRead{}, g.pending[1:]
		}
	}
}

func (g *Group) failReads() {
	for _, read := range g.pending {
		read.answer(0, ErrNotLeading)
	}
	g.pending = nil
}
