package engine

import (
	"errors"
	"math"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
)

// earlierFunctions are those whose last bits have changed, as a device of the first two releases has them.
var earlierFunctions = map[string]sqlite3.ScalarFunction{
	"pow": binaryOf(math.Pow), "power": binaryOf(math.Pow), "log2": logarithm(math.Log2), "asin": unary(math.Asin), "acos": unary(math.Acos),
}

// byRelease returns a function that is fn, unless the transaction runs as an earlier release would run it.
func (w *world) byRelease(fn sqlite3.ScalarFunction, name string) sqlite3.ScalarFunction {
	earlier := earlierFunctions[name]
	if earlier == nil {
		return fn
	}
	return func(ctx sqlite3.Context, args ...sqlite3.Value) {
		if w.mathDiffers = true; w.env.EarlierMath {
			earlier(ctx, args...)
		} else {
			fn(ctx, args...)
		}
	}
}

// asEitherRelease runs a program again with the earlier functions if it conflicts after calling one. A record doesn't say which
// its device had, and an old device's would conflict every time. The second run is validated in full, as the first was.
func asEitherRelease(env Env, run func(Env) Outcome) Outcome {
	first := run(env)
	if !first.MathDiffers || !errors.Is(first.Err, failure.Conflict) {
		return first
	}
	env.EarlierMath = true
	if second := run(env); !errors.Is(second.Err, failure.Conflict) {
		return second
	}
	return first
}
