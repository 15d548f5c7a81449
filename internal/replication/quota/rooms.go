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

// Rooms holds the size, in pages, to which each voter has said that one strand may grow on it.
// The zero value is ready, and it is safe for concurrent use.
type Rooms struct {
	mu       sync.Mutex
	reports  map[ids.Device]report
	reported task.Signal
}

type report struct {
	pages uint32
	// at is when it last answered a question about that.
	at time.Time
	// silent says that the voter has since failed to answer in time.
	silent bool
}

// Note records what a voter has just said. What is no answer may have left it before it heard the question.
func (r *Rooms) Note(voter ids.Device, pages uint32, answers bool) {
	r.mu.Lock()
	if r.reports == nil {
		r.reports = map[ids.Device]report{}
	}
	said := report{pages: pages, at: r.reports[voter].at}
	if answers {
		said.at = time.Now()
	}
	r.reports[voter] = said
	r.mu.Unlock()
	r.reported.Broadcast()
}

// Of returns a voter's room.
func (r *Rooms) Of(voter ids.Device) uint32 { return r.reportOf(voter).pages }

func (r *Rooms) reportOf(voter ids.Device) report {
	r.mu.Lock()
	defer r.mu.Unlock()
	if said, known := r.reports[voter]; known {
		return said
	}
	return report{pages: Unlimited}
}

// Limit returns the largest size for which a majority of the voters has room. One that is away or silent lends none,
// or the strand would outgrow a voter that it needs. With no majority left, nothing commits anyway, and all count.
func (r *Rooms) Limit(voters []ids.Device, away func(ids.Device) bool) uint32 {
	all, present := make([]uint32, 0, 8), make([]uint32, 0, 8)
	for _, voter := range voters {
		said := r.reportOf(voter)
		if all = append(all, said.pages); !said.silent && !away(voter) {
			present = append(present, said.pages)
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
func (r *Rooms) Await(ctx context.Context, voters []ids.Device, since time.Time, pages uint32) {
	unsettled := r.reported.Until(ctx, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		enough, short := 0, 0
		for _, voter := range voters {
			switch said := r.reports[voter]; {
			case said.at.Before(since):
			case said.pages >= pages:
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
		if said, known := r.reports[voter]; !known && r.reports != nil {
			r.reports[voter] = report{pages: Unlimited, silent: true}
		} else if known && said.at.Before(since) {
			said.silent = true
			r.reports[voter] = said
		}
	}
}
