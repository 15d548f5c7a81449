package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// observer measures what processes cost during a window, and saves their CPU profiles if given a folder.
type observer struct {
	profiles string
	leader   *devnet.Process
}

// watch returns at once. Its result waits for the window's end, and gives the costs by name. "lab" is this process.
func (o observer) watch(ctx context.Context, w load.Window, processes []*devnet.Process) func() map[string]rig.Cost {
	costs := map[string]rig.Cost{}
	var done sync.WaitGroup
	done.Go(func() {
		load.SleepUntil(ctx, w.From)
		meters := map[string]func() rig.Cost{"lab": rig.Meter(os.Getpid())}
		for _, p := range processes {
			meters[o.nameOf(p)] = rig.Meter(p.PID())
			if o.profiles != "" && p.Role != devnet.Relay {
				done.Go(func() { logFailure(o.profileNode(ctx, w, p)) })
			}
		}
		if o.profiles != "" {
			done.Go(func() { logFailure(o.profileSelf(ctx, w)) })
		}
		load.SleepUntil(ctx, w.To)
		for name, read := range meters {
			costs[name] = read()
		}
	})
	return func() map[string]rig.Cost { done.Wait(); return costs }
}

func (o observer) nameOf(p *devnet.Process) string {
	if p == o.leader {
		return "leader"
	}
	return p.Name
}

func (o observer) profileNode(ctx context.Context, w load.Window, p *devnet.Process) error {
	profile, err := p.Client().Profile(ctx, fmt.Sprintf("profile?seconds=%d", max(int(w.Seconds()), 1)))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(o.profiles, o.nameOf(p)+".prof"), profile, 0o644)
}

func (o observer) profileSelf(ctx context.Context, w load.Window) error {
	file, err := os.Create(filepath.Join(o.profiles, "lab.prof"))
	if err != nil {
		return err
	}
	defer file.Close()
	defer pprof.StopCPUProfile()
	err = pprof.StartCPUProfile(file)
	load.SleepUntil(ctx, w.To)
	return err
}

// logFailure reports an error that doesn't spoil the run's result.
func logFailure(err error) {
	if err != nil {
		log.Print("warning: ", err)
	}
}
