package localtxn

import (
	"bytes"
	"container/list"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	// maxRecentBytes bounds the results that a node remembers, for all its strands. One may have a quarter of that.
	maxRecentBytes = 32 << 20
	// maxEarlier is how many results before its last a query remembers the pieces of. That spans the time between a device's rounds.
	maxEarlier = 8
	// recentOverhead is about what an entry takes, beyond its results.
	recentOverhead = 512
)

// liveKey is all that a live query's result depends on, apart from the data.
type liveKey struct {
	// statement is the SHA-256 of its encoding.
	statement [sha256.Size]byte
	caps      caps.Set
	// device is zero if the run didn't ask who ran it, so that the result is the same for all.
	device ids.Device
}

// liveResult is what a live query gave on one state. It is never changed.
type liveResult struct {
	*programs.Pieces
	epoch, index uint64
	inputs       []replica.Input
	// splices make it of the query's result before, which had the digest splicedOn. That is what most devices have.
	splices, splicedOn []byte
	// fleeting says that it can't be given again, as one that asked for the time can't.
	fleeting, usedClock bool
	took                time.Duration
}

// follow works out the splices, before the result is shared.
func (r *liveResult) follow(before *liveResult) {
	if bytes.Equal(r.Digest, before.Digest) {
		r.splices, r.splicedOn = before.splices, before.splicedOn
	} else if splices := r.Splices(before.Pieces); len(splices) < len(r.Whole) {
		r.splices, r.splicedOn = splices, before.Digest
	}
}

// version is what it takes to edit a result that a device has.
type version struct{ digest, names []byte }

type recentEntry struct {
	strand   ids.Strand
	key      liveKey
	last     *liveResult
	versions []version // the last is last's
	size     int
}

// recentResults spares a node from running a live query again, for another device or after a commit to other tables.
// The zero value is empty, and it is safe for concurrent use.
type recentResults struct {
	mu    sync.Mutex
	of    map[ids.Strand]map[liveKey]*list.Element
	byUse list.List // of *recentEntry, the least lately used first
	bytes int
}

// find returns a query's last results for a device, and the names of the pieces in the one with a digest, if it knows them.
// It consults nothing that only another device may see.
func (c *recentResults) find(strand ids.Strand, key liveKey, digest []byte) (last []*liveResult, names []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key.device = range [...]ids.Device{{}, key.device} {
		found := c.of[strand][key]
		if found == nil {
			continue
		}
		c.byUse.MoveToBack(found)
		e := found.Value.(*recentEntry)
		last = append(last, e.last)
		if i := slices.IndexFunc(e.versions, func(v version) bool { return bytes.Equal(v.digest, digest) }); i >= 0 {
			names = e.versions[i].names
		}
	}
	return last, names
}

func (c *recentResults) add(strand ids.Strand, key liveKey, result *liveResult) {
	e := &recentEntry{strand: strand, key: key, last: result}
	if result.fleeting || result.Size() > maxRecentBytes/4 {
		e.last = &liveResult{Pieces: new(programs.Pieces), fleeting: true}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.of[strand][key]; old != nil {
		e.versions = slices.DeleteFunc(c.remove(old).versions, func(v version) bool { return bytes.Equal(v.digest, result.Digest) })
		e.versions = slices.Delete(e.versions, 0, max(len(e.versions)-maxEarlier, 0))
	}
	e.versions = append(e.versions, version{result.Digest, result.Names})
	e.size = recentOverhead + e.last.Size() + cap(e.last.splices)
	for _, v := range e.versions {
		e.size += cap(v.digest) + cap(v.names)
	}
	if c.of == nil {
		c.of = map[ids.Strand]map[liveKey]*list.Element{}
	}
	if c.of[strand] == nil {
		c.of[strand] = map[liveKey]*list.Element{}
	}
	c.of[strand][key] = c.byUse.PushBack(e)
	for c.bytes += e.size; c.bytes > maxRecentBytes; {
		c.remove(c.byUse.Front())
	}
}

func (c *recentResults) remove(listed *list.Element) *recentEntry {
	e := c.byUse.Remove(listed).(*recentEntry)
	if delete(c.of[e.strand], e.key); len(c.of[e.strand]) == 0 {
		delete(c.of, e.strand)
	}
	c.bytes -= e.size
	return e
}

// forget drops a strand's results.
func (c *recentResults) forget(strand ids.Strand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, listed := range c.of[strand] {
		c.remove(listed)
	}
}
