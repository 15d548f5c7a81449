package engine

import (
	"math"
	"math/big"

	"github.com/ncruces/go-sqlite3"
)

// The last bit of these functions differs between processors. They are SQLite's own, defined again without the
// DETERMINISTIC flag, so that SQLite refuses them in indexes and generated columns. An index entry written by
// one leader could otherwise be missed by the next.
var (
	inexactUnary = map[string]sqlite3.ScalarFunction{
		"exp": unary(math.Exp), "ln": logarithm(math.Log), "log": logarithm(log10),
		"log10": logarithm(log10), "log2": logarithm(log2),
		"sin": unary(math.Sin), "cos": unary(math.Cos), "tan": unary(math.Tan),
		"asin": unary(asin), "acos": unary(acos), "atan": unary(math.Atan),
		"sinh": unary(math.Sinh), "cosh": unary(math.Cosh), "tanh": unary(math.Tanh),
		"asinh": unary(math.Asinh), "acosh": unary(math.Acosh), "atanh": unary(math.Atanh),
	}
	inexactBinary = map[string]sqlite3.ScalarFunction{
		"pow": binaryOf(pow), "power": binaryOf(pow), "atan2": binaryOf(math.Atan2),
		"log": binaryOf(func(base, x float64) float64 {
			if base <= 0 || base == 1 || x <= 0 {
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

// Go's versions of the next four lose many digits near 1, and pow does so with a large exponent.

func log2(x float64) float64 {
	if 0.5 < x && x < 2 {
		return math.Log(x) / math.Ln2
	}
	return math.Log2(x)
}

func asin(x float64) float64 {
	if math.Abs(x) < 0.9 {
		return math.Asin(x)
	}
	return math.Atan2(x, math.Sqrt((1-x)*(1+x)))
}

func acos(x float64) float64 {
	if math.Abs(x) < 0.9 {
		return math.Acos(x)
	}
	return 2 * math.Atan2(math.Sqrt(1-x), math.Sqrt(1+x))
}

// pow squares repeatedly, as Go's does, but with enough bits that the errors don't add up.
func pow(x, y float64) float64 {
	const bits = 128
	rough := math.Pow(x, y)
	if rough == 0 || math.IsInf(rough, 0) || math.IsNaN(rough) || math.Abs(y) <= 2 || math.Abs(y) >= math.MaxInt64 || math.Abs(x) == 1 {
		return rough
	}
	whole, fraction := math.Modf(math.Abs(y))
	power, square := big.NewFloat(math.Pow(x, fraction)).SetPrec(bits), big.NewFloat(x).SetPrec(bits)
	for n := uint64(whole); n > 0; n >>= 1 {
		if n&1 == 1 {
			power.Mul(power, square)
		}
		square.Mul(square, square)
	}
	if y < 0 {
		power.Quo(big.NewFloat(1), power)
	}
	exact, _ := power.Float64()
	return exact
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
