package api

import (
	"context"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func histories(ctx context.Context, c call) (any, error) {
	found, err := c.strand.Histories(ctx)
	return jsonapi.Histories{Histories: list(found)}, err
}

func choose(ctx context.Context, c call, q jsonapi.Choose) (any, error) {
	if q.RecoveryKey != "" {
		return done, c.strand.ChooseWithKey(ctx, q.RecoveryKey, q.History)
	}
	return done, c.strand.Choose(ctx, q.History)
}
