package api

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// maxBodyBytes leaves room for the largest transaction with its blobs in base64.
const maxBodyBytes = 64 << 20

// buffers hold a request's body and then its reply's.
var buffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, 4<<10)) }}

const maxPooledBuffer = 256 << 10

// readBody returns a request's body in a buffer, which the caller should pass to [recycle].
// Beside an error, the buffer has as much of the body's start as was read.
func readBody(w http.ResponseWriter, r *http.Request) (*bytes.Buffer, error) {
	buffer := buffers.Get().(*bytes.Buffer)
	if r.ContentLength > maxBodyBytes {
		_, _ = io.CopyN(buffer, r.Body, bytes.MinRead) // enough for a baton; the refusal stands anyway
		discardLargeBody(w, r)
		return buffer, malformed(new(http.MaxBytesError))
	}
	if err := fill(buffer, w, r); errors.Is(err, failure.Overloaded) || err != nil && errors.Is(err, r.Context().Err()) {
		return buffer, explainEnd(r.Context(), err)
	} else if err != nil {
		return buffer, malformed(err)
	}
	if !utf8.Valid(buffer.Bytes()) { // the decoders would replace such bytes, or pass them on as text
		return buffer, malformed(errors.New("it is not UTF-8; send other bytes as a blob"))
	}
	if err := checkEscapes(buffer.Bytes()); err != nil {
		return buffer, malformed(err)
	}
	return buffer, nil
}

// checkKeyGiven refuses a request whose sender believes that it has a key, and so would repeat it, when it has none.
func checkKeyGiven(r *http.Request) error {
	switch {
	case slices.Contains(r.Header[hrana.KeyHeader], ""):
		return failure.New(failure.Invalid, "the header %s is empty: give a key, or leave it out", hrana.KeyHeader)
	case r.URL.RawQuery != "" && r.URL.Query().Has("key"):
		return failure.New(failure.Invalid, "a key can't be given in the URL: use the header %s", hrana.KeyHeader)
	}
	return nil
}

// discardLargeBody lets a client that sends all of a request before it reads see its refusal, and not a broken
// connection. Package http does the same for a small body.
func discardLargeBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength < 0 || r.ContentLength > maxPooledBuffer/2 {
		_, _ = io.Copy(io.Discard, http.MaxBytesReader(w, r.Body, maxBodyBytes)) // the refusal stands anyway
	}
}

// recycle empties a buffer, and lets go of its memory if that is much.
func recycle(buffer *bytes.Buffer) {
	if buffer.Reset(); buffer.Cap() <= maxPooledBuffer {
		buffers.Put(buffer)
	}
}

var errTimeout = failure.New(failure.Overloaded, "the time that the request allowed ran out")

// withTimeout returns r with the deadline that it names, if it does.
func withTimeout(r *http.Request) (_ *http.Request, cancel func(), _ error) {
	text := r.Header.Get(jsonapi.TimeoutHeader)
	if text == "" {
		return r, func() {}, nil
	}
	timeout, ok := parseTimeout(text)
	if !ok {
		return r, func() {}, failure.New(failure.Invalid, "the header %s is a whole number of milliseconds above 0, not %.40q", jsonapi.TimeoutHeader, text)
	}
	ctx, cancel := context.WithDeadlineCause(r.Context(), arrivalOf(r).Add(timeout), errTimeout)
	return r.WithContext(ctx), cancel, nil
}

func parseTimeout(text string) (timeout time.Duration, ok bool) {
	milliseconds, err := strconv.ParseUint(text, 10, 32)
	return time.Duration(milliseconds) * time.Millisecond, err == nil && milliseconds > 0
}

// admit returns nil once a request may start SQL in a strand, or else an overloaded error.
func (s *Server) admit(r *http.Request, strand string) error {
	if passageOf(r).admitted {
		return nil
	}
	c := plea{strand: maphash.String(hashSeed, strand), queues: strings.HasSuffix(r.Pattern, "/outbox")}
	if deadline, ok := r.Context().Deadline(); ok {
		c.patience = max(time.Until(deadline), 1)
	}
	if key := r.Header.Get(hrana.KeyHeader); key != "" {
		c.key = maphash.String(hashSeed, key)
	}
	if s.admission.admit(c) {
		return nil
	}
	return errSwamped()
}

var errHungUp = failure.New(failure.Invalid, "the client closed its side of the connection before the request was done")

// checkAwaited returns an error if nobody waits for a request any more. Its body must have been read.
// Package http notices a closed connection only in the background, which on a busy node is after the commit.
func checkAwaited(r *http.Request) error {
	if p := passageOf(r); p.socket != nil && hungUp(p.Conn) { // a call in process has no socket
		return errHungUp
	}
	if errors.Is(context.Cause(r.Context()), errTimeout) {
		return errTimeout
	}
	return nil
}

// explainEnd replaces an error that says only what a request was waiting for when its time ran out, its client left
// or the server stopped. The node gives unknown_outcome for
// whatever may have taken effect, and that is never replaced. So these errors can say that nothing has.
func explainEnd(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, failure.UnknownOutcome):
		return err
	case errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), errStopping):
		return errStopping
	}
	vague := errors.Is(err, failure.CatchingUp) || errors.Is(err, context.DeadlineExceeded) && failure.From(err).Code == failure.Internal
	if vague && errors.Is(context.Cause(ctx), errTimeout) {
		return errTimeout
	}
	if errors.Is(err, context.Canceled) && failure.From(err).Code == failure.Internal && ctx.Err() != nil {
		return errHungUp
	}
	return err
}
