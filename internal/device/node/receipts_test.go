package node_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// runWitnessed is runRelayed for an only voter whose strand has a second device, which is away.
func runWitnessed(t *testing.T, prepare func(*device, *node.Config), test func(*cluster, *relays)) {
	t.Helper()
	runRelayed(t, 1, prepare, func(c *cluster, r *relays) {
		c.addSleeper()
		test(c, r)
	})
}

func (c *cluster) addSleeper() {
	c.join("write").stop()
	time.Sleep(5 * time.Second)
}

// wantUnwitnessed demands a prompt refusal that says what to do.
func (d *device) wantUnwitnessed(what func() error) {
	d.Helper()
	began := time.Now()
	if err := what(); !errors.Is(err, failure.NoQuorum) || !strings.Contains(err.Error(), "--trust-disk") || time.Since(began) > 5*time.Second {
		d.Fatalf("after %v it gave %v", time.Since(began), err)
	}
}

func (d *device) tryIncrement() error { _, err := d.exec(increment); return err }
func (d *device) tryRead() error      { _, err := d.count(strand.Fresh); return err }

func (r *relays) setAllDown(down bool) {
	for i := range r.addresses {
		r.setDown(i, down)
	}
}

// timeCommit returns how long an increment takes.
func (d *device) timeCommit() time.Duration {
	d.Helper()
	began := time.Now()
	d.mustExec(increment)
	return time.Since(began)
}

func TestAnOnlyVoterThatIsRolledBackPastItsLastAnswerIsNoticed(t *testing.T) {
	for name, before := range map[string]func(*device, *relays){
		"when idle":            func(*device, *relays) {},
		"amid commits":         func(d *device, _ *relays) { d.timeCommit(); d.timeCommit() },
		"with two relays down": func(_ *device, r *relays) { r.setDown(0, true); r.setDown(2, true) },
		"just after a start":   func(d *device, _ *relays) { d.crash(); d.start(); d.commitsWithin(time.Minute) },
		"at a relay that was down at its start": func(d *device, r *relays) {
			d.stop()
			r.setDown(0, true)
			d.start()
			time.Sleep(10 * time.Minute)
			r.setAllDown(true)
			r.setDown(0, false)
		},
		"after a start offline": func(d *device, r *relays) {
			d.stop()
			r.setAllDown(true)
			d.start()
			d.wantUnwitnessed(d.tryIncrement)
			time.Sleep(10 * time.Minute)
			r.setAllDown(false)
		},
		"after an outage": func(d *device, r *relays) {
			r.setAllDown(true)
			d.wantUnwitnessed(d.tryIncrement)
			time.Sleep(10 * time.Minute)
			r.setAllDown(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWitnessed(t, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				before(d, r)
				old := d.snapshot()
				d.mustExec(increment)
				d.crash()
				d.fs = old
				d.start()
				time.Sleep(time.Minute)
				d.wantNoQuorum()
			})
		})
	}
}

func TestAnOnlyVoterThatLosesPowerAtAnyMomentOfACommitGoesOn(t *testing.T) {
	runWitnessed(t, nil, func(c *cluster, _ *relays) {
		d := c.devices[0]
		for after := time.Duration(0); after < 16*oneWay; after += oneWay {
			s, program := d.strand(), d.program(increment)
			go s.Submit(c.Context(), strand.Request{Program: program}) //nolint:errcheck // any outcome will do
			time.Sleep(after)
			d.crash()
			d.start()
			d.commitsWithin(10 * time.Second)
		}
	})
}

func TestAStrandOfOneDeviceNeedsNoRelay(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, r *relays) {
		d := c.devices[0]
		r.setAllDown(true)
		for pause := time.Millisecond; pause < time.Hour; pause *= 2 {
			if took := d.timeCommit(); took > oneWay {
				c.Errorf("after %v a commit took %v", pause, took)
			}
			time.Sleep(pause)
		}
		d.crash()
		d.start()
		d.mustExec(increment)
		d.invite("write")
		d.mustExec(increment)
	})
}

func TestAnOnlyVoterWithNoRelayInReachRefusesForGoodAndQueues(t *testing.T) {
	for name, before := range map[string]func(*device){
		"while it runs":  func(*device) {},
		"after a read":   func(d *device) { d.wantCount(strand.Fresh, 0) },
		"after a kill":   func(d *device) { d.killProcess(); d.start() },
		"after a reboot": func(d *device) { d.crash(); d.start() },
	} {
		t.Run(name, func(t *testing.T) {
			runWitnessed(t, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				r.setAllDown(true)
				before(d)
				for pause := time.Millisecond; pause < 10*time.Minute; pause *= 8 {
					d.wantUnwitnessed(d.tryIncrement)
					time.Sleep(pause)
				}
				d.queue(increment)
				time.Sleep(time.Minute)
				d.wantCount(strand.Stale, 0)
				r.setAllDown(false)
				time.Sleep(time.Minute)
				d.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestAWriteThatLosesItsRelayOnTheWayIsInDoubtAndHoldsNoOtherThere(t *testing.T) {
	runWitnessed(t, nil, func(c *cluster, r *relays) {
		d := c.devices[0]
		d.mustExec(increment)
		r.setAllDown(true)
		if err := d.tryIncrement(); !errors.Is(err, failure.UnknownOutcome) {
			c.Fatal("the write gave", err)
		}
		d.wantUnwitnessed(d.tryIncrement)
		d.wantCount(strand.Fresh, 1)
		// The warning that names the relays also offers --trust-disk, which blames no disk.
		ofDisks := slices.DeleteFunc(d.strand().Status().Warnings, func(w string) bool { return !strings.Contains(w, "disk") })
		if !slices.Equal(ofDisks, []string{courier.ErrUnwitnessed.Error()}) {
			c.Error("it should blame its relays, and not its disk:", ofDisks)
		}
		r.setAllDown(false)
		time.Sleep(time.Minute)
		d.wantCount(strand.Fresh, 2)
	})
}

func TestAWriteThatLosesItsRelayOnTheWayEndsThoughOthersKeepComing(t *testing.T) {
	runWitnessed(t, nil, func(c *cluster, r *relays) {
		voter, d := c.devices[0], c.join("write")
		d.mustExec(increment)
		r.setAllDown(true)
		var others sync.WaitGroup
		defer others.Wait()
		for i := range 200 {
			others.Go(func() {
				time.Sleep(2*time.Second + time.Duration(i)*300*time.Millisecond)
				if voter.tryIncrement() == nil {
					c.Error("a write committed with no relay")
				}
			})
		}
		began := time.Now()
		if err := d.tryIncrement(); !errors.Is(err, failure.UnknownOutcome) || time.Since(began) > timing.Call {
			c.Errorf("after %v the write gave %v", time.Since(began), err)
		}
	})
}

func TestTheCommitThatAdmitsASecondDeviceIsWitnessed(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, r *relays) {
		d, link := c.devices[0], c.devices[0].invite("write")
		r.setAllDown(true)
		ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
		defer cancel()
		if _, err := c.newDevice().node.Join(ctx, link, "phone"); err == nil {
			c.Error("it has joined")
		}
		members, err := d.strand().Roster()
		if c.must(err); members.Devices.Len() != 1 {
			c.Error("the strand has", members.Devices.Len(), "devices")
		}
	})
}

func TestVouchingForAnOnlyVoterOutlastsARelayThatHasNoMark(t *testing.T) {
	for name, isAwayAtFirst := range map[string]bool{"which is there": false, "which comes later": true} {
		t.Run(name, func(t *testing.T) {
			runWitnessed(t, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				d.crash()
				r.setAllDown(true)
				r.restart(0, isAwayAtFirst)
				d.start()
				time.Sleep(10 * time.Second)
				d.mustVouch()
				r.setDown(0, false)
				time.Sleep(2 * time.Minute)
				d.mustExec(increment)
			})
		})
	}
}

func TestAMarkStopsAnOnlyVoterThatWasVouchedForWhileItsRelaysWereAway(t *testing.T) {
	runWitnessed(t, nil, func(c *cluster, r *relays) {
		d := c.devices[0]
		old := d.snapshot()
		d.mustExec(increment)
		d.crash()
		d.fs = old
		r.setAllDown(true)
		d.start()
		time.Sleep(10 * time.Second)
		d.mustVouch()
		r.setAllDown(false)
		time.Sleep(2 * time.Minute)
		d.wantNoQuorum()
	})
}

func TestAfterARebootAnOnlyVoterHearsEveryRelayOrItsOperator(t *testing.T) {
	for name, mend := range map[string]func(*device, *relays){
		"the relay returns": func(_ *device, r *relays) { r.setDown(1, false); time.Sleep(2 * time.Minute) },
		"vouch":             func(d *device, _ *relays) { _, err := d.strand().Vouch(d.Context()); d.must(err) },
	} {
		t.Run(name, func(t *testing.T) {
			runWitnessed(t, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				r.setDown(1, true)
				d.killProcess()
				d.start()
				d.mustExec(increment) // the machine's memory has proved the disk
				for _, stop := range []func(){d.crash, d.killProcess} {
					stop()
					d.start()
					d.wantUnwitnessed(d.tryRead)
					time.Sleep(time.Hour)
					d.wantUnwitnessed(d.tryIncrement)
				}
				mend(d, r)
				d.mustExec(increment)
				d.wantCount(strand.Fresh, 2)
			})
		})
	}
}

func TestATrustedDiskNeedsNoRelayAndCanChangeDeadOnes(t *testing.T) {
	var trusted atomic.Bool
	runWitnessed(t, func(_ *device, config *node.Config) { config.TrustDisk = trusted.Load() }, func(c *cluster, r *relays) {
		d := c.devices[0]
		restart := func(trust bool) { d.crash(); trusted.Store(trust); d.start() }
		r.setAllDown(true)
		restart(true)
		d.mustExec(increment)
		fresh := relayaddr.Address{HostPort: "new.test:1", Key: ids.Device{9}, Weight: 1}.String()
		ops := [][]byte{roster.AddRelay(fresh)}
		for _, dead := range r.addresses {
			ops = append(ops, roster.RemoveRelay(dead))
		}
		for _, op := range ops {
			_, err := d.strand().Submit(c.Context(), strand.Request{Op: op})
			c.must(err)
		}
		time.Sleep(10 * time.Second)
		restart(false)
		d.commitsWithin(10 * time.Second)
	})
}

func TestAnotherStrandsRelayNeitherWitnessesAnOnlyVoterNorHoldsItUp(t *testing.T) {
	runWitnessed(t, nil, func(c *cluster, r *relays) {
		d := c.devices[0]
		_, err := d.strand().Submit(c.Context(), strand.Request{Op: roster.RemoveRelay(r.addresses[0])})
		c.must(err)
		_, err = d.node.Create(c.Context(), "z", node.CreateOptions{})
		c.must(err)
		time.Sleep(5 * time.Second)
		r.setDown(1, true)
		r.setDown(2, true)
		d.wantUnwitnessed(d.tryIncrement)
		r.setAllDown(false)
		r.setDown(0, true)
		d.crash()
		d.start()
		d.commitsWithin(10 * time.Second)
	})
}

// showLaterWork leaves the relays as a machine finds them that is resumed from a snapshot of its memory: the same run has gone on.
func (r *relays) showLaterWork(d *device) { r.showWork(d, 1) }

// showWork is showLaterWork for a run that has raised its count so many times.
func (r *relays) showWork(d *device, raises uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for f, record := range r.records {
		if mark := new(wire.Mark); f.publisher == d.id && wire.Unmarshal(record, mark) == nil && mark.GetGeneration() != 0 {
			mark.Counter, mark.Nonce = mark.GetCounter()+raises, ids.Nonce()
			r.records[f] = wire.Marshal(mark)
		}
	}
}

func TestAMachineThatIsResumedFromItsMemoryFindsItsLaterMark(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			runRelayed(t, voters, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				if voters == 1 {
					c.addSleeper()
				}
				if r.showLaterWork(d); voters > 1 { // an only voter need not even notice the pause
					c.devices[1].crash()
					d.node.Suspend()
					d.node.Resume()
				}
				if _, err := d.exec(increment); !errors.Is(err, failure.NoQuorum) && !errors.Is(err, failure.UnknownOutcome) {
					c.Fatal("the write gave", err)
				}
				if d.wantNoQuorum(); voters > 1 {
					c.devices[1].start()
					d.commitsWithin(2 * time.Minute)
				}
			})
		})
	}
}

// resumed bumps the marks just after one has been read, as a machine finds them whose memory was saved at that moment.
type resumed struct {
	link.Network
	then *atomic.Pointer[func()]
}

func (n resumed) Publish(secret [32]byte, at []string, record []byte) {
	if bump := n.then.Swap(nil); bump != nil {
		(*bump)()
	}
	n.Network.Publish(secret, at, record)
}

func TestAMachineThatIsResumedBetweenReadingAndFilingItsMarkIsNoticed(t *testing.T) {
	for _, raises := range []uint64{1, 2, 1000} { // the first two are counts that the resumed machine reaches too
		t.Run(fmt.Sprint(raises, " raises"), func(t *testing.T) {
			var then atomic.Pointer[func()]
			runWitnessed(t, func(_ *device, config *node.Config) {
				connect := config.Connect
				config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
					network, err := connect(key, h)
					return resumed{network, &then}, err
				}
			}, func(c *cluster, r *relays) {
				d := c.devices[0]
				time.Sleep(time.Minute)
				then.Store(new(func() { r.showWork(d, raises) }))
				if _, err := d.exec(increment); err == nil || then.Load() != nil {
					c.Fatal("the write gave", err)
				}
				d.wantNoQuorum()
			})
		})
	}
}

func TestARelayThatIsThreeSecondsAwayWitnessesAnOnlyVoter(t *testing.T) {
	for _, rolledBack := range []bool{true, false} {
		t.Run(fmt.Sprint("rolled back ", rolledBack), func(t *testing.T) {
			runWitnessed(t, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				r.delay.Store(int64(3 * time.Second))
				old := d.snapshot()
				d.mustExec(increment)
				if d.crash(); rolledBack {
					d.fs = old
				}
				d.start()
				if time.Sleep(time.Minute); rolledBack {
					d.wantNoQuorum()
				} else {
					d.wantCount(strand.Fresh, 1)
				}
			})
		})
	}
}

func TestAnOnlyVotersFirstCallAfterARestartWaitsForADistantRelay(t *testing.T) {
	for delay := 200 * time.Millisecond; delay < 2500*time.Millisecond; delay += 300 * time.Millisecond {
		for name, stop := range map[string]func(*device){"stop": (*device).stop, "kill": (*device).killProcess, "reboot": (*device).crash} {
			t.Run(fmt.Sprint(name, " at ", delay), func(t *testing.T) {
				runWitnessed(t, nil, func(c *cluster, r *relays) {
					d := c.devices[0]
					r.delay.Store(int64(delay))
					stop(d)
					d.start()
					d.mustExec(increment)
					stop(d)
					d.start()
					d.wantCount(strand.Fresh, 1)
				})
			})
		}
	}
}

func TestAnOnlyVoterWaitsForARelayThatAnswersWithinTwoSeconds(t *testing.T) {
	for _, delay := range []time.Duration{700 * time.Millisecond, 1200 * time.Millisecond, 1600 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runWitnessed(t, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				d.crash()
				r.delay.Store(int64(time.Hour)) // the first question waits for a handshake, and runs out
				d.start()
				time.Sleep(time.Second)
				r.delay.Store(int64(delay))
				for range 3 {
					if took := d.timeCommit(); took < 2*delay {
						c.Fatal("a commit did not wait for its mark, and took", took)
					}
				}
			})
		})
	}
}

// distant puts one relay a round trip away. As on the real network beside a near one, a question is given up early until it has been heard.
type distant struct {
	link.Network
	relay    string
	trip     time.Duration
	greeting func() time.Time
}

func (n distant) Lookup(ctx context.Context, secret [32]byte, at []string, found func(ids.Device, []byte)) error {
	if slices.Equal(at, []string{n.relay}) {
		if time.Since(n.greeting()) < n.trip {
			if task.Sleep(ctx, min(700*time.Millisecond, n.trip)); time.Since(n.greeting()) < n.trip {
				return errors.New("no answer")
			}
		}
		if !task.Sleep(ctx, n.trip) {
			return link.SlowRelayError{Cause: ctx.Err()}
		}
	}
	return n.Network.Lookup(ctx, secret, at, found)
}

func TestAnOnlyVoterAsksADistantRelayThoughANearOneHasAnswered(t *testing.T) {
	for _, trip := range []time.Duration{800 * time.Millisecond, 1200 * time.Millisecond, 1800 * time.Millisecond} {
		for _, rolledBack := range []bool{true, false} {
			t.Run(fmt.Sprint(trip, " rolled back ", rolledBack), func(t *testing.T) {
				runWitnessed(t, nil, func(c *cluster, r *relays) {
					d := c.devices[0]
					r.setDown(0, true)
					r.setDown(1, true)
					old := d.snapshot()
					d.mustExec(increment)
					if d.crash(); rolledBack {
						d.fs = old
					}
					r.setAllDown(false)
					adapt := d.adapt
					d.adapt = func(config *node.Config) {
						adapt(config)
						connect := config.Connect
						config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
							network, err := connect(key, h)
							return distant{network, r.addresses[2], trip, sync.OnceValue(time.Now)}, err
						}
					}
					if d.start(); rolledBack {
						d.wantNoQuorum()
					} else {
						d.wantCount(strand.Fresh, 1)
					}
				})
			})
		}
	}
}

func TestAnOnlyVoterThatItsRelayHasAccusedRefusesInTime(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second; delay += 300 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runWitnessed(t, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				old := d.snapshot()
				d.mustExec(increment)
				d.crash()
				r.delay.Store(int64(delay))
				d.fs = old
				d.start()
				began := time.Now()
				if _, err := d.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) || time.Since(began) > 5*time.Second {
					c.Errorf("after %v it gave %v", time.Since(began), err)
				}
			})
		})
	}
}

// Its commits wait for no relay, but its mark follows them.
func TestAStrandOfOneDeviceNoticesARollbackOfMoreThanItsLastMoments(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		d := c.devices[0]
		old := d.snapshot()
		d.mustExec(increment)
		time.Sleep(time.Second + 10*oneWay)
		d.crash()
		d.fs = old
		d.start()
		d.wantNoQuorum()
	})
}

func TestAnOnlyVotersStatusSaysThatItWaitsForItsRelays(t *testing.T) {
	for name, stop := range map[string]func(*device){"kill": (*device).killProcess, "reboot": (*device).crash} {
		t.Run(name, func(t *testing.T) {
			runWitnessed(t, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				r.setAllDown(true)
				stop(d)
				d.start()
				if d.wantUnwitnessed(d.tryRead); !d.warnsOf("--trust-disk") || d.warnsOf("other storage devices") {
					c.Error("it warns:", d.strand().Status().Warnings)
				}
				r.setAllDown(false)
				if d.commitsWithin(time.Minute); d.warnsOf("--trust-disk") {
					c.Error("it still warns:", d.strand().Status().Warnings)
				}
			})
		})
	}
}
