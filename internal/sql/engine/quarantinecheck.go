package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
)

// maxMendedPages leaves room in a delta for the rest of a batch, even if nothing compresses.
const maxMendedPages = pages.MaxDelta * 3 / 4 / pages.Size

// maxSuspectReason leaves room for the remedy in a rejection that is stored.
const maxSuspectReason = 120

// Checking says how far a leader has got with the quarantine. The zero value is its start.
type Checking struct {
	// PutOff counts the objects that this machine lacked the room or memory for. They stay unchecked. Shortage is the last one's error.
	PutOff   int
	Shortage error
	Done     bool
}

// CheckQuarantine takes a step towards proving or mending an unchecked object, or records why only an admin can.
// A leader runs no program until it is done, or writes that would soon succeed would be refused.
func (w *Writer) CheckQuarantine(ctx context.Context, at Checking) (Checking, error) {
	var s suspect
	err := w.guarded(ctx, func(c *conn) error {
		list, err := c.suspects()
		if err != nil {
			return asFault(err)
		}
		left := slices.DeleteFunc(slices.Clone(list), func(s suspect) bool { return !s.unchecked() })
		if len(left) > at.PutOff {
			s, c.file.maxWritten = left[at.PutOff], maxMendedPages
			return c.checkSuspect(s)
		}
		at.Done = true
		if c.quarantine.stored {
			return nil
		}
		return c.replaceSuspects(func(suspect) bool { return false })
	})
	if f, ok := errors.AsType[*failure.Error](err); ok && f.Code != failure.Internal && !failure.IsShortage(err) && !at.Done {
		err = w.guarded(ctx, func(c *conn) error { return c.conclude(s, f.Message) })
	}
	if failure.IsShortage(err) {
		at.Shortage, err = err, nil
		at.PutOff++
	}
	return at, err
}

// checkSuspect concludes on s, unless that takes more steps.
func (c *conn) checkSuspect(s suspect) error {
	c.spoiled = true
	name, table, err := c.namesOf(s)
	if err != nil {
		return err
	}
	var reason string
	switch s.kind {
	case oldDefault:
		reason, err = ambiguousColumns(c.query, c.file.base, table, column.hasAmbiguousDefault)
	case staleIndex:
		return c.checkIndex(s, name, table)
	case oldWords:
		if merged, err := c.mergeOldWords(table); merged || err != nil {
			return err
		}
		reason, err = c.checkOldWords(table)
	}
	if err != nil {
		return err
	}
	return c.conclude(s, reason)
}

// provesSound is the part of the leader's check that writes nothing. It keeps a sound strand readable on a device that was
// upgraded offline. What a transaction writes leaves a sound object sound, except that a delete may uncover old words.
func (c *conn) provesSound(s suspect) (sound bool, _ error) {
	if slices.Contains(c.proved, s) {
		return true, nil
	}
	_, table, err := c.namesOf(s)
	if err != nil {
		return false, err
	}
	switch s.kind {
	case oldDefault:
		var columns string
		columns, err = ambiguousColumns(c.query, c.file.base, table, column.hasAmbiguousDefault)
		sound = columns == ""
	case staleIndex:
		var stale bool
		err = c.withoutChecks(func() (err error) { stale, err = c.hasStaleIndex(table); return err })
		sound = !stale
	case oldWords:
		c.spoiled = true // by a temporary table
		defer c.db.SetLastInsertRowID(c.db.LastInsertRowID())
		if err = c.exec(flushSearches); err == nil {
			sound, err = c.hasNoOldWords(table)
		}
	}
	sound = sound && err == nil
	if sound && (c.readOnly || s.kind != oldWords) {
		c.proved = append(c.proved, s)
	}
	return sound, err
}

// conclude releases s, or keeps it for a reason.
func (c *conn) conclude(s suspect, reason string) error {
	same := func(other suspect) bool { return other == s }
	if reason == "" {
		return c.replaceSuspects(same)
	}
	return c.replaceSuspects(same, suspect{s.root, s.kind, failure.Shorten(reason, maxSuspectReason)})
}

// checkCopiedSearches checks FTS5 tables whose parts a dump or a restore has just filled, as some other SQLite left them.
func (c *conn) checkCopiedSearches(copied func(table string) bool) error {
	searches, err := suspectSearches(c.query, copied)
	if len(searches) == 0 {
		return err
	}
	isCopied := func(s suspect) bool { return slices.Contains(searches, suspect{root: s.root, kind: s.kind}) }
	if err := c.replaceSuspects(isCopied, searches...); err != nil {
		return err
	}
	defer c.db.SetLastInsertRowID(c.db.LastInsertRowID())
	for {
		list, err := c.suspects()
		next := slices.IndexFunc(list, func(s suspect) bool { return slices.Contains(searches, s) })
		if next < 0 {
			return err
		}
		err = c.checkSuspect(list[next])
		if isDataFault(err) {
			err = c.conclude(list[next], err.Error())
		}
		if err != nil {
			return err
		}
	}
}

// isDataFault reports whether SQLite failed because of what a database holds, so that the transaction can go on.
func isDataFault(err error) bool {
	f, ok := errors.AsType[*failure.Error](err)
	return ok && f.SQLite != 0 && f.Code != failure.TooLarge && !failure.IsShortage(err)
}

// asShortage keeps an object whose check was put off from deciding a program's verdict.
func asShortage(err error) error {
	if IsUnchecked(err) {
		return failure.New(failure.Overloaded, "%v. The leader lacks the disk or memory for that at present", err)
	}
	return err
}
