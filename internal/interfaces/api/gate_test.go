package api

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

// counter is a node with one number in the strand "s". Its port is open before its server starts.
type counter struct {
	*testing.T
	server   *Server
	listener net.Listener
	strand   *strandline.Strand
}

func newCounter(t *testing.T, a *admission) *counter {
	t.Helper()
	c := &counter{T: t}
	node, err := strandline.Open(strandline.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0"})
	c.must(err)
	t.Cleanup(func() { c.must(node.Close()) })
	c.strand, err = node.Create(t.Context(), "s", strandline.CreateOptions{})
	c.must(err)
	_, err = c.strand.Exec(t.Context(), "CREATE TABLE t AS SELECT 0 AS n")
	c.must(err)
	c.listener, err = net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	c.server = &Server{withdrawAddress: func() {},
		node: node, admission: a, guard: guard{token: "t"}, routes: http.NewServeMux(),
		streams: newStreams(maxStreams, streamTimeout), logger: slog.New(slog.DiscardHandler),
	}
	return c
}

func (c *counter) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *counter) start() {
	c.server.start(c.listener, nil)
	c.Cleanup(func() { c.must(c.server.Shutdown(context.Background())) })
}

func (c *counter) want(n int64) {
	c.Helper()
	reply, err := c.strand.Run(c.Context(), []strandline.Statement{{SQL: "SELECT n FROM t"}})
	if c.must(err); reply.Results[0].Rows[0][0] != n {
		c.Errorf("the count is %v, want %d", reply.Results[0].Rows[0][0], n)
	}
}

// caller is one connection.
type caller struct {
	*counter
	conn    *net.TCPConn
	replies *bufio.Reader
}

func (c *counter) dial() caller {
	c.Helper()
	conn, err := net.DialTCP("tcp", nil, c.listener.Addr().(*net.TCPAddr))
	c.must(err)
	c.Cleanup(func() { _ = conn.Close() })
	c.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	return caller{c, conn, bufio.NewReader(conn)}
}

func (c caller) send(parts ...string) {
	c.Helper()
	for _, part := range parts {
		_, err := io.WriteString(c.conn, part)
		c.must(err)
	}
}

func (c caller) expect(status int, part string) {
	c.Helper()
	reply, err := http.ReadResponse(c.replies, nil)
	c.must(err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if c.must(err); reply.StatusCode != status || !strings.Contains(string(body), part) {
		c.Fatalf("got %d %s, want %d with %s", reply.StatusCode, body, status, part)
	}
}

func post(path, body string, headers ...string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nauthorization: Bearer t\r\n%sContent-Length: %d\r\n\r\n%s",
		path, strings.Join(append(headers, ""), "\r\n"), len(body), body)
}

const (
	incrementInJSON  = `{"sql":"UPDATE t SET n = n + 1"}`
	incrementInHrana = `{"baton":null,"requests":[{"type":"execute","stmt":{"sql":"UPDATE t SET n = n + 1"}}]}`
)

var increments = []string{
	post("/v1/strands/s/sql", incrementInJSON), post("/v1/strands/s/outbox", incrementInJSON), post("/strands/s//v2/pipeline", incrementInHrana),
}

// The requests wait in the kernel, as on a node that is swamped or paused.
func TestARequestWhoseCallerHasLeftIsNotRun(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("a closed connection is noticed only in the background")
	}
	a, err := newAdmission()
	if err != nil {
		t.Fatal(err)
	}
	c := newCounter(t, a)
	var gone []caller
	for i := range 30 {
		gone = append(gone, c.dial())
		gone[i].send(increments[i%len(increments)])
		c.must(gone[i].conn.CloseWrite())
	}
	c.start()
	for _, g := range gone {
		g.expect(http.StatusBadRequest, "closed its side")
	}
	c.want(0)
}

func TestAClientThatHangsUpInMidRequestCausesNoInternalError(t *testing.T) {
	c := newCounter(t, stalledAdmission(t))
	c.start()
	one := c.dial()
	one.send(post("/v1/strands/s/sql", `{"sql":"SELECT count(*) FROM generate_series(1, 1000000000000)"}`))
	time.Sleep(100 * time.Millisecond) // if it hasn't started by then, the answer is the same
	c.must(one.conn.CloseWrite())
	one.expect(http.StatusBadRequest, "closed its side")
}

// swamp fills the round of a stalled admission. The function that it returns refuses the next n requests.
func (c *counter) swamp() (refuse func(n int)) {
	a := c.server.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	a.started, a.inPipe = startsPerCore, true
	return func(n int) {
		c.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			a.mu.Lock()
			arrived := a.waiting + a.refused.len()
			a.mu.Unlock()
			if arrived >= n {
				break
			}
			if time.Now().After(deadline) {
				c.Fatalf("%d of %d requests have reached admission", arrived, n)
			}
		}
		// With no core none starts. The time is ahead, so that the node stays swamped however slow the test is.
		a.endRound(time.Now().Add(time.Hour), 0)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.inPipe = true
		a.tellRefused(time.Now().Add(time.Hour), a.refused.len())
	}
}

func (c *counter) calm() {
	a := c.server.admission
	a.endRound(time.Now(), 1)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastRefusal = time.Time{}
}

func TestAConnectionIsServedAndRefusedInTurn(t *testing.T) {
	c := newCounter(t, stalledAdmission(t))
	c.start()
	one := c.dial()
	refusals := []struct{ request, reply string }{
		{increments[0], `"code":"overloaded"`},
		{increments[2], `"code":"STRANDLINE_OVERLOADED"`},
		{post("/strands/s/v3/pipeline", strings.Replace(incrementInHrana, "null", `"`+blankBaton+`1"`, 1)), "OVERLOADED"},
		{post("/v1/strands/s/sql", incrementInJSON+strings.Repeat(" ", 2*firstBuffer)), "retry_after_ms"},
		{post("/v1/strands/s/sql", incrementInJSON+strings.Repeat(" ", 2*largestGated)), "retry_after_ms"},
	}
	for range 3 {
		one.send(increments[0])
		one.expect(http.StatusOK, "position")
		refuse := c.swamp()
		for _, r := range refusals {
			for _, cut := range []int{0, 10, strings.Index(r.request, "{")} {
				one.send(r.request[:cut], r.request[cut:])
				refuse(1)
				one.expect(http.StatusServiceUnavailable, r.reply)
			}
		}
		one.send(increments[0] + increments[2] + "GET /v1/status HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer t\r\n\r\n")
		for range 2 {
			refuse(1)
			one.expect(http.StatusServiceUnavailable, "nothing was run")
		}
		one.expect(http.StatusOK, "strands")
		one.send(post("/strands/s/v2/pipeline", `{"baton": "unknown","requests":[]}`))
		one.expect(http.StatusBadRequest, "STREAM_EXPIRED") // an open stream is not refused
		c.calm()
	}
	c.want(3)
}

func TestASwampedNodeStillTakesConnectionsAndTellsThemWhy(t *testing.T) {
	const callers = 50
	c := newCounter(t, stalledAdmission(t))
	c.server.admission.refused.add(time.Now(), &waiter{answer: func(bool) {}})
	c.start()
	refuse := c.swamp()
	db, errs := client.New(c.listener.Addr().String(), "t").DB("s", client.Fresh), make(chan error, callers)
	for range callers {
		go func() {
			_, err := db.Exec(t.Context(), "UPDATE t SET n = n + 1")
			errs <- err
		}()
	}
	refuse(callers + 1)
	for range callers {
		if err := <-errs; !errors.Is(err, failure.Overloaded) || failure.From(err).RetryAfter < timing.StayAway {
			t.Fatalf("got %+v", failure.From(err))
		}
	}
	stranger := c.dial()
	stranger.send(strings.Replace(increments[0], "Bearer t", "Bearer u", 1))
	stranger.expect(http.StatusUnauthorized, "token")
	c.want(0)
}

func TestARefusalThatCannotBeSentAtOnceStillArrivesWhole(t *testing.T) {
	c := newCounter(t, stalledAdmission(t))
	one := c.dial()
	conn, err := c.listener.Accept()
	c.must(err)
	g := newGate(c.listener, c.server.guard, c.server.admission)
	defer g.Close()
	g.places <- struct{}{}
	reply := bytes.Repeat([]byte("more than a socket holds. "), 1<<20)
	g.untold.replies = []refusal{{&socket{Conn: conn, gate: g}, reply}}
	g.tellUntold()
	got := make([]byte, len(reply))
	_, err = io.ReadFull(one.replies, got)
	if c.must(err); !bytes.Equal(got, reply) {
		t.Error("the client read other bytes")
	}
}

func TestRefusedClientsThatLeaveGiveUpTheirPlaces(t *testing.T) {
	const callers = 20
	c := newCounter(t, stalledAdmission(t))
	refuse := c.swamp()
	g := newGate(c.listener, c.server.guard, c.server.admission)
	defer g.Close()
	var all []caller
	for i := range callers {
		all = append(all, c.dial())
		all[i].send(increments[0])
	}
	refuse(callers)
	for _, one := range all {
		one.expect(http.StatusServiceUnavailable, "nothing was run")
		c.must(one.conn.CloseWrite())
	}
	for _, one := range all {
		if _, err := one.replies.ReadByte(); !errors.Is(err, io.EOF) {
			t.Fatal("the gate kept a connection that its client had closed:", err)
		}
	}
}

// Whatever the gate takes for a request, package http would take for the same one.
func FuzzGlance(f *testing.F) {
	for _, request := range increments {
		f.Add([]byte(request))
	}
	f.Add([]byte(post("/v1/strands/s/sql", "0\r\n\r\n", "Transfer-Encoding: chunked")))
	f.Fuzz(func(t *testing.T, request []byte) {
		g, ok := glanceAt(request)
		if !ok {
			return
		}
		rest := strings.NewReader(string(request))
		buffered := bufio.NewReader(rest)
		r, err := http.ReadRequest(buffered)
		if err != nil {
			return // a malformed request may as well be refused
		}
		if head := len(request) - rest.Len() - buffered.Buffered(); head != g.head || int(r.ContentLength) != g.size-g.head {
			t.Errorf("the gate sees %d and %d bytes, and package http %d and %d", g.head, g.size-g.head, head, r.ContentLength)
		}
	})
}
