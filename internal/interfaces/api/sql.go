package api

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

func runSQL(ctx context.Context, c call, t jsonapi.Transaction) (any, error) {
	if !t.Expires.IsZero() {
		return nil, failure.New(failure.Invalid, `only a queued write takes "expires"`)
	}
	statements, opts, err := prepare(c, t)
	if err != nil {
		return nil, err
	}
	var reply strandline.Reply
	run := func(ctx context.Context) (err error) {
		reply, err = c.strand.Run(ctx, statements, opts...)
		return err
	}
	if due := dueOf(c.Request); slices.ContainsFunc(statements, writes) {
		err = run(ctx)
	} else {
		err = due.limit(ctx, statements, run)
		for i, r := range reply.Results {
			if shown := t.Statements != nil || i == len(reply.Results)-1; shown && err == nil {
				err = failure.AtStatement(programs.CheckText(r.Rows), i+1)
			}
		}
	}
	if err == nil || reply.Position != 0 {
		setStamp(c.w.Header(), reply.Stamp)
	}
	if err != nil {
		return nil, err
	}
	result := jsonapi.Result{Stamp: reply.Stamp, Table: jsonapi.Table{Columns: []string{}}}
	if n := len(reply.Results); n > 0 {
		result.Table = presentTable(reply.Results[n-1])
	}
	if t.Statements != nil {
		result.Results = each(reply.Results, presentTable)
	}
	return result, nil
}

func writes(s strandline.Statement) bool { return sqltext.Writes(s.SQL) }

func queue(ctx context.Context, c call, t jsonapi.Transaction) (any, error) {
	statements, opts, err := prepare(c, t)
	if err != nil {
		return nil, err
	}
	if !t.Expires.IsZero() {
		opts = append(opts, strandline.Expires(t.Expires))
	}
	id, err := c.strand.Queue(ctx, statements, opts...)
	return jsonapi.Queued{ID: id}, err
}

// prepare returns the statements that t lists or whose script it holds, and its options.
func prepare(c call, t jsonapi.Transaction) ([]strandline.Statement, []strandline.Option, error) {
	opts, err := readOptions(t.Read)
	if err := cmp.Or(err, checkKeyGiven(c.Request)); err != nil {
		return nil, nil, err
	}
	if c.URL.RawQuery != "" {
		return nil, nil, failure.New(failure.Invalid, "this route takes no parameters in its URL: put them in the body")
	}
	inHeader := c.Header.Get(hrana.KeyHeader)
	if t.Key != "" && inHeader != "" && t.Key != inHeader {
		return nil, nil, failure.New(failure.Invalid, `"key" and the header %s differ, and a write has only one key`, hrana.KeyHeader)
	}
	if key := cmp.Or(t.Key, inHeader); key != "" {
		opts = append(opts, strandline.Key(key))
	}
	hasArgs := len(t.Args) > 0 || len(t.Named) > 0
	switch {
	case t.Statements != nil && (t.SQL != "" || hasArgs):
		return nil, nil, failure.New(failure.Invalid, `give either "sql" with its arguments, or "statements"`)
	case t.Statements == nil && t.SQL == "":
		return nil, nil, failure.New(failure.Invalid, `give "sql" or "statements"`)
	case t.Statements != nil:
		if i := slices.IndexFunc(t.Statements, func(s jsonapi.Statement) bool { return s.SQL == "" }); i >= 0 { // the rest must not commit without it
			return nil, nil, failure.New(failure.Invalid, `statement %d has no "sql"`, i+1)
		}
		return each(t.Statements, statementFrom), opts, nil
	case hasArgs:
		return []strandline.Statement{{SQL: t.SQL, Args: t.Args, Named: t.Named}}, opts, nil
	case len(t.SQL) > programs.MaxProgram: // splitting it first would take many times its size
		return nil, nil, failure.New(failure.TooLarge, "the script is over %d MiB; split it", programs.MaxProgram>>20)
	default:
		statements, err := strandline.Script(t.SQL)
		return statements, opts, err
	}
}

func watchQuery(ctx context.Context, c call) (any, error) {
	parameters, _ := parseQuery(c.URL) // watch reports its error
	return watch(ctx, c, jsonapi.Statement{SQL: parameters.Get("sql")})
}

// parseQuery takes a semicolon as text, since browsers and curl don't escape it. [url.URL.Query] would silently drop its pair.
func parseQuery(u *url.URL) (url.Values, error) {
	parameters, err := url.ParseQuery(strings.ReplaceAll(u.RawQuery, ";", "%3B"))
	if err != nil {
		return nil, malformed(err)
	}
	return parameters, nil
}

func watch(_ context.Context, c call, query jsonapi.Statement) (any, error) {
	parameters, err := parseQuery(c.URL)
	if err != nil {
		return nil, err
	}
	if sqltext.Classify(query.SQL) == sqltext.Empty {
		return nil, failure.New(failure.Invalid, `give the query to watch as "sql"`)
	}
	opts, err := readOptions(jsonapi.Level(parameters.Get("read")))
	if err != nil {
		return nil, err
	}
	return eventSource(func(ctx context.Context, e *events) error {
		for r, err := range c.strand.Watch(ctx, statementFrom(query), opts...) {
			if err == nil {
				err = programs.CheckText(r.Rows)
			}
			if err != nil {
				return err
			}
			e.send(jsonapi.EventResult, jsonapi.Result{Stamp: r.Stamp, Table: presentTable(r)})
		}
		return nil
	}), nil
}

func outbox(_ context.Context, c call) (any, error) {
	if !wantsEvents(c.Request) {
		writes, err := c.strand.Outbox()
		return presentOutbox(writes), err
	}
	return eventSource(func(ctx context.Context, e *events) error {
		return relay(e, jsonapi.EventOutbox, c.strand.WatchOutbox(ctx), presentOutbox)
	}), nil
}

func outboxEntry(_ context.Context, c call) (any, error) {
	write, err := c.strand.OutboxEntry(c.PathValue("id"))
	return presentWrite(write), err
}

func (s *Server) await(ctx context.Context, c call) (any, error) {
	ctx, cancel := s.untilStopping(ctx)
	defer cancel()
	write, err := c.strand.Await(ctx, c.PathValue("id"))
	if err != nil && ctx.Err() != nil || errors.Is(err, strandline.ErrClosed) {
		unsettled := failure.New(failure.UnknownOutcome, "the write was not settled when the wait ended, and may yet commit")
		unsettled.ID = c.PathValue("id")
		return nil, unsettled
	}
	return presentWrite(write), err
}

func cancelWrite(ctx context.Context, c call) (any, error) {
	return done, c.strand.Cancel(ctx, c.PathValue("id"))
}

func dismiss(_ context.Context, c call) (any, error) {
	return done, c.strand.Dismiss(c.PathValue("id"))
}

func statementFrom(s jsonapi.Statement) strandline.Statement {
	return strandline.Statement{SQL: s.SQL, Args: s.Args, Named: s.Named}
}

func presentTable(r *strandline.Result) jsonapi.Table {
	table := jsonapi.Table{
		Columns:      each(r.Columns, func(c strandline.Column) string { return c.Name }),
		Rows:         r.Rows,
		RowsAffected: r.RowsAffected(),
	}
	if id, ok := r.LastInsertID(); ok {
		table.LastInsertID = &id
	}
	return table
}

func presentOutbox(writes []strandline.Write) jsonapi.Outbox {
	return jsonapi.Outbox{Writes: each(writes, presentWrite)}
}

func presentWrite(w strandline.Write) jsonapi.Write {
	return jsonapi.Write{Write: w, Statements: each(w.Statements, func(s strandline.Statement) jsonapi.Statement {
		return jsonapi.Statement{SQL: s.SQL, Args: s.Args, Named: s.Named}
	})}
}

// each converts every item. The result is never nil, which JSON would show as null.
func each[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
