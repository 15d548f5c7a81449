package node

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/quota"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/strand"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/txn"
)

// A guest is a strand that this node stores as a host, and its creator is the device that asked for that.
// These bytes start the keys of a host's records.
const (
	// creatorPrefix is followed by a guest's id, and holds its creator's.
	creatorPrefix = 'c'
	// barPrefix is followed by the id of a strand or a device that the operator has turned away.
	barPrefix = 'b'
	// addressKey holds what makes the present host address differ from earlier ones.
	addressKey = 'a'
)

var errBarred = failure.New(failure.Forbidden, "the host's operator has turned this strand or this device away")

func hostKey(prefix byte, id []byte) []byte { return append([]byte{prefix}, id...) }

func isHostKey(key []byte) bool {
	return key[0] == creatorPrefix || key[0] == barPrefix || key[0] == addressKey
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

// loadGuests runs once the strands are known.
func (n *Node) loadGuests() error {
	salt, err := n.device.Disk.Get([]byte{addressKey})
	n.addressSalt.Store(&salt)
	return errors.Join(err, n.device.Disk.Scan([]byte{creatorPrefix}, []byte{creatorPrefix + 1}, func(key, value []byte) bool {
		id, _ := ids.StrandFrom(key[1:])
		if creator, ok := ids.DeviceFrom(value); ok && n.slotOf(id) != nil {
			n.device.Quota.Credit(id, creator)
		}
		return true
	}))
}

// Creator returns who brought a guest, or the zero device if that was not recorded.
func (n *Node) Creator(s *strand.Strand) ids.Device { return n.recordedCreator(s.ID()) }

func (n *Node) recordedCreator(id ids.Strand) ids.Device {
	value, _ := n.device.Disk.Get(hostKey(creatorPrefix, id[:])) // unreadable counts as not recorded, which deletes nothing
	creator, _ := ids.DeviceFrom(value)
	return creator
}

// MayHaveBrought reports whether a strand has no recorded creator, as after a restore, and its roster doesn't rule the device out.
// That is no ground for deleting it: a roster names only the member who added the host, and any of its devices may have.
func (n *Node) MayHaveBrought(device ids.Device, s *strand.Strand) bool {
	if !n.Creator(s).IsZero() {
		return false
	}
	r, err := s.Roster()
	if err != nil {
		return n.config.Host != nil // its copy has yet to come
	}
	self := r.Devices[n.device.Self]
	return self.Host && self.AddedBy == r.Devices[device].Member
}

// IsGuest tells the strands that this node stores for others from those of its own member.
func (n *Node) IsGuest(s *strand.Strand) bool {
	if r, err := s.Roster(); err == nil && r.Devices[n.device.Self].Host {
		return true
	}
	return !n.Creator(s).IsZero()
}

func (n *Node) checkBars(id ids.Strand, creator ids.Device) error {
	for _, barred := range [][]byte{id[:], creator[:]} {
		if value, err := n.device.Disk.Get(hostKey(barPrefix, barred)); err != nil {
			return err
		} else if value != nil {
			return errBarred
		}
	}
	return nil
}

// Bar turns a strand or a creator away from now on, given its id, or lets it come again.
func (n *Node) Bar(id []byte, barred bool) error {
	if !barred {
		return n.record(hostKey(barPrefix, id), nil)
	}
	return n.record(hostKey(barPrefix, id), []byte{1})
}

// Barred lists the ids of what has been turned away.
func (n *Node) Barred() (barred []string, err error) {
	err = n.device.Disk.Scan([]byte{barPrefix}, []byte{barPrefix + 1}, func(key, _ []byte) bool {
		barred = append(barred, ids.Encoding.EncodeToString(key[1:]))
		return true
	})
	return barred, err
}

// Evict deletes a guest and bars it. It reports whether the strand has been told, and so counts on this host no more.
// Without force it refuses if the strand may rely on this host, however often it is asked.
func (n *Node) Evict(ctx context.Context, s *strand.Strand, force bool) (told bool, err error) {
	if !n.IsGuest(s) {
		return false, failure.New(failure.Invalid, "%q is a strand of this device's own member, and no guest: leave it instead", s.Name())
	}
	if err := s.Preserve(nil); err != nil {
		return false, err
	}
	if err := n.checkErasable(s); err != nil { // before the farewell and the bar, which would stand
		return false, err
	}
	if errors.Is(n.device.Disk.Writable(), failure.DiskFull) {
		// Nothing can be recorded until the pages have gone, and after that it is too late to refuse.
		if ctx = context.WithoutCancel(ctx); !force {
			if err := s.Reliance(ctx); err != nil {
				return false, refuseEviction(s, err)
			}
		}
		if err := n.readyToErase(s); err != nil {
			return false, err
		}
		force = true
	}
	told = s.Removed() || farewell(ctx, s)
	if !told && !force {
		err = s.Reliance(ctx)
	}
	if !told && ctx.Err() != nil {
		return false, context.Cause(ctx) // the strand may have a majority, and count on this host for it
	}
	if err != nil {
		return false, refuseEviction(s, err)
	}
	id := s.ID()
	if err := n.Bar(id[:], true); err != nil {
		return false, err
	}
	return told, n.Forget(s)
}

// EvictUnopened deletes a guest that can't be opened, and bars it. Nothing can tell what the strand loses by that, so it takes force.
func (n *Node) EvictUnopened(u Unopened, force bool) error {
	if u.Creator.IsZero() { // it may be a strand of the device's own member
		return u.Err()
	}
	if !force {
		return failure.New(failure.Forbidden, "%v. Only a forced eviction deletes it now", u.Err())
	}
	if err := n.device.Disk.Writable(); err != nil {
		return err
	}
	if err := n.Bar(u.ID[:], true); err != nil {
		return err
	}
	return n.eraseUnopened(u.ID)
}

// refuseEviction has a code that no client retries.
func refuseEviction(s *strand.Strand, why error) error {
	return failure.New(failure.Forbidden, "%q was not deleted: %v. Its admin can add storage, bring the rest online, or run `hosts remove`. "+
		"Only a forced eviction deletes it now", s.Name(), why)
}

// farewell has the host leave, and reports whether it has. That takes a majority and other storage. The strand may need
// the host's vote to replace it, which takes many round trips. With no majority it fails sooner by itself.
func farewell(ctx context.Context, s *strand.Strand) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Pursuit)
	defer cancel()
	for _, op := range [][]byte{roster.Unseat(roster.Self), roster.Remove(roster.Self)} {
		if pursue(ctx, s, op) != nil {
			return s.Removed()
		}
	}
	return true
}

// pursue repeats a step of leaving, which is overloaded until other storage has a copy, and until the host's vote has gone.
// One that got no answer is pursued to its deadline, after which the leader drops it. It could otherwise arrive when
// the host has been added again.
func pursue(ctx context.Context, s *strand.Strand, op []byte) error {
	for onItsWay := false; ; {
		_, err := s.Submit(ctx, strand.Request{Op: op, Harmless: true})
		onItsWay = onItsWay || err == txn.ErrUnanswered //nolint:errorlint // any failure with its code would match
		again := errors.Is(err, failure.Overloaded) || onItsWay && errors.Is(err, failure.NoQuorum)
		if !again || !task.Sleep(ctx, timing.FirstRetry) {
			return err
		}
	}
}

// RenewHostAddress makes the present host address useless for bringing more strands.
func (n *Node) RenewHostAddress() error {
	salt := ids.NewStrand()
	if err := n.record([]byte{addressKey}, salt[:]); err != nil {
		return err
	}
	n.addressSalt.Store(new(salt[:]))
	return nil
}

// HostUsage returns a host's limits and how much of them is taken. Both are zero unless the node is a host.
func (n *Node) HostUsage() (quota.Limits, quota.Usage) {
	if n.device.Quota == nil {
		return quota.Limits{}, quota.Usage{}
	}
	return n.device.Quota.Limits, n.device.Quota.Usage()
}

func (n *Node) registerGauges(r prometheus.Registerer) {
	gauge := func(name, help string, value func() int64) {
		promauto.With(r).NewGaugeFunc(prometheus.GaugeOpts{Name: "strandline_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("leaderless_strands", "Strands in which this device votes, and which had no leader when one was last looked for.", func() (count int64) {
		for _, s := range n.Strands() {
			if s.Leaderless() {
				count++
			}
		}
		return count
	})
	q := n.device.Quota
	if q == nil {
		return
	}
	gauge("host_strands", "Strands that this host stores.", func() int64 { return int64(q.Usage().Strands) })
	gauge("host_strands_limit", "The most strands that this host accepts.", func() int64 { return int64(q.Strands) })
	gauge("host_bytes", "The sizes of this host's strands together.", func() int64 { return q.Usage().Bytes })
	gauge("host_bytes_limit", "The most bytes that this host stores, or 0 for any number.", func() int64 { return q.Bytes })
	gauge("host_largest_creator_strands", "The most strands that one device has brought.", func() int64 { return int64(q.Usage().MostStrands) })
	gauge("host_largest_creator_bytes", "The most bytes that one device has brought.", func() int64 { return q.Usage().MostBytes })
	gauge("host_outgrown_strands", "Strands whose commits this host no longer takes, for want of room.", func() int64 { return int64(q.Usage().Outgrown) })
}
