package mesh

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/relayconn"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

const (
	requestIDSize = 4
	// requestTries is how often a request about records is sent. The wait doubles each time.
	requestTries = 5
	// lookupsAtOnce keeps a host whose fellows are slow from checking the records of a thousand strands as well.
	lookupsAtOnce = 32
)

// records is the state of filing and finding rendezvous records.
type records struct {
	// changed says that something may be due, and retryAt is when a filing that failed is.
	changed bool
	retryAt time.Time
	filings map[relayaddr.Address]*filing

	lastID  uint32
	waiting map[request]chan []byte
	// looking holds a place for each lookup. It needs no lock.
	looking    chan struct{}
	complaints *rate.Sometimes
}

type filing struct {
	// at is the connection of the filing that is running, if one is, and abandon ends that.
	at        *relayconn.Conn
	abandon   context.CancelFunc
	failures  int
	notBefore time.Time
}

type request struct {
	at *relayconn.Conn
	id uint32
}

func newRecords() records {
	return records{
		filings: map[relayaddr.Address]*filing{}, waiting: map[request]chan []byte{}, looking: make(chan struct{}, lookupsAtOnce),
		complaints: &rate.Sometimes{Interval: time.Minute},
	}
}

func (r *records) replied(at *relayconn.Conn, body []byte) {
	if len(body) < requestIDSize {
		return
	}
	select {
	case r.waiting[request{at, binary.BigEndian.Uint32(body)}] <- bytes.Clone(body[requestIDSize:]):
	default:
	}
}

// asker returns the way to ask one relay about records.
func (m *Mesh) asker(a *awake, at *relayconn.Conn) rendezvous.Ask {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		reply := make(chan []byte, 1)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.records.lastID++
		r, failures := request{at, m.records.lastID}, at.Failures()
		m.records.waiting[r] = reply
		defer delete(m.records.waiting, r)
		frame := hop.Frame{Type: hop.TypeRequest, Body: append(binary.BigEndian.AppendUint32(nil, r.id), body...)}
		send := at.Send
		if rendezvous.IsPut(body) {
			send = at.SendProven
		}
		for try := 0; try < requestTries && m.awake == a && ctx.Err() == nil && (at.Failures() == failures || at.Leaving()); try++ {
			if send(time.Now(), frame); try > 0 {
				at.Check(time.Now())
			}
			m.kick()
			patience := max(timing.FirstResend, 3*at.RoundTrip()) << try
			m.mu.Unlock()
			select {
			case answer := <-reply:
				m.mu.Lock()
				return answer, nil
			case <-time.After(patience):
			case <-ctx.Done():
			case <-a.ctx.Done():
			}
			m.mu.Lock()
		}
		problem := at.State(time.Now(), at.Address()).Problem
		if problem == "" {
			problem = "no answer"
		}
		err := errors.Join(fmt.Errorf("relay %s: %s", at.Address().HostPort, problem), ctx.Err())
		if time.Since(at.HeardAt()) < timing.Answer {
			return nil, link.SlowRelayError{Cause: err}
		}
		return nil, err
	}
}

// Publish implements [link.Network]. A record over [rendezvous.MaxRecord] is not filed.
func (m *Mesh) Publish(secret [32]byte, relays []string, record []byte) {
	if len(record) > rendezvous.MaxRecord {
		m.log.Error("a rendezvous record is too large to file", "bytes", len(record))
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	at := m.directory.parse(relays)
	if rendezvous.Lasting(secret) == secret { // a commit may wait for a mark, and either copy of a relay may be the one that runs
		for _, other := range m.directory.pool(relays).others {
			if conn := m.relays.Conn(other); !slices.ContainsFunc(at, func(a relayaddr.Address) bool { return m.relays.Conn(a) == conn }) {
				at = append(slices.Clip(at), unweighted(other))
			}
		}
	}
	m.publisher.Set(secret, at, slices.Clone(record), time.Now())
	m.records.changed = true
	m.kick()
}

// Guard implements [link.Network].
func (m *Mesh) Guard(secret [32]byte, mayReplace func(record []byte) bool) {
	m.publisher.Guard(secret, mayReplace)
}

// Filed implements [link.Network].
func (m *Mesh) Filed(ctx context.Context, secret [32]byte, relay string) error {
	m.mu.Lock()
	addresses := m.directory.parse([]string{relay})
	if len(addresses) == 0 {
		m.mu.Unlock()
		return errNoRelay
	}
	if f := m.records.filings[addresses[0]]; f != nil && !f.notBefore.IsZero() { // somebody is waiting, so the pause is over
		f.notBefore, m.records.changed = time.Time{}, true
		m.kick()
	}
	m.mu.Unlock()
	return m.publisher.Await(ctx, secret, addresses[0])
}

var errNoRelay = errors.New("there is no relay to ask")

// fileRecords starts filing at each relay that lacks something.
func (m *Mesh) fileRecords(now time.Time) {
	r := &m.records
	for _, at := range m.relays.Restarted {
		m.showCallersTheWay(now, at)
		for address := range r.filings {
			if address.Key == at.Address().Key && m.relays.Conn(address) == at {
				m.publisher.Met(address, at.Run(), now)
				r.filings[address].notBefore, r.changed = now, true
			}
		}
	}
	m.relays.Restarted = nil
	if !r.changed && (r.retryAt.IsZero() || now.Before(r.retryAt)) {
		return
	}
	r.changed, r.retryAt = false, time.Time{}
	for _, address := range m.publisher.Due(now) {
		if r.filings[address] == nil {
			r.filings[address] = new(filing)
		}
		if f := r.filings[address]; now.Before(f.notBefore) {
			r.retryAt = timing.Earlier(r.retryAt, f.notBefore)
		} else if f.at == nil {
			m.file(now, address, f)
		} else if f.at != m.relays.Conn(address) { // the address now leads to another copy, and a commit may be waiting
			f.abandon()
		}
	}
}

func (m *Mesh) file(now time.Time, address relayaddr.Address, f *filing) {
	at := m.relays.Conn(address)
	ask := m.asker(m.awake, at)
	m.publisher.Met(address, at.Run(), now)
	wanted, abandon := context.WithCancel(context.Background())
	f.at, f.abandon = at, abandon
	m.background(func(ctx context.Context) func(time.Time) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer abandon()
		context.AfterFunc(wanted, cancel)
		putGuarded := func() error {
			err := m.publisher.FlushGuarded(ctx, address, time.Now(), ask)
			if !errors.Is(err, rendezvous.ErrNoRoom) {
				return err
			}
			m.records.complaints.Do(func() { m.log.Warn("a relay has no room for this device's mark", "relay", address.HostPort) })
			return nil
		}
		put := func(batch []rendezvous.Filing) error {
			if err := putGuarded(); err != nil { // a commit may be waiting, and there may be many batches
				return err
			}
			refused, err := rendezvous.Put(ctx, ask, batch)
			if refused > 0 {
				m.log.Warn("a relay has no room for rendezvous records", "relay", address.HostPort, "refused", refused)
			}
			return err
		}
		get := func(tags []rendezvous.Tag) ([]rendezvous.Filing, error) { return rendezvous.Get(ctx, ask, tags) }
		var err error
		for more := true; more && err == nil; {
			if err = putGuarded(); err == nil {
				err = m.publisher.Flush(address, time.Now(), put)
			}
			if err == nil {
				more, err = m.publisher.Review(address, time.Now(), get)
			}
		}
		failed := err != nil && ctx.Err() == nil
		return func(now time.Time) {
			m.publisher.Met(address, at.Run(), now) // the address may have come to lead to another copy meanwhile
			failures := f.failures + 1
			if *f, m.records.changed = (filing{}), true; failed {
				*f = filing{failures: failures, notBefore: now.Add(task.Backoff(failures, timing.MaxResendGap, timing.MaxRelayRest))}
			}
		}
	})
}

type lookupAnswer struct {
	filings []rendezvous.Filing
	err     error
}

// Lookup implements [link.Network]. It fails only if no relay answered.
//
// Every relay should hold every record, and devices look when storage is slow to answer, which is the worst time for
// each to ask a dozen. So it asks two, those in use first, and others in turn only until one has had something.
func (m *Mesh) Lookup(ctx context.Context, secret [32]byte, relays []string, found func(ids.Device, []byte)) error {
	if rendezvous.Lasting(secret) != secret && !link.IsAwaited(ctx) { // a node's own marks and tickets are few, and its vote may wait for them
		select {
		case m.records.looking <- struct{}{}:
			defer func() { <-m.records.looking }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	search := rendezvous.NewSearch(secret)
	unasked, err := m.lookups(search, relays)
	if err != nil {
		return err
	}
	answers, pending := make(chan lookupAnswer, len(unasked)), 0
	answered, satisfied := false, false
	askNext := func() {
		if len(unasked) > 0 && !satisfied && ctx.Err() == nil {
			get := unasked[0]
			unasked, pending = unasked[1:], pending+1
			go func() { answers <- get(ctx) }()
		}
	}
	var failures []error
	askNext()
	askNext()
	for pending > 0 {
		select {
		case a := <-answers:
			pending, answered, failures = pending-1, answered || a.err == nil, append(failures, a.err)
			for _, r := range search.Sift(a.filings) {
				satisfied = true
				m.publisher.Saw(secret, a.filings)
				found(r.Publisher, r.Content)
			}
			if pending == 0 {
				askNext()
			}
		case <-time.After(timing.TryElsewhere / 2):
			if satisfied {
				return nil
			}
			askNext()
		}
	}
	if answered {
		return nil
	}
	return errors.Join(append(failures, ctx.Err())...)
}

// lookups returns the question for each relay, in the order in which to ask them.
func (m *Mesh) lookups(search *rendezvous.Search, relays []string) (gets []func(context.Context) lookupAnswer, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.awake == nil {
		return nil, errSuspended
	}
	pool := m.directory.pool(relays)
	conns := m.relays.Conns(slices.Concat(pool.homes, pool.others))
	if len(conns) == 0 {
		return nil, errNoRelay
	}
	cost := func(c *relayconn.Conn) int {
		switch {
		case c.Suspect():
			return 2
		case c.Active():
			return 0
		default:
			return 1
		}
	}
	slices.SortStableFunc(conns, func(a, b *relayconn.Conn) int { return cost(a) - cost(b) })
	for _, at := range conns {
		ask, key := m.asker(m.awake, at), at.Address().Key
		gets = append(gets, func(ctx context.Context) (a lookupAnswer) {
			a.filings, a.err = rendezvous.Get(ctx, ask, search.Tags(key, time.Now()))
			return a
		})
	}
	return gets, nil
}
