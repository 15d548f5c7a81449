package cli

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// logPatience is how long a line waits to be written, and maxHeldLog how many bytes may wait after that.
	logPatience = 100 * time.Millisecond
	maxHeldLog  = 1 << 20
)

// logWriter keeps a log that takes no more, such as a file on a hung disk or a pipe that nobody reads, from stopping
// whoever logs. A line is otherwise written before Write returns, so that a crash loses none.
type logWriter struct {
	out io.Writer

	mu sync.Mutex
	// writing says that a goroutine is writing, and will go on to what is held.
	writing bool
	held    []byte
	dropped int
	// tellDropped logs how many lines found no room.
	tellDropped func(lines int)
}

func (w *logWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	if w.writing {
		defer w.mu.Unlock()
		if len(w.held) < maxHeldLog {
			w.held = append(w.held, line...)
		} else {
			w.dropped++
		}
		return len(line), nil
	}
	w.writing = true
	w.mu.Unlock()
	written := make(chan struct{})
	go w.drain(bytes.Clone(line), written)
	select {
	case <-written:
	case <-time.After(logPatience):
	}
	return len(line), nil
}

func (w *logWriter) drain(lines []byte, written chan<- struct{}) {
	dropped := 0
	for len(lines) > 0 {
		_, _ = w.out.Write(lines) // there is nowhere to report that
		w.mu.Lock()
		dropped += w.dropped
		lines, w.held, w.dropped, w.writing = w.held, nil, 0, len(w.held) > 0
		w.mu.Unlock()
	}
	if close(written); dropped > 0 {
		w.tellDropped(dropped)
	}
}
