package pools_test

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
)

func TestAPoolReplacesTheDeadLeaderOfIdleStrands(t *testing.T) {
	inPool(t, []string{"a", "b", "c", "a", "b", "c"}, func(w *world) {
		admin := w.found(8)
		w.within(time.Second, "the strands are placed", w.whole)
		leader := must(must(w.holders("s0")[0].Strand("s0")).Status(w.Context())).Leader
		dead := w.hosts[slices.IndexFunc(w.hosts, func(m *machine) bool { return m.id == leader })]
		idle := must(node.Unwrap(dead.Node).Strand("s0"))
		select {
		case <-idle.Closed():
		case <-time.After(10 * time.Minute):
			w.Fatal("the pool keeps an idle strand from being folded")
		}
		dead.stop()
		if time.Sleep(replaceAfter * 3 / 4); dead.row().State != "silent" {
			w.Fatal("the host was given up early")
		}
		time.Sleep(replaceAfter / 2) // looking would open the strands
		w.within(0, "the host is replaced", w.whole)
		for _, name := range w.strands {
			sites := map[string]bool{}
			for _, m := range w.holders(name) {
				sites[m.row().Site] = true
			}
			if len(sites) != 3 {
				w.Errorf("%s is at the sites %v", name, sites)
			}
		}
		w.changes()
		second := w.holders("s0")[0]
		second.stop()
		admin.start()
		admin.pay()
		second.start()
		dead.start()
		w.within(replaceAfter/2, "the host that returns deletes its copies", w.whole)
	})
}

func TestAPhoneThatSleptWhileAllItsHostsDiedFindsItsStrand(t *testing.T) {
	inPool(t, unnamed(6), func(w *world) {
		admin, phone, newcomer := w.found(1), w.newMachine(nil), w.newMachine(nil)
		admin.start()
		link := func() string {
			return must(must(admin.Strand("s0")).Invite(w.Context(), strandline.InviteOptions{})).Link
		}
		must(phone.Join(w.Context(), link(), strandline.JoinOptions{NoCopy: true}))
		unused := link()
		admin.stop()
		phone.stop()
		for _, host := range w.holders("s0") {
			host.stop()
			w.within(2*replaceAfter, "the host is replaced", w.whole)
			time.Sleep(replaceAfter / 2)
		}
		for _, sleeper := range []*machine{admin, phone} {
			sleeper.start()
			sleeper.pay()
		}
		must(newcomer.Join(w.Context(), unused, strandline.JoinOptions{}))
		w.found(1) // by the address from before there was any host
	})
}

func TestAPoolReplacesAHostThatStaysSlow(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(3)
		slow := w.holders("s0")[0]
		slow.slowDown()
		w.within(replaceAfter/2, "the host is seen to be slow", func() bool { return slow.row().State == "slow" })
		w.within(2*replaceAfter, "the host is emptied", func() bool { return len(slow.guests()) == 0 && w.whole() })
	})
}

func TestADrainedHostIsEmptiedUnderLoadAndCanBeFilledAgain(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin, leaver := w.found(8), w.hosts[0]
		w.is(errOf(leaver.Drain(w.Context())), strandline.ErrForbidden)
		w.addHost("", node.HostQuota{})
		admin.start()
		for began := time.Now(); must(leaver.Drain(w.Context())).Remaining > 0; admin.pay() {
			if time.Since(began) > 10*time.Second {
				w.Fatal("the host still has", leaver.guests())
			}
		}
		w.within(time.Second, "the strands are on the others", func() bool { return len(leaver.guests()) == 0 && w.whole() })
		must(leaver.CancelDrain(w.Context()))
		w.within(replaceAfter, "the host has its share again", func() bool { return len(leaver.guests()) >= 5 && w.whole() })
		admin.pay()
		w.changes()
	})
}

func TestANewHostGetsItsShareAndThenNothingMoves(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		w.found(20)
		before := w.changes()
		added := w.addHost("", node.HostQuota{})
		w.within(replaceAfter, "the host has its share", func() bool { return len(added.guests()) >= 13 })
		time.Sleep(2 * replaceAfter)
		if moves := (w.changes() - before) / 2; !w.whole() || moves > len(added.guests())+2 {
			w.Fatalf("%d moves brought it %d guests", moves, len(added.guests()))
		}
	})
}

func TestARemovedHostIsReplacedAndGetsNoMore(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(4)
		removed := w.hosts[0]
		w.asKeeper(func(p *strandline.Pool) { must(p.Remove(w.Context(), removed.id[:10])) })
		w.found(4)
		w.within(replaceAfter, "the host deletes everything", func() bool { return len(removed.Strands()) == 0 && w.whole() })
		w.changes()
	})
}

func TestManyHostsThatFallSilentTogetherAreNotReplaced(t *testing.T) {
	for name, votersCut := range map[string]int{"the pool has a majority": 0, "it has none": 3} {
		t.Run(name, func(t *testing.T) {
			inPool(t, unnamed(8), func(w *world) {
				w.found(6)
				before := 0
				for ; w.changes() != before; time.Sleep(replaceAfter) { // until the load is even
					before = w.changes()
				}
				var mends []func()
				for _, m := range slices.DeleteFunc(slices.Clone(w.hosts), func(m *machine) bool { return m.row().Voter != (votersCut > 0) })[:3] {
					mends = append(mends, m.cutOff())
				}
				time.Sleep(2 * replaceAfter)
				if status := w.status(); status.Stale != (votersCut > 0) || status.Paused == status.Stale {
					w.Errorf("the pool is %+v", status)
				}
				for _, mend := range mends {
					mend()
					time.Sleep(5 * time.Second)
				}
				if time.Sleep(2 * replaceAfter); w.changes() != before {
					w.Fatal("guests have moved")
				}
			})
		})
	}
}

func TestAHostThatKeepsFailingIsRefilledEverMoreRarely(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(4)
		flapping, refills := w.hosts[0], 0
		for range 4 {
			flapping.stop()
			w.within(2*replaceAfter, "the host is replaced", func() bool { return flapping.row().State == "failed" && w.whole() })
			flapping.start()
			if time.Sleep(replaceAfter * 7 / 4); len(flapping.guests()) > 0 {
				refills++
			}
		}
		if refills != 1 {
			w.Errorf("it was refilled %d times", refills)
		}
	})
}

func TestARepairWaitsForAHostWithRoom(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin := w.found(4)
		small := w.addHost("", node.HostQuota{Strands: 3, StrandsEach: 3})
		w.hosts[0].stop()
		if time.Sleep(3 * replaceAfter); len(small.guests()) != 2 {
			w.Fatal("the small host has", small.guests())
		}
		admin.start()
		admin.pay()
		w.addHost("", node.HostQuota{})
		w.within(replaceAfter, "the rest are repaired", w.whole)
		w.changes()
	})
}

// Whichever step a move has reached when its host dies, another finishes it.
func TestADrainSurvivesTheDeathOfEitherHostAtAnyStep(t *testing.T) {
	for after := time.Duration(0); after < 700*time.Millisecond; after += 70 * time.Millisecond {
		for dies, who := range map[int]string{0: "the leaver", 3: "the heir"} {
			t.Run(who+" after "+after.String(), func(t *testing.T) {
				inPool(t, unnamed(3), func(w *world) {
					admin := w.found(1)
					w.addHost("", node.HostQuota{})
					must(w.hosts[0].Drain(w.Context()))
					time.Sleep(after)
					w.hosts[dies].stop()
					w.addHost("", node.HostQuota{})
					w.within(3*replaceAfter, "the strand is moved", func() bool { return w.whole() && !slices.Contains(w.holders("s0"), w.hosts[0]) })
					admin.start()
					admin.pay()
					w.changes()
				})
			})
		}
	}
}

func TestAHostThatWasCutOffDeletesTheIdleStrandsThatHaveMoved(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(8)
		time.Sleep(time.Minute)
		away := w.hosts[0]
		mend := away.cutOff()
		w.within(2*replaceAfter, "the host is replaced", w.whole)
		time.Sleep(2 * time.Minute)
		mend()
		w.within(replaceAfter*3/4, "it deletes them", func() bool { return len(away.guests()) == 0 })
	})
}

// A new learner misses what the leader first sends it, and must not wait a second for the next try.
func TestAMoveOfASmallStrandWaitsForNoTimeout(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		w.found(8)
		leaver := w.hosts[0]
		var moves sync.WaitGroup
		for _, name := range leaver.guests() {
			s := must(node.Unwrap(w.holders(name)[1].Node).Strand(name))
			moves.Go(func() {
				_ = s.Until(w.Context(), func() bool { return len(s.AsGuest().Joining) > 0 })
				began := time.Now()
				if _ = s.Until(w.Context(), func() bool { return len(s.AsGuest().Joining) == 0 }); time.Since(began) > time.Second {
					w.Error("the new host voted after", time.Since(began))
				}
			})
		}
		must(leaver.Drain(w.Context()))
		moves.Wait()
	})
}

// A phone first asks only the two voters that were quickest last time, and those may be the two that have gone.
func TestAPhoneDoesNotWaitForHostsThatAreGone(t *testing.T) {
	for survivor := range 3 {
		t.Run(strconv.Itoa(survivor), func(t *testing.T) {
			inPool(t, unnamed(5), func(w *world) {
				admin, phone := w.found(1), w.newMachine(nil)
				admin.start()
				link := must(must(admin.Strand("s0")).Invite(w.Context(), strandline.InviteOptions{})).Link
				must(phone.Join(w.Context(), link, strandline.JoinOptions{NoCopy: true}))
				admin.stop()
				phone.pay()
				time.Sleep(2 * time.Minute) // so that it hears no news
				for _, host := range slices.Delete(w.holders("s0"), survivor, survivor+1) {
					must(host.Drain(w.Context()))
					w.within(replaceAfter, "the host is emptied", func() bool { return len(host.guests()) == 0 && w.whole() })
					host.stop()
				}
				began := time.Now()
				if phone.pay(); time.Since(began) >= 2*time.Second { // when a payer gives up
					w.Error("the payment took", time.Since(began))
				}
			})
		})
	}
}
