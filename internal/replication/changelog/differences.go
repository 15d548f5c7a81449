package changelog

import (
	"context"
	"errors"
	"os"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/engine"
)

// Differences finds the rows of commits that have none on record, for a reader that goes forwards. Close it.
//
// That takes a walk back from the present, which costs as much as all the later commits. So each walk also does the commits
// that will be wanted next, for ever more of them, and keeps their rows in a file.
type Differences struct {
	// Walk is [Past.Rewind] from the present.
	Walk func(ctx context.Context, to uint64, each Visit) error
	Temp dbfile.TempSpace

	// reach is how many positions the last walk covered.
	reach uint64
	ahead map[uint64]spooled
	dir   string
	file  *os.File
	size  int64
}

// spooled is a difference whose rows are a part of the file.
type spooled struct {
	engine.Difference
	at   int64
	size int
}

// The reach grows by reachGrowth, and the walk keeps at most maxAhead differences.
const reachGrowth, maxReach, maxAhead = 16, 1 << 40, 1 << 15

// At returns what the commit at a position did.
func (all *Differences) At(ctx context.Context, position uint64) (wanted engine.Difference, err error) {
	if d, ok := all.ahead[position]; ok {
		delete(all.ahead, position)
		encoded := make([]byte, d.size)
		if _, err = all.file.ReadAt(encoded, d.at); err == nil {
			d.Rows, err = engine.DecodeChanges(encoded)
		}
		return d.Difference, err
	}
	all.reach, all.ahead, all.size = min(max(all.reach*reachGrowth, 1), maxReach), map[uint64]spooled{}, 0
	found := false
	err = all.Walk(ctx, position-1, func(at uint64, step *pb.Step, before, after pages.Source) error {
		if at != position && (at >= position+all.reach || !step.GetUnrecorded()) {
			return nil
		}
		d, err := engine.DifferenceOf(ctx, before, after, ReachOf(step))
		if at == position {
			wanted, found = d, true
		} else if err == nil && !all.keep(at, d) { // the earlier ones are worth more
			clear(all.ahead)
			all.size = 0
		}
		return err
	})
	if err == nil && !found {
		err = ErrAbandoned(position)
	}
	return wanted, err
}

// keep reports whether there was room. What isn't kept only costs another walk.
func (all *Differences) keep(position uint64, d engine.Difference) bool {
	encoded := engine.EncodeChanges(d.Rows)
	err := all.Temp.Check(int64(len(encoded)))
	if all.dir == "" && err == nil {
		all.dir, err = all.Temp.NewFolder("the commits' rows")
	}
	if all.file == nil && err == nil {
		all.file, err = os.CreateTemp(all.dir, "rows")
	}
	if err != nil || len(all.ahead) == maxAhead {
		return false
	}
	_, err = all.file.WriteAt(encoded, all.size)
	d.Rows = nil
	all.ahead[position], all.size = spooled{d, all.size, len(encoded)}, all.size+int64(len(encoded))
	return err == nil
}

// Close deletes its file.
func (all *Differences) Close() (err error) {
	if all.file != nil {
		err = all.file.Close()
	}
	return errors.Join(err, os.RemoveAll(all.dir))
}
