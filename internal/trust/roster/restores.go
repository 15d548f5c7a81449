package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// A restore is a commit that takes the effect of earlier ones out of the application's tables. Their verdicts stay as they
// are, so nothing is ever sent or run again. Whether a commit still counts follows from its position and this list alone.

// maxRestores bounds the list, which every device holds.
const maxRestores = 256

// Restore is a commit that undid a range of earlier ones.
type Restore struct {
	Position uint64
	// It undid the commits in (After, Through]. Always After <= Through < Position.
	After, Through uint64
	// Unsure says that it may have kept any of those, since nothing said which of them its file held.
	Unsure bool
	// Member made it, at Time.
	Member string
	Time   time.Time
}

// Restores are in the order of their positions.
type Restores []Restore

// Undoing says which restore has undone a commit. The zero value says that none has.
type Undoing struct {
	By     uint64
	Unsure bool
}

// MayStand reports whether a restore's rows may still be there. A later one of an edited export may have kept them.
func (list Restores) MayStand(restore uint64) bool {
	undoing := list.lastUndoing(restore)
	return undoing.By == 0 || undoing.Unsure
}

// Undoing returns what has become of the commit at a position. The position 0 stands for a commit whose own is not known.
func (list Restores) Undoing(position uint64) Undoing {
	undoing := list.lastUndoing(position)
	if undoing.By == 0 || undoing.Unsure {
		return undoing
	}
	// The state that it went back to may have the same write's rows, from another history's file that was out of force when it ran.
	by := list.upTo(undoing.By)
	then, before := list.upTo(by[len(by)-1].After), list.upTo(position)
	undoing.Unsure = slices.ContainsFunc(then, func(r Restore) bool { return r.Unsure && then.MayStand(r.Position) && !before.MayStand(r.Position) })
	return undoing
}

func (list Restores) upTo(position uint64) Restores {
	count, _ := slices.BinarySearchFunc(list, position+1, func(r Restore, position uint64) int { return cmp.Compare(r.Position, position) })
	return list[:count]
}

func (list Restores) lastUndoing(position uint64) Undoing {
	var standing Restores
	for _, r := range slices.Backward(list) {
		if r.Position <= position { // so a new commit costs nothing, however long the list is
			break
		}
		// A restore can be undone like any other commit, which brings back all that it had taken.
		if slices.ContainsFunc(standing, func(later Restore) bool { return later.covers(r.Position) }) {
			continue
		}
		if position == 0 || r.covers(position) {
			return Undoing{By: r.Position, Unsure: r.Unsure || position == 0}
		}
		standing = append(standing, r)
	}
	if len(list) == maxRestores && position < list[0].Position { // earlier restores may have been dropped
		return Undoing{By: list[0].Position, Unsure: true}
	}
	return Undoing{}
}

// CheckNotUndone refuses to undo a commit that is known to count no longer.
func (list Restores) CheckNotUndone(position uint64) error {
	if undoing := list.Undoing(position); undoing.By != 0 && !undoing.Unsure {
		return failure.New(failure.Conflict, "the commit at position %d has been undone already, at position %d", position, undoing.By)
	}
	return nil
}

func (r Restore) covers(position uint64) bool { return r.After < position && position <= r.Through }

// Latest returns the position of the last restore, or 0.
func (list Restores) Latest() uint64 {
	if len(list) == 0 {
		return 0
	}
	return list[len(list)-1].Position
}

// Err explains the undoing of the commit at a position. It is nil if there was none.
func (u Undoing) Err(position uint64) error {
	switch {
	case u.By == 0:
		return nil
	case u.Unsure:
		return failure.New(failure.MaybeUndone, "it committed at position %d, but the restore at position %d may have undone it: "+
			"nothing says which commits the restored file held, so look for its rows before making it again", position, u.By)
	}
	return failure.New(failure.Undone, "it committed at position %d, and the restore at position %d has undone it: "+
		"it won't run again, so if it is still wanted, make it anew under another key", position, u.By)
}

// NoteRestore adds a restore to s, whose roster is r. asOf is the position that its file claims, or 0.
func (r *Roster) NoteRestore(s programs.System, restore Restore, asOf uint64) (o Outcome, err error) {
	next := r.clone()
	next.Migrations.restore(restore.Position, asOf)
	next.Restores = slices.Concat(r.Restores[max(len(r.Restores)+1-maxRestores, 0):], Restores{restore})
	if err := next.saveSettings(s); err != nil {
		return o, err
	}
	o.Roster, err = r.Refresh(s, nil)
	return o, err
}

func (list Restores) encode() (stored []*rosterpb.Restore) {
	for _, r := range list {
		stored = append(stored, &rosterpb.Restore{
			Position: r.Position, After: r.After, Through: r.Through, Unsure: r.Unsure, Member: r.Member, Time: r.Time.Unix(),
		})
	}
	return stored
}

func decodeRestores(stored []*rosterpb.Restore) (list Restores) {
	for _, r := range stored {
		list = append(list, Restore{
			Position: r.Position, After: r.After, Through: r.Through, Unsure: r.Unsure, Member: r.Member, Time: time.Unix(r.Time, 0).UTC(),
		})
	}
	return list
}
