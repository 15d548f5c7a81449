package sim

import (
	"time"
)

// These faults slow a machine without silencing it. The strand is kept busy meanwhile, since the voters compare one
// another only as they work, and a lead that moves amid writes and reads is a way to be wrong.

func (w *world) keepBusy() {
	for end := time.Now().Add(w.between(time.Second, longestFault/2)); time.Now().Before(end) && w.wait(0, 100*time.Millisecond); {
		if !w.idle.Load() {
			w.victim().request(oneOf(w.dice, client.pay, oneOf(w.dice, requests...)))
		}
	}
}

func (w *world) drawLag() time.Duration {
	return oneOf(w.dice, 30*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond) + w.network.latency
}

// slowLeaders goes after whichever voter leads, so that the lead moves again and again.
func (w *world) slowLeaders() {
	for range 1 + w.IntN(4) {
		leader, lag := []*machine{w.victim().leader()}, w.drawLag()
		both := []*barrier{{from: leader, lag: lag}, {to: leader, lag: lag}}
		w.note(leader[0].name, "fault: slow link", lag)
		lift := w.network.raise(oneOf(w.dice, both, both[:1], both[1:])...)
		w.keepBusy()
		lift()
	}
}

// slowRelay slows the paths that some machines take to some others, so that the voters disagree on who is slow.
func (w *world) slowRelay() {
	side, names := w.side()
	others, lag := w.all(func(*machine) bool { return w.oneIn(2) }), w.drawLag()
	w.note("", "fault: slow relay", names, lag)
	defer w.network.raise(&barrier{from: side, to: others, lag: lag}, &barrier{from: others, to: side, lag: lag})()
	w.keepBusy()
}

// slowProcessor makes SQL take time on one machine, and has it take its messages only now and then.
func (w *world) slowProcessor() {
	m, period := w.victim(), w.drawLag()
	w.note(m.name, "fault: slow processor", period)
	m.workTime.Store(int64(w.between(0, period)))
	defer m.workTime.Store(0)
	defer w.network.raise(&barrier{to: []*machine{m}, period: period})()
	w.keepBusy()
}

func (m *machine) work() { time.Sleep(time.Duration(m.workTime.Load())) }

// slows returns how long a message takes through a barrier, if it would otherwise take the given time.
func (b *barrier) slows(w *world, delay time.Duration) time.Duration {
	if b.lag > 0 {
		delay += w.between(b.lag/2, b.lag)
	}
	if b.period > 0 {
		delay = time.Until(time.Now().Add(delay + b.period).Truncate(b.period))
	}
	return max(delay, time.Until(b.holdUntil))
}
