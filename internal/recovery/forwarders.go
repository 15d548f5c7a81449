package recovery

import "github.com/strandline/strandline/internal/arbiter"

// Side is [arbiter.Side].
//
//go:fix inline
type Side = arbiter.Side

// ErrUnreached is [arbiter.ErrUnreached].
var ErrUnreached = arbiter.ErrUnreached

// Consent is [arbiter.Consent].
//
//go:fix inline
type Consent = arbiter.Consent

// Move is [arbiter.Move].
//
//go:fix inline
type Move = arbiter.Move

// Voters is [arbiter.Voters].
//
//go:fix inline
type Voters = arbiter.Voters

// State is [arbiter.State].
//
//go:fix inline
type State = arbiter.State

// Options is [arbiter.Options].
//
//go:fix inline
type Options = arbiter.Options

// Arbiter is [arbiter.Arbiter].
//
//go:fix inline
type Arbiter = arbiter.Arbiter

// NewArbiter is [arbiter.New].
//
//go:fix inline
func NewArbiter(o Options) *Arbiter { return arbiter.New(o) }
