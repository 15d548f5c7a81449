package faults

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/check"
)

const (
	// requestLimit is how long a request may go unanswered before it counts as hung.
	requestLimit = 30 * time.Second
	// stepLimit replaces it for a large change, to which the guarantees give more.
	stepLimit = requestLimit + 2*time.Minute
	// recoveryLimit is how long anything may take to mend by itself, even while other faults go on.
	recoveryLimit = 90 * time.Second
	pollInterval  = 200 * time.Millisecond
)

// session is the clients' side of a run: the nodes as an application sees them, one clock, and the record.
// It knows nothing of processes, so it also serves nodes on other machines.
type session struct {
	unrecorded check.Unrecorded

	check.Recorder
	strand string
	seed   uint64
	began  time.Time
	log    *log.Logger

	transfers atomic.Int64
	streams   atomic.Uint64
	breached  atomic.Bool
	// Until these times users start nothing, or mostly fight over the same few balances.
	quietUntil, stampedeUntil atomic.Int64

	mu      sync.Mutex
	members []*node
}

// node is a client of one process.
type node struct {
	name, device string
	client       *client.Client
	strand       *client.Strand
	// embedded is the same strand through the Go API, if the node runs in this process.
	embedded *strandline.Strand
	rights   rights
	// noCopy says that it keeps no replica.
	noCopy bool
	// account is a confined member's, and keepsViews says that it keeps its wallet.
	account    int
	keepsViews bool
	// trusted are the devices that its user's recoveries have been told to trust.
	trusted []string
	// stopLoad ends the node's load, and returns once its last request has.
	stopLoad func()
}

func newSession(strand string, seed uint64) *session {
	return &session{strand: strand, seed: seed, began: time.Now(), log: log.Default()}
}

func (s *session) now() time.Duration { return time.Since(s.began) }

// random returns the seed's next stream.
func (s *session) random() *rand.Rand { return rand.New(rand.NewPCG(s.seed, s.streams.Add(1))) }

func (s *session) logf(format string, args ...any) {
	s.log.Printf("%7.2fs "+format, append([]any{s.now().Seconds()}, args...)...)
}

func (s *session) connect(name, device, url, token string) *node {
	c := client.New(url, token)
	return &node{name: name, device: device, client: c, strand: c.Strand(s.strand), stopLoad: func() {}}
}

// admit makes a node one of those that must converge.
func (s *session) admit(n *node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.members = append(s.members, n)
}

func (s *session) dismiss(n *node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.members = slices.DeleteFunc(s.members, func(m *node) bool { return m == n })
}

func (s *session) nodes() []*node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.members)
}

// request times send, and records op with what send filled in and returned.
// A request is never cancelled, since that would blur its outcome.
func (s *session) request(n *node, op check.Op, send func(context.Context, *check.Op) error) check.Op {
	limit := requestLimit
	if op.Kind == check.Step {
		limit = stepLimit
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	op.Node, op.Device, op.Start = n.name, n.device, s.now()
	err := send(ctx, &op)
	op.End = s.now()
	if err != nil {
		noteFailure(ctx, &op, err)
	}
	s.Add(op)
	s.unrecorded.Note(op)
	return op
}

func noteFailure(ctx context.Context, op *check.Op, err error) {
	op.Code, op.Message, op.Position = check.NoReply, err.Error(), 0
	if answer, ok := errors.AsType[*failure.Error](err); ok {
		op.Code, op.Ticket = answer.Code, answer.ID
	} else if errors.Is(err, client.ErrNoNode) {
		op.Code = check.NotSent
	} else if ctx.Err() != nil {
		op.Code = check.TimedOut
	}
}

// await polls until holds returns nil. If that takes longer than recoveryLimit, it records a breach.
func (s *session) await(ctx context.Context, p check.Promise, what string, holds func(context.Context) error) bool {
	for deadline := time.Now().Add(recoveryLimit); ctx.Err() == nil; sleep(ctx, pollInterval) {
		attempt, cancel := context.WithTimeout(ctx, requestLimit)
		err := holds(attempt)
		cancel()
		if err == nil {
			return true
		}
		if time.Now().After(deadline) && ctx.Err() == nil {
			s.breach(p, "waited %v for %s: %v", recoveryLimit, what, err)
			break
		}
	}
	return false
}

func (s *session) breach(p check.Promise, format string, args ...any) {
	s.breached.Store(true)
	s.logf("BREACH of %s: "+format, append([]any{p}, args...)...)
	s.Report(p, "at %v: "+format, append([]any{s.now().Round(time.Millisecond)}, args...)...)
}

// suffer records that a node is under an effect from now until the returned function is called.
func (s *session) suffer(name string, n *node, effect check.Effect) (end func()) {
	start := s.now()
	return func() { s.AddFault(check.Fault{Name: name, Node: n.name, Effect: effect, Start: start, End: s.now()}) }
}

// failureOf returns the error that op recorded, or nil.
func failureOf(op check.Op) error {
	if op.Code == "" {
		return nil
	}
	return failure.New(op.Code, "%s: %s", string(op.Code), op.Message)
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// between returns a random duration in [least, most).
func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
