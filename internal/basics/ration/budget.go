// Package ration shares out what a process has only so much of: its memory and its file descriptors.
package ration

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Work can't say beforehand how much it will need, so its claim grows as it runs. Claims that all waited to grow would wait
// for ever. So they share only a part of the memory, and the rest is for one at a time of those that don't fit: it has the floor.
// One that keeps the floor for long lends what it is unlikely to need to the next in turn, who gives way if it does need that.

const (
	// One part in sharedPart of the limit is shared, and at least leastShared.
	sharedPart, leastShared = 4, 32 << 20
	// Claims of over small bytes leave a quarter of that to the others.
	small = 4 << 20
	// A modest reply takes at most one part in modestPart of what is shared.
	modestPart = 8
	// leastAlone is taken for granted. A limit that is set lower is more likely a wish than a cap.
	leastAlone = 256 << 20
	// A member may hold memberShare times what is still free, and a strand strandShare times. So neither can take it all.
	memberShare, strandShare = 3, 6
	// idleAfter is how long a claim is left unused before one that waits may evict it.
	idleAfter = 2 * time.Second
	// lendAfter is how long the floor is held before any is lent. Most work is over by then, and never has to wait for a borrower.
	lendAfter = 2 * time.Second
	// longestFloor is how long a transaction that is never idle for that long may keep other owners from the floor.
	longestFloor = 30 * time.Second
)

// Kind is what a claim is for.
type Kind int

// The kinds of claim. Reads and writes have one floor between them. Requests have their own, since they wait for those.
const (
	Read Kind = iota
	Write
	Request
)

// Owner is whom memory is used for. Its zero value stands for the node's own clients, before they have named a strand.
type Owner struct {
	Strand ids.Strand
	Member string
}

// Budget shares a node's memory among the work that takes much of it. A nil Budget has no limit. It is safe for concurrent use.
type Budget struct {
	// limit is the bytes that the process may have, and source gives that afresh, if it is set.
	limit  atomic.Int64
	source atomic.Pointer[func() int64]

	mu     sync.Mutex
	shared int64
	// taken is the part of shared that is in use. owed is what replies hold besides, and owedModestly the modest ones' part of that.
	taken, owed, owedModestly int64

	strands     tally[ids.Strand]
	members     tally[Owner]
	debts       tally[ids.Strand]
	debtors     tally[Owner]
	sql, intake floor
	waiting     []*Claim
	idle        map[*Claim]time.Time
	// claims counts them, to give each an age.
	claims uint64
}

// floor is the right to hold more than fits.
type floor struct {
	// There is a borrower only beside a holder, whose place it takes in the end.
	holder, borrower *Claim
	since            time.Time
	// These count who has had it since nobody last waited.
	strands tally[ids.Strand]
	members tally[Owner]
}

type tally[K comparable] map[K]int64

func (t *tally[K]) add(key K, n int64) {
	if *t == nil {
		*t = tally[K]{}
	}
	if sum := (*t)[key] + n; sum == 0 {
		delete(*t, key)
	} else {
		(*t)[key] = sum
	}
}

// NewBudget returns the budget of a process that may have so many bytes. It is nil if that is 0, or [math.MaxInt64].
func NewBudget(limit int64) *Budget {
	if limit == 0 || limit == math.MaxInt64 {
		return nil
	}
	b := &Budget{shared: sharedOf(limit), idle: map[*Claim]time.Time{}}
	b.limit.Store(limit)
	return b
}

func sharedOf(limit int64) int64 { return max(limit/sharedPart, leastShared) }

// Follow has the budget ask for its limit whenever a claim grows. What has been granted stays so.
func (b *Budget) Follow(limit func() int64) {
	if b != nil {
		b.source.Store(&limit)
	}
}

// alone brings the limit up to date, and returns the most that one claim may have.
func (b *Budget) alone() int64 {
	limit := b.limit.Load()
	if source := b.source.Load(); source != nil {
		if now := (*source)(); now != limit && now != math.MaxInt64 { // that is no reading at all
			b.mu.Lock()
			defer b.mu.Unlock()
			limit, b.shared = now, sharedOf(now)
			b.limit.Store(now)
			b.serve()
		}
	}
	return max(limit-sharedOf(limit), leastAlone)
}

// Held returns the bytes of all claims.
func (b *Budget) Held() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	held := b.taken + b.owed
	for _, c := range []*Claim{b.sql.holder, b.sql.borrower, b.intake.holder} {
		if c != nil {
			held += c.bytes
		}
	}
	return held
}

// fits reports whether the shared part has room for a claim to be of a size.
func (b *Budget) fits(c *Claim, bytes int64) bool {
	more := bytes
	if !c.hasFloor() {
		more -= c.bytes
	}
	free := b.shared - b.taken - more
	if bytes > small {
		free -= b.shared / 4
	}
	return b.members[c.owner]+more <= memberShare*free && b.strands[c.owner.Strand]+more <= strandShare*free
}

// awaitsReplies reports whether a large result must wait until some of its strand's replies have been taken.
// Modest ones have room of their own, since a single long download may be all that is owed.
func (b *Budget) awaitsReplies(c *Claim) bool {
	if !c.makesReply || b.owed <= b.shared || b.debts[c.owner.Strand] == 0 || b.isOneOthersDebt(c) {
		return false
	}
	return !b.isModest(c.wanted) || b.owedModestly+c.wanted > b.shared/2 || !b.fits(c, c.wanted)
}

// isOneOthersDebt reports whether replies take too much only because of one other member's, and leave room for a claim's.
func (b *Budget) isOneOthersDebt(c *Claim) bool {
	var most int64
	for owner, debt := range b.debtors {
		if owner != c.owner {
			most = max(most, debt)
		}
	}
	return b.owed-most <= b.shared && b.owed+c.wanted <= b.unshared()
}

func (b *Budget) unshared() int64 { return b.limit.Load() - b.shared }

// mayLend reports whether a claim could have what it wants beside the floor's holder, and leave that room to double.
func (b *Budget) mayLend(c *Claim) bool {
	f := &b.sql
	return c.floor() == f && f.holder != nil && (f.borrower == nil || f.borrower == c) &&
		time.Since(f.since) >= lendAfter && 2*f.holder.bytes+c.wanted <= b.unshared()
}

// hasLent reports whether a floor's borrower has memory that its holder wants.
func (b *Budget) hasLent(f *floor) bool {
	return f.borrower != nil && f.holder.wanted+f.borrower.bytes > b.unshared()
}

// recalled returns the borrower, if the holder is waiting for that to end.
func (b *Budget) recalled() *Claim {
	if b.hasLent(&b.sql) && slices.Contains(b.waiting, b.sql.holder) {
		return b.sql.borrower
	}
	return nil
}

func (b *Budget) isModest(bytes int64) bool { return bytes <= b.shared/modestPart }

// set changes a claim's size, and whether it has the floor.
func (b *Budget) set(c *Claim, bytes int64, onFloor bool) {
	b.count(c, -c.bytes)
	switch f := c.floor(); {
	case onFloor == c.hasFloor():
	case onFloor && f.holder == nil:
		f.holder, f.since = c, time.Now()
	case onFloor:
		f.borrower = c
	case f.holder == c:
		f.holder, f.borrower, f.since = f.borrower, nil, time.Now()
	default:
		f.borrower = nil
	}
	c.bytes, c.modest = bytes, b.isModest(bytes)
	b.count(c, bytes)
}

func (b *Budget) count(c *Claim, bytes int64) {
	switch {
	case bytes == 0, c.hasFloor():
	case c.isDebt:
		if b.owed += bytes; c.modest {
			b.owedModestly += bytes
		}
		b.debts.add(c.owner.Strand, bytes)
		b.debtors.add(c.owner, bytes)
	default:
		b.taken += bytes
		b.strands.add(c.owner.Strand, bytes)
		b.members.add(c.owner, bytes)
	}
}

// grant gives a claim what it wants if that fits, or it can have the floor. It may borrow only if it is next for that.
func (b *Budget) grant(c *Claim, isNext bool) bool {
	switch f := c.floor(); {
	case c.wanted <= c.bytes:
	case f.holder == c && !b.hasLent(f), f.borrower == c && b.mayLend(c):
		b.set(c, c.wanted, true)
	case c.hasFloor(), b.awaitsReplies(c):
		return false
	case b.fits(c, c.wanted):
		b.set(c, c.wanted, false)
	case f.holder == nil, isNext && b.mayLend(c):
		f.strands.add(c.owner.Strand, 1)
		f.members.add(c.owner, 1)
		b.set(c, c.wanted, true)
	default:
		return false
	}
	return true
}

// serve follows whatever has freed memory.
func (b *Budget) serve() {
	for _, f := range []*floor{&b.sql, &b.intake} {
		if len(b.waiting) == 0 {
			f.strands, f.members = nil, nil
		} else if next := b.nextFor(f); next != nil {
			b.grant(next, true)
		}
	}
	recalled := b.recalled() // which is refused, or the two would wait for each other
	b.waiting = slices.DeleteFunc(b.waiting, func(c *Claim) bool {
		done := c.released || c == recalled || b.grant(c, false)
		if done {
			close(c.served)
		}
		return done
	})
}

// nextFor returns who gets a free floor, or a loan. Strands take turns, and so do their members. Then the oldest goes first, as it has done most.
func (b *Budget) nextFor(f *floor) (next *Claim) {
	if f.holder != nil && (f.borrower != nil || time.Since(f.since) < lendAfter) {
		return nil
	}
	var best [3]int64
	for _, c := range b.waiting {
		if c.floor() != f || c.released || c.hasFloor() || b.fits(c, c.wanted) || b.awaitsReplies(c) {
			continue
		}
		rank := [3]int64{f.strands[c.owner.Strand], f.members[c.owner], int64(c.number)}
		if next == nil || slices.Compare(rank[:], best[:]) < 0 {
			next, best = c, rank
		}
	}
	return next
}

// victimFor returns the idle claim that is most in the way of one that waits, if any is: of the owner who leaves most
// memory idle, the one that has been so longest. A few open transactions are in nobody's way.
func (b *Budget) victimFor(c *Claim) (victim *Claim) {
	awaitsReplies := b.awaitsReplies(c)
	var unused tally[Owner]
	var candidates []*Claim
	var total int64
	for other, since := range b.idle {
		switch {
		case time.Since(since) < idleAfter, other.isDebt != awaitsReplies:
		case other == c.floor().holder, other == c.floor().borrower:
			return other
		case !other.hasFloor():
			candidates, total = append(candidates, other), total+other.bytes
			unused.add(other.owner, other.bytes)
		}
	}
	if total < b.shared/4 {
		return nil
	}
	return slices.MinFunc(candidates, func(x, y *Claim) int {
		return cmp.Or(cmp.Compare(unused[y.owner], unused[x.owner]), b.idle[x].Compare(b.idle[y]), cmp.Compare(x.number, y.number))
	})
}
