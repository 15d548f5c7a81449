package quota

import "github.com/strandline/strandline/internal/basics/ids"

// ArchiveShare returns how many bytes a changelog may take, given those that it takes and those that its strand has left.
// It is half of the room that the strand would have without it, so that the strand can always still grow.
func ArchiveShare(archive, spare int64) int64 { return archive/2 + spare/2 }

// Squeezed is signalled when some changelog may have become [Quota.Overgrown].
func (q *Quota) Squeezed() <-chan struct{} { return q.squeezed }

// Overgrown returns the strands whose changelogs are well over their shares, because other strands have grown.
// The margin keeps each small growth from waking every idle strand.
func (q *Quota) Overgrown() (strands []ids.Strand) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for id, held := range q.shares {
		if held.archive > 0 && !held.dismissed && held.archive-held.archive/8 > ArchiveShare(held.archive, q.room(id)-held.bytes) {
			strands = append(strands, id)
		}
	}
	return strands
}
