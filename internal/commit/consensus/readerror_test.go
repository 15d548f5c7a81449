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

// haltingHost is a member that notes why its group has halted.
type haltingHost struct {
	*member
	halted chan error
}

func (h haltingHost) Halt(_ Trouble, err error) { h.halted <- err }

func TestAFailedReadOfTheLogIsNotReportedAsAPanic(t *testing.T) {
	for _, isBug := range []bool{false, true} {
		runTrio(t, func(t *testing.T, c *trio) {
			g, host := c.members[0].group, haltingHost{c.members[0], make(chan error, 1)}
			g.do(func() {
				if g.Host, g.Log = host, (unreadableLog{g.Log}); isBug {
					panic("a bug")
				}
				g.propose([]byte("x"))
			})
			reported := <-host.halted
			if _, isPanic := errors.AsType[*task.PanicError](reported); isPanic != isBug || errors.Is(reported, syscall.EMFILE) == isBug {
				t.Error("it reported", reported)
			}
		})
	}
}
