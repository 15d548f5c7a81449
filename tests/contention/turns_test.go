package contention_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// createWithChild is an ORM's nested create, which is not tried again.
func createWithChild(b *testkit.BusyStrand, s *strandline.Strand) error {
	tx, err := s.Begin(b.Context())
	if err != nil {
		return err
	}
	defer tx.Discard()
	parent, err := tx.Run(b.Context(), strandline.SQL("INSERT INTO parent DEFAULT VALUES RETURNING id"))
	if err == nil {
		_, err = tx.Run(b.Context(), strandline.SQL("INSERT INTO child VALUES (?)", parent.Rows[0][0]))
	}
	if err == nil {
		_, err = tx.Commit(b.Context())
	}
	return err
}

// keepCreating has each device create one after another, and returns how many of each committed and conflicted.
func keepCreating(b *testkit.BusyStrand, length time.Duration) (commits, conflicts []int) {
	commits, conflicts = make([]int, len(b.Payers)), make([]int, len(b.Payers))
	var devices sync.WaitGroup
	for i, db := range b.Payers {
		devices.Go(func() {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Millisecond) {
				if err := createWithChild(b, db.(load.Embedded).Strand); err == nil {
					commits[i]++
				} else if errors.Is(err, strandline.ErrConflict) {
					conflicts[i]++
				}
			}
		})
	}
	devices.Wait()
	b.Log("commits", commits, "conflicts", conflicts)
	return commits, conflicts
}

func simulateCreators(t *testing.T, devices int, test func(*testkit.BusyStrand)) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: devices, Members: devices}, func(b *testkit.BusyStrand) {
		tables := []load.Statement{{SQL: "CREATE TABLE parent(id INTEGER PRIMARY KEY)"}, {SQL: "CREATE TABLE child(parent UNIQUE REFERENCES parent)"}}
		if _, err := b.Voters[0].Strands()[0].Batch(b.Context(), tables); err != nil {
			b.Fatal(err)
		}
		keepCreating(b, 5*time.Second)
		test(b)
	})
}

func TestTwoDevicesThatWantAutomaticIDsTakeTurns(t *testing.T) {
	simulateCreators(t, 2, func(b *testkit.BusyStrand) {
		if commits, conflicts := keepCreating(b, 20*time.Second); min(commits[0], commits[1]) < 50 || conflicts[0]+conflicts[1] > 0 {
			b.Fail()
		}
	})
}

func TestTurnsOutlastADeviceAndALeader(t *testing.T) {
	simulateCreators(t, 3, func(b *testkit.BusyStrand) {
		status, err := b.Voters[0].Strands()[0].Status(b.Context())
		if err != nil {
			b.Fatal(err)
		}
		for _, lost := range []string{b.Devices[2].Device(), status.Leader} {
			time.AfterFunc(time.Second, func() { b.Silenced.Store(&lost) })
			if commits, conflicts := keepCreating(b, 15*time.Second); min(commits[0], commits[1]) < 20 || conflicts[0]+conflicts[1] > 8 {
				b.Fail()
			}
			b.Silenced.Store(nil)
			keepCreating(b, 10*time.Second)
		}
	})
}
