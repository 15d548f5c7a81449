package localtxn

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
)

// chainLink is a finished transaction in a chain.
type chainLink struct {
	*place
	// changes are those of the chain up to here. They are replaced, never changed: an open place may be reading them.
	changes pages.Changes
}

// pagesForChain spares the chain, for which every device waits, from running the transaction again. It returns nil if it can't.
func (t *transaction) pagesForChain(write bool) *pages.Changes {
	if !t.place.lone || t.place.chain.rivals || t.place.closed.Load() || t.EndsOpen() {
		return nil
	}
	if !write {
		return new(pages.Changes)
	}
	if changes, ok := t.local.Conclude(); ok {
		return &changes
	}
	return nil
}

// link adds a transaction to its chain. If those that joined while it ran have changed what it saw, it tries to go
// before them. Failing that it is doomed: nothing builds on it, but only the leader can say that it conflicts.
func (m *Manager) link(c *chain, p *place) {
	l, overlapped := chainLink{place: p}, len(c.links) > p.saw
	if p.tx.Rival = c.rivals; c.rivals {
		c.links, c.bytes = append(c.links, l), c.bytes+len(p.tx.GetProgram())
		return
	}
	if p.written != nil && !overlapped {
		l.changes = merge(changesAfter(c.links), *p.written)
		c.links, c.bytes = append(c.links, l), c.bytes+len(p.tx.GetProgram())
		m.gate.Linked(false, false)
		return
	}
	links, fits := m.extend(c, c.links, l)
	for at := len(c.links) - 1; !fits && at >= p.saw; at-- {
		if links, fits = m.extend(c, slices.Clip(c.links[:at]), l); fits {
			links, fits = m.extend(c, links, c.links[at:]...)
			break
		}
	}
	if !fits {
		l.tx.Doomed = true
		links, _ = m.extend(c, c.links, l)
	}
	c.links, c.bytes = links, c.bytes+len(p.tx.GetProgram())
	m.gate.Linked(overlapped, !fits)
}

// extend rehearses more links on top of others, and reports false if one conflicts.
func (m *Manager) extend(c *chain, links []chainLink, more ...chainLink) ([]chainLink, bool) {
	env := c.base.Env
	m.reader.Freshen(&env)
	for _, l := range more {
		l.changes = changesAfter(links)
		if !l.tx.GetDoomed() {
			written, err := m.pool.Rehearse(context.Background(), c.after(links), env, l.tx.GetProgram(), engine.Budget{Elapsed: contention.PlaceTime})
			if errors.Is(err, failure.Conflict) {
				return nil, false
			}
			l.changes = merge(l.changes, written)
		}
		links = append(links, l)
	}
	return links, true
}

func merge(below, above pages.Changes) pages.Changes {
	if len(above.Pages) == 0 {
		return below
	}
	all := make(map[uint32]*pages.Page, len(below.Pages)+len(above.Pages))
	maps.Copy(all, below.Pages)
	maps.Copy(all, above.Pages)
	return pages.Changes{Count: above.Count, Pages: all}
}

func changesAfter(links []chainLink) pages.Changes {
	if len(links) == 0 {
		return pages.Changes{}
	}
	return links[len(links)-1].changes
}

// after returns the chain's base with some links on top.
func (c *chain) after(links []chainLink) engine.Base {
	return overlaid(c.base.Base, changesAfter(links))
}

func overlaid(state engine.Base, changes pages.Changes) engine.Base {
	if len(changes.Pages) > 0 {
		state.Pages, state.Provisional = pages.Overlay{Base: state.Pages, Changes: changes}, true
	}
	return state
}
