package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A transaction that is idle while others lack memory loses its connection, but not its snapshot. Its statements give
// the same answers there every time, so its next one first runs them again.

// maxKept bounds the requests that are kept for that. A transaction that sends more could not commit.
const maxKept = 2 * programs.MaxProgram

var errEvicted = failure.New(failure.SnapshotExpired, "the transaction was idle while the device needed its memory for others: begin again")

// revival is what a [Tx] needs, besides its record, to go on without its connection.
type revival struct {
	base Base
	env  programs.Env
	// requests are those that it has answered for another device, which has the record.
	requests  []keptRequest
	keptBytes int
	// renumberings are what a [Speculation] has done between its statements.
	renumberings []renumbering

	// These are as the last statement left them.
	statement int
	used      byte
	uuids     uint64
	rewrites  *rewrites
	// hasSettings says that even a reader's connection may no longer be as a new one.
	hasSettings bool

	evicted, forgotRan bool
	// unrepeatable says that it has answered too much to keep.
	unrepeatable bool
}

type renumbering struct {
	after    int // the statement
	ids      rowIDs
	inserted int64
}

type keptRequest struct {
	request []byte
	budget  Budget
	// answered is the digest of a writer's answer. A reader's may differ, since its earlier queries are left out.
	answered []byte
}

func (r *revival) note(c *conn) {
	r.statement, r.used, r.uuids, r.rewrites = c.world.statement, c.world.used, c.world.uuids, c.world.rewrites
	r.hasSettings = c.undid || c.deferring || c.foreignKeysOff
}

func (r *revival) keep(request []byte, budget Budget, answered []byte) {
	if r.unrepeatable = r.unrepeatable || r.keptBytes+len(request) > maxKept; r.unrepeatable {
		r.requests, r.keptBytes = nil, 0
		return
	}
	r.requests, r.keptBytes = append(r.requests, keptRequest{bytes.Clone(request), budget, answered}), r.keptBytes+len(request)
}

// revive is wake for a transaction that has been evicted.
func (t *Tx) revive(ctx context.Context) error {
	if t.unrepeatable {
		return errEvicted
	}
	requests := t.requests
	if requests == nil {
		requests = []keptRequest{{request: t.Resumption()}}
	}
	if err := t.connect(ctx); err != nil {
		return err
	}
	c := t.conn
	t.evicted, c.world.rewrites = false, t.rewrites
	var unmoved error
	due := t.renumberings
	renumber := func(programs.Effect) {
		if len(due) > 0 && due[0].after == c.world.statement {
			unmoved, due = cmp.Or(unmoved, c.renumber(due[0].ids, due[0].inserted)), due[1:]
		}
	}
	for _, r := range requests {
		answer, err := c.answerWithin(ctx, r.request, r.budget, renumber)
		if err == nil && r.answered != nil && !bytes.Equal(digestOfAnswer(answer), r.answered) { // a step's failure is only part of that
			err = errEvicted
		}
		if err = cmp.Or(unmoved, err); err != nil {
			t.rest()
			if errors.Is(err, failure.Conflict) {
				return errEvicted
			}
			return err
		}
	}
	c.meter.handOver(ctx, 0)
	c.world.statement, c.world.used, c.world.uuids = t.statement, t.used, t.uuids // a reader's queries were left out
	return nil
}

// digestOfAnswer leaves out the flags, which are filled in last.
func digestOfAnswer(answer []byte) []byte { return programs.AppendDigest(nil, answer[1:]) }
