package datagram

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// monitorNap is the longest that the runtime's monitor thread may sleep on after a packet has come.
const monitorNap = 20 * time.Millisecond

// monitorAlarm keeps the runtime's monitor thread within reach in a process that has one thread, where only that
// monitor interrupts a long SQL statement.
//
// In an idle process the monitor sleeps until the next timer, or until an ordinary system call wakes it. Woken by a
// call, it polls every 20 µs, which costs more than sparse packets do. So a socket's calls are raw. The alarm makes one
// ordinary call after a pause, and from then on keeps a timer near, which never fires while packets keep coming.
type monitorAlarm struct {
	timer *time.Timer
	at    time.Time
}

// set is called before packets are handled.
func (a *monitorAlarm) set(now time.Time) {
	left := a.at.Sub(now)
	if left > monitorNap/2 {
		return
	}
	a.at = now.Add(monitorNap)
	if runtime.GOMAXPROCS(0) > 1 {
		return
	}
	if a.timer == nil {
		a.timer = time.AfterFunc(monitorNap, func() {})
	} else {
		a.timer.Reset(monitorNap)
	}
	if left <= 0 {
		_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
	}
}
