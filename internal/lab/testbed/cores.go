package testbed

import (
	"errors"
	"os"
	"slices"

	"github.com/strandline/strandline/internal/lab/rig"
)

// VacateCore keeps this process and the bed's off one core, until restore is called.
func (b *Bed) VacateCore() (core int, restore func() error, err error) {
	cores, err := rig.Cores()
	if err != nil || len(cores) < 2 {
		return 0, nil, errors.Join(err, errors.New("a slowed process needs a core of its own, and the rest another"))
	}
	i := os.Getpid() % len(cores) // so that runs side by side seldom collide
	return cores[i], func() error { return b.confine(cores) }, b.confine(slices.Concat(cores[:i], cores[i+1:]))
}

func (b *Bed) confine(cores []int) error {
	err := rig.Confine(os.Getpid(), cores...)
	for _, p := range b.Processes() {
		if p.Running() {
			err = errors.Join(err, rig.Confine(p.PID(), cores...))
		}
	}
	return err
}
