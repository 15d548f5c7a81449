package rendezvous

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// A guarded record replaces only what its publisher knows to be there. Reading before each filing can't ensure that:
// a machine may be resumed from a snapshot of its memory that was taken between the two.

// Version names one sealed record.
type Version [8]byte

func versionOf(sealed []byte) Version {
	sum := sha256.Sum256(sealed)
	return Version(sum[:len(Version{})])
}

// The answers of a relay that has not taken a guarded record.
var (
	ErrNoRoom    = errors.New("the relay has no room for the record")
	ErrOvertaken = errors.New("the relay holds a record that this one may not replace")
)

type guard[R comparable] struct {
	mayReplace func(content []byte) bool
	// first is what each relay showed before anything had been filed.
	first map[Tag]Version
	at    map[R]standing
}

// standing is a relay's last answer for a guarded record.
type standing struct {
	holds   Version
	note    time.Time
	refusal error
}

// Guard has a lasting record replace one that this publisher has not just filed only if mayReplace accepts its content.
// The first call for a secret counts.
func (p *Publisher[R]) Guard(secret Secret, mayReplace func(content []byte) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.guards[secret] == nil {
		p.guards[secret] = &guard[R]{mayReplace, map[Tag]Version{}, map[R]standing{}}
	}
}

// Saw takes a relay's answer to a search whose caller judges it. That spares the first filing a round trip.
func (p *Publisher[R]) Saw(secret Secret, answer []Filing) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if g := p.guards[secret]; g != nil && p.notes[secret] == nil && len(answer) == 1 && len(g.first) < maxFirst {
		g.first[answer[0].Tag] = versionOf(answer[0].Sealed)
	}
}

// maxFirst bounds the tags that relays can have a guard remember.
const maxFirst = 1024

func (p *Publisher[R]) isGuarded(secret Secret) bool {
	return p.guards[secret] != nil && p.notes[secret] != nil
}

// FlushGuarded files the guarded records that are due at relay, which [Publisher.Flush] leaves. One that fails stays due.
// It returns [ErrNoRoom] if that is all that went wrong.
func (p *Publisher[R]) FlushGuarded(ctx context.Context, relay R, now time.Time, ask Ask) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var due []Secret
	if s := p.shelves[relay]; s != nil {
		for secret := range p.guards {
			if _, owed := s.due[secret]; owed && p.isGuarded(secret) {
				due = append(due, secret)
			}
		}
	}
	for _, secret := range due {
		failure := p.fileGuarded(ctx, secret, relay, now, ask)
		if errors.Is(failure, ErrNoRoom) {
			err = failure
		} else if failure != nil && !errors.Is(failure, ErrOvertaken) {
			return failure
		}
	}
	return err
}

// fileGuarded releases p.mu while it asks.
func (p *Publisher[R]) fileGuarded(ctx context.Context, secret Secret, relay R, now time.Time, ask Ask) error {
	wanted := func() bool { return p.notes[secret] != nil && slices.Contains(p.notes[secret].relays, relay) }
	if s := p.shelves[relay]; s != nil {
		delete(s.due, secret)
	}
	if !wanted() {
		return nil
	}
	g, n, tag := p.guards[secret], p.notes[secret], secret.tag(p.keyOf(relay), now)
	f, over := p.seal(secret, tag, n), g.first[tag]
	if last, answered := g.at[relay]; answered {
		over = last.holds
	}
	p.mu.Unlock()
	err := replace(ctx, ask, f, over, func(sealed []byte) bool {
		r, genuine := secret.open(Filing{tag, sealed}, func(r Record) bool { return r.Publisher == ids.DeviceOf(p.key) })
		return !genuine || g.mayReplace(r.Content)
	})
	p.mu.Lock()
	switch {
	case err == nil:
		g.at[relay] = standing{versionOf(f.Sealed), n.at, nil}
	case errors.Is(err, ErrNoRoom) || errors.Is(err, ErrOvertaken):
		g.at[relay] = standing{over, n.at, err}
	case wanted():
		p.touch(secret, []R{relay}, 0, now)
	}
	p.answered.Broadcast()
	return err
}

// replace files a record in place of a version, or of any other that the relay shows and mayReplace accepts.
func replace(ctx context.Context, ask Ask, f Filing, over Version, mayReplace func(sealed []byte) bool) error {
	const tries = 3
	for range tries {
		reply, err := ask(ctx, append(f.append([]byte{opPut}), over[:]...))
		switch {
		case err != nil:
			return err
		case len(reply) == 0:
			return errMalformed
		case reply[0] == 0:
			return nil
		case len(reply) == 1:
			return ErrNoRoom
		case !mayReplace(reply[1:]):
			return ErrOvertaken
		}
		over = versionOf(reply[1:])
	}
	return errChanged
}

// Await returns a relay's answer for the guarded record that is now under a secret, or for a later one.
func (p *Publisher[R]) Await(ctx context.Context, secret Secret, relay R) (refusal error) {
	p.mu.Lock()
	g, n := p.guards[secret], p.notes[secret]
	p.mu.Unlock()
	if g == nil || n == nil {
		return errors.New("no guarded record has been published under that secret")
	}
	err := p.answered.Until(ctx, func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		last := g.at[relay]
		refusal = last.refusal
		return !last.note.Before(n.at)
	})
	if err != nil {
		return err
	}
	return refusal
}
