package api

import (
	"context"
	"maps"
	"net/http"
	"strings"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func (s *Server) routeJSON() {
	for pattern, h := range s.jsonRoutes() {
		s.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { s.answer(w, r, h) })
	}
}

// strandRoute follows the method in the pattern of a route that names a strand.
const strandRoute = " /v1/strands/{strand}"

func (s *Server) jsonRoutes() map[string]handler {
	const strand = strandRoute
	routes := map[string]handler{
		"GET /v1/status":   s.nodeStatus,
		"GET /v1/doctor":   s.doctor,
		"GET /v1/health":   s.health,
		"GET /v1/strands":  s.listStrands,
		"POST /v1/strands": with(s.create),
		"POST /v1/join":    with(s.join),
		"POST /v1/vouch":   s.vouch,

		"POST /v1/recovery-key": with(s.newKeyForAll),
		"POST /v1/join-all":     with(s.joinAll),

		"PUT /v1/strands":           withUpload(s, s.create, func(q *jsonapi.Create) *string { return &q.From }),
		"PUT" + strand + "/restore": withUpload(s, restore, func(q *jsonapi.Restore) *string { return &q.Path }),
		"GET" + strand + "/pages":   s.snapshotPages,
		"GET" + strand + "/backup":  s.sendBackup,
		"POST" + strand + "/backup": with(saveBackup),
		"PUT" + recoverRoute:        withUpload(s, s.recoverStrand, func(q *jsonapi.Recover) *string { return &q.From }),

		"GET" + strand:                 strandStatus,
		forgetRoute:                    s.forget,
		"GET" + strand + "/doctor":     strandDoctor,
		"GET" + strand + "/slow":       slowCommits,
		"POST" + strand + "/vouch":     vouchInStrand,
		"POST" + strand + "/sql":       s.admitted(with(runSQL)),
		"POST" + strand + "/expect":    expect,
		"GET" + strand + "/watch":      watchQuery,
		"POST" + strand + "/watch":     with(watch),
		"POST" + strand + "/export":    with(export),
		"POST" + strand + "/restore":   with(restore),
		"POST" + recoverRoute:          with(s.recoverStrand),
		"POST" + strand + "/histories": histories,
		"POST" + strand + "/choose":    with(choose),

		"POST /v1/migrate":                  with(s.migrateAll),
		"POST" + strand + "/migrate":        with(migrate),
		"GET" + strand + "/migration-key":   migrationKey,
		"PUT" + strand + "/migration-key":   with(setMigrationKey),
		"GET" + strand + "/roles":           roles,
		"PUT" + strand + "/roles/{role}":    with(setRole),
		"DELETE" + strand + "/roles/{role}": deleteRole,

		"GET" + strand + "/outbox":              outbox,
		"POST" + strand + "/outbox":             s.admitted(with(queue)),
		"GET" + strand + "/outbox/{id}":         outboxEntry,
		"GET" + strand + "/outbox/{id}/outcome": s.await,
		"POST" + strand + "/outbox/{id}/cancel": cancelWrite,
		"DELETE" + strand + "/outbox/{id}":      dismiss,

		"GET" + strand + "/members":               members,
		"PUT" + strand + "/members/{who}":         with(grant),
		"DELETE" + strand + "/members/{who}":      remove,
		"PUT" + strand + "/members/{who}/name":    with(rename),
		"DELETE" + strand + "/members/{who}/name": eraseNames,
		"PUT" + strand + "/devices/{who}":         with(nameDevice),
		"POST" + strand + "/recovery-key":         with(newRecoveryKey),
		"GET" + strand + "/recovery-key/draft":    draftRecoveryKey,
		"GET" + strand + "/address":               strandAddress,
		"POST" + strand + "/leave":                leave,
		"POST" + strand + "/delete":               deleteStrand,
		"GET" + strand + "/invitations":           invitations,
		"POST" + strand + "/invitations":          with(invite),
		"DELETE" + strand + "/invitations/{id}":   revoke,

		"GET" + strand + "/relays":    relays,
		"POST" + strand + "/relays":   with(addRelay),
		"DELETE" + strand + "/relays": with(removeRelay),
		"GET" + strand + "/hosts":     hosts,
		"POST" + strand + "/hosts":    with(addHost),
		"DELETE" + strand + "/hosts":  with(removeHost),

		"/": unknownRoute,
	}
	maps.Copy(routes, keyRoutes())
	maps.Copy(routes, copyRoutes())
	maps.Copy(routes, s.historyRoutes())
	maps.Copy(routes, s.guestRoutes())
	maps.Copy(routes, s.poolRoutes())
	return routes
}

// forgetRoute must work for a strand that can't be opened.
const forgetRoute = "DELETE" + strandRoute

// recoverRoute must work for a strand that the device has never joined.
const recoverRoute = strandRoute + "/recover"

// call is one request to the JSON API.
type call struct {
	*http.Request
	w      http.ResponseWriter
	strand *strandline.Strand // if the route names one
}

// A handler returns its reply: a value to send as JSON, an eventSource or a download.
type handler func(context.Context, call) (reply any, err error)

// An eventSource sends a reply as server-sent events.
type eventSource func(context.Context, *events) error

// done is the reply that has nothing to add.
var done = struct{}{}

func (s *Server) answer(w http.ResponseWriter, r *http.Request, h handler) {
	var (
		reply any
		err   error
	)
	c := call{Request: r, w: w}
	if name := r.PathValue("strand"); name != "" && r.Pattern != forgetRoute && !strings.HasSuffix(r.Pattern, recoverRoute) {
		c.strand, err = s.strandCalled(r.Context(), name)
	}
	if err == nil {
		reply, err = h(r.Context(), c)
	}
	if err != nil {
		writeFailure(w, explainEnd(r.Context(), err))
	} else if source, ok := reply.(eventSource); ok {
		s.serveEvents(w, r, source)
	} else if send, ok := reply.(download); ok {
		send(w)
	} else {
		writeJSON(w, http.StatusOK, reply)
	}
}

func (s *Server) strandCalled(ctx context.Context, name string) (*strandline.Strand, error) {
	if err := node.Unwrap(s.node).AwaitOpen(ctx, name); err != nil {
		return nil, explainEnd(ctx, err)
	}
	return s.node.Strand(name)
}

func writeFailure(w http.ResponseWriter, err error) {
	setRetryAfter(w.Header(), err)
	writeJSON(w, statusOf(err), jsonapi.FailureFrom(err))
}

// with gives a handler its request's body. An empty body is the zero Body, and a misspelt field is an error.
func with[Body any](h func(context.Context, call, Body) (any, error)) handler {
	return func(ctx context.Context, c call) (any, error) {
		buffer, err := readBody(c.w, c.Request)
		if err != nil {
			return nil, err
		}
		var body Body
		err = jsonapi.Parse(buffer.Bytes(), &body)
		if recycle(buffer); err != nil {
			return nil, malformed(err)
		}
		if err := checkAwaited(c.Request); err != nil {
			return nil, err
		}
		return h(ctx, c, body)
	}
}

// admitted runs a handler unless the node has more to do than it can.
func (s *Server) admitted(h handler) handler {
	return func(ctx context.Context, c call) (any, error) {
		if err := s.admit(c.Request, c.PathValue("strand")); err != nil {
			discardLargeBody(c.w, c.Request)
			return nil, err
		}
		return h(ctx, c)
	}
}

// readOptions checks a level that a client named, and returns what selects it.
func readOptions(level jsonapi.Level) ([]strandline.Option, error) {
	switch level {
	case "", jsonapi.Fresh, jsonapi.Stale, jsonapi.WithQueued, jsonapi.Remote:
		return withLevel(nil, level), nil
	default:
		return nil, failure.New(failure.Invalid, `"read" is fresh, stale, queued or remote, not %.40q`, level)
	}
}

func committed(position strandline.Position, err error) (any, error) {
	return jsonapi.Committed{Position: position}, err
}

// list makes an empty list [] in JSON, and not null.
func list[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}

func unknownRoute(_ context.Context, c call) (any, error) {
	return nil, failure.New(failure.NotFound, "the API has no route %s %.200s; see docs/http.md", c.Method, c.URL.Path)
}
