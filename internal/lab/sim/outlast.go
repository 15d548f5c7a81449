package sim

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/lab/check"
)

// failoverTime is how long a healthy majority has to get over the loss of one voter.
const failoverTime = 8 * time.Second

// calmly runs fn on a whole strand and a sound network, while no other fault starts.
func (w *world) calmly(fn func()) bool {
	w.calm.Store(true)
	defer w.calm.Store(false)
	w.network.mend()
	defer w.network.worsen()
	ok := w.eventually("the faults pause", func() bool { return w.activeFaults.Load() == 0 }) && w.awaitWhole(w.all(isMember)...)
	if ok {
		fn()
	}
	return ok
}

// outlast breaks one voter, and leaves it broken until everyone else has committed and read without it.
// Faults that heal by themselves would hide a strand that only waits for them to.
func (w *world) outlast() bool {
	if len(w.all(isStorage)) < 3 {
		return true
	}
	return w.calmly(func() {
		m := w.victim()
		if !isStorage(m) {
			return
		}
		alone, l := []*machine{m}, m.life.Load()
		obstruct := func(b ...*barrier) func() { return func() { defer w.network.raise(b...)(); w.demandProgress(m) } }
		faults := map[string]func(){
			"crash":     func() { m.takeDown((*machine).crash, func() { w.demandProgress(m) }) },
			"isolation": obstruct(&barrier{from: alone, lossOdds: 1}, &barrier{to: alone, lossOdds: 1}),
			"deafness":  obstruct(&barrier{to: alone, lossOdds: 1}),
			"muteness":  obstruct(&barrier{from: alone, lossOdds: 1}),
			"hung disk": func() { defer w.suffer(m, check.Stalled)(); l.diskHung.Store(slowDisks); w.demandProgress(m) },
			"full disk": func() { defer w.suffer(m, check.DiskFull)(); l.diskFull.Store(slowDisks); w.demandProgress(m) },
		}
		name := oneOf(w.dice, "crash", "isolation", "deafness", "muteness", "hung disk", "full disk")
		w.note(m.name, "fault: lasting "+name)
		faults[name]()
		l.mendDisk()
	})
}

// outlastKills kills every voter, and leaves one down until the others have gone on without it.
func (w *world) outlastKills() bool {
	voters := w.shuffledVoters()
	if len(voters) < 3 {
		return true
	}
	return w.calmly(func() {
		w.note(voters[0].name, "fault: lasting death, while the others are killed")
		defer w.putAway((*machine).crash, voters[0])()
		w.putAway((*machine).kill, voters[1:]...)()
		w.demandProgress(voters[0])
	})
}

// demandProgress first loses some messages, so that the first attempt to fail over may come to nothing.
func (w *world) demandProgress(broken *machine) {
	others := w.all(isMember, func(m *machine) bool { return m != broken })
	var clients sync.WaitGroup
	lift := w.network.raise(&barrier{lossOdds: oneOf(w.dice, 0, 3, 10)})
	clients.Go(others[0].client().pay)
	time.Sleep(3 * time.Second)
	lift()
	time.Sleep(failoverTime)
	for _, m := range others {
		clients.Go(func() {
			c := m.client()
			for _, op := range []check.Op{c.payNothing(), c.read(check.Fresh)} {
				if op.Code != "" {
					w.report(check.Converges, "with only %s broken, %s can't %s: %s", broken.name, m.name, op.Kind, op.Message)
				}
			}
		})
	}
	clients.Wait()
}
