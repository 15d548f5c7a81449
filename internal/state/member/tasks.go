package member

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
)

// NewTask returns a task of the device's loop. A panic in it freezes the strand, and goes to [Device.Panicked].
// So its owner must be able to close without another run.
func (s *Strand) NewTask(run func()) *loop.Task {
	return s.Device.Network.Loop().NewTaskOf(&s.tasks, run)
}

// Freeze is for a strand whose state a panic may have left half changed. From now on it begins no step of any task and no
// background work, and takes no message or call. It doesn't wait, and the strand must still be closed.
func (s *Strand) Freeze() {
	s.tasks.Frozen.Store(true)
	s.Cancel(ErrClosed)
}

// FreezeOnPanic is deferred while a strand is being put together, since nobody could close one that was left half made.
func (s *Strand) FreezeOnPanic() {
	if p := recover(); p != nil {
		s.Freeze()
		panic(p)
	}
}

// Detach says that the caller is about to wait. If that is one of the strand's tasks, the loop goes on without it.
func (s *Strand) Detach() { s.Device.Network.Loop().Detach(s.ID) }

// PanicsOf returns what is told of a panic in a strand's tasks, or nil.
func (d *Device) PanicsOf(strand ids.Strand) func(error) {
	if d.Panicked == nil {
		return nil
	}
	return func(cause error) { d.Panicked(strand, cause) }
}
