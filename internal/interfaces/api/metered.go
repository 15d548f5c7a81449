package api

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/device/node"
)

const (
	// A body or a reply of up to freeBytes is not charged for. A larger one moves in parts of that size,
	// and its client counts as idle while it leaves one waiting.
	freeBytes = 64 << 10
	// A request takes about bodyCopies times its size until it is answered, and more for each object and each value in it.
	bodyCopies, bytesPerObject, bytesPerValue = 3, 512, 64
)

// metered is a reply that draws on the node's memory, as does its request.
type metered struct {
	http.ResponseWriter
	node    *strandline.Node
	request *ration.Claim // nil unless it is large
	results ration.Tab
	passage *passage // nil if the request came by no socket
}

// Unwrap is for [http.ResponseController].
func (m *metered) Unwrap() http.ResponseWriter { return m.ResponseWriter }

// FlushError is for [http.ResponseController]. A stream of events flushes each, and has then let go of what it read for that.
func (m *metered) FlushError() error {
	m.close()
	return http.NewResponseController(m.ResponseWriter).Flush()
}

func (m *metered) close() {
	m.request.Release()
	m.results.Settle()
}

func hasLargeResults(w http.ResponseWriter) bool {
	m, ok := w.(*metered)
	return ok && m.results.Claim() != nil
}

// Write loses the connection if its client stops reading while others need the memory.
func (m *metered) Write(reply []byte) (written int, _ error) {
	claim := m.results.Claim()
	if claim == nil {
		return m.ResponseWriter.Write(reply)
	}
	if m.passage != nil && m.passage.socket != nil {
		limitUnsent(m.passage.Conn, 2*freeBytes)
	}
	for part := range slices.Chunk(reply, freeBytes) {
		n, err := awaitClient(claim, http.NewResponseController(m).SetWriteDeadline, m.ResponseWriter.Write, part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// awaitClient reads or writes a part, and fails if the claim is evicted meanwhile.
func awaitClient(claim *ration.Claim, setDeadline func(time.Time) error, move func([]byte) (int, error), part []byte) (int, error) {
	stopped := make(chan struct{})
	if ended := claim.Idle(math.MaxInt64, func() {
		_ = setDeadline(time.Now()) // it fails only if the connection has ended
		close(stopped)
	}); ended {
		return 0, ration.ErrBusy
	}
	n, err := move(part)
	if !claim.Resume() {
		<-stopped
		return n, ration.ErrBusy
	}
	return n, err
}

// meteredBody is the body of a request that has a claim.
type meteredBody struct {
	io.Reader
	of *metered
}

func (b meteredBody) Read(p []byte) (int, error) {
	return awaitClient(b.of.request, http.NewResponseController(b.of).SetReadDeadline, b.Reader.Read, p)
}

// fill reads a request's body, once there is memory for it and for what will be made of it.
func fill(buffer *bytes.Buffer, w http.ResponseWriter, r *http.Request) error {
	m, isMetered := w.(*metered)
	if isMetered {
		w = m.ResponseWriter
	}
	body := http.MaxBytesReader(w, r.Body, maxBodyBytes)
	if !isMetered || r.ContentLength >= 0 && r.ContentLength <= freeBytes {
		buffer.Grow(int(max(r.ContentLength, 0)) + bytes.MinRead)
		_, err := buffer.ReadFrom(body)
		return err
	}
	m.request = node.Unwrap(m.node).Pool().Memory().Claim(ration.Request, ration.Owner{})
	// A body of unknown length is taken to be twice what has come.
	for size := max(r.ContentLength+1, freeBytes); ; size *= 2 {
		if err := m.request.Grow(r.Context(), bodyCopies*min(size, maxBodyBytes), ration.Patience); err != nil {
			_, _ = io.CopyN(buffer, body, bytes.MinRead) // enough for a baton; the refusal stands anyway
			discardLargeBody(w, r)
			return err
		}
		buffer.Grow(int(min(size, maxBodyBytes)) - buffer.Len() + bytes.MinRead)
		if _, err := buffer.ReadFrom(io.LimitReader(meteredBody{body, m}, size-int64(buffer.Len()))); err != nil {
			return err
		}
		if int64(buffer.Len()) < size {
			return m.request.Grow(r.Context(), decodedSize(buffer.Bytes()), ration.Patience)
		}
	}
}

// decodedSize estimates the memory that a request will take.
func decodedSize(body []byte) int64 {
	size, quoted := bodyCopies*int64(len(body)), false
	for i := 0; i < len(body); i++ {
		switch c := body[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '{':
			size += bytesPerObject
		case c == ',':
			size += bytesPerValue
		}
	}
	return size
}
