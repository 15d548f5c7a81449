package member

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
)

// NewTask returns a task of the device's loop. A panic in it is the strand's, and goes to [Device.Panicked].
func (s *Strand) NewTask(run func()) *loop.Task { return newTask(s.Device, s.ID, s.Panicked, run) }

// Detach says that the caller is about to wait. If that is one of the strand's tasks, the loop goes on without it.
func (s *Strand) Detach() { s.Device.Network.Loop().Detach(s.ID) }

// NewTask is [Strand.NewTask] for a strand that need not be open.
func (d *Device) NewTask(strand ids.Strand, run func()) *loop.Task {
	return newTask(d, strand, d.panicsOf(strand), run)
}

func newTask(d *Device, strand ids.Strand, panicked func(error), run func()) *loop.Task {
	return d.Network.Loop().NewTaskOf(strand, func() { task.Report(panicked, run) })
}

func (d *Device) panicsOf(strand ids.Strand) func(error) {
	if d.Panicked == nil {
		return nil
	}
	return func(cause error) { d.Panicked(strand, cause) }
}
