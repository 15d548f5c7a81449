package crowd

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
)

const (
	maxNote = 1 << 30
	// boardWait is how far apart the machines' commands may be started.
	boardWait  = 2 * time.Minute
	failureKey = "failure"
)

type endpoint struct{ Network, Address string }

// note is a value that is written once, and can be waited for.
type note struct {
	once    sync.Once
	written chan struct{}
	value   []byte
}

// serveBoard keeps notes by key. PUT writes one, and GET waits for it.
func serveBoard(at endpoint) (stop func(), err error) {
	listener, err := net.Listen(at.Network, at.Address)
	if err != nil {
		return nil, fmt.Errorf("serve the board: %w", err)
	}
	var notes sync.Map
	find := func(r *http.Request) *note {
		n, _ := notes.LoadOrStore(r.URL.Path, &note{written: make(chan struct{})})
		return n.(*note)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /", func(w http.ResponseWriter, r *http.Request) {
		value, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxNote))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		n := find(r)
		n.once.Do(func() { n.value = value; close(n.written) })
	})
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-find(r).written:
			_, _ = w.Write(find(r).value)
		case <-r.Context().Done():
		}
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

// board is a connection to the conductor's notes.
type board struct{ http *http.Client }

func dialBoard(ctx context.Context, at endpoint) (*board, error) {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, at.Network, at.Address)
	}
	for deadline := time.Now().Add(boardWait); ; {
		conn, err := dial(ctx, "", "")
		if err == nil {
			return &board{&http.Client{Transport: &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 8}}}, conn.Close()
		}
		if time.Now().After(deadline) || !load.SleepUntil(ctx, time.Now().Add(time.Second/2)) {
			return nil, fmt.Errorf("reach the first relay machine: %w", err)
		}
	}
}

func (b *board) exchange(ctx context.Context, method, key string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://board/"+key, body)
	if err != nil {
		return nil, err
	}
	response, err := b.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s", method, key, response.Status)
	}
	return io.ReadAll(response.Body)
}

// fail ends the run for everyone. The first cause is kept.
func (b *board) fail(cause error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_, _ = b.exchange(ctx, http.MethodPut, failureKey, bytes.NewBufferString(cause.Error())) // a board that has gone ends the run too
}

// untilFailure returns a context that ends when anyone fails, or the board goes away.
func (b *board) untilFailure(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		cause, err := b.exchange(ctx, http.MethodGet, failureKey, nil)
		if err != nil {
			cancel(fmt.Errorf("the conductor has gone: %w", err))
			return
		}
		cancel(errors.New(string(cause)))
	}()
	return ctx, func() { cancel(nil) }
}

// envelope lets gob carry nil and empty values.
type envelope[T any] struct{ Value T }

// Post writes a note, once. The value must suit package gob.
func Post[T any](ctx context.Context, c *Crowd, key string, value T) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(envelope[T]{value}); err != nil {
		return fmt.Errorf("encode %s: %w", key, err)
	}
	_, err := c.board.exchange(ctx, http.MethodPut, key, &encoded)
	return err
}

// Await waits for a note.
func Await[T any](ctx context.Context, c *Crowd, key string) (T, error) {
	var e envelope[T]
	encoded, err := c.board.exchange(ctx, http.MethodGet, key, nil)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&e)
	}
	return e.Value, err
}

// Report posts a part's note on a topic.
func Report[T any](ctx context.Context, p *Part, topic string, value T) error {
	return Post(ctx, &p.Crowd, topic+"/"+p.ID.String(), value)
}

// Gather waits for each of the parts to report on a topic.
func Gather[T any](ctx context.Context, c *Crowd, topic string, parts []PartID) (reports []T, err error) {
	reports = make([]T, len(parts))
	for i, id := range parts {
		if reports[i], err = Await[T](ctx, c, topic+"/"+id.String()); err != nil {
			return nil, err
		}
	}
	return reports, nil
}
