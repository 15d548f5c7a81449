// Package level holds the one numbered list of levels.
//
// A program has one level, which it sends in its handshake. A strand has one too, in its pages, and only a program of
// that very level leads it. So one program decides what a write means, and no program imitates another.
// docs/formats/levels.md has the rules, and says how to add a level.
package level

import "strconv"

// Level numbers the meaning of a strand's data and requests. A strand's level never falls.
type Level uint8

// The levels. A new one goes above the line of trials, and becomes [Latest].
const (
	// None is the level of a strand that was made before there were any, and of a peer that has not been heard.
	None Level = iota
	// First froze the core of the protocol.
	First
	// SmallKeys packs idempotency keys, and lets a strand choose their life.
	SmallKeys
	// Strict adds checks that a leader makes, and what they need to have recorded.
	Strict
	// Ledger keeps every key until an admin forgets it, and has a check name the state that it was made on.
	Ledger

	// The trials exist for tests of upgrades. No released program has one.

	// TrialMigration only has a migration.
	TrialMigration
	// TrialRequests changes the requests outside the core.
	TrialRequests
	// TrialSQLite stands for a change of SQLite.
	TrialSQLite
)

// Latest is the level of a released build of this program.
const Latest = Ledger

// A Change is something that a level changes, and that a peer must know of. Migrations are in package sequencer.
type Change uint8

const (
	// Programs are the SQL outside the core, such as recorded transactions, their remote steps, and restores.
	Programs Change = 1 << iota
	// Operations are the changes of a roster, which are also how a pool reports and repairs itself.
	Operations
	// SQLite is the format of the pages. No program below that level may read them.
	SQLite
)

// changes has those of each level. One that changes SQLite also changes what a recorded transaction saw.
var changes = map[Level]Change{
	Ledger:        Programs,
	TrialRequests: Programs | Operations,
	TrialSQLite:   Programs | SQLite,
}

// Form returns the last level up to l that made a change, or None. Two programs agree on the thing if this is the same for both.
func (l Level) Form(of Change) Level {
	for l > None && changes[l]&of == 0 {
		l--
	}
	return l
}

// trial is the number of a trial level, in a program that a test has linked with -X. It is empty in any other.
var trial string

// Own returns this program's level.
func Own() Level {
	if n, err := strconv.ParseUint(trial, 10, 8); err == nil {
		return Level(n)
	}
	return Latest
}
