package task

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestVirtualTimePassesWhileWaitingForALongLock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l, began := NewLongLock(), time.Now()
		if !l.TryLock() || l.TryLock() {
			t.Fatal("the lock can't be taken exactly once")
		}
		time.AfterFunc(time.Hour, l.Unlock)
		if l.Lock(); time.Since(began) != time.Hour {
			t.Errorf("taken after %v", time.Since(began))
		}
	})
}
