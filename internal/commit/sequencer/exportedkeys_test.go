package sequencer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestAListOfKeysSaysFromWhereItIsWhole(t *testing.T) {
	const commits, listed = 3000, 1000
	succeeds := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	pool := engine.NewPool(t.TempDir())
	defer pool.Close()
	inStrand := func(fn func(programs.System)) {
		w, err := pool.NewWriter(pages.Empty{})
		succeeds(err)
		defer w.Close()
		succeeds(w.System(func(s programs.System) error {
			succeeds(errors.Join(CreateTables(s), addTenure(s, 7, 0)))
			fn(s)
			return nil
		}))
	}
	mark := engine.Mark{Position: commits, Tenure: 7}
	inStrand(func(s programs.System) {
		for position := uint64(1); position <= commits+50; position++ {
			slot, err := keytable.Find(s, fmt.Sprint("member", position%5), fmt.Sprint(position))
			succeeds(err)
			succeeds(slot.Fill(s, keytable.Entry{Digest: 1, Position: position}, time.Now(), time.Now(), time.Hour))
		}
		list, err := listKeys(s, commits, listed)
		succeeds(err)
		mark.Keys = list.encode()
	})
	if list, _ := decodeKeys(mark.Keys); len(list.names) != listed || list.after != commits-listed {
		t.Errorf("it lists %d keys, after %d", len(list.names), list.after)
	}
	if _, ok := decodeKeys(mark.Keys[:len(mark.Keys)-1]); ok {
		t.Error("a list that ends inside a key passes for whole")
	}
	for adopted, want := range map[uint64]engine.Kinship{
		commits: engine.Ancestor, commits - 1: engine.LostWithKeys, commits - listed: engine.LostWithKeys, commits - listed - 1: engine.LostWithoutKeys,
	} {
		inStrand(func(s programs.System) {
			succeeds(SignRecovery(s, adopted))
			if got, err := KinshipOf(s, 1<<40, mark); got != want || err != nil {
				t.Errorf("after a recovery from %d it is %v, %v; want %v", adopted, got, err, want)
			}
		})
	}
}
