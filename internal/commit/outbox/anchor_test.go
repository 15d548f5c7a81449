package outbox

import (
	"cmp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/strandline/strandline/internal/basics/uptime"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestNoWrongClockShortensAKeyedWritesWait(t *testing.T) {
	const life, short, long = time.Hour, 20 * time.Minute, 100 * time.Minute
	for name, c := range map[string]struct {
		// The device is offline for a time before it queues, and then waits.
		offline, waits              time.Duration
		rebootsBefore, rebootsAfter bool
		// slow is how far behind its clock is from then on. Otherwise that is fast only as it queues.
		slow      time.Duration
		outwaited bool
	}{
		"a short wait":                      {waits: short, rebootsBefore: true, rebootsAfter: true},
		"long offline, with a slow clock":   {offline: long, rebootsBefore: true, slow: 10 * life},
		"a long wait":                       {waits: long, outwaited: true},
		"a long wait after a reboot":        {waits: long, rebootsBefore: true, outwaited: true},
		"a long wait between reboots":       {waits: long, rebootsBefore: true, rebootsAfter: true, outwaited: true},
		"long offline, and rebooted before": {offline: long, waits: short, rebootsBefore: true},
		"long offline, and rebooted after":  {offline: long, waits: short, rebootsAfter: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				o, boot, booted := openOffline(t), uint64(0), time.Now()
				restart := func(reboots bool, fast time.Duration, online bool) {
					synctest.Wait()
					if o.Close(); reboots {
						boot, booted = boot+1, time.Now()
					}
					next := o.Options
					next.Now = func() time.Time { return time.Now().Add(fast) }
					next.StrandTime = func() (time.Time, bool) { return time.Now(), online }
					next.Uptime = func() uptime.Reading { return uptime.Reading{Boot: boot, Elapsed: time.Since(booted)} }
					var err error
					o, err = Open(next)
					noError(t, err)
				}
				restart(true, 0, true)
				o.NoteVerdict(t.Context(), new(wire.Transaction), nil)
				time.Sleep(c.offline)
				restart(c.rebootsBefore, cmp.Or(-c.slow, life), false)
				_, err := o.Add(t.Context(), []byte("pay"), "rent", time.Time{})
				noError(t, err)
				time.Sleep(c.waits)
				restart(c.rebootsAfter, -c.slow, false)
				defer o.Close()
				w, err := o.load(1)
				if noError(t, err); protocol.HasOutwaitedKeys(o.dated(w), time.Now(), life) != c.outwaited {
					t.Errorf("%v has outwaited its key: want %v", w, c.outwaited)
				}
			})
		})
	}
}

func TestAWriteIsSentWithADateThatNoDelayChanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o, online, queued := openOffline(t), false, time.Now()
		o.Close()
		next := o.Options
		next.StrandTime = func() (time.Time, bool) { return time.Now(), online }
		o, err := Open(next)
		noError(t, err)
		defer o.Close()
		_, err = o.Add(t.Context(), []byte("pay"), "rent", time.Time{})
		noError(t, err)
		time.Sleep(time.Minute)
		for _, online = range []bool{false, true} {
			w, err := o.load(1)
			noError(t, err)
			tx := o.dated(w)
			if date := protocol.QueuedAt(tx, time.Now().Add(time.Hour)); lacksDate(tx) == online || online && !date.Equal(queued) {
				t.Errorf("online: %t; an hour later %v dates from %v", online, tx, date)
			}
			synctest.Wait()
		}
	})
}

func TestAWriteThatWaitsInAPausedMachineGrowsOld(t *testing.T) {
	const life = time.Hour
	for _, pausesFirst := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			first := openOffline(t)
			first.Close()
			var online atomic.Bool
			var uncounted, behind atomic.Int64 // by the uptime, and by the clock
			options, booted := first.Options, time.Now()
			options.StrandTime = func() (time.Time, bool) { return time.Now(), online.Load() }
			options.Now = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
			options.Uptime = func() uptime.Reading {
				return uptime.Reading{Boot: 1, Elapsed: time.Since(booted) - time.Duration(uncounted.Load())}
			}
			o, err := Open(options)
			noError(t, err)
			defer o.Close()
			online.Store(true)
			o.NoteTime()
			online.Store(false)
			if pausesFirst { // and its clock is put right before it queues
				time.Sleep(2 * life)
				uncounted.Store(int64(2 * life))
			}
			_, err = o.Add(t.Context(), []byte("pay"), "rent", time.Time{})
			noError(t, err)
			if !pausesFirst {
				time.Sleep(2 * life)
				uncounted.Store(int64(2 * life))
				behind.Store(int64(2 * life))
			}
			online.Store(true)
			w, err := o.load(1)
			if noError(t, err); protocol.HasOutwaitedKeys(o.dated(w), time.Now(), life) == pausesFirst {
				t.Errorf("it paused first: %v, and is sent as %v", pausesFirst, w)
			}
		})
	}
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bugs/paused-machine-repeat-looks-young.md.
func TestAWriteThatIsQueuedAfterARebootGrowsOldInAPausedMachine(t *testing.T) {
	const life = time.Hour
	bubble.Test(t, func(t *testing.T) {
		first := openOffline(t)
		first.Close()
		var online atomic.Bool
		var boot atomic.Uint64
		options, paused := first.Options, time.Now()
		options.StrandTime = func() (time.Time, bool) { return time.Now(), online.Load() }
		options.Now = func() time.Time { return paused }
		options.Uptime = func() uptime.Reading { return uptime.Reading{Boot: boot.Load()} }
		o, err := Open(options)
		noError(t, err)
		defer o.Close()
		online.Store(true)
		o.NoteTime()
		online.Store(false)
		boot.Add(1)
		_, err = o.Add(t.Context(), []byte("pay"), "rent", time.Time{})
		noError(t, err)
		time.Sleep(2 * life)
		online.Store(true)
		w, err := o.load(1)
		if noError(t, err); protocol.HasOutwaitedKeys(o.dated(w), time.Now(), life) {
			t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
		}
	})
}
