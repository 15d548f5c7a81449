package client

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// KeyLifetime returns how long the strand remembers an idempotency key.
func (s *Strand) KeyLifetime(ctx context.Context, level Level) (time.Duration, error) {
	reply, err := call[jsonapi.KeyLifetime](ctx, s.client, http.MethodGet, s.path+"/key-lifetime?read="+string(level), nil)
	return time.Duration(reply.Seconds) * time.Second, err
}

// SetKeyLifetime changes that for later keys.
func (s *Strand) SetKeyLifetime(ctx context.Context, life time.Duration) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPut, "/key-lifetime", jsonapi.KeyLifetime{Seconds: int32(min(life/time.Second, math.MaxInt32))})
}

// ForgetsKeys reports whether the strand has a standing order to forget spent keys.
func (s *Strand) ForgetsKeys(ctx context.Context, level Level) (bool, error) {
	reply, err := call[jsonapi.Forgetting](ctx, s.client, http.MethodGet, s.path+"/forget-keys?read="+string(level), nil)
	return reply.Always != nil && *reply.Always, err
}

// KeepForgettingKeys gives that order, or ends it.
func (s *Strand) KeepForgettingKeys(ctx context.Context, on bool) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPut, "/forget-keys", jsonapi.Forgetting{Always: &on})
}

// ForgetKeys forgets those that are spent now.
func (s *Strand) ForgetKeys(ctx context.Context) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPost, "/forget-keys", struct{}{})
}
