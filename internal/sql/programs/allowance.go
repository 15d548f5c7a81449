package programs

import (
	"context"
	"math"
)

// Allowance bounds the results that one call gathers from a [Proxy]. The statement that crosses it is the last to run.
type Allowance struct {
	Bytes int64
	// Refusal is the error of the statement after that one.
	Refusal error
}

type allowanceKey struct{}

// WithAllowance returns a context for a call that has an allowance.
func WithAllowance(ctx context.Context, a Allowance) context.Context {
	return context.WithValue(ctx, allowanceKey{}, a)
}

// AllowanceOf returns a call's allowance, which is endless unless it was given one.
func AllowanceOf(ctx context.Context) Allowance {
	if a, ok := ctx.Value(allowanceKey{}).(Allowance); ok {
		return a
	}
	return Allowance{Bytes: math.MaxInt64}
}
