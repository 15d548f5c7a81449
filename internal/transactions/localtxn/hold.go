package localtxn

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/transactions/txn"
)

const (
	// maxHolds leaves half of the calls that a node serves at once for other work. A device that is refused asks every second instead.
	maxHolds = 2048
	// maxHoldsPerMember is enough for all of a member's devices in one strand.
	maxHoldsPerMember = 64
	// MaxHoldsPerDevice is for all of a device's strands.
	MaxHoldsPerDevice = maxHolds / 4
	// restFactor keeps all of a node's looks for changes to about a quarter of a core, as far as [txn.LongestRest] allows.
	restFactor = 4
	// spreadEach is the time over which each hold of a crowd is spread.
	spreadEach = time.Millisecond
)

// holder names a hold. A device has one in a strand for its slow queries, and one for the rest.
type holder struct {
	caller
	slow bool
}

// memberOf is a member of one strand.
type memberOf struct {
	strand ids.Strand
	member string
}

// holds are the reads that a node is holding back. The zero value has none, and it is safe for concurrent use.
type holds struct {
	mu sync.Mutex
	// of ends each hold.
	of      map[holder]*context.CancelFunc
	members users[memberOf]
	devices users[ids.Device]
	// rested has the end of each rest that is under way. A rest outlasts its hold, so that no answer waits for one.
	rested map[holder]rest
}

// rest ends at own if its holder is hurried, and otherwise at shared.
type rest struct{ own, shared time.Time }

// enter lists a hold if there is room. It ends the holder's earlier one, which may be that of a run that was killed.
func (h *holds) enter(who holder, member string, end context.CancelFunc) (leave func(), ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	count := func(change int) (fits bool) {
		ofMember, ofDevice := h.members.count(memberOf{who.Strand, member}, change), h.devices.count(who.Device, change)
		return ofMember.asked <= maxHoldsPerMember && ofDevice.asked <= MaxHoldsPerDevice
	}
	if earlier, fits := h.of[who], count(1); earlier != nil {
		(*earlier)()
	} else if !fits || len(h.of) >= maxHolds {
		count(-1)
		return nil, false
	}
	if h.of == nil {
		h.of, h.rested = map[holder]*context.CancelFunc{}, map[holder]rest{}
	}
	h.of[who] = &end
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if count(-1); h.of[who] == &end {
			delete(h.of, who)
		}
	}, true
}

// beginRest follows a look that took so long. Each holder gets an equal share of the time, so a slow query delays only itself.
func (h *holds) beginRest(who holder, took time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, own := time.Now(), min(took*restFactor, txn.LongestRest)
	shared := min(own*time.Duration(len(h.rested)+1), txn.LongestRest)
	over := rest{now.Add(own), now.Add(shared)}
	h.rested[who] = over
	time.AfterFunc(shared, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.rested[who] == over {
			delete(h.rested, who)
		}
	})
}

// restLeft is how long a holder must wait before its next look, if it is hurried and if not.
func (h *holds) restLeft(who holder) (own, shared time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(time.Until(h.rested[who].own), 0), max(time.Until(h.rested[who].shared), 0)
}

// spread returns a random wait for a hold that has been woken together with others. Their replies would otherwise leave
// in one burst, and payments would wait behind that.
func (h *holds) spread() time.Duration {
	return rand.N(1 + min(time.Duration(h.crowd())*spreadEach, txn.LongestRest))
}

// crowd counts the holds beyond those that can all look at once.
func (h *holds) crowd() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(len(h.of)-maxLooking, 0)
}
