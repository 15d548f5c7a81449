package node_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Swap keeps registers among the records, so that they are lost and go back with them.
func (n relayed) Swap(ctx context.Context, secret [32]byte, at string, old, next uint64) (uint64, error) {
	if n.Path(n.self).Offline {
		return 0, errors.New("unplugged")
	}
	if time.Sleep(2 * oneWay); !n.answersInTime(ctx, 1) {
		return 0, ctx.Err()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	f, held := filing{at, secret, n.self}, uint64(0)
	if n.down[at] {
		return 0, errors.New("the relay is down")
	} else if record := n.records[f]; record != nil {
		held = binary.BigEndian.Uint64(record)
	}
	if held == old {
		held, n.records[f] = next, binary.BigEndian.AppendUint64(nil, next)
	}
	return held, nil
}

// snapshotOf returns a function that takes the first few relays back to the records that they have now.
func (r *relays) snapshotOf(count int) (restore func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	then := maps.Clone(r.records)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for f, record := range then {
			if slices.Contains(r.addresses[:count], f.relay) {
				r.records[f] = record
			}
		}
	}
}

// keepingRegisters makes a change to the relays, but for their registers.
func (r *relays) keepingRegisters(change func()) {
	r.mu.Lock()
	registers := maps.Clone(r.records)
	r.mu.Unlock()
	maps.DeleteFunc(registers, func(_ filing, record []byte) bool { return len(record) != 8 })
	change()
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.Copy(r.records, registers)
}

// shutDown is a clean stop, after which the machine's memory is gone.
func (d *device) shutDown() { d.stop(); d.fs = d.snapshot() }

func TestABareMajorityGoesOnThroughCleanReboots(t *testing.T) {
	for _, voters := range []int{3, 4, 5, 6} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			runRelayed(t, voters, nil, func(c *cluster, _ *relays) {
				rest := c.devices[(voters-1)/2:]
				for _, d := range c.devices[:(voters-1)/2] {
					d.crash()
				}
				for n := range int64(3) {
					for _, d := range rest {
						d.shutDown()
					}
					for _, d := range rest {
						d.start()
					}
					rest[0].wantCount(strand.Fresh, n)
					rest[0].mustExec(increment)
				}
			})
		})
	}
}

func TestLaptopsThatTakeTurnsCommitInEachSpell(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		c.devices[2].shutDown()
		for n := range int64(6) {
			off, on := c.devices[(2*n+1)%3], c.devices[(2*n+2)%3]
			off.shutDown()
			on.start()
			on.mustExec(increment)
			on.wantCount(strand.Fresh, n+1)
		}
	})
}

func TestASealedVoterOfAnIdleStrandCatchesUp(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		for i, d := range c.devices {
			d.shutDown()
			c.devices[(i+1)%3].mustExec(increment)
			time.Sleep(10 * time.Minute)
			d.start()
			time.Sleep(5 * time.Second)
			d.wantCount(strand.Stale, int64(i+1))
		}
	})
}

// The marks go back at every relay, so only the seal stands in the way.
func TestADiskThatGoesBackToASpentSealIsRefused(t *testing.T) {
	for _, k := range []struct{ back, silent int }{{0, 0}, {2, 0}, {2, 1}, {3, 0}} {
		t.Run(fmt.Sprintf("%d relays go back too, and %d is silent", k.back, k.silent), func(t *testing.T) {
			runRelayed(t, 3, nil, func(c *cluster, r *relays) {
				holder, victim, laggard := c.devices[0], c.devices[1], c.devices[2]
				laggard.killProcess()
				victim.shutDown()
				sealed, rollAllBack, rollSomeBack := victim.snapshot(), r.snapshot(), r.snapshotOf(k.back)
				victim.start()
				holder.mustExec(increment)
				holder.crash()
				victim.crash()
				victim.fs = sealed
				r.keepingRegisters(rollAllBack)
				rollSomeBack()
				r.setDown(2, k.silent > 0)
				laggard.start()
				victim.start()
				if time.Sleep(time.Minute); k.back == 3 {
					laggard.wantCount(strand.Fresh, 0) // the limit that the manual states
					return
				}
				laggard.wantNoQuorum()
				holder.start()
				laggard.awaitCount(1)
			})
		})
	}
}

// The first start finds the machine's memory, which must not let it speak and leave the seal for a copy.
func TestTheMachinesMemoryDoesNotProveASealedDisk(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		c.devices[0].crash()
		r.setDown(2, true) // so the seal doesn't name it, and its mark is all that a kill would need
		c.devices[1].stop()
		r.setAllDown(true)
		r.setDown(2, false)
		c.devices[1].start()
		time.Sleep(time.Minute)
		c.devices[2].wantNoQuorum()
		if warnings := strings.Join(c.devices[1].strand().Status().Warnings, "\n"); !strings.Contains(warnings, "relay.test:1") {
			c.Errorf("the warnings don't name the relay: %s", warnings)
		}
		r.setDown(0, false)
		c.devices[2].awaitCount(0)
	})
}

func TestASealOutlastsStartsThatReachNoRelay(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		c.devices[0].crash()
		d := c.devices[1]
		d.shutDown()
		r.setAllDown(true)
		for _, end := range []func(){d.shutDown, d.crash, d.killProcess} {
			d.start()
			time.Sleep(10 * time.Second)
			end()
		}
		r.setAllDown(false)
		d.start()
		d.mustExec(increment)
	})
}

func TestAKillAtAnyMomentOfSpendingASealCostsNoSeat(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		c.devices[0].crash()
		d := c.devices[1]
		for n := range int64(8) {
			d.shutDown()
			d.start()
			time.Sleep(time.Duration(n) * oneWay)
			d.killProcess()
			d.start()
			d.awaitCount(n)
			d.mustExec(increment)
		}
	})
}

func TestANodeThatIsClosedWhileSuspendedSeals(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		c.devices[0].crash()
		c.devices[1].node.Suspend()
		c.devices[1].shutDown()
		c.devices[1].start()
		c.devices[2].awaitCount(0)
	})
}

func TestASealNamesNoRelayThatWasDownAtTheStop(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		c.devices[0].crash()
		r.setDown(0, true)
		c.devices[1].shutDown()
		c.devices[1].start()
		c.devices[2].awaitCount(0)
	})
}

// The seal stays unspent while a roll call confirms the voter, so it is the claim that stops the sealed disk.
func TestASealedDiskIsStoppedByTheClaimOfACopyThatCalledTheRoll(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		holder, victim, laggard := c.devices[0], c.devices[1], c.devices[2]
		victim.shutDown()
		sealed, rollRelaysBack := victim.snapshot(), r.snapshot()
		r.setAllDown(true)
		victim.start()
		c.awaitVoters(3, c.devices...)
		time.Sleep(10 * time.Second)
		laggard.killProcess()
		holder.mustExec(increment)
		holder.crash()
		victim.crash()
		victim.fs = sealed
		rollRelaysBack()
		r.setAllDown(false)
		laggard.start()
		victim.start()
		time.Sleep(time.Minute)
		laggard.wantNoQuorum()
		holder.start()
		laggard.awaitCount(1)
	})
}

func TestASealThatTheOperatorsWordHasBypassedIsSpentLater(t *testing.T) {
	for _, how := range []string{"vouch", "trust", "vouch, and a reboot"} {
		t.Run(how, func(t *testing.T) {
			var trusted *device
			runRelayed(t, 3, func(d *device, config *node.Config) { config.TrustDisk = d == trusted }, func(c *cluster, r *relays) {
				holder, victim, laggard := c.devices[0], c.devices[1], c.devices[2]
				laggard.killProcess()
				r.setDown(2, true) // so the seal doesn't name it
				victim.shutDown()
				sealed, rollRelaysBack := victim.snapshot(), r.snapshot()
				r.setAllDown(true)
				if r.setDown(2, false); how == "trust" {
					trusted = victim
				}
				if victim.start(); how != "trust" {
					_, err := victim.strand().Vouch(c.Context())
					c.must(err)
				}
				holder.awaitCount(0)
				holder.mustExec(increment)
				if how == "vouch, and a reboot" {
					victim.shutDown()
					victim.start()
					holder.awaitCount(1)
				}
				if exposed := victim.node.ExposedSeal(); !slices.Equal(exposed, r.addresses[:2]) {
					c.Fatalf("it warns of %q", exposed)
				}
				r.setAllDown(false)
				time.Sleep(2 * time.Minute)
				if exposed := victim.node.ExposedSeal(); exposed != nil {
					c.Fatalf("it still warns of %q", exposed)
				}
				holder.crash()
				victim.crash()
				victim.fs, trusted = sealed, nil
				r.keepingRegisters(rollRelaysBack)
				laggard.start()
				victim.start()
				time.Sleep(time.Minute)
				laggard.wantNoQuorum()
			})
		})
	}
}

func TestATrustedDiskVotesThoughItWasOffWhileTheRelayChanged(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		voters := w.foundWith(3)
		admin, trusted := voters[0], voters[1]
		time.Sleep(10 * time.Second)
		w.powerOff(trusted)
		w.list(admin, w.relays[1], w.relays[0])
		time.Sleep(time.Minute)
		w.relays[0].kill()
		w.powerOff(voters[2])
		connect := w.connecting(trusted, w.relays[1])
		trusted.adapt = func(c *node.Config) { connect(c); c.TrustDisk = true }
		trusted.start()
		admin.commitsWithin(time.Minute)
	})
}

// soleStrand gives a device a second strand, in which it is the only voter and another device is a member.
func (d *device) soleStrand(member *device) (commit func() error) {
	s, err := d.node.Create(d.Context(), "sole", node.CreateOptions{})
	d.must(err)
	public, key, err := ed25519.GenerateKey(nil)
	d.must(err)
	offer := roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse("write"), Lifetime: time.Hour}
	_, err = s.Submit(d.Context(), strand.Request{Op: roster.Invite(offer)})
	d.must(err)
	_, err = member.node.Join(d.Context(), invite.Link{Strand: s.ID(), Name: "sole", Key: key, View: s.View()}, member.name)
	d.must(err)
	return func() error {
		s, err := d.node.Strand("sole")
		d.must(err)
		_, err = s.Submit(d.Context(), strand.Request{Program: d.program("CREATE TABLE IF NOT EXISTS t(n)", "INSERT INTO t VALUES(1)")})
		return err
	}
}

func TestASealLeavesAnOnlyVotersSeatToItsOwnProofs(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		d := c.devices[0]
		commit := d.soleStrand(c.devices[1])
		c.must(commit())
		d.stop()
		r.setDown(0, true)
		d.start()
		c.must(commit()) // the machine's memory proves it, though the seal can't be spent

		c.awaitVoters(3, c.devices...)
		d.shutDown() // whose seal names the other two relays
		d.start()
		if time.Sleep(time.Minute); commit() == nil {
			c.Fatal("it has committed after a reboot, without the word of a relay that may have witnessed more")
		}
	})
}

// A stop and a start on one machine need one relay, as a kill does.
func TestACleanRestartWithNoRebootOutlastsAVoterAndARelay(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		holder, victim, laggard := c.devices[0], c.devices[1], c.devices[2]
		laggard.killProcess()
		victim.stop()
		sealed, rollRelaysBack, rollTwoBack := victim.snapshot(), r.snapshot(), r.snapshotOf(2)
		r.setDown(2, true)
		victim.start()
		began := time.Now()
		if holder.mustExec(increment); time.Since(began) > 3*time.Second {
			c.Error("the first commit took", time.Since(began))
		}

		r.setDown(2, false) // it is still spent there, so this relay alone can refuse a rollback
		time.Sleep(2 * time.Minute)
		holder.crash()
		victim.crash()
		victim.fs = sealed
		r.keepingRegisters(rollRelaysBack)
		rollTwoBack()
		laggard.start()
		victim.start()
		time.Sleep(time.Minute)
		laggard.wantNoQuorum()
	})
}

// Two relays hand the seal out again, and the third is silent. A restart must not make that enough.
func TestARestartLendsARolledBackDiskNoProof(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		holder, victim, laggard := c.devices[0], c.devices[1], c.devices[2]
		laggard.killProcess()
		victim.shutDown()
		sealed, rollRelaysBack := victim.snapshot(), r.snapshot()
		victim.start()
		holder.mustExec(increment)
		holder.crash()
		victim.crash()
		victim.fs = sealed
		rollRelaysBack()
		r.setDown(2, true)
		laggard.start()
		for _, end := range []func(){victim.killProcess, victim.stop, victim.stop} {
			victim.start()
			time.Sleep(time.Minute)
			laggard.wantNoQuorum()
			end()
		}
	})
}

// A clone has spent the seal. Two relays have forgotten that, and the machine's memory proves the original.
func TestOneRelaysRefusalStopsARestartWithNoReboot(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		holder, victim, laggard := c.devices[0], c.devices[1], c.devices[2]
		laggard.killProcess()
		victim.stop()
		original, memory, rollRelaysBack, rollTwoBack := victim.snapshot(), victim.slate.Clone(), r.snapshot(), r.snapshotOf(2)
		victim.fs = victim.snapshot()
		victim.start()
		holder.mustExec(increment)
		holder.crash()
		victim.crash()
		victim.killedAt(original, memory)
		r.keepingRegisters(rollRelaysBack)
		rollTwoBack()
		r.setDown(2, true)
		laggard.start()
		victim.start()
		time.Sleep(10 * oneWay) // so its refusal comes last
		r.setDown(2, false)
		time.Sleep(time.Minute)
		laggard.wantNoQuorum()
	})
}

func TestTheWarningOfABypassedSealEndsWhenItsRelayIsGivenUp(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		voters := w.foundWith(3)
		admin, d := voters[0], voters[1]
		w.list(admin, w.relays[1], nil)
		time.Sleep(time.Minute)
		w.powerOff(voters[2])
		d.shutDown()
		w.relays[0].kill()
		d.adapt = w.connecting(d, w.relays[1])
		d.start()
		time.Sleep(time.Minute)
		_, err := d.strand().Vouch(w.Context())
		w.must(err)
		admin.commitsWithin(time.Minute)
		if d.node.ExposedSeal() == nil {
			w.Fatal("it doesn't warn of a relay that may yet come back")
		}
		w.list(admin, nil, w.relays[0])
		time.Sleep(time.Minute)
		if exposed := d.node.ExposedSeal(); exposed != nil {
			w.Fatalf("it still warns of %q", exposed)
		}
	})
}
