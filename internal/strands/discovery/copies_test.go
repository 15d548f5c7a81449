package discovery_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/roster"
)

// gates holds gated records, and counts the calls that file or end one.
type gates struct {
	link.Network
	records map[[32]byte][]byte
	calls   int
}

func (*gates) SetCircle(ids.Strand, link.Circle) {}

func (g *gates) Publish(secret [32]byte, _ []string, record []byte) {
	if rendezvous.Gated(secret) == secret {
		g.records[secret], g.calls = record, g.calls+1
	}
}

func (g *gates) Read(_ context.Context, secret [32]byte, _ string, _ ids.Device, key ed25519.PrivateKey) ([]byte, error) {
	signer := ids.DeviceOf(key)
	return rendezvous.Secret(secret).Pass(g.records[secret], signer[:]), nil
}

func TestEveryAdminReadsEveryCopyAndAJoinChangesOnePageForEach(t *testing.T) {
	const admins, members = rendezvous.MaxReaders + 4, 100
	g := &gates{records: map[[32]byte][]byte{}}
	p := discovery.New(discovery.Options{Strand: strand, Self: self, Network: g, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Changed: func(link.Circle) {}})
	v := view(roster.Device{Storage: true}, address("a:1", 1))
	keyOf := func(n int) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, ed25519.SeedSize))
	}
	join := func(n int, can caps.Cap, noCopy bool) {
		next := *v.Roster
		next.Members.Put(roster.Member{ID: fmt.Sprint(n), Caps: caps.Set{}.With(can)})
		next.Devices.Put(roster.Device{ID: ids.DeviceOf(keyOf(n)), Member: fmt.Sprint(n), Since: 1<<62 + uint64(n), NoCopy: noCopy})
		v.Roster = &next
	}
	wantCalls := func(when string, want int) {
		t.Helper()
		g.calls = 0
		if p.Update(v); g.calls != want {
			t.Errorf("%s, %d records changed, and not %d", when, g.calls, want)
		}
	}
	for n := range admins {
		join(n, caps.Admin, true)
	}
	for n := range members {
		join(admins+n, caps.Write, false)
	}
	wantCalls("before the seat ran", 0)
	p, v.Seated = p.Fold().Resume(p.Options), true
	wantCalls("once it did", 2*7)
	join(admins+members, caps.Write, false)
	wantCalls("at a join", 2)
	p, v.Seated = p.Fold().Resume(p.Options), false
	wantCalls("as the strand woke", 0)
	v.Seated = true
	wantCalls("as its seat did", 0)

	for n := range admins + 1 {
		want := 1 + members + 1 // with the other voter
		if n == admins {
			want = 0
		}
		if copies, isWhole, err := discovery.ReadCopies(t.Context(), g, strand, "", self, keyOf(n)); len(copies) != want || isWhole != (want > 0) || err != nil {
			t.Errorf("device %d reads %d, %v", n, len(copies), err)
		}
	}
}

func TestAListIsWholeOnlyIfItsEndIsThere(t *testing.T) {
	for _, members := range []int{0, 14, 15, 16, 30} {
		g, key := &gates{records: map[[32]byte][]byte{}}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		r := new(roster.Roster)
		r.Members.Put(roster.Member{ID: "admin", Caps: caps.Set{}.With(caps.Admin)})
		r.Devices.Put(roster.Device{ID: ids.DeviceOf(key), Member: "admin", NoCopy: true})
		r.Devices.Put(roster.Device{ID: self, Member: "admin", Storage: true})
		for n := range members {
			r.Devices.Put(roster.Device{ID: ids.Device{0xff, byte(n)}, Member: "another", Since: 1 << 62})
		}
		v := view(roster.Device{Storage: true}, address("a:1", 1))
		v.Roster, v.Seated = r, true
		discovery.New(discovery.Options{Strand: strand, Self: self, Network: g, Now: time.Now, Logger: slog.New(slog.DiscardHandler), Changed: func(link.Circle) {}}).Update(v)
		if copies, isWhole, _ := discovery.ReadCopies(t.Context(), g, strand, "", self, key); len(copies) != members || !isWhole {
			t.Errorf("of %d copies it reads %d, and whole is %v", members, len(copies), isWhole)
		}
		for secret, page := range maps.Clone(g.records) {
			g.records[secret] = nil
			if _, isWhole, _ := discovery.ReadCopies(t.Context(), g, strand, "", self, key); isWhole {
				t.Errorf("a list of %d copies is whole without one of its pages", members)
			}
			g.records[secret] = page
		}
	}
}
