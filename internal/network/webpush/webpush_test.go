package webpush

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
)

// service stands for the network, and opens no socket.
type service struct {
	status int
	posts  atomic.Int32
}

func (s *service) RoundTrip(*http.Request) (*http.Response, error) {
	s.posts.Add(1)
	return &http.Response{StatusCode: s.status, Header: http.Header{"Location": {"https://push.test/elsewhere"}}, Body: http.NoBody}, nil
}

func TestPostsAreFewAndGoOnlyWhereTheyMay(t *testing.T) {
	for _, c := range []struct {
		address                         string
		status, addresses, wakes, posts int
	}{
		{"https://push.test/", http.StatusCreated, 1, 1, 1},
		{"https://PUSH.test/", http.StatusCreated, 1, 5, 2},
		{"https://push.test/", http.StatusServiceUnavailable, 1, 1, maxAttempts},
		{"https://push.test/", http.StatusGone, 1, 1, 1},
		{"https://push.test/", http.StatusTemporaryRedirect, 1, 1, 1},
		{"https://push.test/", http.StatusCreated, maxAddressesEach + 1, 1, maxAddressesEach},
		{"http://push.test/", http.StatusCreated, 1, 1, 0},
		{"https://push.test:8443/", http.StatusCreated, 1, 1, 0},
		{"https://push.test.other.test/", http.StatusCreated, 1, 1, 0},
		{"https://push.test@other.test/", http.StatusCreated, 1, 1, 0},
	} {
		bubble.Test(t, func(t *testing.T) {
			s := &service{status: c.status}
			p, err := New(t.Context(), []string{"https://push.test/"}, s, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			for range c.wakes {
				for i := range c.addresses {
					p.Wake(ids.Strand{}, Address{URL: fmt.Sprint(c.address, i)})
				}
				time.Sleep(time.Second)
			}
			time.Sleep(time.Hour)
			if got := int(s.posts.Load()); got != c.posts {
				t.Errorf("%+v made %d posts", c, got)
			}
		})
	}
}

// throttling refuses posts until a time, and says so in seconds or by a date on a clock that is a day slow.
type throttling struct {
	until             time.Time
	byDate            bool
	refused, accepted atomic.Int32
}

func (s *throttling) RoundTrip(*http.Request) (*http.Response, error) {
	if !time.Now().Before(s.until) {
		s.accepted.Add(1)
		return &http.Response{StatusCode: http.StatusCreated, Body: http.NoBody}, nil
	}
	s.refused.Add(1)
	header := http.Header{"Retry-After": {fmt.Sprint(time.Until(s.until).Seconds())}}
	if s.byDate {
		date := func(at time.Time) []string { return []string{at.AddDate(0, 0, -1).UTC().Format(http.TimeFormat)} }
		header = http.Header{"Retry-After": date(s.until), "Date": date(time.Now())}
	}
	return &http.Response{StatusCode: http.StatusTooManyRequests, Header: header, Body: http.NoBody}, nil
}

// waker returns what wakes one device through a transport.
func waker(t *testing.T, transport http.RoundTripper) func() {
	t.Helper()
	p, err := New(t.Context(), []string{"http://push.test"}, transport, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return func() { p.Wake(ids.Strand{}, Address{URL: "http://push.test/phone"}) }
}

func TestAWakeUpWaitsForAsLongAsTheServiceAsks(t *testing.T) {
	for _, byDate := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s := &throttling{until: time.Now().Add(5 * time.Minute), byDate: byDate}
			waker(t, s)()
			if time.Sleep(6 * time.Minute); s.refused.Load() != 1 || s.accepted.Load() != 1 {
				t.Errorf("by date %v: %d posts were refused and %d accepted", byDate, s.refused.Load(), s.accepted.Load())
			}
		})
	}
}

// pipes is a listener whose connections are in memory. The first goes silent once cut is set.
type pipes struct {
	arrivals chan net.Conn
	dials    atomic.Int32
	cut      atomic.Bool
}

func (l *pipes) Addr() net.Addr { return new(net.TCPAddr) }
func (l *pipes) Close() error   { close(l.arrivals); return nil }

func (l *pipes) Accept() (net.Conn, error) {
	if conn, ok := <-l.arrivals; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	if l.arrivals <- far; l.dials.Add(1) == 1 {
		return leaky{near, &l.cut}, nil
	}
	return near, nil
}

type leaky struct {
	net.Conn
	cut *atomic.Bool
}

func (c leaky) Write(b []byte) (int, error) {
	if c.cut.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestAWakeUpOutlastsAConnectionThatGoesSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var posts atomic.Int32
		var http2 http.Protocols
		http2.SetUnencryptedHTTP2(true)
		listener := &pipes{arrivals: make(chan net.Conn)}
		server := &http.Server{Protocols: &http2, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { posts.Add(1) })}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		transport := NewTransport()
		transport.Proxy, transport.DialContext, transport.Protocols = nil, listener.dial, &http2
		wake := waker(t, transport)

		wake()
		time.Sleep(time.Second)
		listener.cut.Store(true)
		wake()
		if time.Sleep(time.Minute); posts.Load() != 2 {
			t.Errorf("%d of 2 wake-ups arrived, over %d connections", posts.Load(), listener.dials.Load())
		}
	})
}

type byHost map[string]http.RoundTripper

func (b byHost) RoundTrip(r *http.Request) (*http.Response, error) { return b[r.URL.Host].RoundTrip(r) }

func TestAServiceThatThrottlesEveryoneTakesNoOtherServicesPlaces(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		sound := new(throttling)
		services := byHost{"slow.test": &throttling{until: time.Now().Add(time.Hour)}, "sound.test": sound}
		p, err := New(t.Context(), []string{"http://slow.test", "http://sound.test"}, services, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		for i := range maxAddressesEach {
			p.Wake(ids.Strand{}, Address{URL: fmt.Sprint("http://slow.test/", i)})
		}
		time.Sleep(time.Minute)
		p.Wake(ids.Strand{}, Address{URL: "http://sound.test/phone"})
		if time.Sleep(time.Second); sound.accepted.Load() != 1 {
			t.Error("the wake-up was dropped")
		}
	})
}
