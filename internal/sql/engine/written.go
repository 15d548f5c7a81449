package engine

import (
	"context"

	"github.com/strandline/strandline/internal/disk/pages"
)

// Conclude ends a transaction that has written, and returns what [Pool.Rehearse] would for its program on its own
// snapshot, without running that again. It reports false if only a rehearsal can tell. The caller must still Close it.
func (t *Tx) Conclude() (_ pages.Changes, ok bool) {
	if t.Err() != nil || t.wake(context.Background()) != nil {
		return pages.Changes{}, false
	}
	defer t.rest()
	c := t.conn
	if c.meter.patience = 0; c.spoiled || c.guard(context.Background(), c.commit) != nil {
		return pages.Changes{}, false
	}
	defer c.file.forgetWritten()
	return c.takeWritten(), true
}

// takeWritten returns the pages of a transaction that has committed on the connection. A change of schema gives none.
func (c *conn) takeWritten() (changes pages.Changes) {
	if !c.spoiled {
		changes = pages.Changes{Count: c.file.base.Count(), Pages: make(map[uint32]*pages.Page, len(c.file.written))}
		c.file.moveTo(&changes)
	}
	return changes
}
