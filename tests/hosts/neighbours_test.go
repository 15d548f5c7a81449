package hosts_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestACreatorCannotMultiplyItsOverdraftByMakingStrands(t *testing.T) {
	const each, strands = 2 << 20, 16
	for name, fill := range map[string]func(*testkit.Errands, *strandline.Strand) error{
		"by an admin's writes": func(e *testkit.Errands, s *strandline.Strand) error {
			return errOf(s.Exec(e.Context(), "INSERT INTO t VALUES (zeroblob(900000))"))
		},
		"by the results under keys": func(e *testkit.Errands, s *strandline.Strand) (err error) {
			for i := 0; i < 500 && err == nil; i++ {
				_, err = s.Batch(e.Context(), testkit.Statements("UPDATE t SET n = n + 1 RETURNING randomblob(900)"), strandline.Key(fmt.Sprint(i)))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Uninterrupted(t, func(e *testkit.Errands) {
				var o strandline.CreateOptions
				var host *strandline.Node
				for range 3 {
					host = e.Open(&node.HostQuota{Bytes: 100 << 20, BytesEach: each})
					o.Hosts = append(o.Hosts, host.HostAddress())
				}
				creator := e.Open(nil)
				for i := range strands {
					must(must(creator.Create(e.Context(), fmt.Sprint("s", i), o)).Exec(e.Context(), "CREATE TABLE t AS SELECT 0 AS n"))
				}
				time.Sleep(time.Minute)
				for _, s := range creator.Strands() {
					if err := fill(e, s); !errors.Is(err, strandline.ErrDiskFull) {
						e.Succeeds(err)
					}
				}
				if held := must(host.Guests(e.Context())).Bytes; held < each/2 || held > each+2<<20 {
					e.Error("the creator holds", held)
				}
			})
		})
	}
}

func TestAGuestThatIsNamedByAStrandsIDDoesNotKeepThatOut(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		host := e.Open(new(node.HostQuota))
		must(e.Open(nil).Create(e.Context(), e.Voter.ID(), strandline.CreateOptions{Hosts: []string{host.HostAddress()}}))
		e.Succeeds(e.Voter.AddHost(e.Context(), host.HostAddress()))
		if held := must(host.Strand(e.Voter.ID())); held.ID() != e.Voter.ID() {
			e.Error("the host was added, and lacks the strand")
		}
	})
}

func TestAKeptCopyIsNotDeletedForAnotherCreatorsLimit(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		host, other := e.Open(&node.HostQuota{StrandsEach: 1}), e.Open(nil)
		onHost := strandline.CreateOptions{Hosts: []string{host.HostAddress()}}
		e.Succeeds(e.Voter.AddHost(e.Context(), host.HostAddress()))
		first := must(other.Create(e.Context(), "first", onHost))
		time.Sleep(time.Minute)
		must(e.Voter.RemoveHost(e.Context(), host.HostAddress()))
		time.Sleep(time.Minute)
		if errOf(other.Create(e.Context(), "refused", onHost)) == nil {
			e.Error("a creator has passed its limit")
		}
		must(first.RemoveHost(e.Context(), host.HostAddress()))
		time.Sleep(time.Minute)
		must(other.Create(e.Context(), "second", onHost)) // in the place of its own kept copy
		e.Succeeds(errOf(host.Strand(e.Voter.ID())))
	})
}
