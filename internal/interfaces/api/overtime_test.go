package api

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/lab/bubble"
)

const endlessQuery = `{"sql":"SELECT count(*) FROM generate_series(1, 1e15)"}`

func TestARequestThatNamesNoTimeoutIsAnsweredAllTheSame(t *testing.T) {
	c := newCounter(t, stalledAdmission(t))
	c.start()
	executing := func(statements ...string) string {
		return `{"requests":[{"type":"execute","stmt":` + strings.Join(statements, `},{"type":"execute","stmt":`) + `}]}`
	}
	const inJSON, inHrana, stopped = "/v1/strands/s/sql", "/strands/s/v3/pipeline", "has taken over"
	for _, q := range []struct {
		path, body, timeout, want string
		left                      time.Duration
	}{
		{inJSON, endlessQuery, "", stopped, 50 * time.Millisecond},
		{inHrana, executing(endlessQuery, incrementInJSON), "", stopped, 50 * time.Millisecond},
		{inHrana, executing(`{"sql":"BEGIN"}`, endlessQuery, incrementInJSON, `{"sql":"COMMIT"}`), "", stopped, 50 * time.Millisecond},
		{inHrana, executing(`{"sql":"BEGIN"}`, strings.Replace(endlessQuery, "SELECT", "CREATE TEMP TABLE z AS SELECT", 1)), "", stopped, 50 * time.Millisecond},
		{inJSON, `{"sql":"SELECT 'in time'"}`, "3600000", "in time", -time.Minute},
	} {
		ctx, cancel := context.WithCancel(withPassage(t.Context(), &passage{arrived: time.Now().Add(q.left - defaultLimit), admitted: true}))
		defer time.AfterFunc(time.Minute, cancel).Stop()
		r, w := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+q.path, strings.NewReader(q.body)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer t")
		r.Header.Set(jsonapi.TimeoutHeader, q.timeout)
		if c.server.serve(w, r); !strings.Contains(w.Body.String(), q.want) {
			t.Fatalf("%s got %s", q.body, w.Body)
		}
	}
	c.want(0)
}

func TestARequestThatOutlastsAShutdownIsAnswered(t *testing.T) {
	c := newCounter(t, stalledAdmission(t))
	c.start()
	one := c.dial()
	request := post("/v1/strands/s/sql", endlessQuery, "Expect: 100-continue")
	one.send(strings.TrimSuffix(request, endlessQuery))
	one.expect(http.StatusContinue, "") // so it is being served
	one.send(endlessQuery)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	c.must(c.server.Shutdown(ctx))
	one.expect(http.StatusServiceUnavailable, "shutting down")
}

func TestAChangeOfTheSchemaHasItsOwnTimeAndNoMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		change, began := []strandline.Statement{{SQL: "CREATE INDEX i ON t(n)"}}, time.Now()
		d := due{at: began.Add(defaultLimit)}
		err := d.limit(t.Context(), change, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		if took := time.Since(began); !errors.Is(err, errOvertime) || took != defaultLimit+sequencer.MaxSchemaTime {
			t.Errorf("after %v: %v", took, err)
		}
		if err := d.start(t.Context(), nil, func(context.Context) error { return nil }); err != nil {
			t.Errorf("its time counted against the next statement: %v", err)
		}
	})
}

func TestOnlyARequestThatHasRunForItsTimeIsTooLarge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hang := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		for left, want := range map[time.Duration]failure.Code{defaultLimit: failure.TooLarge, time.Second: failure.Overloaded, -time.Second: failure.Overloaded} {
			d := due{at: time.Now().Add(left)} // the rest has passed while the node stood still
			if first, next := d.limit(t.Context(), nil, hang), d.limit(t.Context(), nil, hang); !errors.Is(first, want) || !errors.Is(next, want) {
				t.Errorf("with %v left: %v, and then %v", left, first, next)
			}
		}
	})
}
