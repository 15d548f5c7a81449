package member

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
)

// NewTask returns a task of the device's loop. A panic in it is the strand's, and goes to [Device.Panicked].
func (s *Strand) NewTask(run func()) *loop.Task { return s.Device.NewTask(s.ID, run) }

// Detach says that the caller is about to wait. If that is one of the strand's tasks, the loop goes on without it.
func (s *Strand) Detach() { s.Device.Network.Loop().Detach(s.ID) }

// NewTask is [Strand.NewTask] for a strand that need not be open.
func (d *Device) NewTask(strand ids.Strand, run func()) *loop.Task {
	if d.Panicked == nil {
		return d.Network.Loop().NewTaskOf(strand, run)
	}
	return d.Network.Loop().NewTaskOf(strand, func() {
		if err := task.Guard(func() error { run(); return nil }); err != nil {
			d.Panicked(strand, err)
		}
	})
}
