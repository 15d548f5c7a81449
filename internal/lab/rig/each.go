package rig

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// StrandsAtOnce is how many [Each] visits at a time.
const StrandsAtOnce = 48

// Each visits so many strands by index, a few dozen at a time, until a visit fails.
func Each(ctx context.Context, strands int, visit func(context.Context, int) error) error {
	return EachAtOnce(ctx, strands, StrandsAtOnce, visit)
}

// EachAtOnce is Each with so many at a time.
func EachAtOnce(ctx context.Context, strands, atOnce int, visit func(context.Context, int) error) error {
	group, visiting := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := 0; i < strands && visiting.Err() == nil; i++ {
		group.Go(func() error {
			if err := visit(visiting, i); err != nil {
				return fmt.Errorf("strand %d: %w", i, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
