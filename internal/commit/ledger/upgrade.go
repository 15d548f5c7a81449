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
	// The further back the horizon lies, the more devices have been in touch since, and are spared a refusal.
	horizon := roster.Forgetting{Position: next, SpentBy: lastDrop.Unix(), Inherited: true}
	if last := keys.lastCommit(); keys.isWhole && last.Position != 0 && (keys.lastOther.IsZero() || isDefault && keys.lastOther.Before(last.Expiry)) {
		// No key has been stored since. One that was live then must not be freed, so this is the earliest that it can have been.
		horizon = roster.Forgetting{Position: last.Position, SpentBy: last.Expiry.Add(-longestLife).Unix(), Backdated: true, Inherited: true}
	}
	if !isDefault {
		return roster.Forgettings{horizon}, nil
	}
	// Level 3 kept each key for a second life. So it has dropped none that was live at any of its commits of the 30 days before the last.
	// Only the first releases' rows went at their expiry, which for all of them came before that of any other key.
	droppedBy := lastDrop.Add(-life)
	oldTable, err := s.Query(`SELECT 1 FROM sqlite_schema WHERE name = 'strand_private_keys'`)
	if len(oldTable) > 0 {
		droppedBy = task.Later(droppedBy, keys.firstExpiry)
	}
	for _, e := range slices.Backward(keys.commits) {
		if isOfLevel3 := e.Digest>>32 != 0; !isOfLevel3 || !e.Expiry.After(droppedBy.Add(longestLife)) {
			break // if an earlier one seems later, a fast clock has dated it
		}
		horizon = roster.Forgetting{Position: e.Position, SpentBy: droppedBy.Unix(), Backdated: true, Inherited: true}
	}
	return roster.Forgettings{horizon}, err
}

// sample is what some pages of keys show.
type sample struct {
	isWhole bool
	// commits are in order, and have no outcomes.
	commits []keytable.Entry
	// These are zero if there is no such key. lastOther is the last expiry of those that are not known to be commits.
	firstExpiry, lastExpiry, lastOther time.Time
}

func survey(s programs.System) (keys sample, err error) {
	keys.isWhole, err = keytable.Sample(s, sampledPages, func(e keytable.Entry) {
		keys.firstExpiry, keys.lastExpiry = task.Earlier(cmp.Or(keys.firstExpiry, e.Expiry), e.Expiry), task.Later(keys.lastExpiry, e.Expiry)
		if row, unread := decodeRow(e.Outcome, e.Digest, e.Expiry); unread != nil || row.Fate != Committed {
			keys.lastOther = task.Later(keys.lastOther, e.Expiry)
			return
		}
		e.Outcome = nil
		keys.commits = append(keys.commits, e)
	})
	slices.SortFunc(keys.commits, func(a, b keytable.Entry) int { return cmp.Compare(a.Position, b.Position) })
	return keys, err
}

func (keys sample) lastCommit() keytable.Entry {
	if len(keys.commits) == 0 {
		return keytable.Entry{}
	}
	return keys.commits[len(keys.commits)-1]
}
