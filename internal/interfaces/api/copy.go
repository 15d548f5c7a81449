package api

import (
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func copyRoutes() map[string]handler {
	const path = " /v1/strands/{strand}/copy"
	return map[string]handler{"POST" + path: fetchCopy, "PUT" + path: with(keepViews), "DELETE" + path: dropCopy}
}

func dropCopy(ctx context.Context, c call) (any, error) { return done, c.strand.DropCopy(ctx) }

func fetchCopy(_ context.Context, c call) (any, error) { return done, c.strand.FetchCopy() }

func keepViews(ctx context.Context, c call, q jsonapi.Keep) (any, error) {
	if q.Keep == nil {
		return nil, failure.New(failure.Invalid, `give "keep", a list of views`)
	}
	if err := c.strand.KeepViews(ctx, q.Keep...); err != nil {
		return nil, err
	}
	return jsonapi.Kept{Kept: c.strand.Kept()}, nil
}
