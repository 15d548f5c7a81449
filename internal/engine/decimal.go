package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// keepSignOfZero has decimal arithmetic give -0.00 where SQLite 3.54 did. Indexes, generated columns and checks hold that text
// for something as common as a settled debt, and devices of the first two releases look for it there.
func (m module) keepSignOfZero() error {
	return errors.Join(m.signZero("decimalAddFunc", 1), m.signZero("decimalSubFunc", 1), m.signZero("decimalMulFunc", 2))
}

// signZero gives a function's result of zero a minus sign if one of so many first arguments is negative.
func (m module) signZero(function string, signed int) error {
	return m.afterFunction(function, func(ctx sqlite3.Context, result sqlite3.Value, args []sqlite3.Value) {
		if result.Type() != sqlite3.TEXT || len(bytes.Trim(result.RawText(), "0.")) > 0 {
			return
		}
		if slices.ContainsFunc(args[:signed], isNegativeDecimal) {
			ctx.ResultText("-" + result.Text())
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
