package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/strands/strand"
)

// A guest is a strand that this node stores as a host, and its creator is the device that asked for that.
// These bytes start the keys of a host's records.
const (
	// creatorPrefix is followed by a guest's id, and holds its creator's.
	creatorPrefix = 'c'
	// barPrefix is followed by the id of a strand or a device that the operator has turned away, and holds a [barChange].
	barPrefix = 'b'
	// liftedPrefix takes its place once the bar is lifted. An earlier release reads any record under barPrefix as a bar.
	liftedPrefix = 'u'
	// evictingPrefix is followed by the id of a guest whose eviction has begun. It is barred when it is deleted.
	evictingPrefix = 'v'
	// addressKey holds what makes the present host address differ from earlier ones. Followed by a 1, it holds the folder's own salt.
	// Followed by a 2 and a salt, it says that the folder has had that one.
	addressKey = 'a'
)

func hostKey(prefix byte, id []byte) []byte { return append([]byte{prefix}, id...) }

func isHostKey(key []byte) bool {
	return key[0] == creatorPrefix || key[0] == barPrefix || key[0] == liftedPrefix || key[0] == addressKey
}

// record durably sets one of a host's records, or deletes it given nil.
func (n *Node) record(key, value []byte) error {
	batch := n.device.Disk.NewBatch()
	if value == nil {
		batch.Delete(key)
	} else {
		batch.Set(key, value)
	}
	return batch.Commit(true)
}

// keepTrying repeats a write that the disk has refused, in the background, until it is taken or the node closes.
func (n *Node) keepTrying(write func() error) {
	n.spawn(func() {
		for task.Sleep(n.ctx, time.Second) && write() != nil {
		}
	})
}

// loadGuests runs once the strands are known.
func (h *Host) loadGuests() error {
	return h.device.Disk.Scan([]byte{creatorPrefix}, []byte{creatorPrefix + 1}, func(key, value []byte) bool {
		id, _ := ids.StrandFrom(key[1:])
		if creator, ok := ids.DeviceFrom(value); ok && h.slotOf(id) != nil {
			h.device.Quota.Credit(id, creator)
		}
		return true
	})
}

// Creator returns who brought a guest, or the zero device if that was not recorded.
func (h *Host) Creator(s *strand.Strand) ids.Device { return h.recordedCreator(s.ID()) }

func (h *Host) recordedCreator(id ids.Strand) ids.Device {
	value, _ := h.device.Disk.Get(hostKey(creatorPrefix, id[:])) // unreadable counts as not recorded, which deletes nothing
	creator, _ := ids.DeviceFrom(value)
	return creator
}

// MayHaveBrought reports whether a strand has no recorded creator, as after a restore, and its roster doesn't rule the device out.
// That is no ground for deleting it: a roster names only the member who added the host, and any of its devices may have.
func (h *Host) MayHaveBrought(device ids.Device, s *strand.Strand) bool {
	if !h.Creator(s).IsZero() {
		return false
	}
	r, err := s.Roster()
	if err != nil {
		return h.config.Host != nil // its copy has yet to come
	}
	self := r.Devices.Get(h.device.Self)
	return self.Host && r.Pool == nil && self.AddedBy == r.Devices.Get(device).Member
}

// IsGuest tells the strands that this node stores for others from those of its own member.
func (h *Host) IsGuest(s *strand.Strand) bool {
	return s.Hosted() || !h.Creator(s).IsZero()
}

// HostUsage returns a host's limits and how much of them is taken. Both are zero unless the node is a host.
func (h *Host) HostUsage() (quota.Limits, quota.Usage) {
	if h.device.Quota == nil {
		return quota.Limits{}, quota.Usage{}
	}
	return h.device.Quota.Limits, h.device.Quota.Usage()
}

func (n *Node) registerGauges(r prometheus.Registerer) {
	gauge := func(name, help string, value func() int64) {
		promauto.With(r).NewGaugeFunc(prometheus.GaugeOpts{Name: "strandline_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("leaderless_strands", "Strands in which this device votes, and which had no leader when one was last looked for.", func() (count int64) {
		for _, slot := range n.openSlots() { // no dormant strand is
			if s := slot.live(); s != nil && s.Leaderless() {
				count++
			}
		}
		return count
	})
	gauge("waiting_strands", "Strands in which this device can't vote until it has proof that its disk is not an old one.", func() int64 {
		return int64(len(n.waitingStrands(func(*slot) bool { return true })))
	})
	gauge("unspent_seals", "Relays that may still hold a seal which a person's word has bypassed.", func() int64 { return int64(len(n.ExposedSeal())) })
	if r != nil {
		r.MustRegister(healthCollector{n}, budgetCollector{n.device.Network.Loop()})
	}
	q := n.device.Quota
	if q == nil {
		return
	}
	promauto.With(r).NewCounterFunc(prometheus.CounterOpts{Name: "strandline_pool_moves_total", Help: "Guests whose hosts this one has changed, for its pool."},
		func() float64 { return float64(n.host.tender.Moves()) })
	gauge("host_backup_timestamp_seconds", "When all of this host's guests were last backed up, or 0.", n.host.lastBackup)
	gauge("host_strands", "Strands that this host stores.", func() int64 { return int64(q.Usage().Strands) })
	gauge("host_strands_limit", "The most strands that this host accepts.", func() int64 { return int64(q.Strands) })
	gauge("host_bytes", "The sizes of this host's strands together.", func() int64 { return q.Usage().Bytes })
	gauge("host_bytes_limit", "The most bytes that this host stores, or 0 for any number.", func() int64 { return q.Bytes })
	gauge("host_largest_creator_strands", "The most strands that one device has brought.", func() int64 { return int64(q.Usage().MostStrands) })
	gauge("host_largest_creator_bytes", "The most bytes that one device has brought.", func() int64 { return q.Usage().MostBytes })
	gauge("host_outgrown_strands", "Strands whose commits this host no longer takes, for want of room.", func() int64 { return int64(q.Usage().Outgrown) })
}
