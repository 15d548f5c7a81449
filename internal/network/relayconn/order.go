package relayconn

import (
	"slices"

	"github.com/strandline/strandline/internal/network/hop"
)

// rememberedPackets is by how many of the relay's own words one may be overtaken, and still be news.
const rememberedPackets = 16

// order tells a relay's new packets from old ones that are repeated. Sessions look after their own packets, but what
// the relay says itself, such as goodbye, must not be believed twice.
type order struct {
	run uint64
	// stamp is that of the latest ping that the relay has answered.
	stamp uint64
	// highest is the counter of the run's newest packet.
	highest uint64
	// latest holds the highest counters of the packets in which the relay itself spoke, lowest first.
	latest [rememberedPackets]uint64
}

// isLaterRun reports whether a packet of another run shows that the relay has restarted. Runs have random names, so
// only the answer to a later ping than the present run has answered can show that.
func (o *order) isLaterRun(frames []byte) bool {
	for f := range hop.Frames(frames) {
		if f.Type != hop.TypeStatus {
			continue
		}
		if status, ok := hop.ParseStatus(f.Body); ok && status.Stamp > o.stamp {
			return true
		}
	}
	return o.run == 0
}

// advance reports whether a counter is recent, and has not come before.
func (o *order) advance(counter uint64) bool {
	i, repeated := slices.BinarySearch(o.latest[:], counter)
	if repeated || i == 0 {
		return false
	}
	copy(o.latest[:], o.latest[1:i])
	o.latest[i-1] = counter
	return true
}
