package jsonapi

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Values is a row, or positional arguments: each nil, int64, float64, string or []byte.
//
// In JSON they keep their types. A float always has a point or an exponent, and a blob is {"base64": "…"}.
// Text that isn't UTF-8 is {"base64": "…", "text": true}. True and false are read as 1 and 0.
// A list of the outbox has {"omitted": bytes} for a large argument.
type Values []any

// Named holds arguments by name, written as [Values] are.
type Named map[string]any

// Rows is a list of [Values], and is never null. It is coded in one call, which is much quicker than one for each row.
type Rows [][]any

// MarshalJSON implements json.Marshaler.
func (rows Rows) MarshalJSON() ([]byte, error) {
	var e jx.Encoder
	e.ArrStart()
	for i, row := range rows {
		if i&(i-1) == 0 {
			e.Grow(len(e.Bytes())) // append would grow a large result in many small steps
		}
		if err := encodeValues(&e, row); err != nil {
			return nil, err
		}
	}
	e.ArrEnd()
	return e.Bytes(), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (rows *Rows) UnmarshalJSON(data []byte) error {
	*rows = Rows{}
	if string(data) == "null" {
		return nil
	}
	width, budget := 0, valueBudget(math.MaxInt)
	return jx.DecodeBytes(data).Arr(func(d *jx.Decoder) error {
		row, err := budget.values(d, make([]any, 0, width))
		*rows, width = append(*rows, row), len(row)
		return err
	})
}

// MarshalJSON implements json.Marshaler.
func (values Values) MarshalJSON() ([]byte, error) {
	var e jx.Encoder
	err := encodeValues(&e, values)
	return e.Bytes(), err
}

// MarshalJSON implements json.Marshaler.
func (named Named) MarshalJSON() ([]byte, error) {
	fields := make(map[string]json.RawMessage, len(named)) // encoding/json sorts the names
	for name, v := range named {
		var e jx.Encoder
		if err := encodeValue(&e, v); err != nil {
			return nil, err
		}
		fields[name] = e.Bytes()
	}
	return json.Marshal(fields)
}

// UnmarshalJSON implements json.Unmarshaler.
func (values *Values) UnmarshalJSON(data []byte) (err error) {
	*values = nil
	if string(data) == "null" {
		return nil
	}
	budget := valueBudget(MaxValues)
	*values, err = budget.values(jx.DecodeBytes(data), nil)
	return err
}

// UnmarshalJSON implements json.Unmarshaler.
func (named *Named) UnmarshalJSON(data []byte) (err error) {
	*named = Named{}
	if string(data) == "null" {
		return nil
	}
	budget := valueBudget(MaxValues)
	*named, err = budget.named(jx.DecodeBytes(data))
	return err
}

func encodeValues(e *jx.Encoder, values []any) error {
	e.ArrStart()
	for _, v := range values {
		if err := encodeValue(e, v); err != nil {
			return err
		}
	}
	e.ArrEnd()
	return nil
}

func encodeValue(e *jx.Encoder, v any) error {
	switch v := v.(type) {
	case nil:
		e.Null()
	case bool:
		e.Bool(v)
	case int:
		e.Int(v)
	case int64:
		e.Int64(v)
	case float64:
		if math.IsNaN(v) { // SQLite stores NaN as NULL
			e.Null()
		} else {
			e.Raw(hrana.AppendFloat(make([]byte, 0, 32), v))
		}
	case string:
		if utf8.ValidString(v) {
			e.StrEscape(v)
		} else {
			encodeBytes(e, []byte(v), true)
		}
	case []byte:
		encodeBytes(e, v, false)
	case programs.Omitted:
		e.Obj(func(e *jx.Encoder) { e.Field("omitted", func(e *jx.Encoder) { e.Int(v.Bytes) }) })
	default:
		return fmt.Errorf("a %T is not a SQL value", v)
	}
	return nil
}

func encodeBytes(e *jx.Encoder, b []byte, isText bool) {
	e.ObjStart()
	e.FieldStart("base64")
	e.Base64(append([]byte{}, b...)) // a nil slice would be written as null
	if isText {
		e.FieldStart("text")
		e.Bool(true)
	}
	e.ObjEnd()
}

var errNotValue = errors.New(`a SQL value is null, a boolean, a number, a string or {"base64": "…"}`)

// valueBudget is how many more values may be decoded.
type valueBudget int

func (b *valueBudget) values(d *jx.Decoder, values []any) ([]any, error) {
	err := d.Arr(func(d *jx.Decoder) error {
		v, err := b.value(d)
		values = append(values, v)
		return err
	})
	return values, err
}

func (b *valueBudget) named(d *jx.Decoder) (Named, error) {
	named := Named{}
	err := d.Obj(func(d *jx.Decoder, name string) (err error) {
		named[name], err = b.value(d)
		return err
	})
	return named, err
}

func (b *valueBudget) value(d *jx.Decoder) (any, error) {
	if *b--; *b < 0 {
		return nil, errValues
	}
	switch d.Next() {
	case jx.Null:
		return nil, d.Null()
	case jx.String:
		return d.Str()
	case jx.Bool:
		b, err := d.Bool()
		if b {
			return int64(1), err
		}
		return int64(0), err
	case jx.Number:
		return decodeNumber(d)
	case jx.Object:
		return decodeBytes(d)
	default:
		return nil, errNotValue
	}
}

// decodeNumber reads a number as SQLite reads a literal: as an integer if it is written as one and fits. But it rounds no integer.
func decodeNumber(d *jx.Decoder) (any, error) {
	text, err := d.Raw()
	if err != nil {
		return nil, err
	}
	if !bytes.ContainsRune(text, '.') { // a failure would allocate
		if n, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			return n, nil
		}
	}
	f, err := strconv.ParseFloat(string(text), 64)
	// JavaScript writes a large float as its shortest digits, and then zeros.
	if !bytes.ContainsAny(text, ".eE") && string(text) != strconv.FormatFloat(f, 'f', -1, 64) && string(text) != strconv.FormatFloat(f, 'f', 0, 64) {
		return nil, fmt.Errorf("the integer %.40s doesn't fit in 64 bits, and would be rounded: send it as a string, or with a point", text)
	}
	if math.IsInf(f, 0) {
		return f, nil
	}
	return f, err
}

func decodeBytes(d *jx.Decoder) (any, error) {
	var blob []byte
	var omitted programs.Omitted
	isText := false
	err := eachField(d, func(name string) (err error) {
		switch name {
		case "base64":
			var encoded []byte
			if encoded, err = d.StrBytes(); err == nil {
				blob, err = base64.StdEncoding.AppendDecode([]byte{}, encoded)
			}
		case "omitted":
			omitted.Bytes, err = d.Int()
		case "text":
			isText, err = d.Bool()
		default:
			err = d.Skip()
		}
		return err
	})
	switch {
	case err == nil && blob == nil && omitted.Bytes > 0:
		return omitted, nil
	case err != nil || blob == nil:
		return nil, errNotValue
	case isText:
		return string(blob), nil
	}
	return blob, nil
}
