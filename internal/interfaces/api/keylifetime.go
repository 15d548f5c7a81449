package api

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func keyLifetime(ctx context.Context, c call) (any, error) {
	opts, err := readOptions(jsonapi.Level(c.URL.Query().Get("read")))
	if err != nil {
		return nil, err
	}
	life, err := c.strand.KeyLifetime(ctx, opts...)
	return jsonapi.KeyLifetime{Seconds: int32(life / time.Second)}, err
}

func setKeyLifetime(ctx context.Context, c call, q jsonapi.KeyLifetime) (any, error) {
	return committed(c.strand.SetKeyLifetime(ctx, time.Duration(q.Seconds)*time.Second))
}
