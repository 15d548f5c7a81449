package hrana

import (
	"io"
	"math"
	"slices"

	"github.com/strandline/strandline"
)

// AppendReply encodes the answer to a pipeline.
func AppendReply(dst []byte, reply Reply) []byte {
	var w writer
	w.Buf = dst
	w.reply(reply)
	return w.Buf
}

// Stream sends what [AppendReply] or [AppendCursor] would give, without holding it all. It can be six times its rows' size.
func Stream(to io.Writer, reply Reply, isCursor bool) {
	w := writer{sink: to}
	if isCursor {
		w.cursor(reply)
	} else {
		w.reply(reply)
	}
	w.drain()
}

func (w *writer) reply(reply Reply) {
	w.header(reply)
	w.raw(`,"results":[`)
	for i := range reply.Responses {
		w.separate(i)
		w.response(&reply.Responses[i])
	}
	w.raw(`]}`)
}

// AppendCursor encodes the answer to a cursor request: one line of JSON for each entry.
func AppendCursor(dst []byte, reply Reply) []byte {
	var w writer
	w.Buf = dst
	w.cursor(reply)
	return w.Buf
}

func (w *writer) cursor(reply Reply) {
	batch := reply.Responses[0]
	w.header(reply)
	w.raw("}\n")
	if batch.Err != nil {
		w.raw(`{"type":"error","error":`)
		w.error(batch.Err)
		w.raw("}\n")
	}
	for i, step := range batch.Steps {
		w.cursorStep(i, step)
	}
}

func (w *writer) header(reply Reply) {
	w.raw(`{"baton":`)
	w.optional(reply.Baton)
	w.raw(`,"base_url":null`)
}

func (w *writer) cursorStep(i int, step Outcome) {
	switch {
	case step.Err != nil:
		w.raw(`{"type":"step_error","step":`)
		w.Int(i)
		w.raw(`,"error":`)
		w.error(step.Err)
		w.raw("}\n")
	case step.Result != nil:
		w.raw(`{"type":"step_begin","step":`)
		w.Int(i)
		w.raw(`,"cols":`)
		w.columns(step.Result.Columns)
		w.raw("}\n")
		w.makeRoom(step.Result)
		for _, row := range step.Result.Rows {
			w.raw(`{"type":"row","row":`)
			w.values(row)
			w.raw("}\n")
		}
		w.raw(`{"type":"step_end",`)
		w.counts(step.Result)
		w.raw("}\n")
	}
}

func (w *writer) response(r *Response) {
	if r.Err != nil {
		w.raw(`{"type":"error","error":`)
		w.error(r.Err)
		w.raw(`}`)
		return
	}
	w.raw(`{"type":"ok","response":{"type":`)
	w.string(string(r.Op))
	switch r.Op {
	case Execute:
		w.raw(`,"result":`)
		w.result(r.Result)
	case Batch:
		w.raw(`,"result":`)
		w.outcomes(r.Steps)
	case Describe:
		w.raw(`,"result":`)
		w.description(r.Description)
	case GetAutocommit:
		w.raw(`,"is_autocommit":`)
		w.Bool(r.Autocommit)
	}
	w.raw(`}}`)
}

func (w *writer) outcomes(steps []Outcome) {
	w.raw(`{"step_results":[`)
	for i, step := range steps {
		w.separate(i)
		w.result(step.Result)
	}
	w.raw(`],"step_errors":[`)
	for i, step := range steps {
		w.separate(i)
		w.error(step.Err)
	}
	w.raw(`]}`)
}

func (w *writer) result(r *Result) {
	if r == nil {
		w.raw("null")
		return
	}
	w.raw(`{"cols":`)
	w.columns(r.Columns)
	w.raw(`,"rows":[`)
	w.makeRoom(r)
	for i, row := range r.Rows {
		w.separate(i)
		w.values(row)
	}
	w.raw(`],`)
	w.counts(r)
	w.raw(`}`)
}

// makeRoom spares a large result the many small steps in which append would grow it.
func (w *writer) makeRoom(r *Result) {
	if w.sink == nil {
		w.Buf = slices.Grow(w.Buf, r.Size()*5/4)
	}
}

func (w *writer) counts(r *Result) {
	w.raw(`"affected_row_count":`)
	w.Int64(r.RowsAffected)
	if !r.HasLastInsertID {
		w.raw(`,"last_insert_rowid":null`)
		return
	}
	w.raw(`,"last_insert_rowid":"`)
	w.Int64(r.LastInsertID)
	w.raw(`"`)
}

func (w *writer) columns(columns []strandline.Column) {
	w.raw(`[`)
	for i, c := range columns {
		w.separate(i)
		w.raw(`{"name":`)
		w.string(c.Name)
		w.raw(`,"decltype":`)
		w.optional(c.Type)
		w.raw(`}`)
	}
	w.raw(`]`)
}

func (w *writer) description(d *strandline.Description) {
	w.raw(`{"params":[`)
	for i, name := range d.Params {
		w.separate(i)
		w.raw(`{"name":`)
		w.optional(name)
		w.raw(`}`)
	}
	w.raw(`],"cols":`)
	w.columns(d.Columns)
	w.raw(`,"is_explain":`)
	w.Bool(d.Explain)
	w.raw(`,"is_readonly":`)
	w.Bool(d.ReadOnly)
	w.raw(`}`)
}

func (w *writer) error(e *Error) {
	if e == nil {
		w.raw("null")
		return
	}
	w.raw(`{"message":`)
	w.string(e.Message)
	w.raw(`,"code":`)
	w.string(e.Code)
	if e.ID != "" {
		w.raw(`,"id":`)
		w.string(e.ID)
	}
	if e.RetryAfterMs != 0 {
		w.raw(`,"retry_after_ms":`)
		w.Int64(e.RetryAfterMs)
	}
	w.raw(`}`)
}

// ParseReply decodes the answer to a pipeline.
func ParseReply(data []byte) (Reply, error) {
	var (
		r     reader
		reply Reply
	)
	r.start(data, math.MaxInt)
	for key := range r.fields {
		switch string(key) {
		case "baton":
			reply.Baton = r.string()
		case "results":
			reply.Responses = make([]Response, 0, 2)
			for range r.elements {
				reply.Responses = append(reply.Responses, r.streamResult())
			}
		default:
			r.skip()
		}
	}
	return reply, r.finish()
}

func (r *reader) streamResult() (response Response) {
	for key := range r.fields {
		switch string(key) {
		case "response":
			response = r.response()
		case "error":
			response = Response{Err: r.error()}
		default:
			r.skip()
		}
	}
	return response
}

// response relies on "type" coming before "result", as it does from Strandline and from libSQL.
func (r *reader) response() (response Response) {
	for key := range r.fields {
		switch isResult := string(key) == "result"; {
		case string(key) == "type":
			response.Op = oneOf(r, "response type", ops)
		case string(key) == "is_autocommit":
			response.Autocommit = r.bool()
		case isResult && response.Op == Execute:
			response.Result = r.result()
		case isResult && response.Op == Batch:
			response.Steps = r.outcomes()
		case isResult && response.Op == Describe:
			response.Description = r.description()
		default:
			r.skip()
		}
	}
	return response
}

func (r *reader) outcomes() []Outcome {
	steps := make([]Outcome, 0, 6)
	for key := range r.fields {
		isErrors := string(key) == "step_errors"
		if !isErrors && string(key) != "step_results" {
			r.skip()
			continue
		}
		i := 0
		for range r.elements {
			if i == len(steps) {
				steps = append(steps, Outcome{})
			}
			switch {
			case r.null():
			case isErrors:
				steps[i].Err = r.error()
			default:
				steps[i].Result = r.result()
			}
			i++
		}
	}
	return steps
}

func (r *reader) result() *Result {
	var result Result
	for key := range r.fields {
		switch string(key) {
		case "cols":
			result.Columns = r.columns()
		case "rows":
			for range r.elements {
				result.Rows = append(result.Rows, r.values())
			}
		case "affected_row_count":
			result.RowsAffected = r.int64()
		case "last_insert_rowid":
			result.LastInsertID, result.HasLastInsertID = r.decimal(r.text()), true
		default:
			r.skip()
		}
	}
	return &result
}

func (r *reader) columns() (columns []strandline.Column) {
	for range r.elements {
		var c strandline.Column
		for key := range r.fields {
			switch string(key) {
			case "name":
				c.Name = r.string()
			case "decltype":
				c.Type = r.string()
			default:
				r.skip()
			}
		}
		columns = append(columns, c)
	}
	return columns
}

func (r *reader) description() *strandline.Description {
	var d strandline.Description
	for key := range r.fields {
		switch string(key) {
		case "params":
			for _, param := range r.columns() { // a parameter is a column with only a name
				d.Params = append(d.Params, param.Name)
			}
		case "cols":
			d.Columns = r.columns()
		case "is_explain":
			d.Explain = r.bool()
		case "is_readonly":
			d.ReadOnly = r.bool()
		default:
			r.skip()
		}
	}
	return &d
}

func (r *reader) error() *Error {
	var e Error
	for key := range r.fields {
		switch string(key) {
		case "message":
			e.Message = r.string()
		case "code":
			e.Code = r.string()
		case "id":
			e.ID = r.string()
		case "retry_after_ms":
			e.RetryAfterMs = r.int64()
		default:
			r.skip()
		}
	}
	return &e
}
