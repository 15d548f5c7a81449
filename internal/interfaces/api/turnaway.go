package api

import (
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// comeBack is how long the gate leaves a refused client's socket unwatched. By then one that ignores refusals has sent again.
const comeBack = timing.QueueTarget / 5

// untold holds the refusals that admission has decided on, at most one for each connection. They are sent in batches:
// a write that has to wake its client takes several times as long as those that follow it.
type untold struct {
	mu      sync.Mutex
	replies []refusal
}

type refusal struct {
	to    *socket
	reply []byte
}

// refuse drops a socket's first request, and has its client told. It doesn't block.
func (g *gate) refuse(s *socket, isHrana bool, size int) {
	s.unread = s.unread[:copy(s.unread, s.unread[size:])]
	g.untold.mu.Lock()
	defer g.untold.mu.Unlock()
	if g.untold.replies = append(g.untold.replies, refusal{s, g.refusals.pick(isHrana)}); len(g.untold.replies) == 1 {
		go g.tellUntold()
	}
}

func (g *gate) tellUntold() {
	g.untold.mu.Lock()
	batch := g.untold.replies
	g.untold.replies = nil
	g.untold.mu.Unlock()

	told := time.Now()
	batch = slices.DeleteFunc(batch, func(r refusal) bool {
		rest := r.reply[writeNow(r.to.Conn, r.reply):]
		if len(rest) > 0 {
			go g.hold(r.to, rest)
		}
		return len(rest) > 0
	})
	task.Sleep(g.open, comeBack)
	for _, r := range batch {
		g.resume(r.to, time.Since(told))
	}
}
