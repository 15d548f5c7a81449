package task

import (
	"os"
	"sync"
)

// This is an experiment, chosen by STRANDLINE_CREW. With "reuse", jobs run on goroutines that are kept, whose stacks
// are grown and warm. With "loop", those that seldom block also share one goroutine, so that one that does holds up all.
var crewMode = os.Getenv("STRANDLINE_CREW")

var crew struct {
	sync.Mutex
	idle    []chan func()
	queue   []func()
	looping bool
}

// Go runs a job that may block.
func Go(job func()) {
	if crewMode == "" {
		go job()
		return
	}
	crew.Lock()
	if last := len(crew.idle) - 1; last >= 0 {
		jobs := crew.idle[last]
		crew.idle = crew.idle[:last]
		crew.Unlock()
		jobs <- job
		return
	}
	crew.Unlock()
	go func() {
		for jobs := make(chan func(), 1); ; job = <-jobs {
			job()
			crew.Lock()
			crew.idle = append(crew.idle, jobs)
			crew.Unlock()
		}
	}()
}

// GoBriefly runs a job that seldom blocks.
func GoBriefly(job func()) {
	if crewMode != "loop" {
		Go(job)
		return
	}
	crew.Lock()
	start := !crew.looping
	crew.queue, crew.looping = append(crew.queue, job), true
	crew.Unlock()
	if start {
		Go(loop)
	}
}

func loop() {
	for {
		crew.Lock()
		jobs := crew.queue
		crew.queue, crew.looping = nil, len(jobs) > 0
		crew.Unlock()
		if len(jobs) == 0 {
			return
		}
		for _, job := range jobs {
			job()
		}
	}
}

// NewBriefWorker is NewWorker for a function that seldom blocks.
func NewBriefWorker(run func()) *Worker { return &Worker{run: run, start: GoBriefly} }
