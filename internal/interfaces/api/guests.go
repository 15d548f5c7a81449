package api

import (
	"context"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func (s *Server) guestRoutes() map[string]handler {
	return map[string]handler{
		"GET /v1/host/guests":           s.guests,
		"DELETE /v1/host/guests/{what}": s.evict,
		"DELETE /v1/host/barred/{id}":   s.unbar,
		"POST /v1/host/backup":          with(s.backUpGuests),
		"GET /v1/host/backup":           s.guestsToBackUp,
		"PUT /v1/host/backup":           s.noteBackup,
		"POST /v1/host/address":         s.renewHostAddress,
	}
}

func (s *Server) guests(ctx context.Context, _ call) (any, error) { return s.node.Guests(ctx) }

func (s *Server) evict(ctx context.Context, c call) (any, error) {
	var opts []strandline.EvictOption
	switch force := c.URL.Query().Get("force"); force {
	case "true":
		opts = append(opts, strandline.Force())
	case "", "false":
	default:
		return nil, failure.New(failure.Invalid, `"force" is true or false, not %.40q`, force)
	}
	evicted, err := s.node.Evict(ctx, c.PathValue("what"), opts...)
	return jsonapi.Evicted{Evicted: evicted}, err
}

func (s *Server) unbar(_ context.Context, c call) (any, error) {
	return done, s.node.Unbar(c.PathValue("id"))
}

func (s *Server) renewHostAddress(context.Context, call) (any, error) {
	address, err := s.node.RenewHostAddress()
	return jsonapi.HostAddress{HostAddress: address}, err
}

func (s *Server) backUpGuests(ctx context.Context, _ call, q jsonapi.Folder) (any, error) {
	if err := checkPath(q.Path); err != nil {
		return nil, err
	}
	saved, err := s.node.BackUpGuests(ctx, q.Path)
	return jsonapi.BackedUp{Strands: saved}, err
}

// guestsToBackUp and noteBackup are for a client that writes the files itself.
func (s *Server) guestsToBackUp(ctx context.Context, _ call) (any, error) {
	guests, err := node.Unwrap(s.node).Host().GuestsToBackUp(ctx)
	return jsonapi.ToBackUp{Guests: list(guests)}, err
}

func (s *Server) noteBackup(ctx context.Context, _ call) (any, error) {
	return done, node.Unwrap(s.node).Host().NoteBackup(ctx)
}
