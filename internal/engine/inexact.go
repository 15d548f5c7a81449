package engine

import (
	"math"

	"github.com/ncruces/go-sqlite3"
)

// The last bit of these functions differs between processors. They are SQLite's own, defined again without the
// DETERMINISTIC flag, so that SQLite refuses them in indexes and generated columns. An index entry written by
// one leader could otherwise be missed by the next.
var (
	inexactUnary = map[string]sqlite3.ScalarFunction{
		"exp": unary(math.Exp), "ln": logarithm(math.Log), "log": logarithm(log10),
		"log10": logarithm(log10), "log2": logarithm(math.Log2),
		"sin": unary(math.Sin), "cos": unary(math.Cos), "tan": unary(math.Tan),
		"asin": unary(math.Asin), "acos": unary(math.Acos), "atan": unary(math.Atan),
		"sinh": unary(math.Sinh), "cosh": unary(math.Cosh), "tanh": unary(math.Tanh),
		"asinh": unary(math.Asinh), "acosh": unary(math.Acosh), "atanh": unary(math.Atanh),
	}
	inexactBinary = map[string]sqlite3.ScalarFunction{
		"pow": binaryOf(math.Pow), "power": binaryOf(math.Pow), "atan2": binaryOf(math.Atan2),
		"log": binaryOf(func(base, x float64) float64 {
			if base <= 1 || x <= 0 {
				return math.NaN()
			}
			return math.Log(x) / math.Log(base)
		}),
	}
)

// log10 is exact for powers of ten, as C's is. Go's gives 14.999999999999998 for 1e15.
func log10(x float64) float64 {
	y := math.Log10(x)
	if whole := math.Round(y); !math.IsInf(x, 0) && math.Pow10(int(whole)) == x {
		return whole
	}
	return y
}

// The result of a function is NULL unless it is set, and SQLite turns NaN into NULL too.

func unary(fn func(float64) float64) sqlite3.ScalarFunction {
	return func(ctx sqlite3.Context, args ...sqlite3.Value) {
		if isNumber(args[0]) {
			ctx.ResultFloat(fn(args[0].Float()))
		}
	}
}

func logarithm(fn func(float64) float64) sqlite3.ScalarFunction {
	return unary(func(x float64) float64 {
		if x <= 0 {
			return math.NaN()
		}
		return fn(x)
	})
}

func binaryOf(fn func(x, y float64) float64) sqlite3.ScalarFunction {
	return func(ctx sqlite3.Context, args ...sqlite3.Value) {
		if isNumber(args[0]) && isNumber(args[1]) {
			ctx.ResultFloat(fn(args[0].Float(), args[1].Float()))
		}
	}
}

func isNumber(v sqlite3.Value) bool {
	kind := v.NumericType()
	return kind == sqlite3.INTEGER || kind == sqlite3.FLOAT
}
