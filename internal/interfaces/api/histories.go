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
	return done, c.strand.ChooseWith(ctx, q.History, q.ChooseOptions)
}
