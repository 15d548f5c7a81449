// Package protocol holds the limits and rules of a submission that a device and its leader must agree on.
package protocol

import (
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// ErrJoinedAgain refuses a write that belongs to an earlier membership of a device that is a member.
var ErrJoinedAgain = failure.New(failure.Removed, "this device was removed, and has joined again since this copy of its data was made")

// MaxTime bounds a transaction's processor time.
const MaxTime = 5 * time.Second

// KeyDigest tells a transaction from others under its key. Unlike [digest], it is the same when the application runs it again.
func KeyDigest(tx *wire.Transaction) uint64 {
	return KeyDigestOf(programs.HashOfWork(tx.GetProgram()), tx.GetOp())
}

// KeyDigestOf is [KeyDigest] for a program that is known by its [programs.HashOfWork].
func KeyDigestOf(program uint64, op []byte) uint64 { return program + 3*xxh3.Hash(op) }

// Upholds reports whether a leader's verdict is an earlier one, or as much of it as leaders remember.
func Upholds(v, earlier *wire.Verdict) bool {
	now, before := v.GetFailure(), earlier.GetFailure()
	if now == nil || before == nil {
		return now == before && v.GetPosition() == 0
	}
	// Levels below 4 kept neither the reason nor the commit that it names.
	untyped := func(f *wire.Failure) *wire.Failure {
		f = proto.CloneOf(Brief(f))
		f.Reason, f.CommittedAt = wire.Reason_REASON_UNSTATED, 0
		return f
	}
	return now.Why() == wire.Reason_REASON_CONFIRMED || proto.Equal(untyped(now), untyped(before))
}

// Brief shortens a failure for storage. Conflicts are many and seldom asked for again, so they keep only their statement's number.
func Brief(f *wire.Failure) *wire.Failure {
	switch {
	case f.Is(failure.Conflict):
		return &wire.Failure{Code: f.GetCode(), Statement: f.GetStatement()}
	case len(f.GetMessage()) > maxReason:
		f = proto.CloneOf(f)
		f.Message = wire.Text(f.GetMessage()[:maxReason])
	}
	return f
}

// maxReason bounds the text of a rejection that is stored.
const maxReason = 512

// MaxWindow bounds how far an incarnation's transactions may run ahead of its oldest unanswered one.
const MaxWindow = 8192
