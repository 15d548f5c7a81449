package datagram

import (
	"testing"
	"time"
)

func TestOnlyABusyServerThatHasCaughtUpPauses(t *testing.T) {
	m, now := new(moderator), time.Now().Add(-time.Hour)
	arrive := func(perMillisecond int, more bool) (paused bool) {
		for range 30 {
			now = now.Add(time.Millisecond)
			paused = m.pause(now, perMillisecond, more)
		}
		return paused
	}
	if arrive(10, false) || arrive(50, true) || !arrive(50, false) {
		t.Error("it should pause at 50,000 packets a second, unless more are waiting, and not at 10,000")
	}
	if m.pause(now.Add(time.Second), 1, false) {
		t.Error("it paused after a quiet second")
	}
}

func TestADeviceWaitsBetweenReadsUnlessItsBufferMightFill(t *testing.T) {
	waits, now := 0, time.Now()
	s := spacer{wait: func(time.Time) { waits++ }}
	for i, read := range []struct {
		after   time.Duration
		packets int
		more    bool
		waits   int
	}{{0, 5, false, 1}, {0, 16, true, 1}, {0, 3, false, 2}, {0, 60, true, 2}, {0, 10, false, 2}, {floodLasts / 2, 1, false, 2}, {floodLasts / 2, 1, false, 3}} {
		now = now.Add(read.after)
		if s.pause(now, read.packets, read.more); waits != read.waits {
			t.Fatalf("it has waited %d times after read %d", waits, i)
		}
	}
}
