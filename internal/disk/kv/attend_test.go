package kv

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestAPlainDiskThatHangsKeepsNoCallWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for want, beginsFirst := range map[error]bool{ErrUnfinished: true, ErrHung: false} {
			disk, mended, changes := new(Plain), make(chan struct{}), make(chan bool, 3)
			change := func() error {
				return disk.Attend(t.Context(), func(begin func() error) error {
					if begin = sync.OnceValue(begin); beginsFirst {
						_ = begin()
					}
					if <-mended; begin() == nil {
						changes <- true
					}
					return begin()
				})
			}
			began := time.Now()
			if first, second := change(), change(); !errors.Is(first, want) || !errors.Is(second, ErrHung) || time.Since(began) > 15*time.Second {
				t.Errorf("after %v: %v, and then %v", time.Since(began), first, second)
			}
			close(mended)
			if synctest.Wait(); (len(changes) == 1) != beginsFirst {
				t.Errorf("%d changes after %v", len(changes), want)
			}
			if err := change(); err != nil {
				t.Error(err)
			}
		}
	})
}
