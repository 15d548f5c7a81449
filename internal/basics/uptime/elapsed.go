//go:build linux || darwin

package uptime

import (
	"time"

	"golang.org/x/sys/unix"
)

func elapsed() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clock, &now); err != nil {
		panic(err) // every system that Go runs on has this clock
	}
	return time.Duration(now.Nano())
}
