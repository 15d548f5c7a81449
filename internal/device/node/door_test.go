package node

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

// Each probe starts a payment of eight steps, which all wait for their turns.
func TestAHostThatIsOfferedTwiceItsCapacityGoesOnFinishingPayments(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const steps, stepTime, length = 8, time.Millisecond, 10 * time.Second
		l := loop.New()
		defer l.Close()
		var good, ended atomic.Int64
		var pay func(began time.Time, left int)
		pay = func(began time.Time, left int) {
			if left > 0 {
				l.NewTask(func() { time.Sleep(stepTime); pay(began, left-1) }).Kick()
			} else if ended.Add(1); time.Since(began) < time.Second {
				good.Add(1)
			}
		}
		start, gap := time.Now(), steps*stepTime/time.Duration(2*runtime.GOMAXPROCS(0))
		d := newDoor(l, func(_ *slot, a arrival) { pay(start.Add(time.Duration(a.size)*gap), steps) }, func(*slot, arrival) { ended.Add(1) })
		offered := int(length / gap)
		for i := range offered {
			d.knock(nil, arrival{size: i, envelope: &wire.Envelope{Body: &wire.Envelope_Probe{Probe: &wire.Probe{Writing: true}}}})
			time.Sleep(gap)
		}
		time.Sleep(2 * length)
		if int(ended.Load()) != offered || int(good.Load()) < offered*4/10 {
			t.Errorf("of %d payments, %d ended, and %d of those within a second", offered, ended.Load(), good.Load())
		}
	})
}

// Taken strictly in order, every probe of a standing line would be answered just as its reader gave up.
func TestAHostWithTooManyReadersAnswersSomeInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const gap, trip, length = 10 * time.Millisecond, 60 * time.Millisecond, 10 * timing.Search
		l := loop.New()
		defer l.Close()
		var good atomic.Int64
		start, stepTime := time.Now(), 2*gap
		d := newDoor(l, func(_ *slot, a arrival) {
			if time.Since(start.Add(time.Duration(a.size)*gap))+trip < timing.Search {
				good.Add(1)
			}
		}, func(*slot, arrival) {})
		offered := int(length / gap)
		for i := range offered {
			d.readers.lines[0] = append(d.readers.lines[0], caller{arrival: arrival{size: i}, at: time.Now()})
			d.readers.waiting++
			if time.Sleep(gap); time.Since(start)%stepTime == 0 {
				d.serve(&d.readers, 1)
			}
		}
		if int(good.Load()) < offered*4/10 {
			t.Errorf("of %d readers, %d were answered in time by a host that can answer half", offered, good.Load())
		}
	})
}

// Each reader of a crowd that needs nine seconds to be served asks again as a device does, and begins another read once it is answered.
func TestNoReaderOfACrowdStarvesOrIsLeftInSilence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const crowd, stepTime = 900, 10 * time.Millisecond
		l := loop.New()
		defer l.Close()
		var readers [crowd]struct{ began, asked, heard time.Time }
		begin := func(i int, at time.Time) {
			readers[i].began, readers[i].asked, readers[i].heard = at, at.Add(-doorWait), at
		}
		d := newDoor(l, func(_ *slot, a arrival) { begin(a.size, time.Now()) }, func(_ *slot, a arrival) { readers[a.size].heard = time.Now() })
		d.opener.Close()
		d.writers.waiting = 1 // or the idle loop would let everyone in at once
		start := time.Now()
		for i := range readers {
			begin(i, start.Add(time.Duration(i)*time.Millisecond))
		}
		for ; time.Since(start) < 4*timing.Pursuit; time.Sleep(stepTime) {
			for i := range readers {
				r := &readers[i]
				if time.Since(r.began) >= timing.Pursuit || time.Since(r.heard) >= timing.Search {
					t.Fatalf("a reader has waited for %v, and heard nothing for %v", time.Since(r.began), time.Since(r.heard))
				}
				if time.Since(r.asked) >= doorWait {
					probe := &wire.Probe{Reading: true, WaitedS: uint32(time.Since(r.began) / time.Second)}
					r.asked = time.Now()
					d.knock(nil, arrival{from: ids.Device{byte(i), byte(i >> 8)}, size: i, envelope: &wire.Envelope{Body: &wire.Envelope_Probe{Probe: probe}}})
				}
			}
			d.serve(&d.readers, 1)
		}
	})
}

func TestReadersWhoClaimToHaveWaitedShutNobodyOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const liar, reader, payer = 0, 1, 2
		l := loop.New()
		defer l.Close()
		var admitted [3]int
		d := newDoor(l, func(_ *slot, a arrival) { admitted[a.size]++ }, func(*slot, arrival) {})
		d.opener.Close()
		d.readers.lines[ranks-1], d.readers.waiting = line{{at: time.Now()}}, 1
		knocks := 0
		knock := func(who int, p *wire.Probe) {
			knocks++ // each has a key of its own, since one device gets few places
			from := ids.Device{byte(knocks), byte(knocks >> 8), byte(knocks >> 16)}
			d.knock(nil, arrival{from: from, size: who, envelope: &wire.Envelope{Body: &wire.Envelope_Probe{Probe: p}}})
		}
		for range doorRoom {
			knock(liar, &wire.Probe{WaitedS: 99})
		}
		knock(reader, &wire.Probe{Reading: true})
		knock(payer, &wire.Probe{Writing: true})
		if d.open(); admitted[reader] != 1 || admitted[payer] != 1 {
			t.Errorf("the door let in %v of the flood, the reader and the payer", admitted)
		}
	})
}

func TestAReaderWhoOverstatesItsWaitStarvesNobodyWhoHasWaited(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const liar, newcomer, waiter = 0, 1, 2
		l := loop.New()
		defer l.Close()
		var admitted [3]int
		d := newDoor(l, func(_ *slot, a arrival) { admitted[a.size]++ }, func(*slot, arrival) {})
		d.opener.Close()
		d.writers.waiting = 1 // or the idle loop would let everyone in at once
		knock := func(who int, waited uint32) {
			probe := &wire.Probe{Reading: true, WaitedS: waited}
			d.knock(nil, arrival{from: ids.Device{byte(who)}, size: who, envelope: &wire.Envelope{Body: &wire.Envelope_Probe{Probe: probe}}})
		}
		knock(waiter, 5)
		for range 10 {
			knock(liar, 99)
			knock(liar, 98)
			knock(newcomer, 0)
			d.serve(&d.readers, 1)
		}
		if admitted[waiter] != 1 {
			t.Errorf("the door let in %v of the liar, the newcomers and the reader who had waited", admitted)
		}
	})
}
