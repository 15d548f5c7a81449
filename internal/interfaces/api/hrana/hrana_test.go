package hrana

import (
	"encoding/json"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// payment is a one-shot payment as a client sends it.
const payment = `{"baton":null,"requests":[{"type":"batch","batch":{"steps":[
{"stmt":{"sql":"BEGIN IMMEDIATE"}},
{"condition":{"type":"ok","step":0},"stmt":{"sql":"UPDATE accounts SET balance = balance - ? WHERE id = ?","args":[{"type":"integer","value":"37"},{"type":"integer","value":"12"}]}},
{"condition":{"type":"ok","step":1},"stmt":{"sql":"UPDATE accounts SET balance = balance + ? WHERE id = ?","args":[{"type":"integer","value":"37"},{"type":"integer","value":"3"}]}},
{"condition":{"type":"ok","step":2},"stmt":{"sql":"INSERT INTO ledger VALUES (?, ?, ?, ?)","args":[{"type":"text","value":"0f8fad5bd9cb469fa16570867728950e"},{"type":"integer","value":"12"},{"type":"integer","value":"3"},{"type":"integer","value":"37"}]}},
{"condition":{"type":"ok","step":3},"stmt":{"sql":"COMMIT"}}]}},{"type":"close"}]}`

func withArg(value string) string {
	return `{"requests":[{"type":"execute","stmt":{"sql":"","args":[` + value + `]}}]}`
}

func withCond(cond string) string {
	return `{"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":""},"condition":` + cond + `}]}}]}`
}

func TestValues(t *testing.T) {
	for text, want := range map[string]any{
		`{"type":"null"}`: nil,
		`{"value":"-9223372036854775808","type":"integer"}`: int64(math.MinInt64),
		`{"type":"float","value":1}`:                        1.0,
		`{"type":"float","value":-1e999}`:                   math.Inf(-1),
		`{"type":"text","value":"\ud83d\ude00\u0000"}`:      "😀\x00",
		`{"type":"text","value":"","extra":[{}]}`:           "",
		`{"type":"blob","base64":"AQ=="}`:                   []byte{1},
		`{"type":"blob","base64":"AQ"}`:                     []byte{1},
		`{"type":"blob","base64":""}`:                       []byte{},
	} {
		p, err := ParsePipeline([]byte(withArg(text)))
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if diff := cmp.Diff(want, p.Requests[0].Stmt.Args[0]); diff != "" {
			t.Errorf("%s: %s", text, diff)
		}
	}
}

var malformed = map[string]string{
	``:                                   "expected",
	`[]`:                                 "expected",
	`{}`:                                 `"requests" is missing`,
	`{"requests":[]} {}`:                 "after the end",
	`{"requests":[]} x`:                  "after the end",
	`{"requests":[{"type":"close"}`:      "EOF",
	`{"requests":[{}]}`:                  `needs a "type"`,
	`{"requests":[{"type":"open"}]}`:     "unknown request type",
	`{"requests":[{"type":"execute"}]}`:  `needs a "stmt"`,
	`{"requests":[{"type":"batch"}]}`:    `needs a "batch"`,
	`{"requests":[{"type":"sequence"}]}`: "exactly one",
	`{"requests":[{"type":"execute","stmt":{"sql":"","sql_id":1}}]}`:                  "exactly one",
	`{"requests":[{"type":"store_sql","sql_id":1}]}`:                                  `needs "sql"`,
	`{"requests":[{"type":"close_sql","sql_id":4294967296}]}`:                         "out of range",
	withArg(`{"type":"integer","value":"9223372036854775808"}`):                       "not a 64-bit integer",
	withArg(`{"type":"integer","value":1}`):                                           "a string for an integer",
	withArg(`{"type":"float","value":null}`):                                          "a number for a float",
	withArg(`{"type":"blob","base64":"*"}`):                                           "base64",
	`{"requests":[{"type":"execute","stmt":{"sql":"","named_args":[{"name":"a"}]}}]}`: `and a "value"`,
	withCond(`{"type":"ok"}`):                                                         `needs a "step"`,
	withCond(`{"type":"ok","step":-1}`):                                               `needs a "step"`,
	withCond(`{"type":"not"}`):                                                        `needs one "cond"`,
	withCond(strings.Repeat(`{"type":"not","cond":`, maxCondDepth+1000)):              "nested",
}

func TestMalformedRequests(t *testing.T) {
	for text, want := range malformed {
		if _, err := ParsePipeline([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s: got %v, want %q", text, err, want)
		}
	}
	huge := withArg(strings.Repeat(`{"type":"null"},`, maxElements) + `{"type":"null"}`)
	if _, err := ParsePipeline([]byte(huge)); err == nil {
		t.Error("there is no bound on the number of values")
	}
}

func TestConditions(t *testing.T) {
	done := []Outcome{{Result: &Result{}}, {Err: &Error{}}, {}}
	const ok0, ok1 = `{"type":"ok","step":0}`, `{"type":"ok","step":1}`
	const inTx = `{"type":"not","cond":{"type":"is_autocommit"}}`
	for _, c := range []struct {
		text          string
		holds, after0 bool
	}{
		{ok0, true, true},
		{ok1, false, false},
		{`{"type":"error","step":1}`, true, false},
		{`{"type":"ok","step":2}`, false, false},
		{`{"type":"error","step":2}`, false, false},
		{`{"type":"ok","step":99}`, false, false},
		{`{"type":"and","conds":[]}`, true, false},
		{`{"type":"or","conds":[]}`, false, false},
		{`{"type":"or","conds":[` + ok1 + `,` + ok0 + `]}`, true, false},
		{`{"type":"and","conds":[` + ok0 + `,` + ok1 + `]}`, false, false},
		{`{"type":"and","conds":[` + ok0 + `,` + inTx + `]}`, true, true},
		{`{"type":"and","conds":[` + inTx + `]}`, true, false},
	} {
		p, err := ParsePipeline([]byte(withCond(c.text)))
		if err != nil {
			t.Fatal(err)
		}
		cond := p.Requests[0].Steps[0].If
		if holds, after := cond.Holds(done, false), cond.IsAfter(0); holds != c.holds || after != c.after0 {
			t.Errorf("%s: Holds = %v, IsAfter(0) = %v", c.text, holds, after)
		}
	}
}

func TestErrorCodes(t *testing.T) {
	for code, want := range map[failure.Code]string{
		failure.Conflict:       "SQLITE_BUSY_SNAPSHOT",
		failure.Rejected:       "SQLITE_CONSTRAINT",
		failure.NoQuorum:       "STRANDLINE_NO_QUORUM",
		failure.UnknownOutcome: "STRANDLINE_UNKNOWN_OUTCOME",
	} {
		e := ErrorFrom(&failure.Error{Code: code, Message: "why", ID: "the-id"})
		if back := e.Failure(); e.Code != want || !errors.Is(back, code) || back.ID != "the-id" || !strings.Contains(e.Message, "the-id") {
			t.Errorf("%s became %+v, and then %+v", code, e, back)
		}
	}
}

func TestRepliesRoundTrip(t *testing.T) {
	value := rapid.OneOf(rapid.Just[any](nil), rapid.Int64().AsAny(), rapid.Float64().AsAny(), rapid.Just[any](math.Inf(1)),
		rapid.String().AsAny(), rapid.SliceOf(rapid.Byte()).AsAny())
	rapid.Check(t, func(t *rapid.T) {
		result := &Result{
			Columns:      rapid.SliceOf(rapid.Make[strandline.Column]()).Draw(t, "columns"),
			Rows:         rapid.SliceOf(rapid.SliceOf(value)).Draw(t, "rows"),
			RowsAffected: rapid.Int64Min(0).Draw(t, "count"),
			LastInsertID: rapid.Int64().Draw(t, "id"), HasLastInsertID: true,
		}
		e, description := rapid.Make[Error]().Draw(t, "error"), rapid.Make[strandline.Description]().Draw(t, "description")
		want := Reply{Baton: rapid.String().Draw(t, "baton"), Responses: []Response{
			{Op: Execute, Result: result},
			{Op: Batch, Steps: []Outcome{{Result: result}, {Err: &e}, {}}},
			{Op: Describe, Description: &description},
			{Op: GetAutocommit, Autocommit: true},
			{Err: &e},
		}}
		text := AppendReply(nil, want)
		got, err := ParseReply(text)
		if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); err != nil || diff != "" || !json.Valid(text) {
			t.Fatalf("%s: %v\n%s", text, err, diff)
		}
	})
}

func TestWhatJSONCannotHold(t *testing.T) {
	var w writer
	w.values([]any{"a\xffb", math.NaN(), []byte{1}})
	if want := `[{"type":"blob","base64":"Yf9i"},{"type":"null"},{"type":"blob","base64":"AQ"}]`; string(w.Buf) != want {
		t.Errorf("got %s, want %s", w.Buf, want)
	}
}

// FuzzParsePipeline checks that whatever is accepted is JSON, is safe to evaluate, and survives being sent on.
func FuzzParsePipeline(f *testing.F) {
	f.Add([]byte(payment))
	f.Add([]byte(`{"baton":"b","requests":[{"type":"store_sql","sql_id":1,"sql":"x"},{"type":"describe","sql_id":1},
		{"type":"execute","stmt":{"sql_id":1,"want_rows":false,"named_args":[{"name":":a","value":{"type":"float","value":1.5e3}}]}}]}`))
	f.Add([]byte(withCond(`{"type":"or","conds":[{"type":"not","cond":{"type":"is_autocommit"}},{"type":"error","step":0}]}`)))
	for text := range malformed {
		f.Add([]byte(text[:min(len(text), 200)]))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _ = ParseCursor(text)
		_, _ = ParseReply(text)
		outline := Outline(text)
		p, err := ParsePipeline(text)
		if err != nil {
			return
		}
		if outline.Baton != p.Baton || len(outline.Requests) < len(p.Requests) {
			t.Fatalf("the outline has the baton %q and %d requests", outline.Baton, len(outline.Requests))
		}
		if !json.Valid(text) {
			t.Fatal("accepted text that is not JSON")
		}
		for _, q := range p.Requests {
			for i, step := range q.Steps {
				step.If.Holds(make([]Outcome, i), false)
				step.If.IsAfter(i - 1)
			}
		}
		sent, err := AppendPipeline(nil, p)
		if err != nil {
			t.Fatal(err)
		}
		if again, err := ParsePipeline(sent); err != nil || len(again.Requests) != len(p.Requests) {
			t.Fatalf("%s: %v", sent, err)
		}
	})
}

func BenchmarkParsePayment(b *testing.B) {
	text := []byte(payment)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := ParsePipeline(text); err != nil {
			b.Fatal(err)
		}
	}
}
