package localtxn

import (
	"context"

	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// While a device waits for a copy, its live queries show the voters' answers. The copy may be older than those, so it
// counts as unverified until it has reached a read index that was asked for after the last of them.

// AwaitsCopy reports whether the device has no copy to read yet, and may not have one soon.
func (r *Reader) AwaitsCopy() bool {
	m := r.Membership()
	return r.Joined() && m.GetSeat() == 0 && (r.Replica.State().Roster == nil || m.GetVerifiedDisk() == 0 && r.copier.Paused() != nil)
}

// RunAhead must precede the showing of such an answer.
func (r *Reader) RunAhead(ctx context.Context) error {
	r.ranAhead.Add(1)
	return r.Device.Records.Attend(ctx, kv.Guarded(r.Panicked, func(func() error) error {
		_, done, err := r.Bind(context.Background())
		if err != nil {
			return err
		}
		defer done()
		return r.Remember(func(m *wire.Membership) { m.VerifiedDisk = 0 }) // which also waits for one that is being saved
	}))
}

// BeginVerifying precedes the request for a read index. It returns the change that records the replica as verified by that.
func (r *Reader) BeginVerifying() func(*wire.Membership) {
	disk, ranAhead := r.Device.Witness.Disk(), r.ranAhead.Load()
	return func(m *wire.Membership) {
		if r.ranAhead.Load() == ranAhead {
			m.VerifiedDisk = disk
		}
	}
}
