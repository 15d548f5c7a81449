package api

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/engine"
)

const (
	// maxStreams keeps abandoned transactions from taking every connection that the node has.
	maxStreams    = engine.MaxOpen / 2
	streamTimeout = 2 * time.Minute

	// blankBaton starts the baton of a stream that has nothing to remember. Such a stream takes no place here and
	// never expires, which suits a driver's pool of idle connections. Forging one gains only what no baton does.
	blankBaton = "blank-"
	// transactedBaton starts a blank baton whose stream has held a transaction.
	transactedBaton = blankBaton + "tx-"
	// openBaton starts the baton of a stream that is in a transaction.
	openBaton = "open-"
	// expiredBaton names no stream.
	expiredBaton = "expired"
)

var (
	errStreamExpired = failure.New(failure.Invalid, "the stream has expired, so it has no open transaction; start again")
	// errBatonUnknown is for a baton that has been used, or is from before a restart.
	errBatonUnknown = failure.New(failure.Invalid, "the stream has expired or its baton was already used, so this request ran nothing. "+
		"If it repeats one whose answer was lost, that may have committed. Otherwise start again")
)

// streams keeps Hrana streams between their requests. A baton works once, so only one request has a stream at a time.
type streams struct {
	limit   int
	timeout time.Duration
	blanks  atomic.Uint64

	mu      sync.Mutex
	waiting map[string]waitingStream // by baton; nil once closed
	// lapsed holds the latest batons that expired unused, at most limit of them. Nothing was committed with those.
	lapsed []string
}

type waitingStream struct {
	*stream
	since  time.Time
	expiry *time.Timer
}

func newStreams(limit int, timeout time.Duration) *streams {
	return &streams{limit: limit, timeout: timeout, waiting: map[string]waitingStream{}}
}

// isBlank reports whether a request with that baton starts a new stream.
func isBlank(baton string) bool { return baton == "" || strings.HasPrefix(baton, blankBaton) }

// take returns the stream that a baton names, or a new one for no baton.
func (t *streams) take(baton string, strand *strandline.Strand, level jsonapi.Level) (*stream, error) {
	if isBlank(baton) {
		return &stream{strand: strand, level: level, transacted: strings.HasPrefix(baton, transactedBaton)}, nil
	}
	s := t.remove(baton)
	if s == nil {
		return nil, t.explainAbsence(baton)
	}
	if s.strand = cmp.Or(s.strand, strand); s.strand.ID() != strand.ID() || s.level != level {
		s.close()
		return nil, failure.New(failure.Invalid, "the baton belongs to another URL")
	}
	return s, nil
}

func (t *streams) explainAbsence(baton string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if strings.TrimPrefix(baton, openBaton) == expiredBaton || slices.Contains(t.lapsed, baton) {
		return errStreamExpired
	}
	return errBatonUnknown
}

// put keeps s until its next request and returns the baton for that, or "" if s is closed.
// By now the request has taken effect and can't be refused, so room is made by expiring the longest wait.
func (t *streams) put(s *stream) (baton string) {
	if s.closed {
		return ""
	}
	if s.isBlank() {
		prefix := blankBaton
		if s.transacted {
			prefix = transactedBaton
		}
		return prefix + strconv.FormatUint(t.blanks.Add(1), 36)
	}
	if baton = rand.Text(); !s.autocommit() {
		baton, s.transacted = openBaton+baton, true
	}
	t.putBack(baton, s)
	return baton
}

// putBack keeps s under a baton that its client holds.
func (t *streams) putBack(baton string, s *stream) {
	if isBlank(baton) {
		return
	}
	if evicted := t.insert(baton, s); evicted != nil {
		evicted.close()
	}
}

func (t *streams) insert(baton string, s *stream) (evicted *stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting == nil {
		return s
	}
	if len(t.waiting) >= t.limit {
		evicted = t.expireLocked(t.oldestLocked())
	}
	since := s.idleSince()
	t.waiting[baton] = waitingStream{s, since, time.AfterFunc(t.timeout-time.Since(since), func() { t.expire(baton) })}
	return evicted
}

// expire rolls back the stream that waits under a baton, if one does.
func (t *streams) expire(baton string) {
	t.mu.Lock()
	s := t.expireLocked(baton)
	t.mu.Unlock()
	if s != nil {
		s.close()
	}
}

func (t *streams) expireLocked(baton string) *stream {
	s := t.removeLocked(baton)
	if s != nil {
		t.lapsed = append(t.lapsed[max(0, len(t.lapsed)+1-t.limit):], baton)
	}
	return s
}

func (t *streams) oldestLocked() (oldest string) {
	var since time.Time
	for baton, w := range t.waiting {
		if oldest == "" || w.since.Before(since) {
			oldest, since = baton, w.since
		}
	}
	return oldest
}

func (t *streams) remove(baton string) *stream {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.removeLocked(baton)
}

func (t *streams) removeLocked(baton string) *stream {
	w, ok := t.waiting[baton]
	if ok {
		w.expiry.Stop()
		delete(t.waiting, baton)
	}
	return w.stream
}

// close rolls back every waiting stream, and any that is put later.
func (t *streams) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for baton := range t.waiting {
		t.removeLocked(baton).close()
	}
	t.waiting = nil
}
