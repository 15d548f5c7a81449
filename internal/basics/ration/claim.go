package ration

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Patience is how long work that somebody awaits should wait for memory. It leaves time to answer within 30 s.
const Patience = 10 * time.Second

// lookEvery is how often a claim that waits looks for idle ones to evict.
const lookEvery = idleAfter / 4

// ErrBusy refuses work whose memory others are using.
var ErrBusy = failure.New(failure.Overloaded, "the device's memory is taken by other large requests: try again")

// tooMuch refuses what would not fit even alone. Another device may be able to run a read. For a write, the leader has a closer estimate.
var tooMuch = map[Kind]error{
	Read:    failure.New(failure.Overloaded, "the device that ran the transaction lacks the memory for it: work on fewer rows at a time, or give it more"),
	Request: failure.New(failure.TooLarge, "this node lacks the memory for so large a request: split it, or give the node more"),
}

// NeverFits reports whether a read was refused for needing more than its device has, so that waiting won't help.
// It goes by the message, which is all that tells that apart once it has come from another device.
func NeverFits(err error) bool {
	return errors.Is(err, failure.Overloaded) && failure.From(err).Message == tooMuch[Read].Error()
}

// Claim is the memory of one piece of work. Any goroutine may release it, and one at a time does the rest.
// A nil Claim, which a nil Budget gives, is granted everything.
type Claim struct {
	budget *Budget
	owner  Owner
	kind   Kind
	isDebt bool

	// The budget's lock guards the rest.
	number        uint64
	bytes, wanted int64
	served        chan struct{}
	released      bool
	makesReply    bool
	modest        bool // by the limit when it was counted, which may have changed since
	evict         func()
}

// Claim returns a claim to nothing yet.
func (b *Budget) Claim(kind Kind, owner Owner) *Claim {
	if b == nil {
		return nil
	}
	return &Claim{budget: b, kind: kind, owner: owner}
}

func (c *Claim) floor() *floor {
	if c.kind == Request {
		return &c.budget.intake
	}
	return &c.budget.sql
}

func (c *Claim) hasFloor() bool { return c.floor().holder == c || c.floor().borrower == c }

// Grow brings the claim to a size. If that takes longer than patience, it fails with [ErrBusy].
func (c *Claim) Grow(ctx context.Context, bytes int64, patience time.Duration) error {
	if c == nil {
		return nil
	}
	if bytes > c.budget.alone() && tooMuch[c.kind] != nil {
		return tooMuch[c.kind]
	}
	served, err := c.ask(bytes, patience > 0)
	if served == nil {
		return err
	}
	for timeUp := time.After(patience); ; {
		select {
		case <-time.After(lookEvery):
			for c.evictOne() {
				continue
			}
			continue
		case <-served:
		case <-timeUp:
		case <-ctx.Done():
		}
		if c.stopWaiting() {
			return nil
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		return ErrBusy
	}
}

// ask returns a channel if the claim has to wait.
func (c *Claim) ask(bytes int64, mayWait bool) (served <-chan struct{}, _ error) {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.number == 0 {
		b.claims++
		c.number = b.claims
	}
	switch c.wanted = bytes; {
	case !c.released && b.grant(c, len(b.waiting) == 0):
		return nil, nil
	case c.released || !mayWait:
		return nil, ErrBusy
	}
	if c.served, b.waiting = make(chan struct{}), append(b.waiting, c); c.hasFloor() {
		b.serve()
	}
	return c.served, nil
}

func (c *Claim) stopWaiting() (granted bool) {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = slices.DeleteFunc(b.waiting, func(other *Claim) bool { return other == c })
	return c.bytes >= c.wanted
}

func (c *Claim) evictOne() (found bool) {
	victim := c.takeVictim()
	if victim != nil {
		victim.expel()
	}
	return victim != nil
}

func (c *Claim) takeVictim() *Claim {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.mayLend(c) { // which time alone can bring about
		b.serve()
	}
	if c.released || c.bytes >= c.wanted {
		return nil
	}
	victim := b.victimFor(c)
	if victim != nil {
		victim.released = true
		delete(b.idle, victim)
	}
	return victim
}

// StartOver is for work that was refused with [ErrBusy], and has let go of what it had. It waits, holding nothing,
// for several times what was refused, so that the work need not start again often.
func (c *Claim) StartOver(ctx context.Context, patience time.Duration) error {
	var refused int64
	c.change(func(b *Budget) {
		refused = c.wanted
		b.set(c, 0, false)
	})
	return c.Grow(ctx, 4*refused, patience)
}

// Idle lowers the claim to a size, and says that its work is waiting for a client. If that lasts while others need the
// memory, evict is called to free it, on any goroutine. It reports whether the claim had ended already.
func (c *Claim) Idle(bytes int64, evict func()) (ended bool) {
	c.change(func(b *Budget) {
		if ended = c.released; !ended {
			bytes = min(bytes, c.bytes)
			b.set(c, bytes, c.hasFloor() && !b.fits(c, bytes))
			b.idle[c], c.evict = time.Now(), evict
		}
	})
	return ended
}

// Resume ends an idle time. It reports false if the claim has been evicted.
func (c *Claim) Resume() bool {
	if c == nil {
		return true
	}
	held, outstayed := c.endIdling()
	if outstayed {
		c.expel()
	}
	return held && !outstayed
}

func (c *Claim) endIdling() (held, outstayed bool) {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.idle, c)
	if c.released {
		return false, false
	}
	return true, c.outstays()
}

// Outstays reports whether a read that is running should stop, since others wait for the floor that it has long had, or has borrowed.
func (c *Claim) Outstays() bool {
	if c == nil || c.kind != Read {
		return false
	}
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	return c.outstays()
}

func (c *Claim) outstays() bool {
	return c == c.budget.recalled() || c == c.floor().holder && time.Since(c.floor().since) > longestFloor &&
		slices.ContainsFunc(c.budget.waiting, func(other *Claim) bool {
			return other.floor() == c.floor() && (other.owner != c.owner || c.kind == Request)
		})
}

func (c *Claim) expel() {
	defer c.Release()
	c.evict()
}

// Release ends the claim for good. It may be called again.
func (c *Claim) Release() {
	c.change(func(b *Budget) {
		c.released = true
		delete(b.idle, c)
		b.set(c, 0, false)
	})
}

// change edits a claim under the lock, and passes on any memory that this frees.
func (c *Claim) change(edit func(*Budget)) {
	if c == nil {
		return
	}
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	had, hadFloor := c.bytes, c.hasFloor()
	if edit(c.budget); c.released || c.bytes < had || hadFloor != c.hasFloor() {
		c.budget.serve()
	}
}
