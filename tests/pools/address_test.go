package pools_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
)

// restartWithout restarts a machine with parts of its folder deleted. To lose only the seal is what a move does.
func (m *machine) restartWithout(parts ...string) {
	m.stop()
	for _, name := range parts {
		m.world.is(m.config.FS.RemoveAll("/data/"+name), nil)
	}
	m.start()
}

func (m *machine) empty() { m.restartWithout("kv", "log", "pages", "seal", "pulse") }

func (m *machine) bring(name, address string) error {
	return errOf(m.Create(m.world.Context(), name, strandline.CreateOptions{Hosts: []string{address}}))
}

func (m *machine) isRefused(name, address string) {
	m.world.Helper()
	if err := m.bring(name, address); err == nil || !strings.Contains(err.Error(), "the address is wrong") {
		m.world.Errorf("%s gave %v", name, err)
	}
}

func TestAnEmptiedHostWhoseRelayHasNoRecordDoesNotTakeItsEndedAddress(t *testing.T) {
	inPool(t, nil, func(w *world) {
		host := w.newMachine(new(node.HostQuota))
		leaked := host.HostAddress()
		must(host.RenewHostAddress())
		time.Sleep(time.Minute)
		w.relay = w.startRelay().Address()
		host.config.Relays = []string{w.relay}
		host.empty()
		app := w.newMachine(nil)
		app.isRefused("leaked", leaked)
		w.is(app.bring("welcome", host.HostAddress()), nil)
	})
}

func TestAnEmptiedHostTakesItsFirstAddressAndTheOneThatItPrints(t *testing.T) {
	inPool(t, nil, func(w *world) {
		host, app := w.newMachine(new(node.HostQuota)), w.newMachine(nil)
		first := host.HostAddress()
		time.Sleep(time.Second)
		host.empty()
		printed := host.HostAddress()
		w.is(app.bring("first", first), nil)
		host.restartWithout()
		w.is(app.bring("printed", printed), nil)
		if host.HostAddress() != first {
			w.Error("the address has changed")
		}
		must(host.RenewHostAddress())
		app.isRefused("ended", first)
		app.isRefused("ended-too", printed)
	})
}

func TestAnyOneOfAHostsRelaysGivesBackItsRefusals(t *testing.T) {
	inPool(t, nil, func(w *world) {
		host, pest := w.newMachine(new(node.HostQuota)), w.newMachine(nil)
		relays := []string{w.relay, w.startRelay().Address(), w.startRelay().Address()}
		host.config.Relays = relays
		host.restartWithout()
		must(host.RenewHostAddress())
		must(host.Evict(w.Context(), pest.id))
		time.Sleep(time.Minute)
		for _, relay := range relays {
			host.config.Relays = []string{relay}
			host.empty()
			time.Sleep(time.Minute)
			if barred := must(host.Guests(w.Context())).Barred; len(barred) != 1 {
				w.Error("it has barred", barred)
			}
		}
	})
}

func TestALiftedBarDoesNotComeBackFromAnOldRelay(t *testing.T) {
	for name, lose := range map[string]func(*machine){"moved": func(m *machine) { m.restartWithout("seal") }, "emptied": (*machine).empty} {
		t.Run(name, func(t *testing.T) {
			inPool(t, nil, func(w *world) {
				host, friend := w.newMachine(new(node.HostQuota)), w.newMachine(nil)
				must(host.Evict(w.Context(), friend.id))
				time.Sleep(time.Minute)
				host.config.Relays = []string{w.startRelay().Address()}
				host.restartWithout()
				w.is(host.Unbar(friend.id), nil)
				time.Sleep(time.Minute)
				host.config.Relays = append(host.config.Relays, w.relay)
				lose(host)
				time.Sleep(time.Minute)
				w.is(friend.bring("welcome", host.HostAddress()), nil)
			})
		})
	}
}

func TestARestoredHostTakesTheLaterOfTwoAddressesThatAnEarlierReleaseMade(t *testing.T) {
	inPool(t, nil, func(w *world) {
		host, app := w.newMachine(new(node.HostQuota)), w.newMachine(nil)
		renew := func(salt byte) {
			batch := node.Unwrap(host.Node).Disk().NewBatch()
			batch.Set([]byte{'a'}, bytes.Repeat([]byte{salt}, 16))
			w.is(batch.Commit(true), nil)
		}
		renew(1)
		host.stop()
		backup := host.backUp()
		mend := host.cutOff() // that release filed none
		host.start()
		renew(2)
		mend()
		host.restartWithout()
		latest := host.HostAddress()
		time.Sleep(time.Minute)
		host.stop()
		host.config.FS = backup
		host.restartWithout("seal")
		w.is(app.bring("welcome", latest), nil)
	})
}

func TestTheDoctorOfAMovedOnlyDeviceSpeaksOfNoOthers(t *testing.T) {
	inPool(t, nil, func(w *world) {
		only := w.newMachine(nil)
		must(only.Create(w.Context(), "club", strandline.CreateOptions{}))
		only.stop()
		only.cutOff()
		only.restartWithout("seal")
		time.Sleep(time.Minute)
		if findings := fmt.Sprint(only.Doctor(w.Context())); strings.Contains(findings, "other storage") || !strings.Contains(findings, "vouch") {
			w.Error("it finds", findings)
		}
	})
}

func TestARolledBackHostDoesNotEraseItsLatestAddressAtARelayThatWasAway(t *testing.T) {
	inPool(t, nil, func(w *world) {
		host, app, stale := w.newMachine(new(node.HostQuota)), w.newMachine(nil), w.relay
		good := w.startRelay().Address()
		goodIP := w.lastIP
		host.config.Relays = []string{stale, good}
		host.restartWithout()
		time.Sleep(time.Minute)
		snapshot := host.backUp()
		host.config.Relays = []string{good}
		host.restartWithout()
		latest := must(host.RenewHostAddress())
		time.Sleep(time.Minute)
		host.stop()
		w.cut.Store(goodIP, true)
		host.config.FS, host.config.Relays = snapshot, []string{stale, good}
		host.start()
		time.Sleep(time.Minute)
		w.cut.Delete(goodIP)
		time.Sleep(15 * time.Minute)
		w.is(app.bring("welcome", latest), nil)
	})
}

// withRelays gives a host so many more relays, and returns the addresses of all its relays' machines.
func (m *machine) withRelays(more int) (ips []netip.Addr) {
	w := m.world
	ips = append(ips, w.keeper.ip.Prev())
	for range more {
		m.config.Relays = append(m.config.Relays, w.startRelay().Address())
		ips = append(ips, w.lastIP)
	}
	m.restartWithout()
	time.Sleep(time.Minute)
	return ips
}

func TestAHostThatGoesBackTakesNoEndedAddressFromARelayThatWasAway(t *testing.T) {
	for name, lost := range map[string][]string{"rolled back": nil, "restored": {"seal"}, "emptied": {"kv", "log", "pages", "seal", "pulse"}} {
		t.Run(name, func(t *testing.T) {
			inPool(t, nil, func(w *world) {
				host, app := w.newMachine(new(node.HostQuota)), w.newMachine(nil)
				relays := host.withRelays(2)
				leaked, backup := host.HostAddress(), host.backUp()
				w.cut.Store(relays[0], true)
				latest := must(host.RenewHostAddress())
				host.stop()
				w.cut.Delete(relays[0])
				w.cut.Store(relays[1], true)
				w.cut.Store(relays[2], true)
				host.config.FS = backup
				host.restartWithout(lost...)
				time.Sleep(time.Minute)
				if err := app.bring("leaked", leaked); err == nil || !strings.Contains(err.Error(), "1 of its 3 relays") {
					w.Error("the ended address gave", err)
				}
				w.cut.Delete(relays[1])
				time.Sleep(time.Minute)
				app.isRefused("still-leaked", leaked)
				w.is(app.bring("welcome", latest), nil)
			})
		})
	}
}

func TestANewAddressThatTooFewRelaysTakeIsInDoubt(t *testing.T) {
	inPool(t, nil, func(w *world) {
		host, app := w.newMachine(new(node.HostQuota)), w.newMachine(nil)
		relays := host.withRelays(1)
		leaked := host.HostAddress()
		w.cut.Store(relays[1], true)
		w.is(errOf(host.RenewHostAddress()), strandline.ErrUnknownOutcome)
		host.restartWithout()
		app.isRefused("leaked", leaked)
		w.is(app.bring("welcome", host.HostAddress()), nil)
	})
}
