package sim

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/check"
)

func (c client) expect() { c.strand.Expect() }

// outrunLeader has a device hear of its commit from the followers long before the leader does, and read at once.
// Or else the voters' disks hang just then, and they lose power, so that it had better not hear.
func (w *world) outrunLeader() {
	payer := oneOf(w.dice, w.all(isMember, func(m *machine) bool { return !isStorage(m) })...)
	if payer == nil {
		return
	}
	if payer.request(client.expect); !w.wait(300*time.Millisecond, time.Second) {
		return
	}
	leader, voters := payer.leader(), w.all(isStorage)
	w.note(leader.name, "fault: leader outrun")
	defer w.network.raise(&barrier{from: voters, to: []*machine{leader}, holdUntil: time.Now().Add(time.Second)})()
	if slowDisks && w.oneIn(2) {
		for _, m := range slices.DeleteFunc(slices.Clone(voters), func(m *machine) bool { return !m.process.try() }) {
			w.activeFaults.Add(1)
			l, ended := m.life.Load(), w.suffer(m, check.Stalled)
			l.diskHung.Store(true)
			w.chaos.Go(func() {
				defer w.activeFaults.Add(-1)
				defer m.process.release()
				defer ended()
				defer l.mendDisk()
				w.wait(time.Second/2, time.Second)
				l.takeDown((*machine).crash, func() {})
			})
		}
	}
	payer.request(func(c client) { c.pay(); c.read(check.Fresh) })
	w.wait(time.Second, 2*time.Second)
}
