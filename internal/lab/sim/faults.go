package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/check"
)

const (
	longestFault = 8 * time.Second
	// longestAbsence is long enough for the others to rest and trim their logs.
	longestAbsence  = time.Minute
	maxActiveFaults = 3
	// diskRecovery is how long a store goes on calling its disk full after the last refused write.
	diskRecovery = 500 * time.Millisecond
)

// injectFaults starts faults that leave the members and their disks' contents alone. They overlap freely.
// Each run uses only some kinds, so that one kind can't always mask another.
func (w *world) injectFaults() {
	kinds := []func(){
		w.crashOne, w.crashOne, w.restartOne, w.cutAllPower, w.partition, w.partition, w.partitionOneWay, w.holdMessages,
		w.depose, w.depose, w.deposeInPublic, w.dropHalf, w.isolate, w.suspend, w.jumpClock, w.backUp,
		w.killOne, w.killAll, w.rebootOne, w.slowLeaders, w.slowLeaders, w.slowRelay, w.slowProcessor, w.outrunLeader,
	}
	if slowDisks {
		kinds = append(kinds, w.slowDisk, w.hangDisk, w.fillDisk, w.failReads, w.failSyncs)
	}
	w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:3+w.IntN(len(kinds)-2)]
	gap := oneOf(w.dice, time.Second, 3*time.Second, 8*time.Second)
	for w.wait(0, gap) {
		if w.idle.Load() && !w.oneIn(4) {
			continue
		}
		if w.activeFaults.Add(1) > maxActiveFaults || w.calm.Load() {
			w.activeFaults.Add(-1)
			continue
		}
		w.chaos.Go(func() {
			defer w.activeFaults.Add(-1)
			oneOf(w.dice, kinds...)()
		})
	}
}

func (w *world) last() {
	w.wait(0, oneOf(w.dice, time.Second, longestFault, longestFault, longestAbsence))
}

// victim picks a machine, and the leader more often than its share.
func (w *world) victim() *machine {
	m := oneOf(w.dice, w.all(func(m *machine) bool { return m.member.Load() || m.removed.Load() || isHost(m) })...)
	if w.oneIn(3) {
		return m.leader()
	}
	return m
}

// leader returns the machine that this one takes to lead, or else itself.
func (m *machine) leader() *machine {
	if s := m.strand(); s != nil {
		id := s.Status().Leader
		for _, leader := range m.world.all(func(c *machine) bool { return c.id == id }) {
			return leader
		}
	}
	return m
}

// depose cuts the leader off for about as long as an election takes, while it and another machine are both busy.
// For a moment two may think that they lead.
func (w *world) depose() {
	leader := []*machine{w.victim().leader()}
	w.note(leader[0].name, "fault: deposed leader")
	late := time.Now().Add(w.between(400*time.Millisecond, 2*time.Second))
	cut := oneOf(w.dice, barrier{lossOdds: 1}, barrier{holdUntil: late})
	out, in := cut, cut
	out.from, in.to = leader, leader
	defer w.network.raise(oneOf(w.dice, []*barrier{&out, &in}, []*barrier{&out})...)()
	for other := w.memberBut(leader[0]); other != nil && time.Now().Before(late) && w.wait(0, 300*time.Millisecond); {
		oneOf(w.dice, leader[0], other).request(oneOf(w.dice, requests...))
	}
}

// deposeInPublic cuts the leader off from the other voters only. One device reads on, and hears from both it and them,
// while the others pay and hear only from them.
func (w *world) deposeInPublic() {
	leader := w.victim().leader()
	reader := oneOf(w.dice, w.all(isMember, func(m *machine) bool { return !isStorage(m) })...)
	others := w.all(isMember, func(m *machine) bool { return m != leader && m != reader })
	if reader == nil || len(others) == 0 {
		return
	}
	w.note(leader.name, "fault: leader deposed in public")
	alone := []*machine{leader}
	defer w.network.raise(&barrier{from: alone, to: others, lossOdds: 1}, &barrier{from: others, to: alone, lossOdds: 1})()
	// If this one comes to lead, only its follower's term can tell the reader that the old leader is out of date.
	if unheard := oneOf(w.dice, slices.DeleteFunc(slices.Clone(others), func(m *machine) bool { return !isStorage(m) })...); unheard != nil && !w.oneIn(3) {
		defer w.network.raise(&barrier{from: []*machine{unheard}, to: []*machine{reader}, lossOdds: 1})()
	}
	for range 12 {
		oneOf(w.dice, others...).request(client.pay)
		reader.request(func(c client) { c.read(check.Fresh) })
		if !w.wait(100*time.Millisecond, 400*time.Millisecond) {
			return
		}
	}
}

// onProcess runs a fault on a node that suffers no other such fault.
func (w *world) onProcess(name string, fault func(*life)) {
	if m := w.victim(); m.process.try() {
		defer m.process.release()
		w.note(m.name, name)
		fault(m.life.Load())
		w.add(event{who: m.name, what: "end of " + name})
	}
}

func (w *world) crashOne() {
	w.onProcess("fault: crash", func(l *life) { l.takeDown((*machine).crash, w.last) })
}

func (w *world) restartOne() {
	w.onProcess("fault: restart", func(l *life) { l.takeDown((*machine).stop, w.last) })
}

func (w *world) killOne() {
	w.onProcess("fault: kill", func(l *life) { l.takeDown((*machine).kill, w.last) })
}

func (w *world) rebootOne() {
	w.onProcess("fault: reboot", func(l *life) { l.takeDown((*machine).reboot, w.last) })
}

func (w *world) cutAllPower() { w.takeAllDown("fault: power cut", (*machine).crash) }

func (w *world) killAll() { w.takeAllDown("fault: kill of all", (*machine).kill) }

func (w *world) takeAllDown(name string, end func(*machine)) {
	w.note("", name)
	for _, m := range w.all(func(m *machine) bool { return m.process.try() }) {
		w.activeFaults.Add(1)
		w.chaos.Go(func() {
			defer w.activeFaults.Add(-1)
			defer m.process.release()
			m.takeDown(end, func() { w.wait(0, 3*time.Second) })
		})
	}
}

// troubleDisk ends either with the disk mending or with a crash.
func (w *world) troubleDisk(l *life, effect check.Effect) {
	defer w.suffer(l.machine, effect)()
	if w.wait(0, longestFault); w.oneIn(2) {
		l.takeDown((*machine).crash, func() {})
	}
	l.mendDisk()
}

func (w *world) slowDisk() {
	w.onProcess("fault: slow disk", func(l *life) { l.diskSlow.Store(true); w.troubleDisk(l, check.Stalled) })
}

func (w *world) hangDisk() {
	w.onProcess("fault: hung disk", func(l *life) { l.diskHung.Store(true); w.troubleDisk(l, check.Stalled) })
}

func (w *world) fillDisk() {
	w.onProcess("fault: full disk", func(l *life) { l.diskFull.Store(true); w.troubleDisk(l, check.DiskFull) })
}

// failReads makes opening and reading files fail for a while, on one machine or on all. No disk loses anything.
func (w *world) failReads() {
	machines := oneOf(w.dice, w.all(isMember), []*machine{w.victim()})
	odds, length := oneOf[int32](w.dice, 1, 1, 5), w.between(0, longestFault)
	for _, m := range slices.DeleteFunc(machines, func(m *machine) bool { return !m.process.try() }) {
		w.activeFaults.Add(1)
		w.chaos.Go(func() {
			defer w.activeFaults.Add(-1)
			defer m.process.release()
			defer w.suffer(m, check.IOErrors)()
			w.note(m.name, "fault: failing reads")
			l := m.life.Load()
			l.failOdds.Store(odds)
			task.Sleep(w.faulting, length)
			l.mendDisk()
			time.Sleep(check.ResumeLimit)
		})
	}
}

func (w *world) suspend() {
	w.onProcess("fault: suspension", func(l *life) {
		l.node.Suspend()
		w.last()
		l.node.Resume()
	})
}

func (w *world) backUp() { w.onProcess("backup", func(l *life) { l.backUp() }) }

func (m *machine) backUp() {
	m.backup.Store(m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: m.world.Rand}))
}

// side picks one or two machines.
func (w *world) side() (side []*machine, names []string) {
	side = slices.Compact([]*machine{w.victim(), w.victim()}[:1+w.IntN(2)])
	for _, m := range side {
		names = append(names, m.name)
	}
	return side, names
}

func (w *world) obstruct(name string, names []string, barriers ...*barrier) {
	w.note("", name, names)
	defer w.network.raise(barriers...)()
	w.last()
	w.add(event{what: "end of " + name, details: []any{names}})
}

// partition cuts some machines off from everyone, or only from some others.
func (w *world) partition() {
	side, names := w.side()
	var others []*machine
	if w.oneIn(3) {
		others, _ = w.side()
	}
	w.obstruct("fault: partition", names, &barrier{from: side, to: others, lossOdds: 1}, &barrier{from: others, to: side, lossOdds: 1})
}

func (w *world) partitionOneWay() {
	side, names := w.side()
	w.obstruct("fault: one-way partition", names, oneOf(w.dice, &barrier{from: side, lossOdds: 1}, &barrier{to: side, lossOdds: 1}))
}

func (w *world) dropHalf() {
	side, names := w.side()
	w.obstruct("fault: heavy loss", names, &barrier{from: side, lossOdds: 2}, &barrier{to: side, lossOdds: 2})
}

// holdMessages releases everything at once, late, as a paused process or a stalled relay does.
func (w *world) holdMessages() {
	side, names := w.side()
	hold := w.between(0, longestFault)
	both := []*barrier{{from: side, holdUntil: time.Now().Add(hold)}, {to: side, holdUntil: time.Now().Add(hold)}}
	w.note("", "fault: held messages", names, hold)
	defer w.network.raise(oneOf(w.dice, both, both[:1], both[1:])...)()
	time.Sleep(hold)
}

// isolate leaves a sound node certainly without a majority, so that its refusals can be judged.
func (w *world) isolate() {
	w.onProcess("fault: no majority", func(l *life) {
		if w.minVoters == 1 || !l.role.try() {
			return
		}
		defer l.role.release()
		alone := []*machine{l.machine}
		defer w.network.raise(&barrier{from: alone, lossOdds: 1}, &barrier{to: alone, lossOdds: 1})()
		time.Sleep(time.Nanosecond) // a request of this very instant may have left already
		defer w.suffer(l.machine, check.CutOff)()
		// A node that still hears from its leader can't know that a write is hopeless,
		// and one whose disk was full a moment ago refuses to queue for that reason.
		if w.network.drain(l.machine); w.wait(diskRecovery, time.Second) && l.member.Load() {
			defer w.suffer(l.machine, check.NoMajority)()
			w.wait(longestFault, 2*longestFault)
		}
	})
}

// jumpClock moves one machine's wall clock by up to three days. A sole voter's is the strand's, and only goes back.
func (w *world) jumpClock() {
	by := w.between(0, oneOf(w.dice, time.Minute, 72*time.Hour))
	if w.minVoters == 1 || w.oneIn(2) {
		by = -by
	}
	w.note(w.badClock.name, "fault: clock jump", by)
	if w.minVoters == 1 && -by >= invitationLife-time.Hour { // no run's faults last an hour
		w.longJumpsBegun.Add(1)
		defer w.longJumpsEnded.Add(1)
	}
	w.badClock.clockError.Store(int64(by))
	w.last()
	w.badClock.clockError.Store(0)
}
