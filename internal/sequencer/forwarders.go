package sequencer

import (
	"github.com/strandline/strandline/internal/protocol"
	"github.com/strandline/strandline/internal/wire"
)

// ErrJoinedAgain is [protocol.ErrJoinedAgain].
var ErrJoinedAgain = protocol.ErrJoinedAgain

// MaxTime is [protocol.MaxTime].
//
//go:fix inline
const MaxTime = protocol.MaxTime

// KeyDigest is [protocol.KeyDigest].
//
//go:fix inline
func KeyDigest(tx *wire.Transaction) uint64 { return protocol.KeyDigest(tx) }

// KeyDigestOf is [protocol.KeyDigestOf].
//
//go:fix inline
func KeyDigestOf(program uint64, op []byte) uint64 { return protocol.KeyDigestOf(program, op) }

// Upholds is [protocol.Upholds].
//
//go:fix inline
func Upholds(v, earlier *wire.Verdict) bool { return protocol.Upholds(v, earlier) }

// MaxWindow is [protocol.MaxWindow].
//
//go:fix inline
const MaxWindow = protocol.MaxWindow
