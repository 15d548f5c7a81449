package quota

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/task"
)

// Unlimited is the room of a voter that has named no limit.
const Unlimited = math.MaxUint32

// Rooms holds the size, in pages, to which each voter has said that one strand may grow on it.
// The zero value is ready, and it is safe for concurrent use.
type Rooms struct {
	mu       sync.Mutex
	reports  map[ids.Device]report
	reported task.Signal
}

type report struct {
	pages uint32
	at    time.Time
}

// Note records what a voter has just said.
func (r *Rooms) Note(voter ids.Device, pages uint32) {
	r.mu.Lock()
	if r.reports == nil {
		r.reports = map[ids.Device]report{}
	}
	r.reports[voter] = report{pages, time.Now()}
	r.mu.Unlock()
	r.reported.Broadcast()
}

// Of returns a voter's room.
func (r *Rooms) Of(voter ids.Device) uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if said, known := r.reports[voter]; known {
		return said.pages
	}
	return Unlimited
}

// Limit returns the largest size for which a majority of the voters has room.
func (r *Rooms) Limit(voters []ids.Device) uint32 {
	rooms := make([]uint32, 0, 8)
	for _, voter := range voters {
		rooms = append(rooms, r.Of(voter))
	}
	if len(rooms) == 0 {
		return Unlimited
	}
	slices.Sort(rooms)
	return rooms[(len(rooms)-1)/2]
}

// Await waits for reports made since a time, until they settle whether a majority has room for a size or ctx ends.
func (r *Rooms) Await(ctx context.Context, voters []ids.Device, since time.Time, pages uint32) {
	_ = r.reported.Until(ctx, func() bool { // older reports stand for voters that stay silent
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
}
