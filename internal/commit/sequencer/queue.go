package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// outsiders names the queue of devices that are not members.
	outsiders = ""
	// opsLine ends the name of the line for a member's changes of the roster. They don't wait for its SQL, so that an
	// admin can always remove whoever overloads the strand.
	opsLine = " ops"
	// outboxLine ends that of the line for a member's queued writes. Nobody is waiting for those, so its callers don't wait behind them.
	outboxLine = " outbox"

	maxQueuedJobs  = 4096 // for one member
	maxMemberBytes = 64 << 20
	maxTotalBytes  = 256 << 20
	// maxDropped is more resends than the longest transaction draws.
	maxDropped = 100
	// bytesPerMillisecond converts the size of a transaction into the leader's time, so that one budget covers both.
	bytesPerMillisecond = 64 << 10
)

// job is one copy of one transaction.
type job struct {
	from   ids.Device
	submit *wire.Submit
	tx     *wire.Transaction
	line   *line
	// dropped counts the later copies for which it stands.
	dropped int
	// arrived is when it did, on the waiting clock, and swept says that it has been in the queue during a sweep.
	arrived time.Duration
	swept   bool
	// came and began are when it arrived and first ran, by the real clock.
	came, began time.Time
	// cancelled says that its cancellation has arrived while it waited.
	cancelled bool
	// charged says that its bytes have been counted.
	charged bool
	// tried is what a trial off the sequencer found, for a program that overran its first budget.
	tried *trial
	// permit is set for an application's migration.
	permit *roster.Permit
	// maxPages is the size to which it may bring the strand.
	maxPages uint32
	fullness fullness
	// committed says that the head holds its writes, so that it can no longer be refused.
	committed bool
	// nextMadeAfter is as in its device's row, once it has been judged.
	nextMadeAfter *uint64
	// chain is set while the job belongs to a round.
	chain *chain
}

// jobID is shared by the copies of one transaction.
type jobID struct {
	from                  ids.Device
	incarnation, sequence uint64
	cancel                bool
}

func (j *job) id() jobID {
	return jobID{j.from, j.submit.GetIncarnation(), j.tx.GetSequence(), j.tx.GetCancel()}
}

func (j *job) size() int { return len(j.tx.GetProgram()) + len(j.tx.GetOp()) + len(j.tx.GetKey()) }

func (j *job) budget() engine.Budget {
	b := Budget
	b.MaxPages = j.maxPages
	if j.tried != nil {
		b.Indexes, b.SlowErasures = j.tried.indexes, j.tried.slowErasures
	}
	return b
}

// line is one member's waiting jobs.
type line struct {
	jobs  []*job
	bytes int
	// spent is the leader's time that the member has had. The member who has had least goes next.
	spent time.Duration
	// paused is set while the first job is on trial, and resumed is when that last ended, on the waiting clock.
	paused  bool
	resumed time.Duration
	// ofOutboxes says that the jobs are queued writes.
	ofOutboxes bool
	// turnedAway is why its last job had to wait, if that was for an overhaul. Those that expire behind it are told the same.
	turnedAway error
	// aside says that it is one job's, and no member's.
	aside bool
}

// queue serves members in turn, by cost.
type queue struct {
	lines   map[string]*line
	waiting []*line // those with jobs
	queued  map[jobID]*job
	bytes   int
	// clock is what the member last served had spent. Nobody saves up credit by staying away.
	clock time.Duration
	// only, if set, is the one line that is served.
	only *line
	// fromOutboxes counts the jobs in lines of queued writes, which are not served while callersOnly is set.
	fromOutboxes int
	callersOnly  bool
}

func newQueue() queue { return queue{lines: map[string]*line{}, queued: map[jobID]*job{}} }

// add drops a job whose earlier copy is still waiting, or a long transaction would have everyone's resends fill their lines.
func (q *queue) add(member string, j *job) error {
	q.noteCancellation(j)
	if earlier := q.queued[j.id()]; earlier != nil {
		earlier.dropped = min(earlier.dropped+1, maxDropped)
		return nil
	}
	l := q.lineFor(member, j)
	crowded := q.bytes > maxTotalBytes && j.size()+l.bytes > bytesPerMillisecond
	if len(l.jobs) >= maxQueuedJobs || len(l.jobs) > 0 && l.bytes+j.size() > maxMemberBytes || crowded {
		return errOverloaded
	}
	q.push(l, j)
	return nil
}

// noteCancellation lets the cancellation of a queued write act in that one's place. Its own turn would come too late.
func (q *queue) noteCancellation(j *job) {
	if !j.tx.GetCancel() || !j.submit.GetOrdered() || j.tx.GetCause() != wire.Cause_CAUSE_UNWANTED {
		return
	}
	id := j.id()
	id.cancel = false
	if write := q.queued[id]; write != nil {
		write.cancelled = true
	}
}

func (q *queue) lineFor(member string, j *job) *line {
	switch {
	case member == outsiders:
	case j.submit.GetOrdered():
		l := q.lineOf(member + outboxLine)
		l.ofOutboxes = true
		return l
	case j.tx.GetOp() != nil:
		member += opsLine
	}
	return q.lineOf(member)
}

func (q *queue) lineOf(member string) *line {
	if q.lines[member] == nil {
		q.lines[member] = new(line)
	}
	return q.lines[member]
}

func (q *queue) push(l *line, j *job) {
	j.line = l
	q.enter(j)
	l.jobs = append(l.jobs, j)
}

func (q *queue) enter(j *job) {
	l := j.line
	if len(l.jobs) == 0 {
		l.spent = max(l.spent, q.clock)
		q.waiting = append(q.waiting, l)
	}
	q.queued[j.id()] = j
	l.bytes += j.size()
	q.bytes += j.size()
	if l.ofOutboxes {
		q.fromOutboxes++
	}
}

// hold puts a job back at the front of its line, which waits until it is unpaused.
func (q *queue) hold(j *job) {
	q.enter(j)
	j.line.jobs = append([]*job{j}, j.line.jobs...)
	j.line.paused = true
}

func (q *queue) serves(l *line) bool {
	return !l.paused && (q.only == nil || l == q.only) && (!l.ofOutboxes || !q.callersOnly)
}

// next takes the job whose turn it is, or returns nil.
func (q *queue) next() *job {
	best := -1
	for i, l := range q.waiting {
		if q.serves(l) && (best < 0 || l.spent < q.waiting[best].spent) {
			best = i
		}
	}
	if best < 0 {
		return nil
	}
	l := q.waiting[best]
	j := l.jobs[0]
	l.jobs[0], l.jobs = nil, l.jobs[1:]
	if len(l.jobs) == 0 {
		last := len(q.waiting) - 1
		q.waiting[best], q.waiting = q.waiting[last], q.waiting[:last]
	}
	q.leave(j)
	q.clock = max(q.clock, l.spent)
	return j
}

func (q *queue) leave(j *job) {
	delete(q.queued, j.id())
	j.line.bytes -= j.size()
	q.bytes -= j.size()
	if j.line.ofOutboxes {
		q.fromOutboxes--
	}
}

// charge counts one step of a job, and its bytes with the first. A debt is paid off as many times over as there are
// busy members, so it is bounded, or one migration would keep its admin out for an hour.
func (q *queue) charge(j *job, took time.Duration) {
	if !j.charged {
		j.charged, took = true, took+time.Duration(j.size())*time.Millisecond/bytesPerMillisecond
	}
	j.line.spent = min(j.line.spent+took, q.clock+protocol.MaxTime)
}

func (q *queue) empty() bool { return len(q.waiting) == 0 }

func (q *queue) drain() (jobs []*job) {
	for _, l := range q.waiting {
		jobs = append(jobs, l.jobs...)
	}
	*q = newQueue()
	return jobs
}
