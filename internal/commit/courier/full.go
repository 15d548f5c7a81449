package courier

import (
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/trust/council"
)

// room counts the voters, those that have answered during the last search, and those of them that said they were full.
type room struct{ voters, answered, full int }

func (m *machine) room(now time.Time) room {
	r := room{voters: len(m.council.GetDevices())}
	for _, a := range m.answers {
		if now.Sub(a.at) >= timing.Search {
			continue
		}
		if r.answered++; a.GetFull() {
			r.full++
		}
	}
	return r
}

func (r room) failure(code failure.Code) error {
	return failure.New(code, "%d of %d storage members answered, and the disks or quotas of %d have no room for commits", r.answered, r.voters, r.full)
}

// NoRoom fails with disk_full if a majority has just answered, and there would be none without the voters that are full.
// A search for a quorum then fails, though bringing the others back would not help.
func (c *Courier) NoRoom() error {
	return look(c, func(m *machine) error {
		r, majority := m.room(time.Now()), council.Majority(m.council)
		if r.answered < majority || r.voters-r.full >= majority {
			return nil
		}
		return r.failure(failure.DiskFull)
	})
}
