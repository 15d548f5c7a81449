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
