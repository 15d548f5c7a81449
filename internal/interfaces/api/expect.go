package api

import "context"

func expect(_ context.Context, c call) (any, error) {
	c.strand.Expect()
	return done, nil
}
