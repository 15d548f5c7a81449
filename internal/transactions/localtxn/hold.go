package localtxn

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/transactions/txn"
)

const (
	// maxHolds leaves half of the calls that a node serves at once for other work. A device that is refused asks every second instead.
	maxHolds = 2048
	// holdBeat is how often a device hears that its read is still held, and so about how soon it notices a voter's death.
	holdBeat = 2 * time.Second
	// restFactor keeps all of a node's looks for changes to about a quarter of a core.
	restFactor = 4
)

// holds are the reads that a node is holding back. The zero value has none, and it is safe for concurrent use.
type holds struct {
	mu sync.Mutex
	// of ends each caller's hold.
	of map[caller]*context.CancelFunc
	// resting counts those that have just looked for a change.
	resting atomic.Int64
}

// enter lists a hold if there is room. It ends the caller's earlier one, which may be that of a run that was killed.
func (h *holds) enter(c caller, end context.CancelFunc) (leave func(), ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if earlier := h.of[c]; earlier != nil {
		(*earlier)()
	} else if len(h.of) >= maxHolds {
		return nil, false
	}
	if h.of == nil {
		h.of = map[caller]*context.CancelFunc{}
	}
	h.of[c] = &end
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.of[c] == &end {
			delete(h.of, c)
		}
	}, true
}

// rest follows a look that took so long. Each hold gets an equal share of the time, so a slow query delays only itself.
func (h *holds) rest(ctx context.Context, took time.Duration) {
	defer h.resting.Add(-1)
	task.Sleep(ctx, took*restFactor*time.Duration(h.resting.Add(1)))
}

// RunLive answers the remote read of a device's live queries, without the results that the device has.
// Holding it back decides only when it runs. It is then as fresh as any other, and the device's rights are checked as for any.
func (s *Server) RunLive(ctx context.Context, from ids.Device, program []byte, live *wire.Live, promise member.Promise) (*wire.Reply, error) {
	if live.GetHoldMs() > 0 {
		if err := s.hold(ctx, from, program, live, promise); err != nil {
			return nil, err
		}
	}
	reply, err := s.Run(ctx, from, program, promise)
	if err != nil {
		return reply, err
	}
	parts, err := unseen(reply.GetBody(), live)
	reply.Body = nil
	for _, part := range parts {
		reply.Body = programs.AppendBytes(reply.Body, part)
	}
	return reply, err
}

// unseen returns each statement's result, or nothing for one that the device has.
func unseen(results []byte, live *wire.Live) ([][]byte, error) {
	parts, err := programs.SplitResults(results)
	for i := range min(len(parts), len(live.GetSeen())) {
		if bytes.Equal(live.GetSeen()[i], programs.AppendDigest(nil, parts[i])) {
			parts[i] = nil
		}
	}
	return parts, err
}

// hold returns once a result seems to have changed, or the time is up.
func (s *Server) hold(ctx context.Context, from ids.Device, program []byte, live *wire.Live, promise member.Promise) error {
	if err := s.CheckMember(from); err != nil {
		return err
	}
	var beating sync.WaitGroup
	defer beating.Wait()
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(live.GetHoldMs())*time.Millisecond, txn.LongestHold))
	defer cancel()
	leave, ok := s.shared.holds.enter(caller{Strand: s.ID, Device: from}, cancel)
	if !ok {
		return failure.New(failure.Overloaded, "the storage member has too many live queries")
	}
	defer leave()
	beating.Go(func() {
		for wait := txn.HedgeAfter / 4; task.Sleep(ctx, wait); wait = holdBeat {
			promise(holdBeat + txn.HedgeAfter)
		}
	})
	watcher := s.Replica.Watch()
	defer watcher.Close()
	s.reader.readStale() // so that a voter which doesn't lead is told of commits at once
	for seen := live.GetPosition(); ctx.Err() == nil && s.votes(); {
		if position := watcher.Position(); position > seen {
			if seen = position; s.differs(ctx, from, program, live) {
				break
			}
		}
		select {
		case <-watcher.C:
			watcher.Changed()
		case <-ctx.Done():
		}
	}
	return nil
}

// differs looks for a change on this voter's replica alone. A failure counts as one, and the fresh read reports it.
func (s *Server) differs(ctx context.Context, from ids.Device, program []byte, live *wire.Live) bool {
	var took time.Duration
	var parts [][]byte
	err := s.inSpareTurn(ctx, from, func(ctx context.Context) error {
		r, err := s.reader.reading(ctx, from, txn.Fresh)
		if err != nil {
			return err
		}
		defer r.Release()
		began := time.Now()
		outcome := s.Device.Pool.Trial(ctx, r.Base, r.Env, program, true, sequencer.Budget)
		parts, err = unseen(outcome.Results, live)
		took = time.Since(began)
		return cmp.Or(outcome.Err, err)
	})
	s.shared.holds.rest(ctx, took)
	return err != nil || slices.ContainsFunc(parts, func(part []byte) bool { return part != nil })
}
