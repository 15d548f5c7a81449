package changelog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestTheGapsThatAnOlderVoterLeftAtLeapsAreClosed(t *testing.T) {
	disk, err := store.Open("data", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	a := &Archive{Disk: disk.Records(), Prefix: PrefixOf(ids.Strand{1}), Lock: task.NewLongLock(), Count: func(int64) {}}
	state := &replica.State{Roster: &roster.Roster{Changelog: roster.Changelog{From: 4}}}
	records := []*pb.Record{
		{Index: 1, Position: 5, Before: 10, After: 11, Steps: []*pb.Step{{Device: []byte{1}}}},
		{Index: 2, Position: 1000, Leap: 995, Before: 11, After: 12},
		{Index: 3, Position: 2000, Leap: 1000, Before: 12, After: 13},
	}
	run, err := a.change(state, func(e *edit) error {
		for _, r := range records { // each is a run of its own
			from, key := &pb.Point{Position: r.GetPosition() - uint64(len(r.GetSteps())), Checksum: r.GetBefore()}, a.key(r.GetPosition(), r.GetIndex())
			e.Runs = append(e.Runs, &pb.Run{From: from, To: endOf(r), FirstKey: key, EndKey: a.key(r.GetPosition(), r.GetIndex()+1), Complete: r.GetLeap() == 0})
			e.batch.Set(key, wire.Marshal(r))
		}
		return nil
	})
	if err == nil {
		run, err = a.change(state, (*edit).joinAtLeaps)
	}
	if err != nil || !run.GetComplete() || run.GetFrom().GetPosition() != 4 || run.GetTo().GetPosition() != 2000 {
		t.Fatalf("the last run is %v (%v)", run, err)
	}
}
