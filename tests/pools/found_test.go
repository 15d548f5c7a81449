package pools_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
)

// browser is the light devices of one site, which share a creator's key.
type browser struct {
	*world
	creator ed25519.PrivateKey
	ip      netip.Addr
	// deaf loses the replies that carry a strand's address.
	deaf atomic.Bool
}

func (w *world) newBrowser() *browser {
	time.Sleep(time.Minute) // a host may seem slow by its first report

	return &browser{world: w, creator: invite.NewKey(), ip: w.newIP()}
}

type hardOfHearing struct {
	link.Handler
	deaf *atomic.Bool
}

func (h hardOfHearing) Receive(from ids.Device, lane link.Lane, message []byte) {
	if !h.deaf.Load() || !bytes.Contains(message, []byte("strandline://strand/")) {
		h.Handler.Receive(from, lane, message)
	}
}

func (b *browser) newRecords() light.Config {
	return light.Config{Records: new(kv.Memory), Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		return mesh.New(key, hardOfHearing{h, &b.deaf}, mesh.Options{Listen: b.ip.String() + ":0", RelayedOnly: true, Sockets: b.packets.Listen})
	}}
}

func (b *browser) keep(d *light.Device, err error) (*light.Device, error) {
	if err == nil {
		b.Cleanup(func() { d.Close() })
	}
	return d, err
}

func (b *browser) createIn(c light.Config, what poolclient.Commission) (*light.Device, error) {
	what.Creator = b.creator
	d, err := b.keep(light.Create(b.Context(), c, b.address, what))
	if err == nil && !slices.Contains(b.strands, what.Name) {
		b.strands = append(b.strands, what.Name)
	}
	return d, err
}

func (b *browser) create(name string) (*light.Device, error) {
	return b.createIn(b.newRecords(), poolclient.Commission{Name: name, MemberName: "ada"})
}

func (w *world) run(d *light.Device, sql string) error {
	return errOf(d.Commit(w.Context(), "", programs.Statement{SQL: sql}))
}

func (w *world) read(d *light.Device, sql string) string {
	return fmt.Sprint(must(d.Read(w.Context(), programs.Statement{SQL: sql})).Results[0].Rows)
}

func (w *world) guestCount() (count int) {
	for _, m := range w.running() {
		count += len(m.Strands()) - 1
	}
	return count
}

func TestAPoolFoundsAStrandForADeviceWithNoCopyAndLooksAfterIt(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		d := must(w.newBrowser().create("club"))
		w.same(w.whole(), true)
		w.is(w.run(d, "CREATE TABLE t AS SELECT 1 AS n"), nil)
		w.same(w.read(d, "SELECT name, can FROM strand_members WHERE name NOT GLOB 'host-*'"), "[[ada admin]]")
		w.same(w.read(d, "SELECT can, host, storage, count(*) FROM strand_devices d JOIN strand_members m ON m.id = member WHERE name GLOB 'host-*' GROUP BY 1, 2, 3"), "[[read 1 1 3]]")

		founder := must(node.Unwrap(w.holders("club")[0].Node).Strand("club")).Councils()[0]
		w.hosts[slices.IndexFunc(w.hosts, func(m *machine) bool { return m.id == council.Devices(founder)[0].String() })].stop()
		w.within(5*time.Minute, "the founding host is replaced", w.whole)
		w.is(w.run(d, "UPDATE t SET n = 2"), nil)
		w.is(d.Leave(w.Context(), "leave"), strandline.ErrForbidden)
	})
}

func TestAFoundedStrandCountsAgainstItsCreatorOnEveryHost(t *testing.T) {
	inPool(t, nil, func(w *world) {
		for _, share := range []int{2, 2, 3} { // the last alone would take a third
			w.addHost("", node.HostQuota{StrandsEach: share})
		}
		b := w.newBrowser()
		must(b.create("a"))
		must(b.create("b"))
		w.is(errOf(b.create("c")), strandline.ErrOverloaded)
		w.same(w.guestCount(), 6)
		for _, m := range w.hosts {
			inner := node.Unwrap(m.Node)
			w.same(inner.Host().Creator(must(inner.Strand("b"))), ids.DeviceOf(b.creator))
		}
		must(w.newBrowser().create("a")) // a name need only be free on a device
		w.same(w.guestCount(), 9)
	})
}

func TestARepeatedCreationFoundsOneStrand(t *testing.T) {
	inPool(t, unnamed(6), func(w *world) {
		b := w.newBrowser()
		records, what := b.newRecords(), poolclient.Commission{Name: "club"}
		b.deaf.Store(true)
		for range 4 {
			w.is(errOf(b.createIn(records, what)), strandline.ErrUnknownOutcome)
		}
		b.deaf.Store(false)
		d := must(b.createIn(records, what))
		w.same(w.guestCount(), 3)
		w.same(d.Created("club") && !d.Created("other"), true)
		w.is(errOf(b.createIn(records, poolclient.Commission{Name: "other"})), strandline.ErrInvalid)
	})
}

func TestACreationThatIsRefusedLeavesNothing(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		b := w.newBrowser()
		for _, what := range []poolclient.Commission{
			{Name: "no spaces"}, {}, {Name: "club", MemberName: "host-1"}, {Name: "club", DefaultCan: "fly"}, {Name: "club", DefaultCan: "storage"}, {Name: "club", MigrationKey: "x"},
		} {
			w.is(errOf(b.createIn(b.newRecords(), what)), strandline.ErrInvalid)
		}
		for _, m := range w.hosts {
			_, used := node.Unwrap(m.Node).Host().HostUsage()
			w.same(used.Strands, 1)
		}
		w.hosts[0].stop()
		for _, name := range []string{"a", "b", "c", "d"} { // the pool has yet to notice
			must(b.create(name))
		}
		w.same(w.whole(), true)
	})
}

func TestALightDeviceReturnsByOneKeyToWhatItHasFoundedOrJoined(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, admin, old, next := w.Context(), w.found(3), w.newBrowser(), w.newBrowser()
		admin.start()
		linkTo := func(name string, o strandline.InviteOptions) string {
			return must(must(admin.Strand(name)).Invite(ctx, o)).Link
		}
		lost := map[string]*light.Device{"own": must(old.create("own"))}
		w.is(w.run(lost["own"], "CREATE TABLE t AS SELECT 1 AS n"), nil)
		for name, can := range map[string]string{"s0": "select:t,update:t", "s1": "write", "s2": "write"} {
			lost[name] = must(old.keep(light.Join(ctx, old.newRecords(), linkTo(name, strandline.InviteOptions{Can: can}), "ben")))
		}
		key := strandline.DraftRecoveryKey()
		_, private, _ := invite.ParseKeyForAll(key)
		for _, d := range lost {
			d.SetKeyForAll(private.Public().(ed25519.PublicKey))
			w.within(time.Minute, "the key is enrolled unasked", d.HasKey)
		}
		must(must(admin.Strand("s2")).Remove(ctx, "ben"))
		letIn := must(next.keep(light.Join(ctx, next.newRecords(), linkTo("s1", strandline.InviteOptions{For: "ben"}), "")))

		found := must(light.FindStrands(ctx, next.newRecords(), w.address, key))
		w.same(len(found), 4)
		for _, f := range found {
			var err error
			d := letIn
			switch f.GetName() {
			case "s1":
				err = d.Return(ctx, f, key)
			case "s2":
				w.is(errOf(light.Return(ctx, next.newRecords(), f, key)), strandline.ErrInviteInvalid)
				continue
			default:
				d, err = next.keep(light.Return(ctx, next.newRecords(), f, key))
			}
			w.is(err, nil)
			w.same(d.Member(), lost[f.GetName()].Member())
			w.is(w.run(d, "UPDATE t SET n = n + 1"), nil)
			w.is(w.run(lost[f.GetName()], "UPDATE t SET n = 0"), strandline.ErrRemoved)
		}
	})
}
