package uptime

import "golang.org/x/sys/unix"

// clock is mach_continuous_time.
const clock = unix.CLOCK_MONOTONIC_RAW

func bootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
