package rig

import (
	"errors"
	"os"
	"time"
)

// WatchDisk syncs a tiny file in dir ten times a second, until stop returns the longest that took.
// Nodes that share a disk stall together when it does, and this tells such a stall from one of their own.
func WatchDisk(dir string) (stop func() (time.Duration, error)) {
	stopped, done := make(chan struct{}), make(chan error, 1)
	var worst time.Duration
	go func() {
		file, err := os.CreateTemp(dir, "canary-")
		if err != nil {
			done <- err
			return
		}
		defer func() { done <- errors.Join(err, file.Close(), os.Remove(file.Name())) }()
		for tick := time.Tick(100 * time.Millisecond); err == nil; {
			select {
			case <-stopped:
				return
			case began := <-tick:
				_, err = file.WriteAt([]byte{1}, 0)
				err = errors.Join(err, file.Sync())
				worst = max(worst, time.Since(began))
			}
		}
	}()
	return func() (time.Duration, error) {
		close(stopped)
		err := <-done
		return worst, err
	}
}
