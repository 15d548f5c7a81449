package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
)

const (
	// RemoteTimeout covers a remote read's wait for a quorum and its run.
	RemoteTimeout = timing.Search + protocol.MaxTime
	// HedgeAfter is the silence, beyond a round trip, after which a remote read also asks the next storage member.
	HedgeAfter = time.Second
	// SessionIdle is how long a voter keeps a session that it hears nothing of.
	SessionIdle = 10 * time.Second
	// lostAfter is the silence after which a call is taken for lost. A voter that is merely busy has refused it by then.
	lostAfter = timing.Answer + HedgeAfter
)

// errUnready stands for a voter's catching_up, which a caller would take to be about its own device.
var errUnready error = failure.New(failure.Overloaded, "the storage members that were asked are not ready to answer; try again soon")

// RemoteClient has SQL run on the voters, and keeps the outline of a device that has no copy. It is safe for concurrent use.
type RemoteClient struct {
	*member.Strand
	renewing atomic.Bool
	dating   atomic.Bool
	heard    func(*wire.Reply)
}

// NewRemoteClient returns a strand's client, which tells heard of each answer from a fresh state.
func NewRemoteClient(strand *member.Strand, heard func(*wire.Reply)) *RemoteClient {
	return &RemoteClient{Strand: strand, heard: heard}
}

// Run runs a read-only program, fresh, on a storage member.
func (c *RemoteClient) Run(ctx context.Context, program []byte) (Receipt, error) {
	call := func(ids.Device) *wire.Call { return &wire.Call{Request: &wire.Call_RemoteRead{RemoteRead: program}} }
	reply, _, err := c.askAny(ctx, call)
	return receiptOf(reply.GetPosition(), reply.GetIndex(), reply.GetBody(), err)
}

// openSession has the voters open a session with a step until one answers, and returns the session that did.
func (c *RemoteClient) openSession(ctx context.Context, step *wire.Step) (*wire.Reply, ids.Device, uint64, error) {
	reply, answered, err := c.askAny(ctx, c.stepCall(step))
	return reply, answered.voter, answered.call.GetStep().GetSession(), err
}

// askSession puts a step to a session that is open.
func (c *RemoteClient) askSession(ctx context.Context, voter ids.Device, step *wire.Step) (*wire.Reply, error) {
	ctx, done, err := c.Bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	if step.GetProgram() != nil {
		c.Go(func() { c.keepSession(ctx, voter, step) })
	}
	reply, _, err := c.ask(ctx, c.stepCall(step), []ids.Device{voter}, 0)
	return reply, err
}

// keepSession tells a voter that a session isn't idle, for as long as a step takes. The voter knows nothing of a call until it is whole.
func (c *RemoteClient) keepSession(ctx context.Context, voter ids.Device, step *wire.Step) {
	const every = SessionIdle / 4
	wait := every
	if wire.LaneFor(proto.Size(step)) != link.Urgent {
		wait = 0 // it may have been idle for nearly too long already
	}
	for ; task.Sleep(ctx, wait); wait = every {
		asking, cancel := context.WithTimeout(ctx, every)
		_, _ = c.Device.Call(asking, voter, link.Urgent, c.ID, &wire.Call{Request: &wire.Call_Step{Step: &wire.Step{Keep: step.GetSession()}}}, nil) // the step itself tells of a loss
		cancel()
	}
}

// stepCall gives a read index only to the leader. An index alone doesn't prove that any other voter is current.
// Each call opens a session of its own: a voter that is asked twice pins two snapshots, and only one is the answer's.
func (c *RemoteClient) stepCall(step *wire.Step) callFor {
	return func(to ids.Device) *wire.Call {
		own := proto.CloneOf(step)
		if own.History = c.History(); to != c.Courier.Leader() {
			own.Needs = 0
		}
		if own.GetOpen() {
			own.Session = ids.Nonce()
		}
		return &wire.Call{Request: &wire.Call_Step{Step: own}}
	}
}

// callFor makes the call for one voter.
type callFor func(to ids.Device) *wire.Call

// attempt is one call to one voter.
type attempt struct {
	voter ids.Device
	call  *wire.Call
}

// askAny calls the leader, and the other voters in turn if it fails or falls silent, until one gives a real answer.
func (c *RemoteClient) askAny(ctx context.Context, call callFor) (*wire.Reply, attempt, error) {
	return c.askAmong(ctx, c.targets, call)
}

func (c *RemoteClient) askAmong(ctx context.Context, targets func() []ids.Device, call callFor) (_ *wire.Reply, answered attempt, _ error) {
	ctx, done, err := c.Bind(ctx)
	if err != nil {
		return nil, answered, err
	}
	defer done()
	if c.Removed() {
		return nil, answered, c.WhyRemoved()
	}
	began := time.Now()
	if err := c.Courier.Find(ctx); err != nil {
		return nil, answered, err
	}
	// A read may rightly take longer than it takes to see that there is no quorum, so that is watched for beside it.
	ctx, stop := WhileAnswered(ctx, c.Strand, began, c.Courier.ReadIndex)
	defer stop()
	asked := targets()
	reply, answered, err := c.ask(ctx, call, asked, RemoteTimeout)
	if Passing(err) && ctx.Err() == nil { // they may all have handed over to others, whom a read index finds
		if _, err := c.Courier.ReadIndex(ctx); err != nil {
			return nil, answered, err
		}
		if now := targets(); slices.ContainsFunc(now, func(d ids.Device) bool { return !slices.Contains(asked, d) }) {
			reply, answered, err = c.ask(ctx, call, now, RemoteTimeout)
		}
	}
	// A majority has answered since, so some voter is ready. The call may have gone to a copy of it, or come as it started.
	for tries := 1; errors.Is(err, errUnready) && time.Since(began) < timing.Patience; tries++ {
		if !task.Sleep(ctx, task.Backoff(tries, timing.FirstRetry, HedgeAfter/2)) {
			return nil, answered, context.Cause(ctx)
		}
		reply, answered, err = c.ask(ctx, call, targets(), RemoteTimeout)
	}
	c.noteReply(reply, err)
	return reply, answered, err
}

// noteReply acts on what a voter says of a fresh state.
func (c *RemoteClient) noteReply(reply *wire.Reply, err error) {
	if err == nil {
		c.heard(reply)
		c.renewTime()
	}
	c.HeardOfRestore(reply.GetRestoredAt())
}

// renewTime asks for the strand's time once that is no longer known. No answer to a read has it, and a device that only
// reads would date its next offline write by the last that it heard.
func (c *RemoteClient) renewTime() {
	if _, known := c.Courier.LeaderTime(); !known && c.KeepsNoCopy() {
		c.Once(&c.dating, func(ctx context.Context) { _, _ = c.Courier.ReadIndex(ctx) }) // if it fails, the next answer asks again
	}
}

// ownError turns a voter's refusal into what is true of this device. A voter of an older program passes on its own removal,
// so the device asks the leader before it believes in one.
func (c *RemoteClient) ownError(ctx context.Context, refusal error) error {
	if errors.Is(refusal, failure.Removed) {
		if _, err := c.AskReadIndex(ctx); err != nil {
			return err
		}
	} else if !errors.Is(refusal, failure.CatchingUp) {
		return refusal
	}
	return cmp.Or(context.Cause(ctx), errUnready)
}

// targets lists the voters to ask. The leader is first, and is asked again last, in case only a message was lost.
func (c *RemoteClient) targets() []ids.Device {
	leader := c.Courier.Leader()
	others := slices.DeleteFunc(c.Sources(false), func(d ids.Device) bool { return d == leader })
	return slices.Concat([]ids.Device{leader}, others, []ids.Device{leader})
}

// unanswered lists the calls that have had no reply, oldest first. A repeat takes its call's place, so a reply to either ends the wait.
type unanswered []sentCall

type sentCall struct {
	to     ids.Device
	lostAt time.Time
}

func (u *unanswered) answered(by ids.Device) {
	if i := slices.IndexFunc(*u, func(s sentCall) bool { return s.to == by }); i >= 0 {
		*u = slices.Delete(*u, i, i+1)
	}
}

// takeLost returns the voter of the oldest call, if that call seems lost.
func (u *unanswered) takeLost() []ids.Device {
	if len(*u) == 0 || time.Now().Before((*u)[0].lostAt) {
		return nil
	}
	to := (*u)[0].to
	*u = (*u)[1:]
	return []ids.Device{to}
}

// ask calls each target when the one before has failed or fallen silent, and then repeats lost calls, for at most its patience.
// It gives up at the first silence once patience has passed with no promise.
// Promises cover all that is slow: the call's way there, its run, and the way back.
func (c *RemoteClient) ask(ctx context.Context, callFor callFor, targets []ids.Device, patience time.Duration) (*wire.Reply, attempt, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		reply *wire.Reply
		to    attempt
		err   error
	}
	type promise struct {
		from   ids.Device
		within time.Duration
	}
	began, mostCalls := time.Now(), len(targets)+int(patience/HedgeAfter)
	results, promises, giveUp := make(chan result, mostCalls), make(chan promise, len(targets)), began.Add(patience)
	silence := time.NewTimer(HedgeAfter)
	defer silence.Stop()
	expect := func(from ids.Device, within time.Duration) time.Duration {
		return max(within, HedgeAfter) + c.Device.Network.Delay(from)
	}
	var last result
	var pending unanswered
	for next := true; len(pending) > 0 || len(targets) > 0; {
		if next && len(targets) > 0 {
			call, first := callFor(targets[0]), time.Duration(0)
			if call.GetLive().GetHoldMs() > 0 {
				first = HoldBeat + HedgeAfter
			}
			silence.Reset(expect(targets[0], first))
			go func(to ids.Device) {
				// In the feed's lane, the reply would wait behind the very entries that the caller couldn't wait for.
				reply, err := c.Device.Call(ctx, to, wire.LaneFor(proto.Size(call)), c.ID, call, func(within time.Duration) {
					select {
					case promises <- promise{to, within}:
					default: // the network must not wait
					}
				})
				results <- result{reply, attempt{to, call}, c.ownError(ctx, err)}
			}(targets[0])
			pending = append(pending, sentCall{targets[0], time.Now().Add(lostAfter)})
			targets = targets[1:]
		}
		next = true
		select {
		case p := <-promises:
			silence.Reset(expect(p.from, p.within))
			next, giveUp = false, time.Now().Add(patience)
		case last = <-results:
			pending.answered(last.to.voter)
			if !Passing(last.err) || ctx.Err() != nil {
				return last.reply, last.to, last.err
			}
		case <-silence.C:
			if !time.Now().Before(giveUp) {
				return nil, last.to, failure.New(failure.NoQuorum, "no storage member answered the read")
			}
			if len(targets) == 0 && time.Since(began) < patience {
				targets = pending.takeLost()
			}
			silence.Reset(HedgeAfter)
		}
	}
	return last.reply, last.to, last.err
}
