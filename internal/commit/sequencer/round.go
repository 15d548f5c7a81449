package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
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
	// conflicts counts those of its transactions that lost to another device's, or to their rivals.
	conflicts int
}

// asksForTurn reports that it is no chain, but a question that stands in for one.
func (c *chain) asksForTurn() bool { return c.jobs[0].tx.GetQuestion() != nil }

func (c *chain) isOfRivals() bool { return c.jobs[0].tx.GetRival() }

// entries returns the parts in which it is run. Only a transaction that stands alone is matched by its rows.
func (c *chain) entries(losses int) (entries []contention.Entry[[]*job]) {
	if len(c.jobs) > 1 && !c.isOfRivals() {
		return append(entries, contention.Entry[[]*job]{From: c.from, Work: c.jobs})
	}
	for i, j := range c.jobs {
		entries = append(entries, contention.Entry[[]*job]{From: c.from, Rows: j.rows(), Losses: losses, Work: c.jobs[i : i+1]})
	}
	return entries
}

func (c *chain) lost() bool {
	return c.conflicts > 0 && (!c.isOfRivals() || c.conflicts == len(c.verdicts))
}

func (c *chain) add(j *job, v *wire.Verdict) {
	c.verdicts = append(c.verdicts, v)
	if v.GetFailure().Is(failure.Conflict) && !j.tx.GetDoomed() {
		c.conflicts++
	}
}

// round is the chains being run.
type round struct {
	chains []*chain
	left   int // jobs
	// request, unless nil, is answered with the turn.
	request *chain
	// competing is as [contention.Match] gives it.
	competing map[ids.Device]bool
}

func (j *job) rows() []uint32 { return j.tx.GetRows()[:min(len(j.tx.GetRows()), contention.MaxRows)] }

// holdChain keeps a submission for the next round, if it asks for that and may. The caller holds the lock.
func (s *Sequencer) holdChain(member string, from ids.Device, m *wire.Submit) bool {
	if n := len(m.GetTransactions()); !m.GetChain() || member == outsiders || n == 0 || n > contention.MaxChain {
		return false
	}
	c, size := &chain{from: from, member: member}, 0
	for _, tx := range m.GetTransactions() {
		j := &job{from: from, submit: m, tx: tx, chain: c, came: time.Now()}
		c.jobs, size = append(c.jobs, j), size+j.size()
	}
	hold := s.rounds.Hold
	if c.asksForTurn() {
		hold = s.rounds.Ask
	}
	if size > contention.MaxChainBytes || !hold(time.Now(), from, c) {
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
		h.startRound(now)
	}
	return again
}

func (h *head) startRound(now time.Time) {
	h.round = round{chains: h.rounds.Start()}
	var entries []contention.Entry[[]*job]
	for _, c := range h.round.chains {
		entries = append(entries, c.entries(h.rounds.Losses(c.from))...)
	}
	h.round.competing = contention.Match(entries, h.rounds.IsOverdue)
	if request, granted := h.rounds.Grant(now); granted {
		h.round.request, entries = request, append(entries, request.entries(0)...)
	}
	for _, e := range entries {
		for _, j := range e.Work {
			h.queue.push(h.queue.lineOf(roundLine), j)
		}
		h.round.left += len(e.Work)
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
	winners := 0
	for _, c := range h.round.chains {
		ran := h.rounds.Ran
		if c.isOfRivals() {
			ran = h.rounds.RanRivals
		}
		if ran(c.from, len(c.verdicts), c.lost()); !c.lost() {
			winners++
		}
	}
	h.rounds.Finish(time.Now())
	h.turnSpoiled = h.rounds.Spoiled()
	for _, c := range h.round.chains {
		h.answerChain(c, h.round.competing[c.from] && winners > 1) // where only one can win, a choice is no help
	}
	if request := h.round.request; request != nil {
		h.answerChain(request, h.rounds.TurnIsWanted())
	}
	h.round, h.open.roundEnded = round{}, true
}

func (h *head) answerChain(c *chain, contended bool) {
	for _, v := range c.verdicts {
		v.Turn, v.RestMs, v.Contended = h.rounds.HasTurn(c.from), uint32(h.rounds.Rest(c.from).Milliseconds()), contended
		h.open.add(c.from, v)
	}
}

// shouldLineUp reports whether a device that has lost outside the rounds should join them. One that stays out wins while they
// wait for a slow device, and so never conflicts often enough to join by itself.
func (h *head) shouldLineUp(j *job, v *wire.Verdict) bool {
	return v.GetFailure().Is(failure.Conflict) && !j.submit.GetChain() && time.Since(h.turnSpoiled) < timing.LoadMemory
}
