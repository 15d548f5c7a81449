package sequencer

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
)

// footprints are those of the latest recorded commits, oldest first.
type footprints struct {
	list  []footprint
	bytes int
	// forgotten is the position of the last that was dropped.
	forgotten uint64
}

type footprint struct {
	position uint64
	at       time.Time
	encoded  []byte
}

func (f footprint) size() int { return len(f.encoded) + 64 }

// They are to cover the time in which an undo is sent and tried.
const maxFootprintBytes, footprintLife = 4 << 20, 2 * MaxSchemaTime

func (all *footprints) note(f footprint) {
	if len(f.encoded) > 0 {
		all.list, all.bytes = append(all.list, f), all.bytes+f.size()
	}
	for len(all.list) > 0 && (all.bytes > maxFootprintBytes || f.at.Sub(all.list[0].at) > footprintLife) {
		all.forgotten, all.bytes = all.list[0].position, all.bytes-all.list[0].size()
		all.list[0], all.list = footprint{}, all.list[1:]
	}
}

// mayMeet reports whether a commit after a position may have written any of some values.
func (all *footprints) mayMeet(after uint64, claim programs.Footprint) bool {
	return after < all.forgotten || slices.ContainsFunc(all.list, func(f footprint) bool {
		return f.position > after && programs.DecodeFootprint(f.encoded).Meeting(claim) != nil
	})
}
