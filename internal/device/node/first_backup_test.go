package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
)

// The backup lists no other device, but that says nothing of the strand as it is now.
func TestABackupFromBeforeAnyoneJoinedDoesNotVoteUnwitnessed(t *testing.T) {
	for name, silence := range map[string]func(r *relays, i int){
		"its relays are down":        func(r *relays, i int) { r.setDown(i, true) },
		"its relays have lost marks": func(r *relays, i int) { r.restart(i, false) },
	} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				founder := c.devices[0]
				founder.stop()
				backup := founder.snapshot()
				founder.start()
				c.join("write").mustExec(increment)
				time.Sleep(5 * time.Second)
				founder.stop()
				c.devices[1].stop()
				for i := range r.addresses {
					silence(r, i)
				}
				founder.restore(backup)
				time.Sleep(time.Minute)
				founder.wantNoQuorum()
			})
		})
	}
}

func TestAnOnlyDeviceThatWasMovedGoesOnAtItsRelaysWord(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		d := c.devices[0]
		d.stop()
		d.copyFolder()
		d.start()
		d.mustExec(increment)
		d.wantCount(strand.Fresh, 1)
	})
}

func TestABackupFromBeforeTheStrandHadARelayDoesNotVote(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		founder := c.devices[0]
		founder.stop()
		backup := founder.snapshot()
		founder.start()
		c.join("write").mustExec(increment)
		c.devices[1].stop()
		founder.restore(backup)
		time.Sleep(time.Minute)
		if n, err := founder.count(strand.Fresh); err == nil {
			c.Error("it read", n)
		}
	})
}

func TestAnOnlyDeviceThatWasMovedGoesOnAtItsOperatorsWord(t *testing.T) {
	for name, silence := range map[string]func(*relays){
		"one relay is dead": func(r *relays) { r.setDown(0, true) },
		"its relays have lost marks": func(r *relays) {
			for i := range r.addresses {
				r.restart(i, false)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				d.crash() // so that its seat has a claim
				d.start()
				d.mustExec(increment)
				d.stop()
				silence(r)
				d.copyFolder()
				d.start()
				time.Sleep(10 * time.Minute)
				if _, err := d.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) {
					c.Fatal("a read gave", err)
				}
				if !d.warnsOf("`strandline vouch`") {
					c.Fatal("it warns:", d.strand().Status().Warnings)
				}
				d.mustVouch()
				d.wantCount(strand.Fresh, 1)
				d.crash()
				d.start()
				d.wantCount(strand.Fresh, 1)
			})
		})
	}
}
