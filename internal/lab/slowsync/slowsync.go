// Package slowsync makes another program's disk seem slow, by holding up its calls of fsync and fdatasync.
// It needs root, and Linux 5.19.
//
// The program is started through [Exec], which has the kernel ask a [Disk] before each of those calls goes ahead.
// See seccomp_unotify(2).
package slowsync

import (
	"net"
	"sync/atomic"
	"time"
)

// Disk decides how long one process's syncs take. Its methods may be called concurrently.
type Disk struct {
	listener *net.UnixListener
	delay    atomic.Int64
	delayed  atomic.Int64
	done     chan error
}

// NewDisk waits for one process, which must be started in the caller's network namespace.
func NewDisk() (*Disk, error) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix"}) // the kernel picks an abstract name
	if err != nil {
		return nil, err
	}
	d := &Disk{listener: listener, done: make(chan error, 1)}
	go func() { d.done <- d.serve() }()
	return d, nil
}

// Address is what [Exec] needs to find the disk.
func (d *Disk) Address() string { return d.listener.Addr().String() }

// SetDelay adds to each sync that begins from now on.
func (d *Disk) SetDelay(delay time.Duration) { d.delay.Store(int64(delay)) }

// Delayed counts the syncs that were held up.
func (d *Disk) Delayed() int64 { return d.delayed.Load() }

// Close waits for the process to end, if it ever started.
func (d *Disk) Close() error {
	_ = d.listener.Close()
	return <-d.done
}
