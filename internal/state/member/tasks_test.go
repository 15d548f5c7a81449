package member

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

type onlyLoop struct {
	link.Network
	loop *loop.Loop
}

func (n onlyLoop) Loop() *loop.Loop { return n.loop }

func TestNoTaskOfAStrandRunsAfterAPanic(t *testing.T) {
	for _, inTask := range []bool{true, false} {
		reported := make(chan struct{}, 2)
		d := &Device{
			Network: onlyLoop{loop: loop.New()}, Logger: slog.New(slog.DiscardHandler),
			Panicked: func(ids.Strand, error) { reported <- struct{}{} },
		}
		s := Open(d, ids.Strand{1}, new(wire.Membership), Hooks{}, nil)
		other := Open(d, ids.Strand{2}, new(wire.Membership), Hooks{}, nil)
		fault := func() { panic("a planted fault") }
		faulty := s.NewTask(fault)
		if inTask {
			faulty.Kick()
		} else {
			s.Go(fault)
		}
		<-reported

		var fellowRan, otherRan bool
		for _, task := range []*loop.Task{faulty, s.NewTask(func() { fellowRan = true }), other.NewTask(func() { otherRan = true })} {
			task.Kick()
			task.Close()
		}
		if len(reported) > 0 || fellowRan || !otherRan {
			t.Errorf("the faulty task ran: %v, its fellow: %v, and another strand's: %v", len(reported) > 0, fellowRan, otherRan)
		}
	}
}

func TestARemovedDeviceDoesNotSpinOnAChore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var changes atomic.Int32
		d := &Device{Network: onlyLoop{loop: loop.New()}, Logger: slog.New(slog.DiscardHandler)}
		defer d.Network.Loop().Close()
		s := Open(d, ids.Strand{1}, &wire.Membership{Removed: true}, Hooks{Changed: func() { changes.Add(1) }}, nil)
		s.Chore(new(atomic.Bool), func(context.Context) error { return nil })
		if time.Sleep(time.Second); changes.Load() != 0 {
			t.Error("a chore that never ran has called for the next")
		}
	})
}
