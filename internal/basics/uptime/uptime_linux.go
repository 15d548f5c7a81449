package uptime

import (
	"os"

	"golang.org/x/sys/unix"
)

const clock = unix.CLOCK_BOOTTIME

func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
