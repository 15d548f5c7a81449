package link

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// RepeatAfter is how long the answer to a letter may take, given the round trip. That is zero if it is not known,
// and the device may then be on a radio.
func RepeatAfter(delay time.Duration) time.Duration {
	return max(timing.FirstResend, cmp.Or(delay, timing.FirstResend)*4/3)
}

// Keeper is a [Handler] that keeps the network's secrets from one start to the next. Without one, a device neither
// writes letters nor reads them.
type Keeper interface {
	// Secrets returns what was last kept, or nil.
	Secrets() []byte
	// KeepSecrets replaces that. It may block.
	KeepSecrets(secrets []byte) error
}
