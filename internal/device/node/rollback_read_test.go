package node_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/strands/strand"
)

// The old leader slept through an election and a commit, and the voter that is rolled back has forgotten both.
// No relay holds a later mark, so the old leader is the only witness.
func TestARolledBackVoterConfirmsNoReadForALeaderThatKnowsBetter(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		phone := c.join("write")
		old := c.leader()
		others := slices.DeleteFunc(slices.Clone(c.devices[:3]), func(d *device) bool { return d == old })
		victim, holder := others[0], others[1]
		time.Sleep(time.Second)
		backup, rollBackRelays := victim.snapshot(), r.snapshot()
		for range 3 {
			old.mustExec("UPDATE t SET pad = random()")
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		c.isolate(old, phone)
		holder.mustExec(increment)
		holder.crash()
		victim.crash()
		victim.fs = backup
		rollBackRelays()
		c.net.SetFate(healthy)
		victim.start()
		var reads sync.WaitGroup
		for range 100 { // some arrive after it has begun to vote, and before the leader has told it
			reads.Go(func() {
				if n, err := phone.count(strand.Fresh); err == nil && n != 1 {
					c.Error("a fresh read missed an acknowledged commit")
				}
			})
			time.Sleep(oneWay / 2)
		}
		reads.Wait()
		holder.start()
		phone.awaitCount(1)
	})
}
