package placement

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/trust/pool"
)

// lapses finds the guests that a working host can't open. That host can't even tell whether it still is one of theirs,
// so it only reports that there are some, and its fellows ask it where it votes.
type lapses struct {
	// looked is used only by look.
	looked time.Time
	// since holds when each such host was first missed in each guest.
	since atomic.Pointer[missed]
}

type missed map[ids.Strand]map[ids.Device]time.Time

func (l *lapses) in(guest ids.Strand) map[ids.Device]time.Time {
	if since := l.since.Load(); since != nil {
		return (*since)[guest]
	}
	return nil
}

// look asks nobody while all hosts can open their strands.
func (l *lapses) look(ctx context.Context, p poolclient.Pool, absences func(context.Context) map[ids.Strand][]ids.Device) {
	if !slices.ContainsFunc(p.Hosts, func(h pool.Host) bool { return h.HasUnopened && !h.Failed }) {
		l.since.Store(nil)
		return
	}
	if time.Since(l.looked) < p.ReplaceAfter/4 {
		return
	}
	found, since := absences(ctx), missed{}
	l.looked = time.Now()
	for guest, absent := range found {
		since[guest] = map[ids.Device]time.Time{}
		for _, d := range absent {
			if first, known := l.in(guest)[d]; known {
				since[guest][d] = first
			} else if h := p.Host(d); p.Well(h) && h.HasUnopened {
				since[guest][d] = l.looked
			}
		}
	}
	l.since.Store(&since)
}

// seenBy returns the pool as it is for one guest.
func (l *lapses) seenBy(guest ids.Strand, p poolclient.Pool) poolclient.Pool {
	for d, since := range l.in(guest) {
		if time.Since(since) >= p.ReplaceAfter {
			p.Table = p.WithDead(d)
		}
	}
	return p
}
