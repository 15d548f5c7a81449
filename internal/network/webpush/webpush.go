// Package webpush wakes sleeping devices through their push services, with messages that have no content (RFC 8030).
//
// A wake-up is a hint. It is lost if the node stops, or has too many to send, and the device then catches up when it next wakes.
package webpush

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// spacing is the least time between two posts to one address. What comes in between is one more post at its end.
	spacing = 10 * time.Second
	// A post that may succeed later is tried so many times in all, each after a longer pause.
	maxAttempts = 3
	postTimeout = 10 * time.Second
	// maxRetryAfter bounds the pause that a service may ask for.
	maxRetryAfter = time.Hour
	// At each service, so many addresses may be waiting in all and for one strand, and so many posts be under way.
	maxAddresses, maxAddressesEach, maxPosting = 20_000, 4_000, 32
)

// Address is a device's subscription. Key is the P-256 secret that it is restricted to (RFC 8292), or empty.
// The device makes that key, since it can't know which hosts will store its strand.
type Address = struct{ URL, Key string }

// Pusher is safe for concurrent use.
type Pusher struct {
	ctx       context.Context //nolint:containedctx // its lifetime
	transport http.RoundTripper
	logger    *slog.Logger
	// origins are those that may be posted to.
	origins    map[string]*line
	complaints rate.Sometimes
}

// line is what waits for one service. It shares no room with another, since a service's pauses can keep all of that taken for hours.
type line struct {
	posting chan struct{}

	mu sync.Mutex
	// due has the addresses that have a goroutine, and says of each whether another post is wanted.
	due   map[Address]bool
	count map[ids.Strand]int
}

// NewTransport returns one that gives up a connection which has gone silent. In HTTP/2 a timeout ends only its own
// request, and every later one would follow it into the same connection.
func NewTransport() *http.Transport {
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: postTimeout}).DialContext, TLSHandshakeTimeout: postTimeout,
		IdleConnTimeout: timing.ConnIdle, ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: postTimeout, PingTimeout: postTimeout, WriteByteTimeout: postTimeout},
	}
}

// New returns a Pusher that lasts until ctx ends. It uses a bare transport, and so follows no redirect.
func New(ctx context.Context, origins []string, transport http.RoundTripper, logger *slog.Logger) (*Pusher, error) {
	p := &Pusher{ctx: ctx, transport: transport, logger: logger, origins: map[string]*line{}}
	p.complaints.Interval = timing.Complaint
	for _, origin := range origins {
		tidy := strings.ToLower(strings.TrimSuffix(strings.TrimSpace(origin), "/"))
		if tidy == "" || originOf(tidy) != tidy {
			return nil, failure.New(failure.Invalid, "%.100q is not the origin of a push service, such as https://push.example.org", origin)
		}
		p.origins[tidy] = &line{posting: make(chan struct{}, maxPosting), due: map[Address]bool{}, count: map[ids.Strand]int{}}
	}
	return p, nil
}

func originOf(address string) string {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" || u.User != nil {
		return ""
	}
	return u.Scheme + "://" + strings.ToLower(u.Host)
}

// Wake has an address posted to soon, if its origin is allowed. It never waits.
func (p *Pusher) Wake(strand ids.Strand, a Address) {
	s := p.origins[originOf(a.URL)]
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, running := s.due[a]; !running {
		if len(s.due) >= maxAddresses || s.count[strand] >= maxAddressesEach {
			return
		}
		s.count[strand]++
		go p.serve(s, strand, a)
	}
	s.due[a] = true
}

func (p *Pusher) serve(s *line, strand ids.Strand, a Address) {
	for failures := 0; s.takeDue(p.ctx, strand, a, failures > 0); {
		s.posting <- struct{}{}
		again, pause, err := p.post(a)
		<-s.posting
		if failures++; !again || failures == maxAttempts {
			if failures = 0; err != nil && p.ctx.Err() == nil {
				p.complaints.Do(func() { p.logger.Warn("a wake-up was not delivered", "origin", originOf(a.URL), "error", err) })
			}
		}
		task.Sleep(p.ctx, max(spacing<<failures, pause))
	}
}

// takeDue reports whether to post again, and otherwise forgets the address.
func (s *line) takeDue(ctx context.Context, strand ids.Strand, a Address, retrying bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() == nil && (retrying || s.due[a]) {
		s.due[a] = false
		return true
	}
	delete(s.due, a)
	if s.count[strand]--; s.count[strand] == 0 {
		delete(s.count, strand)
	}
	return false
}

// post sends one message. After a failure it says whether another try may succeed, and what pause the service asks for.
// That holds for this address alone, or a member could have one of its own throttled to silence everyone's.
func (p *Pusher) post(a Address) (again bool, pause time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(p.ctx, postTimeout)
	defer cancel()
	request, err := newRequest(ctx, a)
	if err != nil {
		return false, 0, errors.New("the device has given a malformed address or key")
	}
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return true, 0, err
	}
	defer response.Body.Close()
	status := response.StatusCode
	if status < http.StatusMultipleChoices {
		return false, 0, nil
	}
	again = status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
	return again, retryAfter(response.Header), fmt.Errorf("the push service answered with status %d", status)
}

// retryAfter reads a number of seconds, or a date by the service's own clock.
func retryAfter(h http.Header) time.Duration {
	text := h.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	at, err := http.ParseTime(text)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return min(at.Sub(now), maxRetryAfter)
}

func newRequest(ctx context.Context, a Address) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.URL, http.NoBody)
	if err != nil {
		return nil, err
	}
	// With one topic, the service keeps only the last message for a device that is off.
	request.Header = http.Header{"Ttl": {"86400"}, "Topic": {"strandline"}, "Urgency": {"high"}}
	if a.Key == "" {
		return request, nil
	}
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), []byte(a.Key))
	if err != nil {
		return nil, err
	}
	public, err := key.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{
		"aud": originOf(a.URL), "exp": time.Now().Add(12 * time.Hour).Unix(), "sub": "https://github.com/strandline/strandline",
	}).SignedString(key)
	request.Header.Set("Authorization", "vapid t="+token+", k="+base64.RawURLEncoding.EncodeToString(public))
	return request, err
}
