package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/sql/programs"
)

// migrations bring a strand's data up to a level from the one before. Each runs once, in the entry that records its
// level, so no replica ever has one without the other. Every write waits for it: long work goes in steps, as the scrub's does.
// A new strand is founded at its program's level, and runs none.
var migrations = map[level.Level]func(programs.System) error{
	level.First:          ledger.MarkOldKeys,
	level.SmallKeys:      ledger.StartSmallKeys,
	level.TrialMigration: func(s programs.System) error { return s.Exec(`CREATE TABLE strand_trial(unused)`) },
}

// raiseLevel takes the strand one level towards the program's, and reports whether it had to. No job runs until the two
// are the same. Whether enough voters are ready was settled before the tenure began: see package voting.
func (h *head) raiseLevel() (bool, error) {
	if h.roster.Level == h.Level {
		return false, nil
	}
	if h.roster.Level > h.Level {
		return false, fmt.Errorf("a program of level %d was made the leader of a strand of level %d", h.Level, h.roster.Level)
	}
	if err := h.openBatch(time.Now()); err != nil {
		return false, err
	}
	next := h.roster.Level + 1
	h.Logger.Info("raising the strand's level", "level", int(next))
	err := h.writer.System(func(s programs.System) error {
		if migrate := migrations[next]; migrate != nil {
			if err := migrate(s); err != nil {
				return fmt.Errorf("migrate to level %d: %w", next, err)
			}
		}
		raised, err := h.roster.Raise(s, next)
		if err == nil {
			h.changeRoster(raised) // which ends the batch
		}
		return err
	})
	if err == nil && next == level.Ledger {
		err = h.onRecord(h.Self, nil, h.inheritKeys)
	}
	return true, err
}

// inheritKeys counts the rise to [level.Ledger] as a forgetting, if the strand may have dropped a key.
func (h *head) inheritKeys() error {
	return h.writer.System(func(s programs.System) error {
		inherited, err := ledger.Inherited(s, h.roster, h.open.now, h.position+1)
		if inherited == nil || err != nil {
			return err
		}
		if inherited.Horizon().Position > h.position { // like a new seat, it is a commit that a recovery may do without
			h.position, h.open.commits, h.open.seats = h.position+1, h.open.commits+1, h.open.seats+1
		}
		return h.noteForgettings(s, inherited)
	})
}

// leapAfterRise gives a device of an earlier level a way to show that its write follows an inherited forgetting: a position that
// no rollback can have given out before. It waits for no job, since such a device may only be reading.
// It reports whether it has filled a batch.
func (h *head) leapAfterRise() (bool, error) {
	horizon := h.roster.Forgettings.Horizon()
	if !horizon.Inherited || horizon.LeaptTo != 0 || h.roster.Closed() != nil || h.mayBreakChangelog() || h.open != nil {
		return false, nil
	}
	h.nonce = ids.Nonce() // a tenure's commits must all follow its leap, or they would pass for part of it
	if err := h.openBatch(time.Now()); err != nil {
		return false, err
	}
	// Going no further keeps it below a recovery that these voters have yet to hear of.
	return true, h.leapPast(time.Unix(horizon.SpentBy, 0), "an earlier level may have dropped keys")
}

// noteLeap records where the first two leaps after an inherited forgetting have led.
func (h *head) noteLeap(s programs.System) error {
	forgettings := slices.Clone(h.roster.Forgettings)
	switch horizon := forgettings.Horizon(); {
	case horizon.Inherited && horizon.LeaptTo == 0:
		forgettings[0].LeaptTo = h.position
	case horizon.LeaptTo != 0 && horizon.LeaptAgainTo == 0:
		forgettings[0].LeaptAgainTo = h.position
	default:
		return nil
	}
	return h.noteForgettings(s, forgettings)
}
