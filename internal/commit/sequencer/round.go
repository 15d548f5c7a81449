package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/network/wire"
)

// roundLine names the queue of the round in progress. It takes turns with the members, so none of them waits for it.
const roundLine = "the round"

// chain is one device's part in a round.
type chain struct {
	from     ids.Device
	member   string
	jobs     []*job
	took     time.Duration
	verdicts []*wire.Verdict
	lost     bool // to another device's transactions
}

func (c *chain) add(j *job, v *wire.Verdict) {
	c.verdicts = append(c.verdicts, v)
	c.lost = c.lost || v.GetFailure().Is(failure.Conflict) && !j.tx.GetDoomed()
}

// round is the chains being run.
type round struct {
	chains []*chain
	left   int // jobs
}

// holdChain keeps a submission for the next round, if it asks for that and may. The caller holds the lock.
func (s *Sequencer) holdChain(member string, from ids.Device, m *wire.Submit) bool {
	if n := len(m.GetTransactions()); !m.GetChain() || member == outsiders || n == 0 || n > contention.MaxChain {
		return false
	}
	c, size := &chain{from: from, member: member}, 0
	for _, tx := range m.GetTransactions() {
		j := &job{from: from, submit: m, tx: tx, chain: c}
		c.jobs, size = append(c.jobs, j), size+j.size()
	}
	if size > contention.MaxChainBytes || !s.rounds.Hold(time.Now(), from, c) {
		return false
	}
	for _, j := range c.jobs {
		s.held[j.id()] = s.waitingClock(time.Now())
	}
	s.start()
	return true
}

// schedule queues the next round if it is due, and says how soon to ask again.
func (h *head) schedule() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, again := time.Now(), idleAfter
	h.queue.only = nil
	if hush := h.rounds.Hush(now); hush > 0 {
		h.queue.only, again = h.queue.lineOf(roundLine), hush
	}
	h.setHushed(now, h.queue.only != nil)
	switch wait, ready := h.rounds.Due(now); {
	case ready && wait > 0:
		again = min(again, wait)
	case ready:
		h.startRound()
	}
	return again
}

func (h *head) startRound() {
	h.round = round{chains: h.rounds.Start()}
	for _, c := range h.round.chains {
		for _, j := range c.jobs {
			h.queue.push(h.queue.lineOf(roundLine), j)
		}
		h.round.left += len(c.jobs)
	}
}

func (h *head) judgeInRound(j *job) (err error) {
	c := j.chain
	slow := c.took > firstBudget
	if !slow {
		err = h.judge(j)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	took := h.endWork()
	h.queue.charge(j, took)
	if c.took += took; slow {
		h.leaveRound(j)
		h.queue.push(j.line, j)
	}
	if h.round.left--; h.round.left == 0 && err == nil {
		h.finishRound()
	}
	return err
}

// leaveRound gives a slow job back to its member's line, where it delays nobody else. The caller holds the lock.
func (s *Sequencer) leaveRound(j *job) {
	if j.chain != nil {
		j.line, j.chain = s.queue.lineOf(j.chain.member), nil
	}
}

// finishRound puts all the round's verdicts in its last batch, so that every device builds its next chain on the whole round.
func (h *head) finishRound() {
	for _, c := range h.round.chains {
		h.rounds.Ran(c.from, len(c.verdicts), c.lost)
	}
	h.rounds.Finish(time.Now())
	for _, c := range h.round.chains {
		for _, v := range c.verdicts {
			v.Turn, v.RestMs = h.rounds.HasTurn(c.from), uint32(h.rounds.Rest(c.from).Milliseconds())
			h.open.add(c.from, v)
		}
	}
	h.round, h.open.roundEnded = round{}, true
}
