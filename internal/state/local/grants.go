package local

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/replication/quota"
)

// A voter can't refuse what a leader has proposed within the room that it named. So before a large write the leader
// has it grant that room, which it then names to no other strand. A grant is a size to reach and not an amount,
// so the write uses it up by being applied, and the next one finds all the room that is really left.

const (
	// grantLasts is how long room is kept for a write that neither comes nor is withdrawn.
	grantLasts = timing.Call
	// maxGrants bounds one strand's. A further one replaces any.
	maxGrants = 64
)

// ledger holds what a device has granted to all its strands.
type ledger struct {
	// mu makes one step of finding room and granting it, and guards each strand's grants.
	mu sync.Mutex
	// disk is how many more bytes all the grants let the strands use.
	disk atomic.Int64
}

// grants are one strand's part of the ledger.
type grants struct {
	held map[quota.Want]*grant
	disk atomic.Int64
	any  atomic.Bool
}

type grant struct {
	lapse *time.Timer
	// unused counts the pages that have yet to come into use. It never rises, since a deletion may follow the write.
	unused uint32
}

// Grant keeps room for a write, if there is so much.
func (s *Strand) Grant(w quota.Want) {
	room := func(named uint32) uint64 { return uint64(quota.OrUnlimited(named)) }
	s.Device.ledger.mu.Lock()
	defer s.Device.ledger.mu.Unlock()
	size, holds := room(s.Room()), uint64(w.Used) <= room(s.DiskRoom())
	if (uint64(w.Pages) > size || !holds) && int64(w.Pages)*pages.Size <= s.Device.Quota.Room(s.ID) {
		s.Device.Quota.LacksDisk()
	}
	if uint64(w.Pages)+uint64(s.Device.Quota.Debt(s.ID)) > size+quota.AdminOverdraft || !holds {
		return
	}
	s.grants.drop(w)
	for other := range s.grants.held {
		if len(s.grants.held) >= maxGrants {
			s.grants.drop(other)
		}
	}
	if s.grants.held == nil {
		s.grants.held = map[quota.Want]*grant{}
	}
	s.grants.held[w] = &grant{lapse: time.AfterFunc(grantLasts, func() { s.WithdrawGrant(w) }), unused: w.Used}
	s.tallyGrants()
}

// WithdrawGrant gives back the room of a write that will not come.
func (s *Strand) WithdrawGrant(w quota.Want) {
	s.Device.ledger.mu.Lock()
	defer s.Device.ledger.mu.Unlock()
	s.grants.drop(w)
	s.tallyGrants()
}

// Granting reports whether room is being kept for a write.
func (s *Strand) Granting() bool { return s.grants.any.Load() }

// UseGrants follows each change of the replica.
func (s *Strand) UseGrants() {
	if s.Granting() {
		s.Device.ledger.mu.Lock()
		defer s.Device.ledger.mu.Unlock()
		s.tallyGrants()
	}
}

func (g *grants) drop(w quota.Want) {
	if held := g.held[w]; held != nil {
		held.lapse.Stop()
		delete(g.held, w)
	}
}

func (s *Strand) tallyGrants() {
	g, size, used := &s.grants, s.Replica.Pages().Count(), uint32(s.Replica.UsedBytes()/pages.Size)
	var largest, unused uint32
	for w, held := range g.held {
		if held.unused = min(held.unused, max(w.Used, used)-used); w.Pages <= size && held.unused == 0 {
			g.drop(w)
		} else {
			largest, unused = max(largest, w.Pages), max(unused, held.unused)
		}
	}
	g.any.Store(len(g.held) > 0)
	disk := int64(unused) * pages.Size
	s.Device.ledger.disk.Add(disk - g.disk.Swap(disk))
	s.Device.Quota.Grant(s.ID, int64(largest)*pages.Size)
}

// grantedToOthers returns how many bytes of disk the device's other strands have yet to use.
func (s *Strand) grantedToOthers() int64 {
	return max(s.Device.ledger.disk.Load()-s.grants.disk.Load(), 0)
}
