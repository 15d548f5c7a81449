// Package failure defines the errors that users can act on. Their codes are the same in Go, JSON and the outbox.
package failure

import (
	"errors"
	"fmt"
	"time"
)

// Code classifies a failure. It is an error itself, so that errors.Is(err, failure.Conflict) works.
type Code string

// The codes.
const (
	Conflict        Code = "conflict"         // something the transaction saw has changed
	Rejected        Code = "rejected"         // a constraint or require() failed
	SQL             Code = "sql"              // the statement is wrong or unsupported
	Forbidden       Code = "forbidden"        // a capability is missing
	Removed         Code = "removed"          // this device is no longer a member
	NoQuorum        Code = "no_quorum"        // certainly not committed
	UnknownOutcome  Code = "unknown_outcome"  // may have committed; the outbox settles it
	CatchingUp      Code = "catching_up"      // the local replica can't answer yet
	SnapshotExpired Code = "snapshot_expired" // an open transaction has lost the state that it was reading
	Undone          Code = "undone"           // it committed, and a restore has undone it
	MaybeUndone     Code = "maybe_undone"     // it committed, and a restore may have undone it
	Spent           Code = "spent"            // not run, since its key's life is over; an earlier attempt may have committed
	HistoryGone     Code = "history_gone"     // the strand doesn't keep that position
	InviteUsed      Code = "invite_used"
	InviteExpired   Code = "invite_expired"
	InviteInvalid   Code = "invite_invalid"
	TooLarge        Code = "too_large"  // past a stated limit of size or time
	Overloaded      Code = "overloaded" // certainly not committed; try again later
	DiskFull        Code = "disk_full"
	UpgradeRequired Code = "upgrade_required" // this device or another is too old for the request; certainly not committed
	Frozen          Code = "frozen"           // the strand takes no writes until a person has chosen between two histories; certainly not committed
	NotFound        Code = "not_found"        // no such strand, member, invitation or queued write
	Invalid         Code = "invalid"          // a malformed argument
	Internal        Code = "internal"         // anything else
)

func (c Code) Error() string { return string(c) }

// Error is a failure with its explanation.
type Error struct {
	Code    Code
	Message string
	// ID names the transaction whose outcome is unknown.
	ID string
	// RecoveryKey is the new key, if the unknown outcome is that of making one. It is kept out of the message, which may be logged.
	RecoveryKey string
	// SQLite is SQLite's extended result code, if SQLite raised the error.
	SQLite int
	// Statement counts, from 1, the statement of the transaction that failed. It is 0 if no single one did.
	Statement int
	// RetryAfter, if set on an overloaded error, is how long to wait before trying again.
	RetryAfter time.Duration
	// CommittedAt, if set, is the position at which a transaction committed under the idempotency key, which is spent or was another's.
	CommittedAt uint64

	overtakenAt uint64
}

// New returns an error with a formatted message.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// Unwrap exposes the code to errors.Is.
func (e *Error) Unwrap() error { return e.Code }

// From returns the *Error in err's chain, or describes err as one. It returns nil for nil.
func From(err error) *Error {
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	code, ok := errors.AsType[Code](err)
	if !ok {
		code = Internal
	}
	return &Error{Code: code, Message: err.Error()}
}

// Overtaken notes in the refusal of a queued write where another run of its device has committed one. That is for the outbox alone.
func Overtaken(e *Error, position uint64) *Error {
	e.overtakenAt = position
	return e
}

// OvertakenAt returns what [Overtaken] noted, or 0.
func OvertakenAt(err error) uint64 {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.overtakenAt
	}
	return 0
}

// BeginAgain reports whether err ended a transaction that committed nothing, and that may succeed if it is run again at once.
func BeginAgain(err error) bool { return errors.Is(err, Conflict) || errors.Is(err, SnapshotExpired) }
