package datagram

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// A server is busy after so many arrivals in so long, which is about a third of what one core can forward.
	busyArrivals = 300
	busyPeriod   = 10 * time.Millisecond
)

// moderator spaces out a busy server's reads, as a network card does its interrupts. Each read then finds many packets,
// whose frames can share packets and trains on the way out, and whose receivers wake once for them all.
type moderator struct {
	periodEnd time.Time
	arrivals  int
	busy      bool
}

// pause follows the handling of a read, and reports whether it waited.
func (m *moderator) pause(readAt time.Time, arrivals int, more bool) bool {
	if late := readAt.Sub(m.periodEnd); late >= 0 {
		m.busy = m.arrivals >= busyArrivals && late < busyPeriod
		m.periodEnd, m.arrivals = readAt.Add(busyPeriod), 0
	}
	if m.arrivals += arrivals; !m.busy || more {
		return false
	}
	// time.Sleep would leave the thread in the poller, where every packet wakes it. A signal only ends the wait early.
	if rest := unix.NsecToTimespec(int64(timing.BusyReadGap - time.Since(readAt))); rest.Nano() > 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&rest)), 0, 0)
	}
	return true
}

const (
	// Linux's usual buffer holds about mostGathered packets and half as many again. Once a wait has gathered so many, there is none for floodLasts.
	mostGathered = 64
	floodLasts   = 100 * time.Millisecond
)

// spacer is how a device's owner spaces out its reads.
type spacer struct {
	wait       func(readAt time.Time)
	gathered   int
	floodUntil time.Time
}

// BetweenReads implements [Spaced].
func (s *batchSocket) BetweenReads(wait func(time.Time)) { s.spacer.wait = wait }

// pause follows the handling of a read.
func (s *spacer) pause(readAt time.Time, packets int, more bool) {
	if s.gathered += packets; more || s.wait == nil {
		return
	}
	if s.gathered >= mostGathered {
		s.floodUntil = readAt.Add(floodLasts)
	}
	if s.gathered = 0; !readAt.Before(s.floodUntil) {
		s.wait(readAt)
	}
}
