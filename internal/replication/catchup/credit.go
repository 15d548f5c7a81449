package catchup

import (
	"cmp"
	"time"
)

const (
	// Credit is in pages. The most bounds the receiver's memory, and allows 100 MB/s at 150 ms.
	minCredit, firstCredit, maxCredit = 4, 32, 4096
	// askAhead is about how much work a receiver keeps waiting at its donor.
	askAhead = 400 * time.Millisecond
	// Credit is spent in about so many requests, so that replies come steadily.
	requestsInFlight = 8
)

// credit bounds the pages that have been asked of one donor and have not come. It is no congestion control: replies
// wait in the donor's bulk lane, which the network sends only as fast as live traffic allows. It only has to keep that
// lane from running dry, without asking for minutes of work that a stall or a new donor would waste.
type credit struct {
	size, inFlight int
	// fastest is the shortest round trip so far, and latest the last one.
	fastest, latest time.Duration
	// opening is the shortest round trip of a request for an offer, or 0.
	opening time.Duration
	// stall is the longest recent gap between replies, fading. The last came at repliedAt.
	stall     time.Duration
	repliedAt time.Time
}

// replied notes when a reply came. Replies keep their order, so a lost packet holds up all those behind it, and no
// request leaves meanwhile. The donor must have work for that long. A gap of over two round trips has another cause.
func (c *credit) replied(now time.Time) {
	if gap := now.Sub(c.repliedAt); !c.repliedAt.IsZero() {
		c.stall = max(c.stall-gap/16, min(gap, 2*min(c.opening, askAhead)))
	}
	c.repliedAt = now
}

// target is the round trip at which the donor has askAhead of work. A receiver that joins others has seen none without
// their queue, and would add its own on top. The pages may take a longer way than an offer, so that counts only in part.
func (c *credit) target() time.Duration {
	unqueued := min(c.fastest, cmp.Or(c.opening, c.fastest))
	return max(unqueued+max(askAhead, 2*c.stall), c.fastest+askAhead/2)
}

// chunk is the number of pages that one request should ask for.
func (c *credit) chunk() int { return min(maxGet, max(2, c.size/requestsInFlight)) }

func (c *credit) hasRoom() bool { return c.inFlight < c.size }

// answered moves the credit towards what would make a round trip meet the target, but in one
// it at most doubles, or loses a quarter. ahead is how much was in flight once the request had been sent.
func (c *credit) answered(pages, ahead int, roundTrip time.Duration) {
	c.latest, c.fastest = roundTrip, min(roundTrip, cmp.Or(c.fastest, roundTrip))
	wanted := float64(ahead) * float64(c.target()) / float64(roundTrip)
	if roundTrip <= c.target() {
		wanted = max(wanted, float64(c.size))
	}
	c.size = int(max(min(wanted, float64(c.size+pages), maxCredit), float64(c.size-(pages+3)/4), minCredit))
}
