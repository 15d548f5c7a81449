package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// hranaPath is /LEVEL/NAME/VERSION/ENDPOINT. A segment that names a [purpose] may follow the name.
type hranaPath struct {
	level                   jsonapi.Level
	name, version, endpoint string
	purpose                 purpose
}

var levels = map[string]jsonapi.Level{
	"strands": jsonapi.Fresh, "stale": jsonapi.Stale, "queued": jsonapi.WithQueued, "remote": jsonapi.Remote, "optimistic": jsonapi.Optimistic,
}

// parseHranaPath reports whether path is meant for Hrana, even if it is incomplete.
// It allows the doubled slash that some clients make from a URL's trailing one, where a ServeMux would redirect.
func parseHranaPath(path string) (p hranaPath, ok bool) {
	next := func() (segment string) {
		segment, path, _ = strings.Cut(strings.TrimLeft(path, "/"), "/")
		return segment
	}
	root := next()
	p = hranaPath{level: levels[root], name: next(), version: next()}
	if named := purpose(p.version); named == forTransactions || named == forBoth {
		p.purpose, p.version = named, next()
	}
	p.endpoint = path
	return p, p.level != "" || isHranaVersion(root)
}

func isHranaVersion(s string) bool { return s == "v2" || s == "v3" }

// check explains the mistakes that a client's URL can hold.
func (p hranaPath) check() error {
	switch {
	case p.level == "":
		return failure.New(failure.NotFound, "the URL names no strand; its path should be /strands/NAME/")
	case isHranaVersion(p.version):
		return nil
	case isHranaVersion(p.name):
		return failure.New(failure.NotFound,
			"the URL lacks its trailing slash, so the client dropped the strand's name; end it with NAME/, as in /strands/NAME/")
	default:
		return failure.New(failure.NotFound, "this is a URL for libSQL clients, which post JSON over HTTP to v2/pipeline or v3/pipeline beneath it")
	}
}

const (
	clientHeader = "X-Libsql-Client-Version"
	goClient     = "libsql-remote-go"
)

// serveHrana returns the error to send, unless it has replied. badHeader is why the request's headers are refused, if they are.
func (s *Server) serveHrana(w http.ResponseWriter, r *http.Request, p hranaPath, badHeader error) error {
	if err := p.check(); err != nil {
		return err
	}
	strand, missing := s.strandCalled(r.Context(), p.name)
	switch {
	case r.Method == http.MethodGet && p.endpoint == "":
		return cmp.Or(badHeader, missing) // success says that the version is supported
	case r.Method != http.MethodPost || (p.endpoint != "pipeline" && p.endpoint != "cursor"):
		return cmp.Or[error](missing, failure.New(failure.NotFound, "Hrana takes a POST to pipeline or cursor"))
	}
	pipeline, unreadable := readPipeline(w, r, p.endpoint)
	err := cmp.Or(badHeader, missing, unreadable)
	if err == nil {
		err = s.servePipeline(w, r, p, strand, pipeline)
	}
	// A strand that can't be opened just now may be by the next request.
	if err != nil && unreadable == nil && !errors.Is(missing, failure.NotFound) && opensTransaction(r.Header, pipeline) {
		writeReply(w, p, s.answerUnbegun(strand, p, pipeline, err))
		return nil
	}
	if err == nil || !needsBatonBack(r.Header, pipeline) {
		return err
	}
	s.streams.expire(pipeline.Baton)
	writeReply(w, p, refuseInTransaction(pipeline, err))
	return nil
}

func (s *Server) servePipeline(w http.ResponseWriter, r *http.Request, p hranaPath, strand *strandline.Strand, pipeline hrana.Pipeline) (err error) {
	client := r.Header.Get(clientHeader)
	forgetful := isForgetful(client)
	if !forgetful {
		if reply, refused := s.refuseMixture(r.Header, strand, p, pipeline); refused {
			writeReply(w, p, reply)
			return nil
		}
	}
	isNew := isBlank(pipeline.Baton)
	mustAnswer := isNew && onlyRollsBack(pipeline.Requests)
	if isNew && !mustAnswer { // what has been started is finished
		if err := s.admit(r, p.name); err != nil {
			return err
		}
	}
	if forgetful && !strings.HasPrefix(pipeline.Baton, openBaton) && beginsAndCloses(pipeline.Requests) {
		return errWholeCall
	}
	keyed := r.Header.Get(hrana.KeyHeader) != ""
	stream, err := s.streams.take(pipeline.Baton, strand, p.level)
	if isExpiry(err) && (!keyed || !mayCommit(pipeline)) && forgetful && beginsAnew(pipeline.Requests) {
		pipeline.Baton = "" // its ROLLBACK may have been sent while the node was down, and will never come again
		stream, err = s.streams.take("", strand, p.level)
	}
	if isExpiry(err) && forgetful && preparesWayOut(pipeline.Requests) {
		describeWayOut(r.Context(), w, pipeline)
		return nil
	}
	if isExpiry(err) {
		return answerExpired(w, pipeline, keyed, err)
	} else if err != nil {
		return err
	}
	if err := stream.vet(client, p, pipeline); err != nil {
		s.streams.putBack(pipeline.Baton, stream)
		return err
	}
	if err := checkAwaited(r); err != nil && !mustAnswer {
		stream.close() // the client will never get the next baton
		s.streams.put(stream)
		return err
	}
	reply, err := s.runPipeline(courier.WithOneSearch(r.Context()), stream, dueOf(r), r.Header, pipeline, w.Header())
	if err != nil {
		return err
	}
	if why := whyUnbegun(r.Header, pipeline, reply); why != nil {
		writeReply(w, p, s.answerUnbegun(strand, p, pipeline, why))
		return nil
	}
	if p.purpose == forTransactions && pipeline.Baton == "" && !forgetful && onlyDescribes(pipeline.Requests) {
		reply.Baton = "" // a baton would say that no reply has been lost
	}
	if forgetful {
		reply.PrefixCodes() // those clients drop them, and their users couldn't tell a conflict from a rejection
	}
	writeReply(w, p, reply)
	return nil
}

// vet returns the HTTP error for a pipeline that must not run, after which the client keeps its baton.
func (s *stream) vet(client string, p hranaPath, asked hrana.Pipeline) (err error) {
	forgetful := isForgetful(client)
	switch {
	case forgetful && !s.autocommit() && (beginsAnew(asked.Requests) || opening(asked).IsBegin()):
		s.forsake() // the BEGIN may be nested, and so may the next
		return errLeftOpen
	case s.cutsOff(asked):
		err = errCutOff
	case forgetful:
		err = s.checkUnmixed(client, p.purpose, asked)
	}
	if err != nil && !s.autocommit() {
		s.abort()
	}
	return err
}

// onlyRollsBack recognizes the ROLLBACK with which clients follow a failed COMMIT. They show its error in place of that
// one's, which may have been unknown_outcome. So it is never refused for load: with no transaction open, it runs nothing.
func onlyRollsBack(requests []hrana.Request) bool {
	rollbacks := 0
	for i := range requests {
		if requests[i].Op == hrana.Describe {
			return false
		}
		for _, step := range statementsOf(&requests[i]) {
			if asksAutocommit(&step) {
				continue
			}
			if sqltext.Classify(step.Stmt.SQL) != sqltext.Rollback {
				return false
			}
			texts, _ := sqltext.Cut(step.Stmt.SQL)
			rollbacks += len(texts)
		}
	}
	return rollbacks == 1
}

func writeReply(w http.ResponseWriter, p hranaPath, reply hrana.Reply) {
	if hasLargeResults(w) {
		w.Header()["Content-Type"] = jsonType
		hrana.Stream(w, reply, p.endpoint == "cursor")
		return
	}
	buffer := buffers.Get().(*bytes.Buffer)
	defer recycle(buffer)
	if p.endpoint == "cursor" {
		writeBody(w, hrana.AppendCursor(buffer.AvailableBuffer(), reply))
	} else {
		writeBody(w, hrana.AppendReply(buffer.AvailableBuffer(), reply))
	}
}

// readPipeline reads a request's body. A cursor is a pipeline of one batch, with a reply in another form.
// If it fails, it returns the request's [hrana.Outline].
func readPipeline(w http.ResponseWriter, r *http.Request, endpoint string) (pipeline hrana.Pipeline, err error) {
	buffer, err := readBody(w, r)
	defer recycle(buffer)
	if err == nil {
		err = checkKeyGiven(r)
	}
	if err != nil {
		return hrana.Outline(buffer.Bytes()), err
	}
	if endpoint == "pipeline" {
		pipeline, err = hrana.ParsePipeline(buffer.Bytes())
	} else {
		var cursor hrana.Cursor
		cursor, err = hrana.ParseCursor(buffer.Bytes())
		pipeline = hrana.Pipeline{Baton: cursor.Baton, Requests: []hrana.Request{{Op: hrana.Batch, Steps: cursor.Steps}}}
	}
	if err != nil {
		return hrana.Outline(buffer.Bytes()), malformed(err)
	}
	return pipeline, nil
}

func (s *Server) runPipeline(ctx context.Context, stream *stream, due due, asked http.Header, p hrana.Pipeline, header http.Header) (hrana.Reply, error) {
	requests := p.Requests
	isGo := strings.HasPrefix(asked.Get(clientHeader), goClient)
	if isGo {
		stream.dropAddedRollback(requests)
	}
	stream.turn = turn{node: s.node, due: due, forgetful: isForgetful(asked.Get(clientHeader))}
	stream.applyKey(asked.Get(hrana.KeyHeader), requests)
	responses := make([]hrana.Response, len(requests))
	handle := stream.handleAll
	if stream.forgetful || isServerless(asked, p) { // that one starts a new stream after any lost reply
		handle = stream.handleForgetful
	}
	if strings.HasPrefix(p.Baton, openBaton) && closesUnasked(requests) {
		// If it fails before its COMMIT, the transaction stays open, and the client must keep its baton: see cutsOff.
		if handle(ctx, requests[:1], responses); !stream.autocommit() {
			s.streams.putBack(p.Baton, stream)
			return hrana.Reply{}, firstFailure(responses[0])
		}
		handle(ctx, requests[1:], responses[1:])
	} else {
		handle(ctx, requests, responses)
	}
	if isGo {
		stream.failPartOfScript(requests, responses)
		if rollsBackNothing(p) {
			responses[0] = hrana.Response{Err: hrana.ErrorFrom(errPooledRollback)}
		}
	}
	if stamp, ok := stream.stamp(); ok {
		setStamp(header, stamp)
	}
	// A client whose time ran out is still there, and keeps its stream. Any other has probably gone. In case it hasn't, it gets
	// a baton that will be refused: given none, it would open a new stream, and commit the rest of its transaction piece by piece.
	if isAbandoned(ctx) && !stream.closed {
		baton := expiredBaton
		if !stream.autocommit() {
			baton = openBaton + baton
		}
		stream.close()
		return hrana.Reply{Baton: baton, Responses: responses}, nil
	}
	return hrana.Reply{Baton: s.streams.put(stream), Responses: responses}, nil
}

// isAbandoned reports whether a request was ended by anything but its own timeout.
func isAbandoned(ctx context.Context) bool {
	return ctx.Err() != nil && !errors.Is(context.Cause(ctx), errTimeout)
}

func writeBody(w http.ResponseWriter, body []byte) {
	w.Header()["Content-Type"] = jsonType
	w.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	_, _ = w.Write(body) // it fails only if the client has gone
}

func writeHranaError(w http.ResponseWriter, status int, err error) {
	setRetryAfter(w.Header(), err)
	writeJSON(w, status, hranaErrorBody(err))
}

func hranaError(err error) *hrana.Error {
	e := hrana.ErrorFrom(err)
	if isExpiry(err) {
		e.Code = hrana.StreamExpired // as libSQL says it
	}
	return e
}

func hranaErrorBody(err error) any {
	e := hranaError(err)
	return struct {
		*hrana.Error
		Text string `json:"error"` // all that libSQL's Go driver shows
	}{e, e.Code + ": " + e.Message}
}
