package rendezvous

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
)

const (
	// Renewal is how often all of a relay's records are filed again.
	Renewal = Lifetime / 3
	// BatchBytes is the size at which a batch ends.
	BatchBytes = 64 << 10
)

// Publisher tracks what a device has yet to file at each relay. R names a relay to the caller.
type Publisher[R comparable] struct {
	key   ed25519.PrivateKey
	keyOf func(R) ids.Device

	mu      sync.Mutex
	notes   map[Secret]*note[R]
	shelves map[R]*shelf
	guards  map[Secret]*guard[R]
	stamp   time.Time
	// answered follows each filing of a guarded record.
	answered task.Signal
}

type note[R comparable] struct {
	relays  []R
	content []byte
	at      time.Time
	signed  []byte // made when first needed, so that a server with many strands starts quickly
}

// shelf is this device's standing at one relay.
type shelf struct {
	notes    int
	due      map[Secret]struct{}
	unsure   []Secret // lasting records that are to be renewed, once the relay has shown that it has no later one
	instance uint64
	renewed  time.Time
}

// NewPublisher returns a publisher that signs with key.
func NewPublisher[R comparable](key ed25519.PrivateKey, keyOf func(R) ids.Device) *Publisher[R] {
	return &Publisher[R]{key: key, keyOf: keyOf, notes: map[Secret]*note[R]{}, shelves: map[R]*shelf{}, guards: map[Secret]*guard[R]{}}
}

// Set replaces the record under secret, and keeps both slices. Nil content withdraws it.
// So does leaving a relay out, but for a lasting record: a disk that goes back in time looks for it there.
// A gated one is never withdrawn, and is only renewed no more.
func (p *Publisher[R]) Set(secret Secret, relays []R, content []byte, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if old := p.notes[secret]; old != nil {
		if content != nil && bytes.Equal(old.content, content) && slices.Equal(old.relays, relays) {
			return
		}
		delete(p.notes, secret)
		p.touch(secret, old.relays, -1, now)
		if content != nil && secret.lasts() || isGated(secret[:]) {
			for _, r := range old.relays {
				delete(p.shelves[r].due, secret)
			}
		}
	}
	if content == nil {
		return
	}
	// A later record must win even if the clock stepped back.
	if p.stamp = p.stamp.Add(1); now.Round(0).After(p.stamp) {
		p.stamp = now.Round(0)
	}
	p.notes[secret] = &note[R]{relays: relays, content: content, at: p.stamp}
	p.touch(secret, relays, 1, now)
}

func (p *Publisher[R]) touch(secret Secret, relays []R, change int, now time.Time) {
	for _, r := range relays {
		s := p.shelves[r]
		if s == nil {
			s = &shelf{renewed: now.Round(0)}
			p.shelves[r] = s
		}
		s.notes += change
		s.owe(secret)
	}
}

func (s *shelf) owe(secret Secret) {
	if s.due == nil {
		s.due = map[Secret]struct{}{}
	}
	s.due[secret] = struct{}{}
}

// Met notes which run of a relay answered. One that restarted has lost its records.
func (p *Publisher[R]) Met(relay R, instance uint64, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.shelves[relay]; s != nil && instance != 0 {
		if s.instance != 0 && s.instance != instance {
			p.renew(relay, s, now)
		}
		s.instance = instance
	}
}

func (p *Publisher[R]) renew(relay R, s *shelf, now time.Time) {
	s.renewed = now.Round(0) // by the wall clock, which runs on while a device sleeps
	for secret, n := range p.notes {
		switch {
		case !slices.Contains(n.relays, relay):
		case !secret.lasts() || isForOthers(secret[:]):
			s.owe(secret)
		case !slices.Contains(s.unsure, secret):
			s.unsure = append(s.unsure, secret)
		}
	}
}

// Review reads one lasting record that is to be renewed, and reports whether there was any. It becomes due unless the relay
// has a later one, as it does if this machine was resumed from a snapshot of its memory. That is the only evidence of it.
func (p *Publisher[R]) Review(relay R, now time.Time, get func([]Tag) ([]Filing, error)) (reviewed bool, err error) {
	p.mu.Lock()
	s := p.shelves[relay]
	if s == nil || len(s.unsure) == 0 {
		p.mu.Unlock()
		return false, nil
	}
	secret := s.unsure[0]
	p.mu.Unlock()
	search := NewSearch(secret)
	found, err := get(search.Tags(p.keyOf(relay), now))
	if err != nil {
		return true, err
	}
	records := search.Sift(found)
	p.mu.Lock()
	defer p.mu.Unlock()
	s.unsure = s.unsure[1:]
	n := p.notes[secret]
	later := func(r Record) bool { return r.Publisher == ids.DeviceOf(p.key) && r.stamp > n.at.UnixNano() }
	if n != nil && slices.Contains(n.relays, relay) && !slices.ContainsFunc(records, later) {
		s.owe(secret)
	}
	return true, nil
}

// Due returns the relays at which something is waiting to be filed.
func (p *Publisher[R]) Due(now time.Time) (relays []R) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for relay, s := range p.shelves {
		stale := now.Sub(s.renewed).Abs() > Renewal
		if s.notes == 0 && (stale || len(s.due) == 0) {
			delete(p.shelves, relay)
			continue
		}
		if stale {
			p.renew(relay, s, now)
		}
		if len(s.due)+len(s.unsure) > 0 {
			relays = append(relays, relay)
		}
	}
	return relays
}

// Flush passes file batches until nothing is due at relay, but for guarded records. What a failed batch held stays due.
func (p *Publisher[R]) Flush(relay R, now time.Time, file func([]Filing) error) error {
	for {
		var batch []Filing
		var taken []Secret
		for size := 0; size < BatchBytes; {
			secret, filings := p.take(relay, now)
			if filings == nil {
				break
			}
			batch, taken = append(batch, filings...), append(taken, secret)
			size += len(filings[0].Sealed) + 64
		}
		if len(batch) == 0 {
			return nil
		}
		if err := file(batch); err != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			for _, secret := range taken {
				if n := p.notes[secret]; n == nil && !isGated(secret[:]) || !secret.lasts() || n != nil && slices.Contains(n.relays, relay) {
					p.touch(secret, []R{relay}, 0, now)
				}
			}
			return err
		}
	}
}

// take returns the filings for one due secret, or nil.
func (p *Publisher[R]) take(relay R, now time.Time) (Secret, []Filing) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.shelves[relay]
	if s == nil {
		return Secret{}, nil
	}
	for secret := range s.due {
		if p.isGuarded(secret) {
			continue
		}
		delete(s.due, secret)
		tag := secret.tag(p.keyOf(relay), now)
		n := p.notes[secret]
		// A relay that is now known by another address is still owed the record, which a withdrawal could overtake.
		if n == nil || !slices.ContainsFunc(n.relays, func(r R) bool { return p.keyOf(r) == p.keyOf(relay) }) {
			return secret, []Filing{{Tag: tag}, {Tag: secret.tag(p.keyOf(relay), now.Add(-period))}}
		}
		return secret, []Filing{p.seal(secret, tag, n)}
	}
	if len(s.due) == 0 {
		s.due = nil // an emptied map keeps its memory
	}
	return Secret{}, nil
}

func (p *Publisher[R]) seal(secret Secret, tag Tag, n *note[R]) Filing {
	if n.signed == nil {
		n.signed = secret.sign(p.key, n.at, n.content)
		n.content = n.signed[signedHeader:]
	}
	f := secret.seal(tag, n.signed)
	if isGated(tag[:]) {
		f.Sealed = slices.Concat(gateOf(n.content), f.Sealed)
	}
	return f
}
