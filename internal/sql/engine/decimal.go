package engine

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// keepSignOfZero has decimal arithmetic give -0.00 where SQLite 3.54 did. Indexes, generated columns and checks hold that text
// for something as common as a settled debt, and stored indexes have it there.
func (m module) keepSignOfZero() error {
	return errors.Join(m.signZero("decimalAddFunc", 1), m.signZero("decimalSubFunc", 1), m.signZero("decimalMulFunc", 2),
		m.signZeroSum("decimalSumValue"), m.signZeroSum("decimalSumFinalize"))
}

// negateZero gives a result of zero a minus sign. It sets any other again, since reading it has turned it into UTF-8,
// and SQLite would store that as it is in a database of UTF-16.
func negateZero(ctx sqlite3.Context, result sqlite3.Value) {
	if result.Type() != sqlite3.TEXT {
		return
	}
	number := result.Text()
	if strings.Trim(number, "0.") == "" {
		number = "-" + number
	}
	ctx.ResultText(number)
}

// signZeroSum keeps the sign of a running sum, which is its first byte. SQLite clears that as it shows a zero.
func (m module) signZeroSum(function string) error {
	return intercept(m, function, func(original func(ctx int32)) func(ctx int32) {
		return func(ctx int32) {
			sum := uint32(m.Xsqlite3_aggregate_context(ctx, 0))
			negative := sum != 0 && m.Buf[sum] != 0
			if original(ctx); !negative {
				return
			}
			m.Buf[sum] = 1 // for a window's next row
			m.withResult(ctx, negateZero)
		}
	})
}

// signZero gives a function's result of zero a minus sign if one of so many first arguments is negative.
func (m module) signZero(function string, signed int) error {
	return m.afterFunction(function, func(ctx sqlite3.Context, result sqlite3.Value, args []sqlite3.Value) {
		if slices.ContainsFunc(args[:signed], isNegativeDecimal) {
			negateZero(ctx, result)
		}
	})
}

// isNegativeDecimal reads a value as the decimal functions do, which pass over whatever is no digit.
func isNegativeDecimal(v sqlite3.Value) bool {
	digits, negative := bytes.CutPrefix(bytes.TrimLeft(v.RawText(), " \t\n\v\f\r"), []byte("-"))
	if exponent := bytes.IndexAny(digits, "eE"); exponent >= 0 {
		digits = digits[:exponent]
	}
	return negative && bytes.ContainsAny(digits, "123456789")
}
