package ledger

import (
	"time"

	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// sampledPages bounds what the rise to level 4 reads, however many keys there are.
const sampledPages = 256

// Inherited returns the forgetting that stands for whatever keys the levels below 4 have dropped by themselves, or nil if they can't have.
// If it needs a position of its own, that is next.
//
// The keys stay as they are stored. Those that have expired are spent from now on.
func Inherited(s programs.System, r *roster.Roster, now time.Time, next uint64) (roster.Forgettings, error) {
	life, isDefault := r.LeastKeyLifetime()
	if now.Sub(r.Founded()) < life {
		return nil, nil
	}
	// Level 3 kept each key for a second life. So it has dropped none that was live at any of its commits of the last 30 days,
	// and the horizon can lie at the first of those. Every device that has been in touch since then is spared a refusal.
	var recent []uint64
	var lastOld uint64
	hasKeys, err := keytable.Sample(s, sampledPages, func(e keytable.Entry) {
		row, unread := decodeRow(e.Outcome, e.Digest, e.Expiry)
		isOfLevel3 := e.Digest>>32 != 0
		switch {
		case unread != nil || row.Fate != Committed:
		case isDefault && isOfLevel3 && e.Expiry.After(now.Add(life/keytable.ExpirySteps)):
			recent = append(recent, e.Position)
		default:
			lastOld = max(lastOld, e.Position)
		}
	})
	if err == nil && !hasKeys { // a key was dropped only as another was stored
		hasKeys, err = new(oldRows).remain(s)
	}
	if !hasKeys || err != nil {
		return nil, err
	}
	horizon := roster.Forgetting{Position: next, SpentBy: now.Unix()}
	for _, position := range recent {
		if position > lastOld && position < horizon.Position { // one before that was dated by a fast clock
			horizon = roster.Forgetting{Position: position, SpentBy: now.Add(-life).Unix()}
		}
	}
	return roster.Forgettings{horizon}, nil
}
