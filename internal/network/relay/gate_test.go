package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

// testHost is a connection of this release that callers take for storage.
type testHost struct {
	*visitor
	mark hop.Mark
}

func (r *rig) host(name string) *testHost {
	h := &testHost{visitor: r.visitorAt("10.0.1.1", name)}
	h.offer(hop.Ping{Stamp: 1, Storage: true}.Frame())
	h.ping(true)
	r.visitor("first of " + name).offer(h.call())
	h.callers()
	return h
}

func (h *testHost) call() hop.Frame {
	return hop.Frame{Type: hop.TypeCall, Class: hop.Live, ToStorage: true, Device: h.device, Body: fmt.Append(nil, ids.Nonce())}
}

// callers returns whose calls have come since it was last called.
func (h *testHost) callers() (devices []ids.Device) {
	frames, _ := h.take()
	for _, f := range frames {
		if f.Type == hop.TypeMark {
			h.mark, _ = hop.ParseMark(f.Body)
		} else if f.Type != hop.TypeGrant {
			devices = append(devices, f.Device)
		}
	}
	return devices
}

func (h *testHost) grant(visits uint8) (callers []ids.Device) {
	h.send(hop.Grant{Read: h.mark, Visits: visits}.Frame())
	return h.callers()
}

// told returns the waits of which it has been told since it was last called.
func (v *visitor) told() (waits []time.Duration) {
	frames, _ := v.take()
	for _, f := range frames {
		if wait, ok := hop.ParseWait(f.Body); ok && f.Type == hop.TypeWait {
			waits = append(waits, wait)
		}
	}
	return waits
}

func TestAVisitIsAdmittedOrRefusedWhole(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		h, in, out := r.host("host"), r.visitor("in"), r.visitor("out")
		h.grant(1)
		in.offer(h.call())
		out.offer(h.call())
		time.Sleep(timing.LineWait + 50*time.Millisecond)
		h.callers()
		h.grant(1) // too late for it
		out.send(h.call())
		if waits := out.told(); len(waits) != 2 || waits[0] != 0 || waits[1] < timing.StayAway {
			t.Errorf("the second was told %v", waits)
		}
		// What follows up an ask goes on, for as long as it keeps coming.
		for range 20 {
			if callers := h.grant(0); len(callers) > 0 {
				t.Fatal("a refused visit got through")
			}
			call := h.call()
			in.send(call)
			if in.send(call); !slices.Equal(h.callers(), []ids.Device{in.device}) {
				t.Fatal("an admitted visit's ask, and not its repeat, must get through")
			}
			time.Sleep(timing.GrantLife / 2)
		}
		if waits := in.told(); len(waits) == 0 || slices.Max(waits) > 0 {
			t.Errorf("the first was told %v", waits)
		}
	})
}

func TestOnlyAsksNeedCredit(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		h, online := r.host("host"), r.visitor("online")
		online.offer()
		h.grant(0)
		f := hop.Frame{Type: hop.TypeSend, Class: hop.Live, ToStorage: true, Conn: h.hello.Conn, Body: []byte{1}}
		if online.send(f); len(h.callers()) != 1 {
			t.Error("an acknowledgement was held")
		}
		f.Asks = true
		if online.send(f); len(h.callers()) != 0 || len(h.grant(1)) != 1 {
			t.Error("a request must wait for credit, and no longer")
		}
	})
}

func TestNobodySpeaksForAHostThatHasFallenSilent(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		h, v := r.host("host"), r.visitor("phone")
		h.grant(0)
		time.Sleep(timing.GrantLife)
		if v.offer(h.call()); len(h.callers()) != 1 || len(v.told()) > 0 {
			t.Error("its grant still holds")
		}
	})
}

func TestLittlePilesUpForAHostThatStandsStill(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		h := r.host("host")
		for i := range 100 {
			r.visitor(i).offer(h.call())
			time.Sleep(50 * time.Millisecond)
		}
		if n := len(h.callers()); n > silentAsks {
			t.Errorf("it was given %d", n)
		}
		h.ping(true)
		if r.visitor("next").offer(h.call()); len(h.callers()) != 1 {
			t.Error("it was given nothing once it had spoken")
		}
	})
}

func TestAReleaseEndsAGrantAtOnce(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		h, v := r.host("host"), r.visitor("phone")
		h.grant(0)
		v.offer(h.call())
		if h.send(hop.Release); len(h.callers()) != 1 {
			t.Error("the visit is still held")
		}
	})
}

func TestTheCrowdAtAHostThatWasSilentComesInByCredit(t *testing.T) {
	for name, wasPressed := range map[string]bool{"calm": false, "pressed": true} {
		t.Run(name, func(t *testing.T) {
			withRelay(t, Config{}, func(t *testing.T, r *rig) {
				h := r.host("host")
				if wasPressed {
					h.grant(100)
				}
				for i := range 30 {
					r.visitor(i).offer(h.call())
					time.Sleep(100 * time.Millisecond)
				}
				if n := len(h.callers()); n > silentAsks {
					t.Errorf("it was given %d in its silence", n)
				}
				late, call := r.visitor("late"), h.call()
				call.Class = hop.Feed
				late.offer(call)
				if frames, _ := late.take(); !slices.ContainsFunc(frames, func(f hop.Frame) bool { return f.Type == hop.TypeSilent }) {
					t.Errorf("one that has long been asking got %+v", frames)
				}

				h.ping(true)
				for i := range firstWindow + 2 {
					r.visitor(-1 - i).offer(h.call())
					h.send(hop.Release) // as one that it sent in its stall
				}
				if n := len(h.callers()); n != firstWindow || len(h.grant(2)) != 2 {
					t.Errorf("%d came in before it had given credit, or the rest did not follow that", n)
				}
			})
		})
	}
}

func TestAPhoneOfTheFifthReleaseIsToldThatAHostIsBusy(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		h, old := r.host("host"), r.visitor("old").connect(false)
		h.grant(0)
		old.send(h.call())
		if frames, _ := old.take(); len(frames) != 1 || frames[0].Type != hop.TypeCalled || frames[0].Device != h.device || len(frames[0].Body) > 0 {
			t.Errorf("it got %+v", frames)
		}
	})
}

func TestOnlyAHostsOwnWordExemptsAVoterAndThatOutlastsARestart(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		h, impostor := r.host("host"), r.host("impostor")
		h.send(hop.Frame{Type: hop.TypeCall, ToStorage: true, Device: keyOf("fellow").Device, Body: []byte{1}})
		h.callers()
		h.grant(0)
		impostor.grant(9)
		if impostor.send(h.call()); len(h.callers()) > 0 {
			t.Error("a device skipped the line by granting credit")
		}
		if r.visitor("fellow").offer(h.call()); len(h.callers()) != 1 {
			t.Error("the fellow was held")
		}
		time.Sleep(2 * timing.MaxRelayRest)
		if r.favours.has(time.Now(), h.device, keyOf("fellow").Device) {
			t.Error("the word lasts for ever")
		}
	})
}

func TestAnAddressThatFillsTheLineGoesLast(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		h, honest := r.host("host"), r.visitorAt("10.0.2.1", "honest")
		var flood []*visitor
		for i := range 2 * linePlaces {
			flood = append(flood, r.visitor(i))
		}
		h.grant(0)
		for i, v := range slices.Insert(flood, 30, honest) {
			if v.write(v.seal(hop.KindHello, v.hello.Credential(v.pass), h.call())); i%16 == 0 {
				time.Sleep(2 * time.Millisecond)
			}
		}
		settle()
		if callers := h.grant(1); !slices.Equal(callers, []ids.Device{honest.device}) {
			t.Errorf("%d others went first", len(callers))
		}
	})
}

func TestAPatientVisitorIsNotStarvedByFreshOnes(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		h, reader, began := r.host("host"), r.visitor("reader"), time.Now()
		h.grant(0)
		reader.offer(h.call())
		time.Sleep(timing.LineWait * 2)
		for i := 0; !slices.Contains(h.grant(1), reader.device); i++ {
			if time.Since(began) > timing.Pursuit/2 {
				t.Fatal("it never had a turn")
			}
			h.grant(0)
			r.visitorAt(fmt.Sprint("10.0.3.", i%250), i).offer(h.call())
			reader.send(h.call())
		}
		if waited := time.Since(began); waited < timing.Search {
			t.Errorf("it went before fresh ones after only %v", waited)
		}
	})
}

func TestALateVisitorGoesFirstAtASecondHostOnlyAfterALongRefusal(t *testing.T) {
	for _, refusedFor := range []time.Duration{timing.Search / 4, 2 * timing.Search} {
		withRelay(t, Config{}, func(t *testing.T, r *rig) {
			first, second, late, fresh := r.host("first"), r.host("second"), r.visitor("late"), r.visitor("fresh")
			comeBackTo := func(h *testHost) {
				call := h.call()
				call.Class = hop.Feed
				late.offer(call)
			}
			for began := time.Now(); time.Since(began) < refusedFor; time.Sleep(timing.GrantLife / 2) {
				first.grant(0)
				comeBackTo(first)
			}
			time.Sleep(timing.RelayWord + timing.LineWait)
			if comeBackTo(first); len(first.callers()) != 1 {
				t.Fatal("it was not let in once the grant had lapsed")
			}
			second.grant(0)
			comeBackTo(second)
			fresh.offer(second.call())
			if callers := second.grant(1); len(callers) != 1 || (callers[0] == late.device) != (refusedFor > timing.Search) {
				t.Errorf("the wrong one went first after a refusal of %v", refusedFor)
			}
		})
	}
}

func TestAFullLinkRefusesNewcomersButNotStorage(t *testing.T) {
	const rate = 50_000
	withRelay(t, Config{Bandwidth: rate}, func(t *testing.T, r *rig) {
		h, refused, began, before := r.host("host"), 0, time.Now(), r.net.Traffic(relayAt.Addr().String()).Bytes
		var crowd []*visitor
		for i := range 800 {
			v := r.visitor(i)
			crowd = append(crowd, v)
			v.write(v.seal(hop.KindHello, v.hello.Credential(v.pass), callTo(h.visitor, 900)))
			time.Sleep(5 * time.Millisecond)
			if h.write(h.seal(hop.KindUp, nil)); i%100 == 99 {
				storage := r.visitor(-i)
				if storage.offer(hop.Ping{Storage: true}.Frame()); storage.wasRefused(hop.Busy) {
					t.Error("storage was refused")
				}
			}
		}
		if sent := r.net.Traffic(relayAt.Addr().String()).Bytes - before; float64(sent) > 1.05*rate*time.Since(began).Seconds() {
			t.Errorf("it sent %d bytes in %v", sent, time.Since(began))
		}
		for _, v := range crowd {
			if v.wasRefused(hop.Busy) {
				refused++
			}
		}
		if passed := len(h.callers()); passed < 100 || refused+passed < 700 {
			t.Errorf("%d were refused and %d passed, so the rest lost a packet in silence", refused, passed)
		}
	})
}

// A device that is told that a host is slow takes it for busy, and so would report a dead majority as an overload.
func TestAFullLinkDoesNotCallADeadHostSlow(t *testing.T) {
	withRelay(t, Config{Bandwidth: 1 << 20}, func(t *testing.T, r *rig) {
		h, fellow, phone := r.host("host"), r.host("fellow"), r.visitor("phone")
		h.send(fellow.call())
		phone.offer(h.call())
		for _, isDead := range []bool{true, false} {
			if time.Sleep(2 * timing.GrantLife); !isDead {
				h.ping(true)
			}
			phone.send(callTo(fellow.visitor, 1)) // so that it needs no turn
			r.shaper.mu.Lock()
			for ago := time.Second; ago >= 0; ago -= 50 * time.Millisecond {
				r.shaper.pace.Observe(time.Now().Add(-ago), time.Second)
			}
			r.shaper.mu.Unlock()
			for _, v := range []*visitor{fellow.visitor, phone} {
				v.take()
				if v.send(h.call()); (len(v.told()) > 0) == isDead {
					t.Errorf("whether the host is dead (%v) and whether it is called slow are the same", isDead)
				}
			}
		}
	})
}

// fill has the link admit nobody for a moment.
func (r *rig) fill() {
	r.shaper.mu.Lock()
	defer r.shaper.mu.Unlock()
	for ago := time.Second; ago >= 0; ago -= 50 * time.Millisecond {
		r.shaper.pace.Observe(time.Now().Add(-ago), time.Second)
	}
	for r.shaper.pace.Take() {
	}
	r.shaper.refill(time.Now())
	r.shaper.unused = 0
}

func TestAFullLinkSpendsNoRefusalOnThoseWhoComeBack(t *testing.T) {
	withRelay(t, Config{Bandwidth: 50_000}, func(t *testing.T, r *rig) {
		h, v := r.host("host"), r.visitor("phone")
		for _, class := range []hop.Class{hop.Live, hop.Feed, hop.Live} {
			time.Sleep(time.Second)
			r.fill()
			f := h.call()
			f.Class = class
			if v.offer(f); len(h.callers()) > 0 || v.wasRefused(hop.Busy) == f.Yields() {
				t.Errorf("an ask of class %v was let in, or answered wrongly", class)
			}
		}
	})
}

func TestFramesForASilentVoterYieldToPayments(t *testing.T) {
	withRelay(t, Config{Bandwidth: 1 << 20}, func(t *testing.T, r *rig) {
		h, fellow := r.host("host"), r.host("fellow")
		h.send(fellow.call())
		entry := h.call()
		entry.Class = hop.Quorum
		for _, want := range []hop.Class{hop.Bulk, hop.Quorum} {
			for i := range 2 * silentAsks {
				r.visitor(i).offer(h.call())
				time.Sleep(nudgeAfter)
			}
			if want == hop.Quorum {
				h.ping(true)
			}
			h.take()
			fellow.send(entry)
			if frames, _ := h.take(); len(frames) != 1 || frames[0].Class != want {
				t.Errorf("it got %+v, and not one frame of class %v", frames, want)
			}
		}
	})
}
