// Package engine runs SQLite over pages.
//
// A device runs a transaction on a snapshot with a [Tx], whose writes go to a private overlay. The Tx records
// each statement with a digest of what the application saw. That record is a program. The leader's [Writer]
// replays programs on the head of the order, and commits one only if every digest matches: the application would
// then have done just the same at that place in the order. A [OneShot] program showed the application nothing,
// so it can't conflict.
//
// Programs are untrusted. Capabilities, constraints and limits are enforced wherever one runs, and only the
// Writer's verdict counts. The package knows nothing of the network or the disk.
package engine

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/disk/pages"
)

// Base is committed state. Equal Strand and Index mean equal pages. Along one Epoch, Index only grows.
type Base struct {
	Strand       ids.Strand
	Epoch, Index uint64
	Pages        pages.Source
	// Provisional says that Pages is committed state plus pages from [Pool.Rehearse], so Index doesn't identify it.
	Provisional bool
	// kept is set by [KeptBase].
	kept *panes
}

// Budget bounds one program. A zero field sets no bound.
type Budget struct {
	// Time bounds the processor time that the program uses. Waiting for a core or a disk doesn't count, nor does a pause.
	Time time.Duration
	// SchemaTime replaces Time, if it is longer, for a program with a permitted schema change.
	SchemaTime time.Duration
	// Elapsed bounds the time that passes, in place of Time. Running out of it says nothing about the program.
	Elapsed time.Duration
	// MaxPages is the strand's size limit. A program that doesn't grow the database still works at or past it.
	MaxPages uint32
	// MaxDirtyPages bounds the pages that the program changes.
	MaxDirtyPages int
	// MaxNewBytes roughly bounds the bytes that it changes, beyond its first few pages. To pass it is like passing MaxDirtyPages.
	MaxNewBytes int
	// MaxResult lowers the bound on a one-shot program's results, in bytes.
	MaxResult int
	// ListsInputs asks a [Pool.Trial] for [Outcome.Inputs].
	ListsInputs bool
	// ProvesSuspects lets it spend the time to prove sound what the leader has yet to check. That suits no run that gives a verdict.
	ProvesSuspects bool
	// Indexes, unless nil, was begun for this program. Its trial and its run in the Writer must both have it.
	Indexes *IndexBuild
	// Claim, unless nil, is charged for a trial and for the write that will follow it, and the caller releases it.
	// Such a trial fails with [ration.ErrBusy] rather than wait.
	Claim *ration.Claim
	// SlowErasures, from an earlier Outcome of the program, spares it the runs that were stopped then.
	SlowErasures SlowErasures
	// Parts has those that a restore names.
	Parts Parts
}

// Outcome is the verdict on one program.
type Outcome struct {
	// Undid is the position of the commit that it has reversed, or 0.
	Undid uint64
	// Notified are the members whom a Writer's commit asks to have woken.
	Notified []string
	// Results is what a one-shot program produced, for [DecodeResults].
	Results []byte
	// Err is a *failure.Error if the program is refused: conflict, rejected, sql, forbidden or too_large.
	// If [IsShortage], it is no verdict, and running the program later or elsewhere may succeed.
	// Any other error is a fault of this machine, such as an unreadable page, and no verdict.
	Err error
	// OutOfTime reports that Err is too_large only because the budget's Time or Elapsed ran out.
	OutOfTime bool
	// OutOfPages reports that Err is too_large because of the budget's MaxPages or MaxDirtyPages, and OutOfDirtyPages that it was the second.
	OutOfPages, OutOfDirtyPages bool
	// Fenced reports that Err is no verdict, since the program would change what an [Overhaul] uses.
	Fenced bool
	// OutOfMemory reports that Err is [ration.ErrBusy].
	OutOfMemory bool
	// OutOfResults reports that Err is too_large because of the size of the results.
	OutOfResults bool
	// Wrote reports that the program committed, rather than failing or only being validated.
	Wrote bool
	// UsedClock reports that a [Pool.Trial] asked for the time.
	UsedClock bool
	// Inputs is set if the budget asks for it.
	Inputs *Inputs
	// Restored is set if a [Writer] has committed a restore.
	Restored *Restored
	// ToldTime reports that a [Writer]'s program asked for the time, other than to make an id.
	ToldTime bool
	// SlowErasures is for the Budget of the program's next run.
	SlowErasures SlowErasures
}

// Inputs is what a read's results depend on, besides its text and its member's capabilities.
type Inputs struct {
	// Tables are those that it has read, in lower case. [AnyTable] says that any change may matter.
	Tables []string
	// Own are those of which it has read only the rows that its member owns.
	Own []string
	// Personal says that it has asked who runs it, and Fleeting that it has asked for the time, the position or random numbers.
	Personal, Fleeting bool
}
