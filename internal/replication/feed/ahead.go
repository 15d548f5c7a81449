package feed

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
)

// Ahead returns the entries that a leader has yet to apply, up to an index, or none if they would take too many bytes.
// They may never commit, so they must travel sealed: see package early.
func Ahead(r *replica.Replica, index uint64, maxBytes int) []*wire.Entry {
	entries, err := readEntries(r, min(r.State().Index, index-1), index, uint64(maxBytes))
	if err != nil || len(entries) == 0 || entries[len(entries)-1].GetIndex() != index || len(entries[0].GetData()) > maxBytes {
		return nil
	}
	return entries
}

// MayGetAhead reports whether the feed would bring a device those entries, given that none of them changes the roster.
func MayGetAhead(r *replica.Replica, d ids.Device, paths Paths) bool {
	state := r.State()
	return state.Index >= state.LogFrom(d) && state.Roster.MayGetPages(d, paths.Level) == nil && !state.Roster.Devices.Get(d).Storage
}
