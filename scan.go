package strandline

import (
	"database/sql"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// assign stores one of SQLite's values in *dest. database/sql exposes its conversions only through sql.Null.
func assign(dest, value any) error {
	switch dest := dest.(type) {
	case *sql.NullTime:
		return assignNullable(&dest.Time, &dest.Valid, value)
	case *sql.Null[time.Time]:
		return assignNullable(&dest.V, &dest.Valid, value)
	case sql.Scanner:
		return dest.Scan(value)
	case *any:
		*dest = value
		return nil
	case *time.Time:
		t, err := decodeTime(value)
		*dest = t
		return err
	}
	pointer := reflect.ValueOf(dest)
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return errors.New("the destination is not a pointer")
	}
	to := pointer.Elem()
	switch kind := to.Kind(); {
	case value == nil && (kind == reflect.Pointer || kind == reflect.Slice):
		to.SetZero()
		return nil
	case value == nil:
		return fmt.Errorf("NULL doesn't fit a %s: use a pointer or sql.Null", to.Type())
	case kind == reflect.Pointer:
		to.Set(reflect.New(to.Type().Elem()))
		return assign(to.Interface(), value)
	case assigners[kind] == nil:
		return fmt.Errorf("a %s is not supported", to.Type())
	default:
		return assigners[kind](to, value)
	}
}

// assignNullable stands in for the Scan of a type that takes only a time.Time, which SQLite lacks.
func assignNullable(t *time.Time, valid *bool, value any) error {
	if *t, *valid = (time.Time{}), false; value == nil {
		return nil
	}
	err := assign(t, value)
	*valid = err == nil
	return err
}

var assigners = map[reflect.Kind]func(to reflect.Value, value any) error{
	reflect.Int: as[int], reflect.Int8: as[int8], reflect.Int16: as[int16], reflect.Int32: as[int32], reflect.Int64: as[int64],
	reflect.Uint: as[uint], reflect.Uint8: as[uint8], reflect.Uint16: as[uint16], reflect.Uint32: as[uint32], reflect.Uint64: as[uint64],
	reflect.Float32: as[float32], reflect.Float64: as[float64], reflect.Bool: as[bool], reflect.String: as[string], reflect.Slice: as[[]byte],
}

func as[T any](to reflect.Value, value any) error {
	var converted sql.Null[T]
	if err := converted.Scan(value); err != nil {
		return err
	}
	v := reflect.ValueOf(converted.V)
	if !v.CanConvert(to.Type()) {
		return fmt.Errorf("a %s is not supported", to.Type())
	}
	to.Set(v.Convert(to.Type()))
	return nil
}

// decodeTime reads any of SQLite's forms of a time. No integer is taken for one before the year 0: a small one, such as 0,
// is a Unix time and not a Julian day, and a large negative one is in a finer unit, as a positive one would be.
func decodeTime(value any) (time.Time, error) {
	const julianYear0, unixYear0 = 1_721_060, -62_167_219_200
	n, ok := value.(int64)
	if f, isFloat := value.(float64); isFloat && f < unixYear0 {
		n, ok = int64(max(f, math.MinInt64)), true
	} else if text, isText := value.(string); isText {
		parsed, err := strconv.ParseInt(text, 10, 64)
		n, ok = parsed, err == nil
	}
	switch {
	case !ok || n >= julianYear0:
		return sqlite3.TimeFormatAuto.Decode(value)
	case n >= unixYear0:
		return time.Unix(n, 0).UTC(), nil
	case n >= unixYear0*1e3:
		return time.UnixMilli(n).UTC(), nil
	case n >= unixYear0*1e6:
		return time.UnixMicro(n).UTC(), nil
	default:
		return time.Unix(0, n).UTC(), nil
	}
}
