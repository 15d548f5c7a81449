package voting

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/roster"
)

// hasOutline reports whether a digest is that of the outline which a member would now be sent.
// One that isn't told so fetches the outline when its own is old, and waits its turn for that.
func (s *Seat) hasOutline(member ids.Device, digest []byte) bool {
	r := s.Replica.State().Roster
	if len(digest) == 0 || r == nil || !s.walks.allow(time.Now(), len(r.Devices)) {
		return false
	}
	outline, err := r.Outline(member, false)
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
