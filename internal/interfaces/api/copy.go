package api

import "context"

func dropCopy(ctx context.Context, c call) (any, error) { return done, c.strand.DropCopy(ctx) }

func fetchCopy(_ context.Context, c call) (any, error) { return done, c.strand.FetchCopy() }
