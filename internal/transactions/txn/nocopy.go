package txn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/member"
)

// NoCopy is the [Copy] and the [OwnWrites] of a device that can't keep a replica. Its every read is fresh, so none
// can go back or lack its own commits.
type NoCopy struct {
	member.LastCommit
	Strand *member.Strand
}

func (n *NoCopy) Begin(context.Context, Handle) (Local, error) { return nil, errNeverACopy }

func (n *NoCopy) BeginAt(context.Context, Handle, uint64) (Local, error) { return nil, errNeverACopy }

var errNeverACopy = failure.New(failure.Invalid, "this device keeps no copy of the strand, so it can make only fresh and remote reads")

func (n *NoCopy) Resume(context.Context, Handle, uint64, programs.Record) (Local, error) {
	return nil, errNeverACopy
}

func (n *NoCopy) Reaches(context.Context, uint64) bool { return false }

func (n *NoCopy) ReadIndex(ctx context.Context) (uint64, error) {
	ctx, done, err := n.Strand.Bind(ctx)
	if err != nil {
		return 0, err
	}
	defer done()
	claim, err := n.Strand.AskReadIndex(ctx)
	return claim.GetIndex(), err
}

func (n *NoCopy) AwaitShown(context.Context, time.Time, Receipt) error { return nil }

func (n *NoCopy) PlaceFailure(_ context.Context, r Receipt, _ error) Receipt { return r }

func (n *NoCopy) Acknowledge(_ context.Context, index uint64) bool {
	n.Note(index)
	return true
}

func (n *NoCopy) AcknowledgeLate(index uint64) { n.Note(index) }
func (n *NoCopy) Expect() bool                 { return true }
func (n *NoCopy) Sending([]byte) func(uint64)  { return func(uint64) {} }
func (n *NoCopy) Judged(uint64)                {}

// MayHaveLost always holds, since nothing tells such a device that its records were restored.
func (n *NoCopy) MayHaveLost() bool { return true }
