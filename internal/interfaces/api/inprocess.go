package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strings"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// InProcess runs the JSON routes for a program that holds the node itself. It opens no socket, and needs no token.
type InProcess struct{ server *Server }

// NewInProcess returns the routes of a node that is open until ctx ends.
func NewInProcess(ctx context.Context, node *strandline.Node, dataDir string) InProcess {
	s := &Server{node: node, dir: dataDir, routes: http.NewServeMux(), logger: slog.New(slog.DiscardHandler), stopping: ctx}
	s.routeJSON()
	return InProcess{s}
}

// Call runs one request, and returns the body of its reply or else its failure.
func (p InProcess) Call(ctx context.Context, method, path, body string) (string, error) {
	ctx, release := withWordedEnd(ctx)
	defer release()
	// Admission shares a node among many clients, and here there is one.
	ctx, cancel := context.WithCancel(withPassage(ctx, &passage{admitted: true}))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, path, strings.NewReader(body))
	if err != nil || !strings.HasPrefix(path, "/") {
		return "", failure.New(failure.Invalid, "%.20q and %.200q are not a method and a path, such as GET and /v1/status", method, path)
	}
	reply := &jsonReply{header: http.Header{}, refuse: cancel}
	p.server.routes.ServeHTTP(reply, request)
	if !reply.isJSON() {
		return "", failure.New(failure.Invalid, "%s %.200s doesn't answer with one JSON object, so it can't be called in process", method, path)
	}
	if reply.status == http.StatusOK {
		return reply.body.String(), nil
	}
	var failed jsonapi.Failure
	if err := json.Unmarshal(reply.body.Bytes(), &failed); err != nil {
		return "", err
	}
	return "", failed.Err()
}

// withWordedEnd returns a context that ends with the caller's, but for the causes that [explainEnd] knows from a server.
func withWordedEnd(caller context.Context) (context.Context, func()) {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(caller))
	detach := context.AfterFunc(caller, func() {
		if errors.Is(caller.Err(), context.Canceled) {
			stop(errStopping)
		}
	})
	cancel := func() {}
	if deadline, ok := caller.Deadline(); ok {
		ctx, cancel = context.WithDeadlineCause(ctx, deadline, errTimeout)
	}
	return ctx, func() { detach(); cancel(); stop(nil) }
}

// jsonReply collects a reply. It ends the request of one that is not JSON, which may be endless or as large as a strand.
type jsonReply struct {
	header http.Header
	status int
	body   bytes.Buffer
	refuse context.CancelFunc
}

func (r *jsonReply) isJSON() bool { return slices.Equal(r.header["Content-Type"], jsonType) }

func (r *jsonReply) Header() http.Header { return r.header }

func (r *jsonReply) WriteHeader(status int) { r.status = status }

func (r *jsonReply) Write(b []byte) (int, error) {
	if !r.isJSON() {
		r.refuse()
		return 0, context.Canceled
	}
	return r.body.Write(b)
}
