package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

// stopGrace is how long a process may take to shut down before it is killed.
const stopGrace = 15 * time.Second

// Process is one relay or node. Its fields never change once it has been started and joined.
type Process struct {
	Name    string
	Role    Role
	Site    string   // a host's, in the pool
	Data    string   // its data folder
	Log     string   // the file that collects its standard error, across restarts
	Command []string // starts it again, on the same ports and with the same token

	Address string // a relay's address

	BaseURL string // a node's API, without a trailing slash
	URL     string // the strand's Hrana URL on this node
	Token   string
	Device  string
	Member  string

	env    []string
	client *client.Client
	// superseded marks a relay that new nodes are not given.
	superseded bool

	mu      sync.Mutex
	current *run
}

// run is one life of a process.
type run struct {
	process *os.Process
	exited  chan struct{}
	state   error // how it ended; valid once exited is closed
}

// greeting is the one JSON object that a relay or node prints when it is ready, or has failed to start.
type greeting struct {
	Address string `json:"address"`
	Device  string `json:"device"`
	Error   *struct {
		Code    failure.Code `json:"code"`
		Message string       `json:"message"`
	} `json:"error"`
}

// launch starts the process for the first time, and learns who it is.
func (p *Process) launch(ctx context.Context) error {
	hello, err := p.start(ctx)
	if err != nil {
		return err
	}
	if p.Role == Relay {
		p.Address = hello.Address
		return nil
	}
	local, err := client.Open(p.Data)
	if err != nil {
		return err
	}
	p.Device, p.Token = hello.Device, local.Token()
	p.client = client.New(p.BaseURL, p.Token)
	return nil
}

// Client returns the client of a node's API. It stays good through restarts.
func (p *Process) Client() *client.Client { return p.client }

// Restart kills the process if it is running, starts it again, and returns once it is serving.
func (p *Process) Restart(ctx context.Context) error {
	if err := p.Kill(); err != nil {
		return err
	}
	if p.client != nil {
		p.client.Close() // its idle connections were to the last life
	}
	_, err := p.start(ctx)
	return err
}

func (p *Process) start(ctx context.Context) (hello greeting, err error) {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return hello, err
	}
	defer log.Close()
	stdout, childStdout, err := os.Pipe()
	if err != nil {
		return hello, err
	}
	defer stdout.Close()

	cmd := exec.Command(p.Command[0], p.Command[1:]...)
	cmd.Env = append(os.Environ(), p.env...)
	cmd.Stdout, cmd.Stderr = childStdout, log
	r, err := spawn(cmd)
	childStdout.Close()
	if err != nil {
		return hello, err
	}
	p.mu.Lock()
	p.current = r
	p.mu.Unlock()

	// Killing the process closes the pipe, which ends the read below.
	keep := context.AfterFunc(ctx, func() { _ = r.process.Kill() })
	err = json.NewDecoder(stdout).Decode(&hello)
	switch {
	case !keep():
		err = ctx.Err()
	case errors.Is(err, io.EOF):
		err = fmt.Errorf("it exited before it was ready; see %s", p.Log)
	case err == nil && hello.Error != nil:
		err = failure.New(hello.Error.Code, "%s", hello.Error.Message)
	}
	if err != nil {
		return hello, errors.Join(err, p.Kill())
	}
	return hello, nil
}

// spawn starts cmd from a thread that lives as long as it does, because Linux ties a child's life to its parent thread.
func spawn(cmd *exec.Cmd) (*run, error) {
	cmd.SysProcAttr = childAttributes()
	r := &run{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		r.process = cmd.Process
		started <- err
		if err == nil {
			r.state = cmd.Wait()
			close(r.exited)
		}
	}()
	return r, <-started
}

func (p *Process) latest() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current
}

// PID returns the id of the process's latest life, or 0 if it never started.
func (p *Process) PID() int {
	if r := p.latest(); r != nil {
		return r.process.Pid
	}
	return 0
}

// Running reports whether the process is alive. A paused one is.
func (p *Process) Running() bool {
	r := p.latest()
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

// Exited is closed when the process's present life ends.
func (p *Process) Exited() <-chan struct{} { return p.latest().exited }

// Kill ends the process at once, as a crash would, and waits until it is gone.
func (p *Process) Kill() error {
	r := p.latest()
	if r == nil {
		return nil
	}
	if err := r.process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-r.exited
	return nil
}

// Stop asks the process to shut down, waking it if it is paused. It is an error if it fails to do so cleanly and in time.
func (p *Process) Stop() error {
	if !p.Running() {
		return nil
	}
	r := p.latest()
	if err := terminate(r.process); err != nil {
		return p.Kill()
	}
	select {
	case <-r.exited:
		if r.state != nil {
			return fmt.Errorf("it shut down with %w; see %s", r.state, p.Log)
		}
		return nil
	case <-time.After(stopGrace):
		return errors.Join(fmt.Errorf("it did not shut down within %v, and was killed; see %s", stopGrace, p.Log), p.Kill())
	}
}

// Pause freezes the process with its sockets open, like a laptop whose lid was shut.
func (p *Process) Pause() error { return pause(p.latest().process) }

// Resume wakes a paused process.
func (p *Process) Resume() error { return resume(p.latest().process) }

// Panicked reports whether the process's log tells of a panic, which need not have ended it.
func (p *Process) Panicked() bool {
	log, _ := os.ReadFile(p.Log) // one that never started has none
	return bytes.Contains(log, []byte("panic: "))
}
