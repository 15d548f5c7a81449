package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/network/wire"
)

// Every write goes under an idempotency key, so that a lost answer can be asked for again.

func keyOr(given string) string { return cmp.Or(given, wire.DirectKey+rand.Text()) }

func queueingKeyOr(given string) string { return cmp.Or(given, wire.AutomaticKey+rand.Text()) }

// verdicts are the errors that speak for a key. Any other speaks only for its own attempt.
var verdicts = []failure.Code{failure.Rejected, failure.SQL, failure.Forbidden, failure.TooLarge, failure.Invalid, failure.Spent, failure.Undone, failure.MaybeUndone}

// settle follows a write that ended with err. If that says nothing of the write, it calls again until there is a verdict,
// with whichever node then runs in the data folder. hint says how to find out later.
func (a *app) settle(ctx context.Context, name string, err error, hint string, again func(context.Context, *client.Strand) error) error {
	if !isLostAnswer(err) {
		return err
	}
	if ctx.Err() == nil {
		a.note("The node did not answer. Finding out what became of the write...")
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Call)
	defer cancel()
	for tries := 1; task.Retry(ctx, tries, 50*time.Millisecond, time.Second); tries++ {
		node, absent := a.connect(ctx)
		if absent != nil {
			continue
		}
		_, outcome := node.Strand(name).Status(ctx)
		reached := outcome == nil // a token that is out of date gives forbidden too
		if reached {
			outcome = again(ctx, node.Strand(name))
		}
		if node.Close(); reached && (outcome == nil || slices.Contains(verdicts, failure.From(outcome).Code)) {
			return outcome
		}
	}
	return withHint(uncertain(err), "It may have taken effect. "+hint)
}

// committedAt waits for the outbox to settle the doubt that err names, if it names one. It returns 0 unless that write committed.
func committedAt(ctx context.Context, s *client.Strand, err error) strandline.Position {
	if !errors.Is(err, failure.UnknownOutcome) || failure.From(err).ID == "" {
		return 0
	}
	if write, err := s.Await(ctx, failure.From(err).ID); err == nil && write.State == strandline.Committed {
		return write.Position
	}
	return 0
}

func isLostAnswer(err error) bool {
	_, answered := errors.AsType[*failure.Error](err)
	return err != nil && !answered && !errors.Is(err, client.ErrNoNode)
}

var errNodeSilent = errors.New("it has shown no sign of life, and may be paused")

// whileNodeLives runs a request, which may rightly take minutes, unless the node stops answering others.
// The port of a paused node still takes requests.
func (a *app) whileNodeLives(ctx context.Context, s *client.Strand, request func(context.Context, *client.Strand) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	silence := cmp.Or(a.silence, timing.Pursuit)
	go func() {
		for task.Sleep(ctx, silence/3) {
			giveUp := time.AfterFunc(silence, func() { end(errNodeSilent) })
			s.Ping(ctx)
			giveUp.Stop()
		}
	}()
	err := request(ctx, s)
	if isLostAnswer(err) && errors.Is(context.Cause(ctx), errNodeSilent) {
		return &client.LostError{Cause: errNodeSilent, MayHaveChanged: true}
	}
	return err
}

// unhurried lifts the node's limit on the time of a statement that runs on this device. Its user can interrupt it.
func unhurried(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, 24*time.Hour)
}
