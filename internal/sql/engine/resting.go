package engine

import (
	"container/list"
	"runtime"
	"slices"
	"time"
)

// Loading a schema and compiling a payment take about twenty times as long as the payment. So the connections that
// Writers have finished with are kept by schema, for as long as there is memory, or until nobody has needed them for a while.

const (
	// maxRestTime is long enough for a strand of a few members to pay again.
	maxRestTime = 5 * time.Minute
	// They may have one part in restingShare of the machine's memory, or of assumedMemory if that is not known.
	restingShare, assumedMemory = 8, 2 << 30
)

// maxResting bounds their number, since each reserves [MaxMemory] of address space. Many an arm64 has only 512 GiB of that.
func maxResting() int {
	if runtime.GOARCH == "amd64" {
		return 4096
	}
	return 2 + 510*is64Bit
}

// resting holds the connections that Writers have given back. The pool's lock guards it.
type resting struct {
	// Each is in both of these, and in both the oldest comes first.
	byAge    list.List
	bySchema map[schemaName][]*list.Element
	// bytes is the sum of their footprints.
	bytes, maxBytes int64
	shelf           shelf
}

// add returns the connections that c displaces.
func (r *resting) add(c *pooled) (displaced []*pooled) {
	c.footprint = c.module.footprint()
	for r.byAge.Len() > 0 && !r.hasRoom(c.footprint) {
		displaced = append(displaced, r.displaceOldest())
	}
	name := c.schema.name
	r.bySchema[name], r.bytes = append(r.bySchema[name], r.byAge.PushBack(c)), r.bytes+c.footprint
	return displaced
}

func (r *resting) hasRoom(bytes int64) bool {
	return r.bytes+bytes <= r.maxBytes && r.byAge.Len() < maxResting()
}

func (r *resting) remove(e *list.Element) *pooled {
	c := r.byAge.Remove(e).(*pooled)
	name := c.schema.name
	if others := slices.DeleteFunc(r.bySchema[name], func(other *list.Element) bool { return other == e }); len(others) > 0 {
		r.bySchema[name] = others
	} else {
		delete(r.bySchema, name)
	}
	r.bytes -= c.footprint
	return c
}

// take removes the last connection that was given back with a schema, which is the likeliest to be in the processor's caches.
func (r *resting) take(name schemaName) *pooled {
	if found := r.bySchema[name]; len(found) > 0 {
		return r.remove(found[len(found)-1])
	}
	return nil
}

// takeNewest is take for the connections that suit.
func (r *resting) takeNewest(suits func(*pooled) bool) *pooled {
	for e := r.byAge.Back(); e != nil; e = e.Prev() {
		if suits(e.Value.(*pooled)) {
			return r.remove(e)
		}
	}
	return nil
}

// takeOldest removes the connection that has rested longest, if that one suits.
func (r *resting) takeOldest(suits func(*pooled) bool) *pooled {
	if e := r.byAge.Front(); e != nil && suits(e.Value.(*pooled)) {
		return r.displaceOldest()
	}
	return nil
}

// displaceOldest removes a connection to make room for another schema.
func (r *resting) displaceOldest() *pooled {
	c := r.remove(r.byAge.Front())
	r.shelf.put(c.conn)
	return c
}
