package contention

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

func (l *leader) ask(devices string) {
	for _, d := range []byte(devices) {
		if !l.Ask(l.now, ids.Device{d}, d) {
			l.Fatalf("%c was refused", d)
		}
	}
}

// grants runs a round, and checks whose request it answers, if anyone's.
func (l *leader) grants(want byte, lost bool) {
	l.Helper()
	for _, d := range l.Start() {
		l.Ran(ids.Device{d}, 1, lost)
	}
	got, _ := l.Grant(l.now)
	if l.Finish(l.now); got != want || got != 0 && !l.HasTurn(ids.Device{got}) {
		l.Fatalf("the turn went to %q, want %q", got, want)
	}
}

func TestTheTurnPassesWithItsHoldersChain(t *testing.T) {
	l := &leader{T: t, now: time.Unix(1, 0)}
	l.ask("abcd")
	l.waits(0)
	if l.grants('a', false); l.TurnIsWanted() {
		t.Error("the first turn was shared")
	}
	l.arrive(10*ms, "x") // which doesn't take turns
	l.grants(0, false)
	l.arrive(90*ms, "a")
	l.waits(0)
	if l.grants('b', false); !l.TurnIsWanted() {
		t.Error("b should know that the turn is wanted")
	}

	l.waits(2*firstTrip + maxBuildTime) // b has gone
	l.now = l.now.Add(2*firstTrip + maxBuildTime)
	l.grants('c', false)
	l.ask("c") // it had nothing to send
	l.waits(0)
	l.grants('d', false)
	l.arrive(100*ms, "d")
	l.grants('c', true)

	l.arrive(100*ms, "c")
	if l.grants(0, false); !l.Empty() {
		t.Error("something is still held")
	}
}

func TestAHushLastsUntilTheTurnThatWasAskedForIsUsed(t *testing.T) {
	l := &leader{T: t, now: time.Unix(1, 0)}
	for range maxWastedTurns {
		l.ask("a")
		l.grants('a', false)
		l.arrive(100*ms, "a")
		l.grants(0, true)
	}
	l.now = l.now.Add(150 * ms)
	for _, want := range []time.Duration{2*100*ms + maxBuildTime, 0} { // asking again doesn't prolong it
		l.ask("a")
		if l.grants('a', false); l.Hush(l.now) != want {
			t.Errorf("the hush lasts %v, want %v", l.Hush(l.now), want)
		}
	}
}

// Two devices use each turn in 100 ms. A third asks again some time after each answer, and never sends a chain.
func TestADeviceThatOnlyAsksForTurnsCostsTheOthersAFifthAtMost(t *testing.T) {
	const length, trip = time.Minute, 100 * ms
	for _, pause := range []time.Duration{60 * ms, 490 * ms, 700 * ms, 3 * time.Second} {
		l := &leader{T: t, now: time.Unix(1, 0)}
		asks, sends, used := map[time.Duration]string{0: "axb"}, map[time.Duration]string{}, 0
		for at := time.Duration(0); at < length; at += 10 * ms {
			l.arrive(10*ms, sends[at])
			l.ask(asks[at])
			if wait, ok := l.Due(l.now); !ok || wait > 0 {
				continue
			}
			for _, d := range l.Start() {
				l.Ran(ids.Device{d}, 1, false)
				asks[at+trip] += string(d)
				used++
			}
			if d, granted := l.Grant(l.now); d == 'x' {
				asks[at+pause] += "x"
			} else if granted {
				sends[at+trip] += string(d)
			}
			l.Finish(l.now)
		}
		if want := int((length*4/5 - maxPatience) / trip); used < want {
			t.Errorf("beside one that asks again after %v, the others had %d turns, want %d", pause, used, want)
		}
	}
}

func TestAnUnusedTurnThatNobodyWaitedForCostsNothing(t *testing.T) {
	l := &leader{T: t, now: time.Unix(1, 0)}
	for range 3 {
		l.ask("a")
		l.waits(0)
		l.grants('a', false)
		l.now = l.now.Add(time.Second)
	}
}
