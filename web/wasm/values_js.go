package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"syscall/js"
	"time"
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

type object = map[string]any

var (
	uint8Array = js.Global().Get("Uint8Array")
	bigInt     = js.Global().Get("BigInt")
	toString   = js.Global().Get("Object").Get("prototype").Get("toString")

	loneSurrogate = js.Global().Get("RegExp").New(`\p{Surrogate}`, "u")
)

// maxSafe is the largest integer that a JavaScript number tells from its neighbours.
const maxSafe = 1<<53 - 1

// badArgument is what the readers of arguments panic with.
type badArgument string

// kindOf names a value's type. [js.Value.Type] would panic at a BigInt.
func kindOf(v js.Value) string {
	return strings.TrimSuffix(strings.TrimPrefix(toString.Call("call", v).String(), "[object "), "]")
}

// field reads a property that must be of a kind, or absent.
func field(v js.Value, name, kind string) (_ js.Value, present bool) {
	if v = v.Get(name); v.IsUndefined() {
		return v, false
	} else if kindOf(v) != kind {
		panic(badArgument(fmt.Sprintf("%s must be of type %s, and not %s", name, kind, kindOf(v))))
	}
	return v, true
}

func textIn(v js.Value, name string) string {
	if text, ok := field(v, name, "String"); ok {
		return textOf(text)
	}
	return ""
}

// textOf refuses half a surrogate pair, which Go's bridge turns into U+FFFD.
func textOf(v js.Value) string {
	text := js.Global().Call("String", v).String()
	if strings.ContainsRune(text, utf8.RuneError) && loneSurrogate.Call("test", v).Bool() {
		panic(badArgument("a string holds half a UTF-16 surrogate pair, which is no character: was it cut short?"))
	}
	return text
}

func numberIn(v js.Value, name string) float64 {
	if number, ok := field(v, name, "Number"); ok {
		return number.Float()
	}
	return 0
}

func timeIn(v js.Value, name string) time.Time {
	date, ok := field(v, name, "Date")
	if !ok {
		return time.Time{}
	}
	ms := date.Call("getTime").Float()
	if math.IsNaN(ms) {
		panic(badArgument(name + " is an invalid date"))
	}
	return time.UnixMilli(int64(ms))
}

func listIn[T any](v js.Value, name string, each func(js.Value) T) (items []T) {
	list, ok := field(v, name, "Array")
	for i := 0; ok && i < list.Length(); i++ {
		items = append(items, each(list.Index(i)))
	}
	return items
}

func statementsIn(v js.Value) []programs.Statement { return listIn(v, "statements", statementOf) }

func statementOf(v js.Value) programs.Statement {
	if kind := kindOf(v); kind == "String" {
		return programs.Statement{SQL: textOf(v)}
	} else if kind != "Object" || v.Get("sql").IsUndefined() {
		panic(badArgument("a statement must be a string, or an object with sql and args"))
	}
	s, args := programs.Statement{SQL: textIn(v, "sql")}, v.Get("args")
	switch kindOf(args) {
	case "Undefined":
	case "Array":
		for i := range args.Length() {
			s.Args = append(s.Args, valueOf(args.Index(i)))
		}
	case "Object":
		names := js.Global().Get("Object").Call("keys", args)
		s.Named = map[string]any{}
		for i := range names.Length() {
			name := names.Index(i).String()
			s.Named[name] = valueOf(args.Get(name))
		}
	default:
		panic(badArgument("args must be an array, or an object with a property for each name"))
	}
	return s
}

// valueOf takes a whole number for an INTEGER, since JavaScript can't tell 5 from 5.0.
func valueOf(v js.Value) any {
	switch kind := kindOf(v); kind {
	case "Null":
		return nil
	case "Boolean":
		return v.Truthy()
	case "String":
		return textOf(v)
	case "Uint8Array", "ArrayBuffer":
		return bytesOf(v)
	case "Number":
		n := js.Global().Call("Number", v).Float()
		if math.IsNaN(n) {
			panic(badArgument("SQL has no NaN"))
		} else if n == math.Trunc(n) && math.Abs(n) <= maxSafe {
			return int64(n)
		}
		return n
	case "BigInt":
		n, err := strconv.ParseInt(js.Global().Call("String", v).String(), 10, 64)
		if err != nil {
			panic(badArgument("a bigint argument must fit in 64 bits"))
		}
		return n
	default:
		panic(badArgument("an argument must be null, a boolean, a number, a bigint, a string or a Uint8Array, and not " + kind))
	}
}

func bytesOf(v js.Value) []byte {
	if !v.InstanceOf(uint8Array) {
		v = uint8Array.New(v)
	}
	b := make([]byte, v.Length())
	js.CopyBytesToGo(b, v)
	return b
}

func bytesTo(b []byte) js.Value {
	v := uint8Array.New(len(b))
	js.CopyBytesToJS(v, b)
	return v
}

func valueTo(value any) any {
	const byteOrderMark = "\uFEFF"
	switch v := value.(type) {
	case []byte:
		return bytesTo(v)
	case programs.Omitted:
		return object{"omitted": v.Bytes}
	case int64:
		if v > maxSafe || v < -maxSafe {
			return bigInt.Invoke(strconv.FormatInt(v, 10))
		}
	case string:
		if !utf8.ValidString(v) { // see programs.CheckText
			return bytesTo([]byte(v))
		} else if strings.HasPrefix(v, byteOrderMark) { // Go's bridge drops one
			return byteOrderMark + v
		}
	}
	return value
}

func listTo[T, To any](items []T, each func(T) To) []any {
	list := make([]any, len(items))
	for i, item := range items {
		list[i] = each(item)
	}
	return list
}

func timeTo(t time.Time) js.Value {
	if t.IsZero() {
		return js.Undefined()
	}
	return js.Global().Get("Date").New(t.UnixMilli())
}

// unlessZero leaves a property undefined in place of 0 or "".
func unlessZero[T comparable](v T) any {
	if v == *new(T) {
		return js.Undefined()
	}
	return v
}

func resultTo(r programs.Result, position uint64) object {
	result := object{
		"columns":      listTo(r.Columns, func(c programs.Column) any { return valueTo(wire.Text(c.Name)) }),
		"rows":         listTo(r.Rows, func(row []any) []any { return listTo(row, valueTo) }),
		"rowsAffected": r.RowsAffected, "position": position, "stale": false,
	}
	if r.HasLastInsertID {
		result["lastInsertRowid"] = valueTo(r.LastInsertID)
	}
	return result
}

func statementTo(s programs.Statement) object {
	if len(s.Named) == 0 {
		return object{"sql": s.SQL, "args": listTo(s.Args, valueTo)}
	}
	named := object{}
	for name, value := range s.Named {
		named[name] = valueTo(value)
	}
	return object{"sql": s.SQL, "args": named}
}

func writesTo(d *light.Device, writes []outbox.Write) []any {
	return listTo(writes, func(w outbox.Write) object { return writeTo(d, w) })
}

func writeTo(d *light.Device, w outbox.Write) object {
	if strings.HasPrefix(w.Key, wire.AutomaticKey) {
		w.Key = ""
	}
	return object{
		"id": w.ID, "state": string(w.State), "position": unlessZero(w.Position), "reason": failureTo(w.Reason), "key": unlessZero(w.Key),
		"statements": listTo(w.Statements(), statementTo), "queuedAt": timeTo(w.QueuedAt), "expires": timeTo(w.Expires), "unsent": d.Outbox().Unsent(w),
	}
}

func failureTo(err error) any {
	e := failure.From(err)
	if e == nil {
		return js.Undefined()
	} else if e.Code == failure.Internal && errors.Is(err, context.Canceled) {
		return object{"code": "cancelled", "message": "the call was cancelled, and has changed nothing"}
	}
	return object{
		"code": string(e.Code), "message": err.Error(), "id": unlessZero(e.ID), "committedAt": unlessZero(e.CommittedAt),
		"sqlite": unlessZero(e.SQLite), "statement": unlessZero(e.Statement), "retryAfterMs": unlessZero(e.RetryAfter.Milliseconds()),
	}
}
