package localtxn

import (
	"errors"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
)

// spilled is pages of a forecast in a temporary file, on top of earlier ones. It never changes, since readings share it
// with the forecasts that go on from it. Its methods take nil for none.
type spilled struct {
	file  *dbfile.Spill
	below *spilled
	users atomic.Int32
}

// spill empties changes into a file on top of below, whose use it takes over if it succeeds.
func (m *Manager) spill(below *spilled, changes pages.Changes) (*spilled, error) {
	space := dbfile.TempSpace{Dir: m.pool.TempDir(), Room: m.strand.Device.Disk.SpareForTemp}
	s := &spilled{file: space.NewSpill("the queued writes' pages", pages.Empty{}, 0), below: below}
	if err := s.file.Take(changes); err != nil {
		_ = s.file.Close() // a file that stays is deleted at the next start
		if errors.Is(err, failure.DiskFull) {
			err = failure.New(failure.DiskFull, "this device's disk has no room for what the queued writes change, so a read can't include them")
		}
		return nil, err
	}
	s.retain()
	return s, nil
}

func (s *spilled) retain() {
	if s != nil {
		s.users.Add(1)
	}
}

func (s *spilled) release() {
	for ; s != nil && s.users.Add(-1) == 0; s = s.below {
		_ = s.file.Close() // as above
	}
}

// on returns the pages on top of a snapshot's.
func (s *spilled) on(snapshot pages.Source) pages.Source {
	if s == nil {
		return snapshot
	}
	return spilledOn{s, snapshot}
}

type spilledOn struct {
	top      *spilled
	snapshot pages.Source
}

func (o spilledOn) Count() uint32 { return o.top.file.Count() }

func (o spilledOn) Read(n uint32, dst *pages.Page) error {
	for s := o.top; s != nil; s = s.below {
		if s.file.Has(n) {
			return s.file.Read(n, dst)
		}
	}
	return o.snapshot.Read(n, dst)
}
