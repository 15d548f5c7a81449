package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// sampledPages bounds what the rise to level 4 reads, however many keys there are.
const sampledPages = 256

// longestLife is the most by which a key's expiry follows its use.
const longestLife = roster.DefaultKeyLifetime + roster.DefaultKeyLifetime/keytable.ExpirySteps

// Inherited returns the forgetting that stands for whatever keys the levels below 4 have dropped by themselves, or nil if they can't have.
// If it needs a position of its own, that is next.
//
// The keys stay as they are stored. Those that have expired are spent from now on.
func Inherited(s programs.System, r *roster.Roster, now time.Time, next uint64) (roster.Forgettings, error) {
	life, isDefault := r.LeastKeyLifetime()
	if now.Sub(r.Founded()) < life {
		return nil, nil
	}
	keys, err := survey(s)
	if err != nil {
		return nil, err
	}
	lastDrop := now // a key was dropped only as another was stored
	if keys.isWhole && !keys.lastExpiry.IsZero() {
		lastDrop = task.Earlier(now, keys.lastExpiry.Add(-life))
	}
	hasOldRows, err := new(oldRows).remain(s)
	if keys.lastExpiry.IsZero() && !hasOldRows || lastDrop.Sub(r.Founded()) < life || err != nil {
		return nil, err
	}
	horizon := roster.Forgetting{Position: next, SpentBy: lastDrop.Unix(), Inherited: true}
	if !isDefault {
		return roster.Forgettings{horizon}, nil
	}
	// Level 3 kept each key for a second life. Level 2 didn't, nor did any keep the first releases' rows, which all expired before any other key.
	droppedBy, firstExpiry := lastDrop.Add(-life), r.Founded().Add(life)
	if endOfLevel2 := keys.endOfLevel2(lastDrop); !endOfLevel2.Before(firstExpiry) {
		droppedBy = task.Later(droppedBy, endOfLevel2)
	}
	oldTable, err := s.Query(`SELECT 1 FROM sqlite_schema WHERE name = 'strand_private_keys'`)
	if len(oldTable) > 0 {
		droppedBy = task.Later(droppedBy, keys.firstExpiry)
	}
	if droppedBy.Before(firstExpiry) || err != nil {
		return nil, err
	}
	// The further back the horizon lies, the more devices have been in touch since, and are spared a refusal.
	for _, e := range slices.Backward(keys.commits) {
		if !isOfLevel3(e) || !e.Expiry.After(droppedBy.Add(longestLife)) {
			break // if an earlier one seems later, a fast clock has dated it
		}
		horizon.Position, horizon.SpentBy = e.Position, droppedBy.Unix()
	}
	return roster.Forgettings{horizon}, nil
}

func isOfLevel3(e keytable.Entry) bool { return e.Digest>>32 != 0 }

// sample is what some pages of keys show.
type sample struct {
	isWhole bool
	// commits are in order, and have no outcomes.
	commits []keytable.Entry
	// These are zero if there is no key.
	firstExpiry, lastExpiry time.Time
}

func survey(s programs.System) (keys sample, err error) {
	keys.isWhole, err = keytable.Sample(s, sampledPages, func(e keytable.Entry) {
		keys.firstExpiry, keys.lastExpiry = task.Earlier(cmp.Or(keys.firstExpiry, e.Expiry), e.Expiry), task.Later(keys.lastExpiry, e.Expiry)
		if row, unread := decodeRow(e.Outcome, e.Digest, e.Expiry); unread == nil && row.Fate == Committed {
			e.Outcome = nil
			keys.commits = append(keys.commits, e)
		}
	})
	slices.SortFunc(keys.commits, func(a, b keytable.Entry) int { return cmp.Compare(a.Position, b.Position) })
	return keys, err
}

// endOfLevel2 returns the latest time at which a lower level than 3 can have stored a key, if they all had the default life.
func (keys sample) endOfLevel2(lastStored time.Time) time.Time {
	if i := slices.IndexFunc(keys.commits, isOfLevel3); i >= 0 {
		return task.Earlier(lastStored, keys.commits[i].Expiry.Add(-roster.DefaultKeyLifetime))
	}
	return lastStored
}
