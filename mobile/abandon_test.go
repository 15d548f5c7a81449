package mobile

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestACallThatHangsEndsByItsTimeLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, disk, began := &Node{open: t.Context()}, make(chan int), time.Now()
		defer close(disk)
		_, err := within(n, time.Second, abandoning(func(context.Context) (int, error) { return <-disk, nil }))
		if waited := time.Since(began); err == nil || ErrorCode(err.Error()) != string(timedOut) || waited > time.Second+lingering {
			t.Errorf("after %v: %v", waited, err)
		}
		_, err = abandoning(func(context.Context) (int, error) {
			time.Sleep(lingering / 2)
			return 0, failure.NoQuorum
		})(ended())
		if !errors.Is(err, failure.NoQuorum) {
			t.Errorf("a call that ended by itself lost its error: %v", err)
		}
	})
}

func ended() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}
