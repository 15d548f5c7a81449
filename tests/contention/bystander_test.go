package contention_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAChangeToAnotherColumnIsNoConflict(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 6, Members: 6}, func(b *testkit.BusyStrand) {
		must(b.Voters[0].Strands()[0].Batch(b.Context(), testkit.Statements("CREATE TABLE card(id INTEGER PRIMARY KEY, name, credit, points)",
			"INSERT INTO card SELECT value, 'card ' || value, 1000000, 2000000 FROM generate_series(0, 4)")))
		var callers sync.WaitGroup
		keepChanging := func(caller int, column string, rows int, conflicts *atomic.Int64) {
			s, random := b.Devices[caller%6].Strands()[0], rand.New(rand.NewPCG(1, uint64(caller)))
			for end := time.Now().Add(15 * time.Second); time.Now().Before(end); conflicts.Add(-1) {
				chosen := random.Perm(5)[:rows]
				must(s.Update(b.Context(), func(tx *strandline.Tx) error {
					conflicts.Add(1)
					texts := []string{"SELECT name FROM card"}
					for _, id := range chosen {
						texts = append(texts, fmt.Sprintf("SELECT %s FROM card WHERE id = %d", column, id), fmt.Sprintf("UPDATE card SET %s = %[1]s + 1 WHERE id = %d", column, id))
					}
					return errOf(tx.RunAll(b.Context(), testkit.Statements(texts...)))
				}, strandline.Fresh()))
			}
		}
		var ofCredit, ofPoints atomic.Int64
		for caller := range 18 {
			callers.Go(func() { keepChanging(caller, "credit", 2, &ofCredit) })
		}
		keepChanging(18, "points", 1, &ofPoints)
		if callers.Wait(); ofCredit.Load() == 0 || ofPoints.Load() != 0 {
			b.Errorf("%d conflicts over the contended column, and %d over the other", ofCredit.Load(), ofPoints.Load())
		}
	})
}
