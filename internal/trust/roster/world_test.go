package roster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/pool"
)

// world is one strand's leader, with devices known by name. It starts with the admin "root".
type world struct {
	testing.TB
	// onlyAdded is of the last Op.
	onlyAdded bool
	writer    *engine.Writer
	now       time.Time
	// ahead is how far now is past the real time.
	ahead    time.Duration
	position uint64
	links    int
	seated   map[ids.Device]bool
}

var strand = ids.Strand{1}

func key(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func device(name string) ids.Device { return ids.DeviceOf(key(name)) }

func relayAt(n byte) string {
	return relayaddr.Address{HostPort: fmt.Sprintf("127.0.0.1:%d", 4000+int(n)), Key: ids.Device{n}}.String()
}

func newWorld(t testing.TB) *world { return newWorldWith(t, caps.Set{}) }

func newWorldWith(t testing.TB, defaultCaps caps.Set) *world { return foundWorld(t, defaultCaps, nil) }

func foundWorld(t testing.TB, defaultCaps caps.Set, table *pool.Table) *world {
	writer, err := engine.NewPool("").NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(writer.Close)
	w := &world{TB: t, writer: writer, now: time.Unix(1_800_000_000, 0), seated: map[ids.Device]bool{}}
	w.ok(writer.System(func(s programs.System) error {
		return Genesis(s, Founding{
			Strand: strand, Name: "market", MemberName: "root", Device: device("root"), Seat: 1,
			Consent: SignConsent(key("root"), strand), Relays: []string{relayAt(1)}, Now: w.now, DefaultCaps: defaultCaps, Pool: table,
		})
	}))
	return w
}

func (w *world) ok(err error) {
	w.Helper()
	w.is(err, nil)
}

func (w *world) is(err, want error) {
	w.Helper()
	if !errors.Is(err, want) {
		w.Fatalf("got %v, want %v", err, want)
	}
}

func (w *world) apply(actor string, op []byte) (result []byte, err error) {
	w.position++
	c := Context{Strand: strand, Actor: device(actor), Now: w.now, Latest: w.now.Add(-w.ahead), Position: w.position, Seated: func(d ids.Device) bool { return w.seated[d] }}
	c.Applied = w.position - 1
	c.History.Councils = []*wire.Council{council.New(0, 0, slices.Collect(maps.Keys(w.seated))...)}
	before, kept := w.roster(), w.roster()
	var o Outcome
	err = w.writer.System(func(s programs.System) (err error) {
		o, err = before.Apply(s, c, op)
		return err
	})
	w.onlyAdded = o.OnlyAdds
	if proto.Equal(before.Closure, kept.Closure) { // merely reading a message changes its hidden fields
		kept.Closure = before.Closure
	}
	if !reflect.DeepEqual(before, kept) {
		w.Fatalf("the roster before the Op changed from %+v to %+v", kept, before)
	}
	loaded := w.roster()
	if err == nil && fmt.Sprint(o.Roster.Pool) == fmt.Sprint(loaded.Pool) { // within a roster it prints as an address
		loaded.Pool = o.Roster.Pool
	}
	if err == nil && fmt.Sprint(o.Roster) != fmt.Sprint(loaded) {
		w.Fatalf("refreshing %q gave %+v, and loading %+v", o.Touched, o.Roster, loaded)
	}
	return o.Result, err
}

func (w *world) do(actor string, op []byte) error {
	_, err := w.apply(actor, op)
	return err
}

func (w *world) roster() (r *Roster) {
	w.ok(w.writer.System(func(s programs.System) (err error) {
		r, err = Load(s)
		return err
	}))
	return r
}

func (w *world) offer(actor string, o Offer) (invite.Link, error) {
	w.links++
	l := invite.Link{Strand: strand, Key: key(fmt.Sprint("link ", w.links))}
	o.Key, o.Lifetime = l.PublicKey(), time.Hour
	return l, w.do(actor, Invite(o))
}

func (w *world) link(actor string, o Offer) invite.Link {
	w.Helper()
	l, err := w.offer(actor, o)
	w.ok(err)
	return l
}

func (w *world) refuses(actor string, o Offer, want error) {
	w.Helper()
	_, err := w.offer(actor, o)
	w.is(err, want)
}

func (w *world) redeem(name string, l invite.Link) error {
	return w.do(name, Redeem(l, key(name), name))
}

func member(can string) Offer { return Offer{Kind: NewMember, Caps: caps.MustParse(can)} }

func (w *world) join(name, can string) {
	w.Helper()
	w.ok(w.redeem(name, w.link("root", member(can))))
}

func (w *world) holds(name, want string) {
	w.Helper()
	_, got, err := w.roster().Authority(device(name))
	if w.ok(err); !got.Covers(caps.MustParse(want)) || !caps.MustParse(want).Covers(got) {
		w.Fatalf("%s holds %s, want %s", name, got, want)
	}
}
