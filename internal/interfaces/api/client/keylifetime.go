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
