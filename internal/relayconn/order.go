package relayconn

import "slices"

const (
	// rememberedRuns is how many of a relay's earlier runs are known to be over.
	rememberedRuns = 16
	// rememberedPackets is by how many of the relay's own words one may be overtaken, and still be news.
	rememberedPackets = 16
)

// order tells a relay's new packets from old ones that are repeated. Sessions look after their own packets, but what
// the relay says itself, such as goodbye, must not be believed twice.
type order struct {
	run   uint64
	ended []uint64
	// highest is the counter of the run's newest packet.
	highest uint64
	// latest holds the highest counters of the packets in which the relay itself spoke, lowest first.
	latest [rememberedPackets]uint64
}

func (o *order) hasEnded(run uint64) bool { return run != o.run && slices.Contains(o.ended, run) }

// enter reports whether the run is a new one.
func (o *order) enter(run uint64) bool {
	if run == o.run {
		return false
	}
	if o.run != 0 {
		o.ended = append(o.ended[max(0, len(o.ended)+1-rememberedRuns):], o.run)
	}
	o.run, o.highest, o.latest = run, 0, [rememberedPackets]uint64{}
	return true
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
