package programs

import (
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// A recorded transaction keeps its device's time if that is this close to the leader's.
const (
	MaxClockAhead  = 30 * time.Second
	MaxClockBehind = 10 * time.Minute
)

// ApplyTo returns env with the values that the recorded transaction used.
func (h *Header) ApplyTo(env Env) Env {
	if h.Flags&FlagClock != 0 {
		env.Now = h.Now
	}
	if h.Flags&FlagSeed != 0 {
		env.Seed = h.Seed
	}
	if h.Flags&FlagPosition != 0 {
		env.Position, env.Stale = h.Position, h.stale
	}
	return env
}

// CheckHeaderClock is [CheckClock] for a program that has been opened.
func CheckHeaderClock(h *Header, now time.Time) error {
	if h.Flags&FlagClock == 0 || !h.Now.After(now.Add(MaxClockAhead)) && !h.Now.Before(now.Add(-MaxClockBehind)) {
		return nil
	}
	return failure.New(failure.Conflict, "the transaction used the time %s, but the strand's time is %s: run it again, and keep it open for less than %v",
		h.Now.UTC().Format(time.DateTime), now.UTC().Format(time.DateTime), MaxClockBehind)
}
