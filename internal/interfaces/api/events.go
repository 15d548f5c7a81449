package api

import (
	"context"
	"encoding/json"
	"io"
	"iter"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// heartbeat is how often a quiet event stream sends a comment, since HTTP clients give up on silent ones.
const heartbeat = 30 * time.Second

func wantsEvents(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Accept"), "text/event-stream")
}

// events is a reply made of server-sent events. It starts with its first, so that an early failure keeps its HTTP status.
type events struct {
	w http.ResponseWriter
	// complete is set by a producer that has sent its last event. No error may follow that.
	complete bool

	mu    sync.Mutex
	pulse *time.Timer // set once started
	ended bool
}

// serveEvents lets produce send events until it returns, the client goes or the server stops.
func (s *Server) serveEvents(w http.ResponseWriter, r *http.Request, produce func(context.Context, *events) error) {
	if p := passageOf(r); p.socket != nil { // a call in process has none
		end, err := p.gate.connections.beginStream(r.PathValue("strand"))
		if err != nil {
			w.Header().Set("Connection", "close")
			writeFailure(w, err)
			return
		}
		defer end()
	}
	ctx, cancel := s.untilStopping(r.Context())
	defer cancel()
	e := &events{w: w}
	err := produce(ctx, e)
	if err == nil && !e.complete {
		err = context.Cause(ctx) // a sequence ends quietly with its context
	}
	e.end(explainEnd(ctx, err))
}

var errStopping = failure.New(failure.Overloaded, "the node is shutting down")

// untilStopping bounds a request that could wait forever, and would hold up a shutdown.
func (s *Server) untilStopping(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	release := context.AfterFunc(s.stopping, func() { cancel(errStopping) })
	return ctx, func() { release(); cancel(nil) }
}

// relay sends an event for each value of a sequence.
func relay[T, Event any](e *events, name string, values iter.Seq2[T, error], present func(T) Event) error {
	for v, err := range values {
		if err != nil {
			return err
		}
		e.send(name, present(v))
	}
	return nil
}

// send needs no error: when a client has gone, its request's context ends.
func (e *events) send(name string, v any) { e.sendWithID(name, "", v) }

// open starts the reply before any event is due.
func (e *events) open() { e.write(":\n\n") }

func (e *events) sendWithID(name, id string, v any) {
	data, err := json.Marshal(v)
	if err != nil {
		e.end(err)
		return
	}
	if id != "" {
		id = "id: " + id + "\n"
	}
	e.write(id + "event: " + name + "\ndata: " + string(data) + "\n\n")
}

func (e *events) write(text string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ended {
		return
	}
	if e.pulse == nil {
		e.w.Header().Set("Content-Type", "text/event-stream")
		e.w.Header().Set("Cache-Control", "no-store")
		e.w.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back until its buffer is full
		e.pulse = time.AfterFunc(heartbeat, func() { e.write(":\n\n") })
	}
	e.pulse.Reset(heartbeat)
	_, _ = io.WriteString(e.w, text)
	_ = http.NewResponseController(e.w).Flush()
}

// end reports err, if any, in whichever way is still open.
func (e *events) end(err error) {
	e.mu.Lock()
	started := e.pulse != nil
	e.mu.Unlock()
	if started && err != nil {
		e.send(jsonapi.EventError, jsonapi.FailureFrom(err))
	}

	e.mu.Lock()
	defer e.mu.Unlock()
	if started {
		e.pulse.Stop()
	} else if err != nil && !e.ended {
		writeFailure(e.w, err)
	}
	e.ended = true
}
