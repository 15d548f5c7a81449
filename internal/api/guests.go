package api

import (
	"context"

	"github.com/strandline/strandline/internal/api/jsonapi"
)

func (s *Server) guests(ctx context.Context, _ call) (any, error) { return s.node.Guests(ctx) }

func (s *Server) evict(ctx context.Context, c call) (any, error) {
	evicted, err := s.node.Evict(ctx, c.PathValue("what"))
	return jsonapi.Evicted{Evicted: evicted}, err
}

func (s *Server) unbar(_ context.Context, c call) (any, error) {
	return done, s.node.Unbar(c.PathValue("id"))
}

func (s *Server) renewHostAddress(context.Context, call) (any, error) {
	address, err := s.node.RenewHostAddress()
	return jsonapi.HostAddress{HostAddress: address}, err
}
