package consensus

import (
	"errors"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/task"
)

type unreadableLog struct{ Log }

func (unreadableLog) Entries(_, _, _ uint64) ([]*raftpb.Entry, error) { return nil, syscall.EMFILE }

func TestAFailedReadOfTheLogIsNotReportedAsAPanic(t *testing.T) {
	g := new(Group)
	g.Log = unreadableLog{}
	_, failed := storage{g}.Entries(1, 2, 1)
	for thrown, want := range map[error]bool{failed: false, errors.New("a bug"): true} {
		reported := unlessFromDisk(task.Guard(func() error { panic(thrown) }))
		if _, isPanic := errors.AsType[*task.PanicError](reported); isPanic != want {
			t.Errorf("%v was reported as %v", thrown, reported)
		}
	}
}
