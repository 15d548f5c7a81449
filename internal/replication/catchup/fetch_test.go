package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
)

// wirePage is about what one of the tests' pages costs to send.
const wirePage = pages.Size/2 + 60

func TestJoinTakesFewRoundTrips(t *testing.T) {
	for count, roundTrips := range map[int]int{0: 1, 30: 1, inlinePages: 1, 250: 7, 5000: 15} {
		t.Run(fmt.Sprint(count, " pages"), func(t *testing.T) {
			simulate(t, func(_ *testing.T, w *world) {
				donor := w.add().commit(count, 0)
				w.add().mustReach(donor, time.Duration(roundTrips)*w.roundTrip+time.Millisecond, Options{Trusted: list(donor)})
			})
		})
	}
}

func TestJoinPassesOverDeadAndStaleStorage(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		dead, stale, donor := w.add(), w.add().commit(20, 0), w.add().commit(20, 0).commit(25, 3)
		dead.dead.Store(true)
		w.add().mustReach(donor, 600*time.Millisecond, Options{Trusted: list(dead, stale, donor), AtLeast: 2})
	})
}

func TestOnlyDifferingPagesTravel(t *testing.T) {
	for _, count := range []int{4000, 4100, 3000} {
		simulate(t, func(t *testing.T, w *world) {
			phone, donor := w.add().commit(4000, 0), w.add().commit(4000, 0).commit(count, 10)
			phone.mustReach(donor, 2*time.Second, Options{Trusted: list(donor)})
			// Each scattered page also costs the digests of its group.
			if sent, limit := donor.bytes.Load(), int64(max(0, count-4000)+25)*wirePage; sent > limit {
				t.Errorf("%d pages: %d bytes were sent, want at most %d", count, sent, limit)
			}
		})
	}
}

func (d *device) damage(slots ...int) {
	data, err := d.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer("data/pages/" + strand.String())
	ok(d.world.t, err)
	for _, slot := range slots {
		data[slot*pages.Size] ^= 1
	}
}

func TestRepairFromDonorsThatAreDamagedToo(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, a, b := w.add().commit(2000, 0), w.add().commit(2000, 0), w.add().commit(2000, 0)
		phone.damage(10, 1500)
		a.damage(1500)
		b.damage(10)
		var noticed sync.Once
		a.donor.OnDamage = func(ids.Strand) { noticed.Do(func() {}) }
		phone.mustReach(a, 5*time.Second, Options{Trusted: list(a, b)})
		noticed.Do(func() { t.Error("the donor wasn't told of its damage") })
		if sent := a.bytes.Load() + b.bytes.Load(); sent > 10*wirePage {
			t.Errorf("repairing two pages took %d bytes", sent)
		}
	})
}

func TestResumesAfterPowerCutWithAnotherDonor(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, a, b := w.add().commit(500, 0), w.add().commit(500, 0).commit(4000, 200), w.add().commit(500, 0).commit(4000, 200)
		_, err := phone.pages.Checkpoint()
		ok(t, err)
		a.uplink.rate = 500_000
		crashed, disk := make(chan vfs.FS, 1), phone.fs.(*vfs.MemFS)
		time.AfterFunc(9*time.Second, func() { crashed <- disk.CrashClone(vfs.CrashCloneCfg{}) })
		if _, err := phone.fetch(9*time.Second+time.Millisecond, Options{Trusted: list(a)}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		phone.fs = <-crashed
		if phone.cutPower(); phone.mark().Index != 1 {
			t.Fatal("the old state didn't stay")
		}
		phone.mustReach(b, time.Minute, Options{Trusted: list(b)})
		if sent := a.bytes.Load() + b.bytes.Load(); sent > 3700*wirePage+int64(flushEvery.Seconds()*a.uplink.rate) {
			t.Errorf("%d and %d bytes were sent", a.bytes.Load(), b.bytes.Load())
		}
	})
}

// A phone's system may end the process as soon as a background task has had its time.
func TestShortSpellsAddUpToACopy(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const spell = 1500 * time.Millisecond
		phone, donor := w.add(), w.add().commit(3000, 0)
		donor.uplink.rate = 1_000_000
		for range 20 {
			crashed, disk := make(chan vfs.FS, 1), phone.fs.(*vfs.MemFS)
			time.AfterFunc(spell, func() { crashed <- disk.CrashClone(vfs.CrashCloneCfg{}) })
			_, err := phone.fetch(spell+time.Millisecond, Options{Trusted: list(donor)})
			if phone.fs = <-crashed; err == nil {
				return
			}
			phone.cutPower()
		}
		t.Errorf("there is no copy after %d bytes", donor.bytes.Load())
	})
}

func TestSurvivesLossAndADonorsDeath(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.loss = 0.03
		a, b := w.add().commit(3000, 0), w.add().commit(3000, 0)
		a.uplink.rate = 1e6
		time.AfterFunc(2*time.Second, func() { a.dead.Store(true) })
		w.add().mustReach(b, 2*time.Minute, Options{Trusted: list(a, b)})
	})
}

// The strand's pages change faster than the link could carry them, yet one pass is enough.
func TestConvergesOnABusyStrand(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(2000, 0)
		donor.uplink.rate = 1e6
		stop := every(time.Second/400, func() { donor.commit(2000, 3) })
		m, err := w.add().fetch(6*time.Second, Options{Trusted: list(donor)})
		stop()
		ok(t, err)
		if index, pinned := donor.donor.OldestPin(strand); !pinned || index != m.Index || donor.mark().Index < index+1000 {
			t.Errorf("installed %d; the donor is at %d and pins %d (%t)", m.Index, donor.mark().Index, index, pinned)
		}
		time.Sleep(visitTimeout + 2*timing.Sweep)
		if _, pinned := donor.donor.OldestPin(strand); pinned {
			t.Error("the pin outlived the visit")
		}
	})
}

func TestASlowReceiverFinishesWithoutHoldingAnyStateLong(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(1500, 0)
		donor.uplink.rate = 1500
		defer every(time.Minute, func() {
			if index, pinned := donor.donor.OldestPin(strand); pinned && donor.commit(1500, 2).mark().Index-index > 32 {
				t.Errorf("state %d is still pinned", index)
			}
		})()
		began := time.Now()
		_, err := w.add().fetch(time.Hour, Options{Trusted: list(donor)})
		if ok(t, err); time.Since(began) < maxPinAge {
			t.Error("the transfer was too quick to test anything")
		}
	})
}

func TestPeersCarryWhatTheyHave(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		laptop, storage := w.add().commit(4000, 0), w.add().commit(4000, 0).commit(4050, 100)
		var last Progress
		w.add().mustReach(storage, 5*time.Second, Options{Trusted: list(storage), Untrusted: list(laptop), Progress: func(p Progress) { last = p }})
		if storage.bytes.Load() > 200*wirePage || last.FromPeers < 3900*pages.Size || last.Done != 4050*pages.Size || last.Total != last.Done {
			t.Errorf("storage sent %d bytes; progress ended at %+v", storage.bytes.Load(), last)
		}
	})
}

func TestBadPeersAreDropped(t *testing.T) {
	for name, spoil := range map[string]func(*device){
		"wrong pages": func(d *device) { d.tamper = func(b []byte) []byte { b[len(b)/2]++; return b } },
		"garbage":     func(d *device) { d.tamper = func([]byte) []byte { return []byte{0xff} } },
		"nothing":     func(d *device) { d.tamper = func([]byte) []byte { return nil } },
		"silence":     func(d *device) { d.dead.Store(true) },
		"a trickle":   func(d *device) { d.uplink.rate = 10_000 },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				bad, storage := w.add().commit(2000, 0), w.add().commit(2000, 0)
				spoil(bad)
				w.add().mustReach(storage, 5*time.Second, Options{Trusted: list(storage), Untrusted: list(bad)})
				if asked := bad.requests.Load(); asked == 0 || asked > firstCredit {
					t.Errorf("the bad peer was asked %d times", asked)
				}
			})
		})
	}
}

func TestACrowdIsServedAFewAtATime(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const phones, count = 12, 3000
		donor := w.add().commit(count, 0)
		donor.uplink.rate = 2e6
		var crowd []*device
		for range phones {
			crowd = append(crowd, w.addOn(vfs.NewMem(), "data"))
		}
		began, took := time.Now(), make([]time.Duration, phones)
		var fetches sync.WaitGroup
		for i, phone := range crowd {
			fetches.Go(func() {
				if _, err := phone.fetch(time.Hour, Options{Trusted: list(donor)}); err != nil {
					t.Error(err)
				}
				took[i] = time.Since(began)
			})
		}
		fetches.Wait()
		slices.Sort(took)
		ideal := time.Duration(phones * count * wirePage / donor.uplink.rate * float64(time.Second))
		if t.Log(took); took[3] > ideal*6/10 || took[phones-1] > ideal*5/4 {
			t.Errorf("phones finished after %v; the link needs %v for all", took, ideal)
		}
	})
}

// The queue here is the donor's bulk lane. Package mesh tests that live messages pass it, on the same links.
func TestKeepsAnUnknownLinkBusyWithoutAskingFarAhead(t *testing.T) {
	for _, link := range []struct {
		megabits  float64
		roundTrip time.Duration
		count     int
	}{
		{2, 60 * time.Millisecond, 4000},
		{10, 200 * time.Millisecond, 8000},
		{10, 2 * time.Millisecond, 8000},
		{100, 60 * time.Millisecond, 20000},
	} {
		simulate(t, func(t *testing.T, w *world) {
			w.roundTrip = link.roundTrip
			donor := w.addOn(vfs.NewMem(), "data").commit(link.count, 0)
			donor.uplink.rate = link.megabits * 1e6 / 8
			var waits []time.Duration
			stop := every(10*time.Millisecond, func() { waits = append(waits, donor.uplink.send(0)) })
			began := time.Now()
			w.addOn(vfs.NewMem(), "data").mustReach(donor, time.Hour, Options{Trusted: list(donor)})
			stop()
			slices.Sort(waits)
			used, p95 := float64(donor.bytes.Load())/donor.uplink.rate/time.Since(began).Seconds(), waits[len(waits)*95/100]
			t.Logf("%+v: used %.2f, queue p50 %v p95 %v p99 %v", link, used, waits[len(waits)/2], p95, waits[len(waits)*99/100])
			if used < 0.8 || p95 > 2*askAhead {
				t.Error("the transfer should fill the link, and ask for little more")
			}
		})
	}
}

func TestProgressForetellsTheEnd(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, donor := w.add().commit(4000, 0), w.add().commit(4000, 0).commit(5000, 2000)
		donor.uplink.rate = 300_000
		donor.dead.Store(true)
		time.AfterFunc(time.Second, func() { donor.dead.Store(false) })
		var problem string
		var foretold time.Time
		phone.mustReach(donor, time.Minute, Options{Trusted: list(donor), Progress: func(p Progress) {
			if problem += p.Problem; p.Done < p.Total/3 {
				foretold = time.Now().Add(p.Left)
			}
		}})
		if off := time.Since(foretold).Abs(); off > 1500*time.Millisecond || !strings.Contains(problem, "didn't answer") {
			t.Errorf("the forecast was off by %v; problems: %q", off, problem)
		}
	})
}

func TestWaitsForSpace(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, donor := w.add(), w.add().commit(300, 0)
		disk := phone.fs.(*vfs.MemFS)
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20})
		time.Sleep(time.Second)
		phone.mustReach(donor, time.Minute, Options{Trusted: list(donor), Progress: func(p Progress) {
			if strings.Contains(p.Problem, "disk is full") {
				disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29})
			}
		}})
		if phone.store.Full() {
			t.Error("pages were written to a full disk")
		}
	})
}

func TestADonorThatFallsSilentCostsUnderTwoSeconds(t *testing.T) {
	for _, byLog := range []bool{false, true} {
		simulate(t, func(t *testing.T, w *world) {
			phone, a, b := &follower{device: w.add().commit(1000, 0)}, w.add().commit(1000, 0), w.add().commit(1000, 0)
			if byLog {
				a.logging()
				b.logging()
			}
			a.commits(200, 1000, 2).uplink.rate = 100_000
			b.commits(200, 1000, 2)
			time.AfterFunc(3*time.Second, func() { a.dead.Store(true) })
			time.AfterFunc(5*time.Second, func() {
				if b.bytes.Load() < wirePage {
					t.Errorf("by log %t: two seconds after its donor died, the phone has nothing from the next", byLog)
				}
			})
			phone.mustReach(b, time.Minute, Options{Trusted: list(a, b), Replica: phone})
			time.Sleep(5 * time.Second)
		})
	}
}

// The strand's pages change faster than the link could carry them, so a new state after each stall would never be reached.
func TestStallsDontCostTheStateThatIsHeld(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		donor := w.add().commit(2000, 0)
		donor.uplink.rate = 500_000
		defer every(time.Second/100, func() { donor.commit(2000, 10) })()
		defer every(3*time.Second, func() { donor.dead.Store(!donor.dead.Load()) })()
		m, err := w.add().fetch(time.Minute, Options{Trusted: list(donor)})
		if ok(t, err); m.Index > 10 {
			t.Errorf("the transfer started again, and ended at %d", m.Index)
		}
	})
}

func TestALargeEntryResumesAfterAStall(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		phone, donor := &follower{device: w.add().commit(10, 0)}, w.add().commit(10, 0).logging().commit(400, 0)
		donor.uplink.rate = 100_000
		defer every(3*time.Second, func() { donor.dead.Store(!donor.dead.Load()) })()
		if phone.mustReach(donor, time.Minute, Options{Trusted: list(donor), Replica: phone}); phone.entries != 1 {
			t.Error("the log wasn't used")
		}
	})
}
