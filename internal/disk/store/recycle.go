package store

import (
	"slices"

	"github.com/strandline/strandline/internal/disk/pages"
)

// A page that a commit has superseded is used again once nobody can be reading it. Heads are numbered in order, and
// a page belongs to those from its birth until its death. Whoever holds a snapshot may be reading the pages of that
// head, and if it is the leader also those of later ones, which it has made. So a page waits until no snapshot from
// before its death is held.
//
// Some snapshots are held for minutes, and seldom read. Such a reference is parked. It keeps its own snapshot's
// pages, and holds up no others. Whatever is in any doubt is left to the collector.

// maxSuperseded bounds the pages that wait. A large write gains nothing from recycling.
const maxSuperseded = 512

type supersededPage struct {
	page       *pages.Page
	born, died uint64
}

// Park says that one reference reads nothing. Its holder must [Snapshot.Retain] another for that. It is released by [Snapshot.ReleaseParked].
func (s *Snapshot) Park() {
	s.owner.mu.Lock()
	defer s.owner.mu.Unlock()
	s.parked++
	s.owner.noteUse()
}

// ReleaseParked drops a reference that was parked.
func (s *Snapshot) ReleaseParked() {
	s.owner.mu.Lock()
	defer s.owner.mu.Unlock()
	s.parked--
	s.release()
}

// supersede notes that the next head has another page in place of one. The caller holds p.mu, as for recycle.
func (p *Pages) supersede(old *recentNode) {
	if old != nil && len(p.superseded) < maxSuperseded {
		p.superseded = append(p.superseded, supersededPage{old.page, old.born, p.head.number + 1})
	}
}

// isRead reports whether a holder may be reading its pages, or those of later heads.
func (s *Snapshot) isRead() bool { return s.refs > s.parked }

func (p *Pages) recycle() {
	oldestRead := p.head.number
	if i := slices.IndexFunc(p.old, (*Snapshot).isRead); i >= 0 {
		oldestRead = p.old[i].number
	}
	done := 0
	for ; done < len(p.superseded) && p.superseded[done].died <= oldestRead; done++ {
		dead := p.superseded[done]
		has := func(s *Snapshot) bool { return dead.born <= s.number && s.number < dead.died }
		// The holder of an expired snapshot may be copying a page that it was lent just before.
		if p.expired == 0 && !slices.ContainsFunc(p.old, has) {
			pages.Recycle(dead.page)
		}
	}
	p.superseded = slices.Delete(p.superseded, 0, done)
}
