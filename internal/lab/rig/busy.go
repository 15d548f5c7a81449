package rig

import "os/exec"

// BusyLoops are processes that only compete for a core. They are for one goroutine.
type BusyLoops struct {
	Core    int
	running []*exec.Cmd
}

// Set starts or ends loops until so many run.
func (b *BusyLoops) Set(count int) error {
	for len(b.running) > count {
		loop := b.running[0]
		if err := loop.Process.Kill(); err != nil {
			return err
		}
		go func() { _ = loop.Wait() }() // it needs a turn on the crowded core to die
		b.running = b.running[1:]
	}
	for len(b.running) < count {
		loop := exec.Command("sh", "-c", "while :; do :; done")
		loop.SysProcAttr = Tethered()
		if err := loop.Start(); err != nil {
			return err
		}
		b.running = append(b.running, loop)
		if err := Confine(loop.Process.Pid, b.Core); err != nil {
			return err
		}
	}
	return nil
}
