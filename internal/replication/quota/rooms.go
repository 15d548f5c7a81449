package quota

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
)

// Unlimited is the room of a voter that has named no limit.
const Unlimited = math.MaxUint32

// OrUnlimited reads a room as it is sent, where 0 stands for no limit.
func OrUnlimited(named uint32) uint32 { return cmp.Or(named, Unlimited) }

// AdminOverdraft is how many pages an admin may add past the voters' room, since a deletion may need a few before it
// frees any: for a trigger's rows, say, or a full-text index.
const AdminOverdraft = 1 << 20 / pages.Size

// Want is the size in pages to which a write would bring a strand, and how many of those would be in use.
// Either is 0 if the write adds nothing to it. Transient is the disk that it takes until it is saved, and is never granted.
type Want struct{ Pages, Used, Transient uint32 }

// Kind is one of the limits that a voter sets for a strand.
type Kind int

// The kinds.
const (
	Size      Kind = iota // the strand's size
	Used                  // the pages that it has in use
	Transient             // those that one write may change
	Memory                // those that the voter could hold for a write that it led
	Credit                // Unlimited, less the [Quota.Debt]
	Unasked               // the size that it may reach without asking for a grant
	kinds
)

// Named is a voter's limit of each kind, in pages.
type Named [kinds]uint32

// Rooms holds how far each voter has said that one strand may grow on it.
// The zero value is ready, and it is safe for concurrent use.
type Rooms struct {
	mu       sync.Mutex
	reports  []report // a strand has few voters, and every message of theirs comes here
	reported task.Signal
}

type report struct {
	voter ids.Device
	pages Named
	// at is when it last answered a question about that.
	at time.Time
	// silent says that the voter has since failed to answer in time.
	silent [kinds]bool
}

// Note records what a voter has just said. What is no answer may have left it before it heard the question.
func (r *Rooms) Note(voter ids.Device, pages Named, answers bool) {
	r.mu.Lock()
	said := r.reportOf(voter)
	said.pages, said.silent = pages, [kinds]bool{}
	if answers {
		said.at = time.Now()
	}
	r.mu.Unlock()
	r.reported.Broadcast()
}

// Of returns a voter's room.
func (r *Rooms) Of(kind Kind, voter ids.Device) uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reportOf(voter).pages[kind]
}

// reportOf is good until its next call. The caller holds r.mu.
func (r *Rooms) reportOf(voter ids.Device) *report {
	for i := range r.reports {
		if r.reports[i].voter == voter {
			return &r.reports[i]
		}
	}
	r.reports = append(r.reports, report{voter: voter, pages: Named{Unlimited, Unlimited, Unlimited, Unlimited, Unlimited, Unlimited}})
	return &r.reports[len(r.reports)-1]
}

// Limit returns the largest size for which a majority of the voters has room. One that is away or silent lends none,
// or the strand would outgrow a voter that it needs. With no majority left, nothing commits anyway, and all count.
func (r *Rooms) Limit(kind Kind, voters []ids.Device, away func(ids.Device) bool) uint32 {
	all, present := make([]uint32, 0, 8), make([]uint32, 0, 8)
	for _, voter := range voters {
		r.mu.Lock()
		said := *r.reportOf(voter)
		r.mu.Unlock()
		all = append(all, said.pages[kind])
		if !said.silent[kind] && !away(voter) {
			present = append(present, said.pages[kind])
		}
	}
	majority := len(voters)/2 + 1
	if len(present) < majority {
		present = all
	}
	if len(present) == 0 {
		return Unlimited
	}
	slices.Sort(present)
	return present[len(present)-majority]
}

// Await waits for answers given since a time, until they settle whether a majority has room for a size or ctx ends.
func (r *Rooms) Await(ctx context.Context, kind Kind, voters []ids.Device, since time.Time, pages uint32) {
	unsettled := r.reported.Until(ctx, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		enough, short := 0, 0
		for _, voter := range voters {
			switch said := r.reportOf(voter); {
			case said.at.Before(since):
			case said.pages[kind] >= pages:
				enough++
			default:
				short++
			}
		}
		return enough > len(voters)/2 || len(voters)-short <= len(voters)/2
	})
	if unsettled == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, voter := range voters {
		if said := r.reportOf(voter); said.at.Before(since) {
			said.silent[kind] = true
		}
	}
}
