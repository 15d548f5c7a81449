package api

import (
	"context"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func (s *Server) poolRoutes() map[string]handler {
	return map[string]handler{
		"POST /v1/pools":                       with(s.createPool),
		"GET /v1/pools/{pool}":                 s.inPool(poolStatus),
		"POST /v1/pools/{pool}/invitations":    s.inPool(inviteToPool),
		"DELETE /v1/pools/{pool}/hosts/{host}": s.inPool(removeFromPool),
		"POST /v1/pools/{pool}/vouch":          s.inPool(vouchForPool),
		"POST /v1/host/pool":                   with(s.joinPool),
		"POST /v1/host/drain":                  s.drain,
		"GET /v1/host/drain":                   s.draining,
		"DELETE /v1/host/drain":                s.cancelDrain,
		"PUT" + strandRoute + "/pool":          with(setPool),
		"DELETE" + strandRoute + "/pool":       leavePool,
	}
}

func (s *Server) createPool(ctx context.Context, _ call, q jsonapi.CreatePool) (any, error) {
	pool, err := s.node.CreatePool(ctx, q.Name, q.PoolOptions)
	return statusOfNewPool(ctx, pool, err)
}

func (s *Server) joinPool(ctx context.Context, _ call, q jsonapi.JoinPool) (any, error) {
	ctx, cancel := s.untilStopping(ctx)
	defer cancel()
	pool, err := s.node.JoinPool(ctx, q.Link, q.JoinPoolOptions)
	return statusOfNewPool(ctx, pool, err)
}

func statusOfNewPool(ctx context.Context, pool *strandline.Pool, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	status, err := pool.Status(ctx)
	if err != nil {
		err = failure.Unfinished(err, "this device is now in the pool %q, but can't report on it: %v", pool.Name(), err)
	}
	return status, err
}

// inPool gives a handler the pool that its route names.
func (s *Server) inPool(h func(context.Context, call, *strandline.Pool) (any, error)) handler {
	return func(ctx context.Context, c call) (any, error) {
		pool, err := s.node.Pool(c.PathValue("pool"))
		if err != nil {
			return nil, err
		}
		return h(ctx, c, pool)
	}
}

func poolStatus(ctx context.Context, _ call, pool *strandline.Pool) (any, error) {
	return pool.Status(ctx)
}

func inviteToPool(ctx context.Context, _ call, pool *strandline.Pool) (any, error) {
	return pool.Invite(ctx)
}

func vouchForPool(ctx context.Context, _ call, pool *strandline.Pool) (any, error) {
	return pool.Vouch(ctx)
}

func removeFromPool(ctx context.Context, c call, pool *strandline.Pool) (any, error) {
	return committed(pool.Remove(ctx, c.PathValue("host")))
}

func setPool(ctx context.Context, c call, q jsonapi.Address) (any, error) {
	return done, c.strand.SetPool(ctx, q.Address)
}

func leavePool(ctx context.Context, c call) (any, error) { return committed(c.strand.LeavePool(ctx)) }

func (s *Server) drain(ctx context.Context, _ call) (any, error) { return s.node.Drain(ctx) }

func (s *Server) draining(context.Context, call) (any, error) { return s.node.Draining() }

func (s *Server) cancelDrain(ctx context.Context, _ call) (any, error) {
	return s.node.CancelDrain(ctx)
}
