package pools_test

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
	"github.com/strandline/strandline/internal/trust/witness"
)

// replaceHosts gives the pool three new hosts in place of all that it has, and stops those.
func (w *world) replaceHosts() (former []*machine) {
	former, w.hosts = w.hosts, nil
	for range 3 {
		w.addHost("", node.HostQuota{})
	}
	for _, m := range former {
		w.asKeeper(func(p *strandline.Pool) { must(p.Remove(w.Context(), m.id)) })
		time.Sleep(replaceAfter)
		m.stop()
	}
	return former
}

// keepApart drops what some machines and some addresses send each other.
func (w *world) keepApart(machines []*machine, others ...netip.Addr) {
	isOne := func(ip netip.Addr) bool {
		return slices.ContainsFunc(machines, func(m *machine) bool { return m.ip == ip })
	}
	w.packets.SetFilter(func(from, to netip.AddrPort, packet []byte) bool {
		apart := slices.Contains(others, from.Addr()) && isOne(to.Addr()) || slices.Contains(others, to.Addr()) && isOne(from.Addr())
		return !apart && w.passes(from, to, packet)
	})
}

// outliveHosts replaces a pool's hosts and stops the new ones. The old ones and the keeper then run their backups, at three
// relays of their own. It returns the address that the old ones had printed, of whose relays only the first has true records.
func (w *world) outliveHosts() (address string) { return w.outliveHostsAt(3) }

// outliveHostsAt is outliveHosts for so many relays of theirs. The pool may have more true ones than its first.
func (w *world) outliveHostsAt(theirRelays int, trueRelays ...netip.Addr) (address string) {
	return w.outliveHostsAfter(func(string, []netip.Addr) {}, theirRelays, trueRelays...)
}

// outliveHostsAfter is outliveHostsAt, with something to do while the true hosts run.
func (w *world) outliveHostsAfter(meanwhile func(address string, theirs []netip.Addr), theirRelays int, trueRelays ...netip.Addr) (address string) {
	trueRelays = append(trueRelays, w.keeper.ip.Prev())
	w.replaceHosts()
	var theirs []netip.Addr
	for range theirRelays {
		relay := w.startRelay().Address()
		theirs = append(theirs, w.lastIP)
		w.asKeeper(func(*strandline.Pool) { w.keeper.changePool(roster.AddRelay(relay)) })
	}
	time.Sleep(time.Minute)
	address = w.status().Address
	for _, ip := range theirs {
		w.cut.Store(ip, true)
	}
	rivals, backups := append(slices.Clone(w.hosts), w.keeper), map[*machine]vfs.FS{}
	for _, m := range rivals {
		m.stop()
		backups[m] = m.backUp()
	}
	for _, m := range w.hosts {
		m.start()
	}
	former := w.replaceHosts()
	meanwhile(address, theirs)
	for _, m := range w.hosts {
		m.stop()
	}

	w.keepApart(rivals, trueRelays...) // their marks would show that the backups are old
	for _, ip := range theirs {
		w.cut.Delete(ip)
	}
	for _, m := range rivals {
		slate := new(witness.HeapSlate)
		m.config.FS, m.config.Slate = backups[m], func(ed25519.PrivateKey, string) (witness.Slate, error) { return slate, nil }
		m.start()
	}
	time.Sleep(time.Minute)
	for _, m := range rivals {
		m.Vouch(w.Context())
	}
	time.Sleep(time.Minute)
	w.hosts = former
	w.status() // they have a majority
	return address
}

func (w *world) storesNothingBy(address string, refusal error) {
	w.Helper()
	for range 3 {
		err := errOf(w.newMachine(nil).Create(w.Context(), "club", strandline.CreateOptions{Pool: address}))
		w.is(err, refusal)
	}
}

func TestALaterAddressLeadsToNoFormerHostsWhileOneRelayHasATrueRecord(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) { w.storesNothingBy(w.outliveHosts(), strandline.ErrNoQuorum) })
}

// listRelay gives the pool another relay, and returns a way to restart that.
func (w *world) listRelay() (ip netip.Addr, restart func()) {
	ip = w.newIP()
	config := relay.Config{Dir: w.TempDir(), Listen: ip.String() + ":4710", Sockets: w.packets.Listen}
	server := must(relay.Start(config))
	w.Cleanup(func() { server.Close() })
	w.asKeeper(func(*strandline.Pool) { w.keeper.changePool(roster.AddRelay(server.Address())) })
	return ip, func() { server.Close(); server = must(relay.Start(config)) }
}

func TestOneQuickRelayOfThreeLeadsToNoRival(t *testing.T) {
	for _, oneWay := range []time.Duration{1200 * time.Millisecond, time.Hour} {
		t.Run(oneWay.String(), func(t *testing.T) {
			inPool(t, unnamed(3), func(w *world) {
				second, _ := w.listRelay()
				address := w.outliveHostsAt(1, second)
				for _, ip := range []netip.Addr{w.keeper.ip.Prev(), second} {
					if w.packets.SetLink(ip.String(), packetnet.Link{Delay: min(oneWay, 2*time.Second)}); oneWay == time.Hour {
						w.cut.Store(ip, true)
					}
				}
				w.storesNothingBy(address, strandline.ErrNoQuorum)
			})
		})
	}
}

func TestTheTrueHostsRecordsOutlastTheirRelaysRestart(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		second, restart := w.listRelay()
		address := w.outliveHostsAt(1, second)
		w.cut.Store(w.keeper.ip.Prev(), true)
		restart()
		w.storesNothingBy(address, strandline.ErrNoQuorum)
	})
}

// Two of the address's three relays never had the true hosts' records, and the third has died since.
func TestADeviceThatHasSeenTheTrueHostsNeverGoesBackToFormerOnes(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		app := w.newMachine(nil)
		address := w.outliveHostsAfter(func(address string, theirs []netip.Addr) {
			w.keepApart(w.hosts, theirs...)
			for _, ip := range theirs {
				w.cut.Delete(ip)
			}
			must(app.Create(w.Context(), "first", strandline.CreateOptions{Pool: address}))
			app.stop()
		}, 2)
		w.cut.Store(w.keeper.ip.Prev(), true)
		app.start()
		w.is(errOf(app.Create(w.Context(), "club", strandline.CreateOptions{Pool: address})), strandline.ErrNoQuorum)
	})
}

func TestAnAddressWorksBesideOneDeadRelayOfThree(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		dead, _ := w.listRelay()
		w.listRelay()
		time.Sleep(time.Minute)
		w.address = w.status().Address
		w.cut.Store(dead, true)
		w.found(1)
	})
}

func TestALaterAddressLeadsToNoHostsThatFormerOnesAdmit(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		address := w.outliveHosts()
		w.replaceHosts()
		for _, m := range w.hosts {
			w.is(errOf(must(m.Pool("commons")).Status(w.Context())), nil)
		}
		w.storesNothingBy(address, strandline.ErrForbidden)
	})
}

func TestAPoolsFrozenHostsDoNotAnswerItsOldAddress(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		var lost []string
		var mends []func()
		for _, m := range w.hosts {
			lost, mends = append(lost, m.id), append(mends, m.cutOff())
		}
		w.keeper.start()
		time.Sleep(replaceAfter)
		must(must(w.keeper.Strand("commons")).Recover(w.Context(), lost...))
		mend := w.keeper.cutOff()
		for _, mend := range mends {
			mend()
		}
		time.Sleep(replaceAfter) // they commit their reports
		mend()
		w.within(10*time.Minute, "the old hosts freeze", func() bool {
			return !slices.ContainsFunc(w.hosts, func(m *machine) bool { return must(node.Unwrap(m.Node).Strand("commons")).Shut() == nil })
		})
		w.storesNothingBy(w.address, strandline.ErrNoQuorum)
	})
}

func TestAFalseClaimOfLaterVotersStopsNoPool(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		id := must(invite.ParsePoolAddress(w.address)).Strand
		for _, number := range []uint64{1, 3, 1 << 63} {
			_, key, _ := ed25519.GenerateKey(nil)
			liar := must(mesh.New(key, link.Handler(nil), mesh.Options{Listen: w.newIP().String() + ":0", RelayedOnly: true, Sockets: w.packets.Listen}))
			defer liar.Close()
			liar.Publish(discovery.LastResort(id), []string{w.relay}, wire.Marshal(&wire.Whereabouts{Tips: []*wire.Tip{{Number: number}}}))
			w.within(time.Minute, "the claim is filed", func() (filed bool) {
				w.is(liar.Lookup(w.Context(), discovery.LastResort(id), []string{w.relay}, func(by ids.Device, _ []byte) { filed = filed || by == ids.DeviceOf(key) }), nil)
				return filed
			})
		}
		w.found(1)
	})
}
