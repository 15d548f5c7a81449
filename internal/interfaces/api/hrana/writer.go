package hrana

import (
	"encoding/base64"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-faster/jx"
)

// writer appends JSON to a buffer.
type writer struct {
	jx.Writer
	err error
	// sink, unless nil, takes the text as it grows.
	sink io.Writer
}

func (w *writer) raw(s string) { w.Buf = append(w.Buf, s...) }

// string writes a name or a message. JSON can't carry bytes that aren't UTF-8.
func (w *writer) string(s string) {
	if !utf8.ValidString(s) {
		s = strings.ToValidUTF8(s, "\uFFFD")
	}
	w.Str(s)
}

// optional writes s, or null if it is empty.
func (w *writer) optional(s string) {
	if s == "" {
		w.raw("null")
	} else {
		w.string(s)
	}
}

func (w *writer) drain() {
	_, _ = w.sink.Write(w.Buf) // it fails only if the client has gone
	w.Buf = w.Buf[:0]
}

// separate writes the comma that goes before every element of an array but the first.
func (w *writer) separate(i int) {
	if w.sink != nil && len(w.Buf) >= 64<<10 {
		w.drain()
	}
	if i > 0 {
		w.raw(",")
	}
}

func (w *writer) value(v any) {
	switch v := v.(type) {
	case nil:
		w.raw(`{"type":"null"}`)
	case int:
		w.integer(int64(v))
	case int64:
		w.integer(v)
	case float64:
		w.float(v)
	case string:
		if !utf8.ValidString(v) { // Hrana has no other way to carry its bytes
			w.value([]byte(v))
			return
		}
		w.raw(`{"type":"text","value":`)
		w.Str(v)
		w.raw(`}`)
	case []byte:
		w.raw(`{"type":"blob","base64":"`)
		w.Buf = base64.RawStdEncoding.AppendEncode(w.Buf, v) // libSQL's Go driver reads a padded blob as NULL
		w.raw(`"}`)
	default:
		w.err = fmt.Errorf("a %T is not a SQL value", v)
		w.value(nil)
	}
}

func (w *writer) integer(n int64) {
	w.raw(`{"type":"integer","value":"`)
	w.Int64(n)
	w.raw(`"}`)
}

func (w *writer) float(f float64) {
	if math.IsNaN(f) { // SQLite stores NaN as NULL
		w.value(nil)
		return
	}
	w.raw(`{"type":"float","value":`)
	w.Buf = AppendFloat(w.Buf, f)
	w.raw(`}`)
}

// AppendFloat appends a JSON number that reads back as f. JSON has no infinity, so that is a number too large to be anything else.
func AppendFloat(dst []byte, f float64) []byte {
	switch {
	case math.IsInf(f, 1):
		return append(dst, "9e999"...)
	case math.IsInf(f, -1):
		return append(dst, "-9e999"...)
	case f == math.Trunc(f) && math.Abs(f) < 1e21:
		return strconv.AppendFloat(dst, f, 'f', 1, 64) // the ".0" tells it from an integer
	default:
		return strconv.AppendFloat(dst, f, 'g', -1, 64)
	}
}

func (w *writer) values(values []any) {
	w.raw("[")
	for i, v := range values {
		w.separate(i)
		w.value(v)
	}
	w.raw("]")
}
