package admin

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/invite"
)

// RemoveLost removes the device that made a recovery key, once this one has used the key. Repeating it does no harm,
// even if that device has turned up and been invited back.
func (s Strand) RemoveLost(ctx context.Context, l invite.Link) error {
	usedHere, err := s.finishReplacing(ctx, l.ID())
	if err == nil && !usedHere { // it was a member already, so it has sent no redemption. A personal key's still removes the lost device
		if err = s.Part().Admission().Redeem(ctx, l, "", s.Part().KeepsNoCopy()); err != nil {
			return fmt.Errorf("the lost device may not be removed yet: %w", err)
		}
		usedHere, err = s.finishReplacing(ctx, l.ID())
	}
	switch {
	case err != nil:
		return fmt.Errorf("the lost device may not be removed yet: %w; the node keeps trying", err)
	case !usedHere:
		return ErrKeyUnused
	}
	return nil
}

// ErrKeyUnused is the answer to a device that was a member already.
var ErrKeyUnused = failure.New(failure.Invalid, "this device is already a member of the strand; the recovery key is still unused, and has removed no device")

// finishReplacing is RemoveLost for the key with a link's id.
func (s Strand) finishReplacing(ctx context.Context, key string) (usedHere bool, err error) {
	r, err := s.Part().AskRoster(ctx, false)
	if err != nil {
		return false, err
	}
	self := s.Owner.Inner().Device()
	if personal, _ := r.FindKey(invite.PersonalID(s.Part().ID(), key)); personal != nil { // its redemption has removed the lost device
		usedHere = bytes.Equal(personal.GetUsedBy(), self[:])
	} else if !r.IsConfined(self) {
		if usedHere, err = s.removeLostAdmin(ctx, key); err != nil {
			return usedHere, err
		}
	}
	return usedHere, s.Part().Admission().Remember(func(m *wire.Membership) {
		if m.GetReplacing() == key {
			m.Replacing = ""
		}
	})
}

// removeLostAdmin goes by positions, since a clock may have been wrong at any of the dates.
func (s Strand) removeLostAdmin(ctx context.Context, key string) (usedHere bool, _ error) {
	unfinished := s.Part().Membership().GetReplacing() == key
	row, err := s.askRow(ctx, `SELECT coalesce(max(issuer_device) FILTER (WHERE id = ?), ''), count(*)
		FROM strand_invitations WHERE device = strand_device()`, key)
	if err != nil {
		return false, err
	}
	lost, admissions := programs.As[string](row[0]), programs.As[int64](row[1])
	// A device that has been admitted again since no longer knows the position at which it used the key.
	if lost == "" || !unfinished && admissions != 1 {
		return lost != "", nil
	}
	settled, err := s.isGoneOrBack(ctx, lost)
	if err == nil && !settled {
		_, err = s.Remove(ctx, lost, true)
	}
	return true, err
}

// KeepReplacing finishes each join with a recovery key that its caller has not, until ctx ends.
func (n Node) KeepReplacing(ctx context.Context) {
	for tries := 1; task.Sleep(ctx, task.Backoff(tries, time.Second, timing.BackgroundRetry)); tries++ {
		replaced, inner := n.Replaced(), n.Inner()
		strands, more := inner.Replacing()
		for _, s := range strands {
			if key := s.Membership().GetReplacing(); s.Admission().Joined() {
				_, _ = Strand{n.Hold(inner, s)}.finishReplacing(ctx, key) // the status warns until it has worked
			}
		}
		if len(strands) == 0 {
			select {
			case <-more:
			case <-replaced:
			case <-ctx.Done():
			}
			tries = 0
		}
	}
}

// isGoneOrBack reports whether another device has been removed, or has joined since this one did.
func (s Strand) isGoneOrBack(ctx context.Context, device string) (bool, error) {
	r, err := s.Part().AskRoster(ctx, true)
	if err != nil {
		return false, err
	}
	id, err := ids.ParseDevice(device)
	return r.Devices.Get(id).Removed || r.Devices.Get(id).Since > r.Devices.Get(s.Part().Node.Device()).Since, err
}
