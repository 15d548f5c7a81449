// Package webpush wakes sleeping devices through their push services, with messages that have no content (RFC 8030).
//
// A wake-up is a hint. It is lost if the node stops, or has too many to send, and the device then catches up when it next wakes.
package webpush

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/base64"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
)

const (
	// spacing is the least time between two posts to one address. What comes in between is one more post at its end.
	spacing = 10 * time.Second
	// A post that may succeed later is tried so many times in all, each after a longer pause.
	maxAttempts = 3
	postTimeout = 10 * time.Second
	// So many addresses may be waiting in all, and for one strand. Each service has its own share of posts under way.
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
	// origins are those that may be posted to, each with its semaphore.
	origins map[string]chan struct{}

	mu sync.Mutex
	// due has the addresses that have a goroutine, and says of each whether another post is wanted.
	due   map[Address]bool
	count map[ids.Strand]int
}

// New returns a Pusher that lasts until ctx ends. It uses a bare transport, and so follows no redirect.
func New(ctx context.Context, origins []string, transport http.RoundTripper, logger *slog.Logger) (*Pusher, error) {
	p := &Pusher{ctx: ctx, transport: transport, logger: logger, origins: map[string]chan struct{}{}, due: map[Address]bool{}, count: map[ids.Strand]int{}}
	for _, origin := range origins {
		tidy := strings.ToLower(strings.TrimSuffix(strings.TrimSpace(origin), "/"))
		if tidy == "" || originOf(tidy) != tidy {
			return nil, failure.New(failure.Invalid, "%.100q is not the origin of a push service, such as https://push.example.org", origin)
		}
		p.origins[tidy] = make(chan struct{}, maxPosting)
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
	posting := p.origins[originOf(a.URL)]
	if posting == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, running := p.due[a]; !running {
		if len(p.due) >= maxAddresses || p.count[strand] >= maxAddressesEach {
			return
		}
		p.count[strand]++
		go p.serve(strand, a, posting)
	}
	p.due[a] = true
}

func (p *Pusher) serve(strand ids.Strand, a Address, posting chan struct{}) {
	for failures := 0; p.takeDue(strand, a, failures > 0); {
		posting <- struct{}{}
		if failures++; p.post(a) || failures == maxAttempts {
			failures = 0
		}
		<-posting
		task.Sleep(p.ctx, spacing<<failures)
	}
}

// takeDue reports whether to post again, and otherwise forgets the address.
func (p *Pusher) takeDue(strand ids.Strand, a Address, retrying bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() == nil && (retrying || p.due[a]) {
		p.due[a] = false
		return true
	}
	delete(p.due, a)
	if p.count[strand]--; p.count[strand] == 0 {
		delete(p.count, strand)
	}
	return false
}

// post reports whether there is no more to be done.
func (p *Pusher) post(a Address) (settled bool) {
	ctx, cancel := context.WithTimeout(p.ctx, postTimeout)
	defer cancel()
	request, err := newRequest(ctx, a)
	if err != nil {
		return true // the device has given a malformed address or key
	}
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		p.logger.Debug("a push service can't be reached", "origin", originOf(a.URL), "error", err)
		return false
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		p.logger.Debug("a push service refused a wake-up", "origin", originOf(a.URL), "status", response.StatusCode)
	}
	return response.StatusCode != http.StatusTooManyRequests && response.StatusCode < http.StatusInternalServerError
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
