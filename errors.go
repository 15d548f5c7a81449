package strandline

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
)

// Error is a failure with its code and explanation. Its ID is set for an [ErrUnknownOutcome] that the outbox can settle.
type Error = failure.Error

// Code classifies an [Error]. Its text is the same in Go, JSON and the outbox.
type Code = failure.Code //nolint:errname // an error only so that errors.Is works

// The classes of error, for errors.Is.
const (
	ErrConflict        = failure.Conflict        // something that the transaction saw has changed
	ErrSnapshotExpired = failure.SnapshotExpired // an open transaction has lost its snapshot; begin again
	ErrRejected        = failure.Rejected        // a constraint or require() failed
	ErrSQL             = failure.SQL             // the statement is wrong or unsupported
	ErrForbidden       = failure.Forbidden       // a capability is missing
	ErrRemoved         = failure.Removed         // this device is no longer a member
	ErrNoQuorum        = failure.NoQuorum        // no majority is reachable; certainly not committed
	ErrUnknownOutcome  = failure.UnknownOutcome  // may have committed; the outbox settles it under Error.ID
	ErrCatchingUp      = failure.CatchingUp      // the local replica can't answer yet; see [Remote]
	ErrUndone          = failure.Undone          // the key's transaction committed, and [Strand.Restore] has undone it
	ErrHistoryGone     = failure.HistoryGone     // the strand doesn't keep that position, or keeps no history
	ErrMaybeUndone     = failure.MaybeUndone     // it committed, and a restore of a file that names no position may have undone it
	ErrSpent           = failure.Spent           // not run, since its [Key] is past its life; Error.CommittedAt names any commit under that
	ErrInviteUsed      = failure.InviteUsed      // another device redeemed the invitation
	ErrInviteExpired   = failure.InviteExpired   // the invitation is past its expiry
	ErrInviteInvalid   = failure.InviteInvalid   // the link is damaged, or the invitation was cancelled
	ErrTooLarge        = failure.TooLarge        // past a stated limit of size or time
	ErrOverloaded      = failure.Overloaded      // certainly not committed; try again later
	ErrDiskFull        = failure.DiskFull        // the node's disk has too little space
	ErrUpgradeRequired = failure.UpgradeRequired // this device or another needs a newer program; certainly not committed
	ErrFrozen          = failure.Frozen          // a person must first choose between two histories of the strand; certainly not committed
	ErrNotFound        = failure.NotFound        // no such strand, member, invitation or queued write
	ErrInvalid         = failure.Invalid         // a malformed argument, or a use after Commit or Rollback
)

// ErrClosed is the error of a call that [Node.Close] ended, or that came after it. So it is when the call's strand is deleted or reopened.
// Over HTTP, on phones and in browsers, which see only codes, it is "overloaded".
// Nothing has happened, unless the error is [ErrUnknownOutcome] too.
var ErrClosed = strand.ErrClosed
