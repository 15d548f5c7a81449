package sequencer

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
)

func TestALostCommitIsDatedByItsOwnRecoveryAndTheStrandsTime(t *testing.T) {
	pool := engine.NewPool(t.TempDir())
	defer pool.Close()
	writer, err := pool.NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	const first, recovered, givenUp, again = 0, 7, 8, 9
	m, firstKey := &memory{writer: writer}, time.UnixMilli(1e12)
	fast := firstKey.Add(240 * time.Hour)
	for _, err := range []error{writer.System(CreateTables), m.dateFirstKey(recovered, firstKey), m.dateFirstKey(recovered, fast)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	councils := []*wire.Council{
		{},
		{Epoch: 1, Salt: recovered, Parent: first, AdoptedPosition: 10, Origin: uint64(fast.UnixMicro())},
		{Epoch: 2, Salt: again, Parent: recovered, AdoptedPosition: 100, Origin: uint64(fast.Add(time.Hour).UnixMicro())},
	}
	for name, c := range map[string]struct {
		in, at uint64
		want   time.Time
	}{
		"the recovering clock was fast":  {first, 11, firstKey},
		"no key has been used since":     {recovered, 101, fast.Add(time.Hour)},
		"a choice lost it":               {givenUp, 101, time.Time{}},
		"a rollback lost it before that": {first, 10, time.Time{}},
	} {
		if got, err := m.freeUntil(&wire.Transaction{CommittedIn: &c.in, CommittedAt: c.at}, councils); err != nil || !got.Equal(c.want) {
			t.Errorf("%s: its key was free until %v, want %v: %v", name, got, c.want, err)
		}
	}
}
