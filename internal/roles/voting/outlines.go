package voting

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/roster"
)

// worthAnIndex is the size of roster from which a walk costs more than encoding an outline.
const worthAnIndex = 64

// hasOutline reports whether a digest is that of the outline which a member would now be sent.
// One that isn't told so fetches the outline when its own is old, and waits its turn for that.
func (s *Seat) hasOutline(member ids.Device, digest []byte) bool {
	r := s.Replica.State().Roster
	// An old device learns of the leap with its outline, and may have saved only the outline.
	if len(digest) == 0 || r == nil || r.Forgettings.NeedsLeap(s.Device.Network.Level(member)) {
		return false
	}
	index := s.outlines.Load()
	if !index.Fits(r) {
		if !s.walks.allow(time.Now(), r.Devices.Len()) {
			return false
		}
		if index = r.IndexOutlines(); r.Devices.Len() > worthAnIndex {
			s.outlines.Store(index)
		}
	} else if !s.walks.allow(time.Now(), index.Common()) {
		return false
	}
	outline, err := index.Outline(r, member)
	return err == nil && bytes.Equal(roster.OutlineDigest(outline), digest)
}

// walks rations the loop's walks of a strand's roster, which any probe can ask for, to about a twentieth of its time.
type walks struct{ paidUntil atomic.Pointer[time.Time] }

func (w *walks) allow(now time.Time, devices int) bool {
	const perDevice, burst = 2 * time.Microsecond, 100 * time.Millisecond
	from := now
	if until := w.paidUntil.Load(); until != nil && until.After(now) {
		from = *until
	}
	if from.Sub(now) > burst {
		return false
	}
	w.paidUntil.Store(new(from.Add(time.Duration(devices) * perDevice)))
	return true
}
