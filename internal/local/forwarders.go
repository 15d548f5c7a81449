package local

import (
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/member"
	"github.com/strandline/strandline/internal/wire"
)

// ErrClosed is [member.ErrClosed].
var ErrClosed = member.ErrClosed

// ErrRemoved is [member.ErrRemoved].
var ErrRemoved = member.ErrRemoved

// Promise is [member.Promise].
//
//go:fix inline
type Promise = member.Promise

// Hooks is [member.Hooks].
//
//go:fix inline
type Hooks = member.Hooks

// MembershipPrefix is [member.MembershipPrefix].
//
//go:fix inline
const MembershipPrefix = member.MembershipPrefix

// MembershipKey is [member.MembershipKey].
//
//go:fix inline
func MembershipKey(id ids.Strand) []byte { return member.MembershipKey(id) }

// IndexNamedBy is [member.IndexNamedBy].
//
//go:fix inline
func IndexNamedBy(e *wire.Envelope) uint64 { return member.IndexNamedBy(e) }
