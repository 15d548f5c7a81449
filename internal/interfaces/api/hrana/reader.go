package hrana

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/go-faster/jx"
)

// maxElements bounds the array elements in one request. A decoded element can be fifty times the size of its text.
const maxElements = 500_000

// reader walks a JSON document. After its first error every method returns zero, so callers check once, at the end.
type reader struct {
	d      jx.Decoder
	err    error
	budget int // array elements still allowed
}

func (r *reader) start(data []byte, budget int) {
	r.d.ResetBytes(data)
	r.budget = budget
}

// finish returns the first error, if any.
func (r *reader) finish() error {
	if r.err == nil && r.d.Skip() != io.EOF { //nolint:errorlint // a wrapped EOF comes from inside a further value
		r.failf("text after the end of the message")
	}
	return r.err
}

func (r *reader) check(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *reader) failf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, args...)
	}
}

// fields yields an object's keys, and the loop's body must consume each value. Hrana treats null as absent, so null fields are left out.
func (r *reader) fields(yield func(key []byte) bool) {
	fields, err := r.d.ObjIter()
	r.check(err)
	for r.err == nil && fields.Next() {
		if !r.null() && !yield(fields.Key()) {
			return
		}
	}
	r.check(fields.Err())
}

// elements yields once for each element of an array, which the loop's body must consume.
func (r *reader) elements(yield func() bool) {
	elements, err := r.d.ArrIter()
	r.check(err)
	for r.err == nil && elements.Next() {
		if r.budget--; r.budget < 0 {
			r.failf("over %d statements and values in one request", maxElements)
		} else if !yield() {
			return
		}
	}
	r.check(elements.Err())
}

// null consumes the next value if it is null.
func (r *reader) null() bool {
	if r.d.Next() != jx.Null {
		return false
	}
	r.check(r.d.Null())
	return true
}

func (r *reader) skip() { r.check(r.d.Skip()) }

// text returns a string's bytes, which may alias the input.
func (r *reader) text() []byte {
	b, err := r.d.StrBytes()
	r.check(err)
	return b
}

func (r *reader) string() string { return string(r.text()) }

func (r *reader) bool() bool {
	b, err := r.d.Bool()
	r.check(err)
	return b
}

func (r *reader) int32() int32 {
	n, err := r.d.Int32()
	r.check(err)
	return n
}

func (r *reader) int64() int64 {
	n, err := r.d.Int64()
	r.check(err)
	return n
}

// decimal parses the text of a 64-bit integer, which Hrana sends as a string.
func (r *reader) decimal(text []byte) int64 {
	n, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		r.failf("%.40q is not a 64-bit integer", text)
	}
	return n
}

// float reads a number. One too large for a float64 is an infinity, as in SQLite and JavaScript.
func (r *reader) float() float64 {
	text, err := r.d.Raw()
	r.check(err)
	f, err := strconv.ParseFloat(string(text), 64)
	if err != nil && (!errors.Is(err, strconv.ErrRange) || !math.IsInf(f, 0)) {
		r.failf("%.40q is not a number", []byte(text))
	}
	return f
}

// oneOf reads a string that must be among known, and returns it without allocating.
func oneOf[T ~string](r *reader, what string, known []T) T {
	text := r.text()
	for _, k := range known {
		if string(k) == string(text) {
			return k
		}
	}
	r.failf("unknown %s %.40q", what, text)
	return ""
}

var valueTypes = []string{"integer", "text", "float", "null", "blob"}

func (r *reader) value() any {
	var (
		kind               string
		text               []byte
		number             float64
		hasText, hasNumber bool
	)
	for key := range r.fields {
		switch {
		case string(key) == "type":
			kind = oneOf(r, "value type", valueTypes)
		case string(key) != "value" && string(key) != "base64":
			r.skip()
		case r.d.Next() == jx.Number:
			number, hasNumber = r.float(), true
		default:
			text, hasText = r.text(), true
		}
	}
	switch {
	case kind == "null":
		return nil
	case kind == "integer" && hasText:
		return r.decimal(text)
	case kind == "text" && hasText:
		return string(text)
	case kind == "float" && hasNumber:
		return number
	case kind == "blob" && hasText:
		blob, err := base64.RawStdEncoding.AppendDecode([]byte{}, bytes.TrimRight(text, "="))
		r.check(err)
		return blob
	}
	r.failf(`a value needs a "type", and then a number for a float, or a string for an integer, text or blob`)
	return nil
}

func (r *reader) values() []any {
	var values []any
	for range r.elements {
		if values == nil {
			values = make([]any, 0, 4)
		}
		values = append(values, r.value())
	}
	return values
}
