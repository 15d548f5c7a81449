package collector

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

var reserved []byte

func init() { askForHugePages = hugePages }

// hugePages is a trial: it has the heap grow into a range that is marked for huge pages.
func hugePages() {
	if os.Getenv("TRIAL_HUGE") == "" {
		return
	}
	reserved = make([]byte, 2<<30)
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE)
	reserved = nil
	debug.FreeOSMemory()
}
