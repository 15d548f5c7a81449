package api

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func keyRoutes() map[string]handler {
	const strand = strandRoute
	return map[string]handler{
		"POST" + strand + "/withdraw":    with(withdraw),
		"GET" + strand + "/key-lifetime": keyLifetime,
		"PUT" + strand + "/key-lifetime": with(setKeyLifetime),
		"GET" + strand + "/forget-keys":  forgetsKeys,
		"PUT" + strand + "/forget-keys":  with(keepForgettingKeys),
		"POST" + strand + "/forget-keys": with(forgetKeys),
	}
}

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

func forgetsKeys(ctx context.Context, c call) (any, error) {
	opts, err := readOptions(jsonapi.Level(c.URL.Query().Get("read")))
	if err != nil {
		return nil, err
	}
	always, err := c.strand.ForgetsKeys(ctx, opts...)
	return jsonapi.Forgetting{Always: &always}, err
}

// forgetKeys takes a body with no fields, so that one which was meant for the standing order is refused.
func forgetKeys(ctx context.Context, c call, _ struct{}) (any, error) {
	return committed(c.strand.ForgetKeys(ctx))
}

func keepForgettingKeys(ctx context.Context, c call, q jsonapi.Forgetting) (any, error) {
	if q.Always == nil {
		return nil, failure.New(failure.Invalid, `say "always": true to give the order, or false to end it`)
	}
	return committed(c.strand.KeepForgettingKeys(ctx, *q.Always))
}
