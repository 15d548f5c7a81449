package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/catchup"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// History is one side of a fork, as an admin is shown it.
type History struct {
	// These are as in [arbiter.Side].
	Name, RecoveredBy string
	Current           bool
	// Problem says why it couldn't be fetched. Otherwise File is an export of it at Position.
	Problem  string
	File     string
	Position uint64
	// Report lists its Rows that the other side lacks, or holds with other values. It is empty unless both were fetched.
	Report string
	Rows   int
	// Removed describes the devices that it has removed, and that are members on the other side.
	Removed []string
}

// Comparer shows an admin the sides of a fork. It is safe for concurrent use.
type Comparer struct {
	*arbiter.Arbiter
	Replica *replica.Replica
	// Level is this program's.
	Level level.Level
	// Temp is for the other history's pages, and Lasting has the room for the files that stay.
	Temp, Lasting dbfile.TempSpace

	comparing atomic.Bool
}

// Compare saves both sides of the fork that waits for a choice, the old one first, and lists what each alone holds.
// It returns nothing if no history within reach is frozen.
func (c *Comparer) Compare(ctx context.Context, dir string) ([]History, error) {
	if !c.comparing.CompareAndSwap(false, true) {
		return nil, failure.New(failure.Overloaded, "the strand's histories are being compared already")
	}
	defer c.comparing.Store(false)
	found, err := c.Sides(ctx)
	if len(found) == 0 {
		return nil, err
	}
	sides, rosters := make([]History, len(found)), make([]*roster.Roster, len(found))
	for i, holders := range found {
		side := &sides[i]
		side.Name, side.RecoveredBy, side.Current = holders.Name, holders.RecoveredBy, holders.Current
		path := filepath.Join(dir, fmt.Sprintf("history-%s-%s%s", c.Strand, side.Name, copySuffix))
		switch state, err := c.export(ctx, holders, path); {
		case errors.Is(err, failure.NoQuorum) || holders.Barred != nil: // a recovery may have died with its founder
			side.Problem = err.Error()
		case err != nil:
			return nil, err
		default:
			side.File, side.Position, rosters[i] = path, state.position, state.roster
		}
	}
	for i, r := range rosters {
		if other := rosters[1-i]; r != nil && other != nil {
			for _, d := range other.Active(func(d roster.Device) bool { return r.HasRemoved(d.ID) }) {
				sides[i].Removed = append(sides[i].Removed, other.Describe(d.ID))
			}
		}
	}
	return sides, c.reportBoth(ctx, sides)
}

// exported is the state that a file holds.
type exported struct {
	position uint64
	roster   *roster.Roster
}

func (c *Comparer) reportBoth(ctx context.Context, sides []History) (err error) {
	if sides[0].File == "" || sides[1].File == "" {
		return nil
	}
	for i := range sides {
		side, other := &sides[i], sides[1-i]
		heading := fmt.Sprintf("Rows of %s that %s lacked, or held with other values, at position %d.", side.Name, other.Name, other.Position)
		side.Report, _ = reportOf(side.File)
		side.Rows, err = writeReport(ctx, side.File, other.File, side.Report, heading, c.Lasting)
		if err != nil {
			return err
		}
	}
	return nil
}

// export saves every commit of the history that some voters hold, from the replica if that is shown to have them.
func (c *Comparer) export(ctx context.Context, holders arbiter.Side, path string) (none exported, err error) {
	if holders.Barred != nil {
		return none, holders.Barred
	}
	if holders.Current && c.CatchUp(ctx) == nil {
		if head, err := c.Replica.Head(); err == nil {
			defer head.Release()
			if head.History() == council.History(c.Voters.Voters()) && head.History() == council.History(holders.Voters) {
				return c.exportReadable(ctx, head, head.Position, path)
			}
		}
	}
	// A store of its own keeps the other history's pages away from the replica's.
	dir, err := c.Temp.NewFolder("the other history")
	if err != nil {
		return none, err
	}
	defer os.RemoveAll(dir)
	scratch, err := store.Open(dir, store.Options{})
	if err != nil {
		return none, err
	}
	defer scratch.Close()
	fetched, err := scratch.Pages(c.Strand)
	if err != nil {
		return none, err
	}
	if err := c.fetch(ctx, holders, fetched); err != nil {
		return none, err
	}
	head := fetched.Head()
	defer head.Release()
	return c.exportReadable(ctx, head, head.Mark().Position, path)
}

// exportReadable refuses pages that a later SQLite wrote, since a choice would rest on what this one made of them.
func (c *Comparer) exportReadable(ctx context.Context, state pages.Source, position uint64, path string) (exported, error) {
	result := exported{position: position}
	w, err := c.Replica.Pool.NewWriter(state) // a shared connection would remember pages that may be no replica's
	if err != nil {
		return result, err
	}
	defer w.Close()
	var mark engine.Mark
	if err := w.System(func(s programs.System) error {
		r, err := roster.Load(s)
		if err := cmp.Or(err, r.Readable(c.Level)); err != nil {
			return err
		}
		result.roster = r
		mark, err = sequencer.MarkAt(s, position)
		return err
	}); err != nil {
		return result, err
	}
	_ = os.Remove(path) // an earlier comparison's is out of date, and takes room
	if err := c.Lasting.Check(engine.ExportBytes(state)); err != nil {
		return result, err
	}
	return result, engine.ExportAt(ctx, state, mark, path)
}

// fetch copies the pages that some voters hold. It fails with no_quorum once that has long gained nothing.
func (c *Comparer) fetch(ctx context.Context, holders arbiter.Side, into *store.Pages) error {
	errand := ids.NewStrand()
	c.Visit(errand, holders.Relays, council.Devices(holders.Voters))
	defer c.Network.DropCircle(errand)
	donors, err := c.current(ctx, holders.Voters)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	done, gainedAt := uint64(0), time.Now()
	_, err = catchup.Fetch(ctx, into, catchup.Options{
		Trusted: func() []ids.Device { return donors },
		Reserve: func(bytes, _ int64) error {
			err := c.Temp.Check(bytes)
			if err != nil {
				stop(err) // or the fetch would wait for room
			}
			return err
		},
		Call: func(ctx context.Context, to ids.Device, lane link.Lane, request []byte) ([]byte, error) {
			reply, err := c.Call(ctx, to, lane, &wire.Call{Request: &wire.Call_Pages{Pages: request}, History: council.History(holders.Voters)})
			return reply.GetBody(), err
		},
		Progress: func(p catchup.Progress) {
			if p.Done != done {
				done, gainedAt = p.Done, time.Now()
			} else if p.Waiting && time.Since(gainedAt) >= timing.Pursuit {
				stop(failure.New(failure.NoQuorum, "it can't be fetched: %s", p.Problem))
			}
		},
	})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// current returns the voters whose replicas hold every commit acknowledged before the call. A voter gives its pages whatever
// their age, but an outline only after a fresh read.
func (c *Comparer) current(ctx context.Context, voters *wire.Council) (current []ids.Device, _ error) {
	asking, cancel := context.WithTimeout(ctx, arbiter.HearingTime)
	defer cancel()
	devices := council.Devices(voters)
	errs := make([]error, len(devices))
	var calls task.Group
	for i, d := range devices {
		calls.Go(func() {
			_, errs[i] = c.Call(asking, d, link.Urgent, &wire.Call{Request: &wire.Call_Outline{Outline: new(wire.Outline)}, History: council.History(voters)})
		})
	}
	calls.Wait()
	why := "most of its storage doesn't answer, so no copy is known to have all its commits"
	for i, err := range errs {
		if err == nil {
			current = append(current, devices[i])
		} else if errors.Is(err, failure.Forbidden) || errors.Is(err, failure.Removed) {
			why = "this device is no member there"
		}
	}
	if len(current) == 0 {
		return nil, cmp.Or[error](context.Cause(ctx), failure.New(failure.NoQuorum, "it can't be fetched: %s", why))
	}
	return current, nil
}
