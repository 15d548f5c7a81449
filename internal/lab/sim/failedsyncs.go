package sim

import (
	"slices"
	"syscall"
	"time"

	"github.com/strandline/strandline/internal/lab/check"
)

// failSyncs is a thin volume whose pool has filled, under one machine or all the voters. Each is restarted before its
// disk mends, and soon afterwards loses the kernel's cache, with the writes that failed.
func (w *world) failSyncs() {
	machines := oneOf(w.dice, w.all(isStorage), []*machine{w.victim()})
	length, respite := w.between(0, longestFault), w.between(0, 3*time.Second)
	for _, m := range slices.DeleteFunc(machines, func(m *machine) bool { return !m.process.try() }) {
		w.activeFaults.Add(1)
		w.chaos.Go(func() {
			defer w.activeFaults.Add(-1)
			defer m.process.release()
			w.note(m.name, "fault: failing syncs")
			mended := w.suffer(m, check.DiskFull)
			m.life.Load().syncsFail.Store(true)
			m.cache.FailSyncs(syscall.ENOSPC)
			w.wait(length, length)
			m.takeDown((*machine).stop, func() { m.cache.FailSyncs(nil) })
			mended()
			w.wait(respite, respite)
			m.takeDown((*machine).crash, func() {})
		})
	}
}
