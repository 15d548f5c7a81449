package roster

import (
	"time"

	"github.com/strandline/strandline/internal/engine"
)

// Standstill times the invitations that were made while the strand's time stood still ahead of the voters' clocks.
// Once those have caught up, nothing shows how long that took, so an expiry that only they could see must be written down.
// The zero value has seen no standstill.
type Standstill struct {
	// now is where the strand's time last stood, clocks what the voters' clocks said then, and seen when that was.
	now, clocks, seen time.Time
}

// Lapsed takes the strand's time and the voters' latest, and returns the invitations to pass to [Roster.Lapse].
func (s *Standstill) Lapsed(r *Roster, now, latest time.Time) (lapsed []string) {
	still := latest.Before(now)
	if still {
		*s = Standstill{now: now, clocks: latest, seen: time.Now()}
	} else if s.seen.IsZero() {
		return nil
	}
	// The monotonic clock counts the time that passes, and not the jump by which a slow clock is put right.
	clocks, waiting := s.clocks.Add(time.Since(s.seen)), false
	for _, v := range r.Invitations {
		switch {
		case v.issuedAt != s.now.Unix() || v.lapsed() || !v.byClocks.Before(v.Expires):
		case clocks.Before(v.byClocks):
			waiting = true
		default:
			lapsed = append(lapsed, v.ID)
		}
	}
	if !still && !waiting {
		*s = Standstill{}
	}
	return lapsed
}

// Lapse expires invitations for good. It takes no position, so it changes nothing that SQL can see.
func (r *Roster) Lapse(s engine.System, invitations []string) (o Outcome, err error) {
	for _, id := range invitations {
		if err := s.Exec(`UPDATE strand_private_invitations SET by_clocks = 0 WHERE id = ?`, id); err != nil {
			return o, err
		}
	}
	o.Touched, o.OnlyAdds = invitations, true
	o.Roster, err = r.Refresh(s, invitations)
	return o, err
}

func (v Invitation) lapsed() bool { return v.byClocks.Unix() == 0 }
