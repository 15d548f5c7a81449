package members_test

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// Messages that are made up seldom get past the first check of an id or a term. These tests alter real ones, so that an
// extreme value arrives in the midst of a conversation, and inside the encodings that messages carry as bytes.

var tamperSeeds = flag.Uint64("tamper-seeds", 2, "how many seeds the tests of tampered messages try")

// field is a field of a protobuf whose schema is unknown.
type field struct {
	number protowire.Number
	kind   protowire.Type
	value  []byte // encoded
}

// fieldsOf returns nil unless b is a protobuf.
func fieldsOf(b []byte) (fields []field) {
	for len(b) > 0 {
		number, kind, tag := protowire.ConsumeTag(b)
		if tag < 0 || kind == protowire.StartGroupType || number > 99 {
			return nil
		}
		size := protowire.ConsumeFieldValue(number, kind, b[tag:])
		if size < 0 {
			return nil
		}
		fields, b = append(fields, field{number, kind, b[tag : tag+size]}), b[tag+size:]
	}
	return fields
}

func extreme(r *rand.Rand, was uint64) uint64 {
	values := []uint64{0, 1, was - 1, was + 1, was + 1000, math.MaxInt32, math.MaxUint32, math.MaxInt64, 1 << 63, math.MaxUint64 - 1, math.MaxUint64}
	return values[r.IntN(len(values))]
}

// tamper changes one thing, at any depth, in a protobuf that may follow a version byte. Other bytes are cut or overwritten.
func tamper(r *rand.Rand, b []byte) (out []byte) {
	fields := fieldsOf(b)
	if fields == nil && len(b) > 1 {
		out, fields = slices.Clone(b[:1]), fieldsOf(b[1:])
	}
	if fields == nil {
		at := r.IntN(1 + min(len(b), []int{16, len(b)}[r.IntN(2)]))
		out = protowire.AppendVarint(slices.Clone(b[:at]), extreme(r, 0))
		return [][]byte{b[:at], append(out, b[min(at+1, len(b)):]...)}[r.IntN(2)]
	}
	i := r.IntN(len(fields))
	for try := 0; try < 3 && fieldsOf(payload(fields[i])) == nil; try++ { // most fields are deep down
		i = r.IntN(len(fields))
	}
	switch f, roll := &fields[i], r.IntN(12); {
	case roll == 0:
		fields = slices.Delete(fields, i, i+1)
	case roll == 1:
		fields = append(fields, *f)
	case roll == 2:
		fields = append(fields, field{protowire.Number(1 + r.IntN(16)), protowire.VarintType, protowire.AppendVarint(nil, extreme(r, 0))})
	case f.kind == protowire.BytesType:
		f.value = protowire.AppendBytes(nil, tamper(r, payload(*f)))
	case f.kind == protowire.VarintType:
		was, _ := protowire.ConsumeVarint(f.value)
		f.value = protowire.AppendVarint(nil, extreme(r, was))
	default:
		f.value = protowire.AppendFixed64(nil, extreme(r, 0))[:len(f.value)]
	}
	for _, f := range fields {
		out = append(protowire.AppendTag(out, f.number, f.kind), f.value...)
	}
	return out
}

func payload(f field) (b []byte) {
	if f.kind == protowire.BytesType {
		b, _ = protowire.ConsumeBytes(f.value)
	}
	return b
}

// tamperer gives nodes altered copies of what the liars send, just before the true messages.
type tamperer struct {
	mu     sync.Mutex
	random *rand.Rand
	liars  []string
	// One message in rarity is altered, so many times.
	rarity, copies, altered int
}

type tamperedHandler struct {
	link.Handler
	*tamperer
}

func (h tamperedHandler) Receive(from ids.Device, lane link.Lane, message []byte) {
	h.mu.Lock()
	var altered [][]byte
	if slices.Contains(h.liars, from.String()) && h.random.IntN(h.rarity) == 0 {
		for range h.copies {
			altered, h.altered = append(altered, tamper(h.random, message)), h.altered+1
		}
	}
	h.mu.Unlock()
	for _, m := range append(altered, message) {
		h.Handler.Receive(from, lane, m)
	}
}

func (tp *tamperer) suspect(liars ...*strandline.Node) {
	tp.mu.Lock()
	defer tp.mu.Unlock()
	tp.liars = nil
	for _, n := range liars {
		tp.liars = append(tp.liars, n.Device())
	}
}

func openTampered(w *testkit.SmallWorld, tp *tamperer) *strandline.Node {
	return w.OpenOn(func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		return w.Net.Connect(key, tamperedHandler{h, tp})
	})
}

// useEverything makes every kind of request. Any may fail, but each must end.
func useEverything(t *testing.T, s *strandline.Strand, round int) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	const insert = "INSERT INTO t VALUES (?) RETURNING x"
	query, large, key := strandline.SQL("SELECT count(*), max(x) FROM t"), strings.Repeat("x", 100_000), fmt.Sprint("key ", round)
	update := func(tx *strandline.Tx) error {
		if _, err := tx.Exec("SELECT count(*) FROM t"); err != nil {
			return err
		}
		return errOf(tx.Exec(insert, round))
	}
	var requests sync.WaitGroup
	for _, request := range []func() error{
		func() error { return errOf(s.Exec(ctx, insert, large)) },
		func() error {
			return errOf(s.Batch(ctx, []strandline.Statement{strandline.SQL(insert, 1)}, strandline.Key(key)))
		},
		func() error { return errOf(s.Withdraw(ctx, key+" withdrawn")) },
		func() error {
			return errOf(s.Queue(ctx, []strandline.Statement{strandline.SQL(insert, large[:round%2*70_000])}))
		},
		func() error { return errOf(s.Query(ctx, query)) },
		func() error { return errOf(s.Query(ctx, query, strandline.Remote())) },
		func() error { return errOf(s.Query(ctx, query, strandline.WithQueued())) },
		func() error { return errOf(s.Describe(ctx, insert, strandline.Remote())) },
		func() error { return errOf(s.Update(ctx, update)) },
		func() error { return errOf(s.Update(ctx, update, strandline.Chained())) },
		func() error { return errOf(s.Update(ctx, update, strandline.Remote(), strandline.Key(key+" remote"))) },
		func() error { return errOf(s.NameDevice(ctx, "", key)) },
		func() error { return errOf(s.Members(ctx)) },
		func() error { return errOf(s.Status(ctx)) },
		func() error {
			invitation, err := s.Invite(ctx, strandline.InviteOptions{Can: "read"})
			if err != nil {
				return err
			}
			return errOf(s.Revoke(ctx, invitation.ID))
		},
	} {
		requests.Go(func() { _ = request() })
	}
	began := time.Now()
	if requests.Wait(); time.Since(began) > 30*time.Second {
		t.Errorf("requests took %v", time.Since(began))
	}
	if round%3 == 1 && s.DropCopy(ctx) == nil {
		_ = s.FetchCopy()
	}
}

func forTamperSeeds(t *testing.T, test func(*testkit.SmallWorld, *tamperer)) {
	for seed := range *tamperSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
				tp := &tamperer{random: rand.New(rand.NewPCG(seed, 1)), rarity: 1, copies: 1}
				if test(w, tp); tp.altered == 0 {
					t.Error("no message was altered")
				}
			})
		})
	}
}

// tryToJoin returns nil if tampering has spoilt the join.
func tryToJoin(t *testing.T, n *strandline.Node, link string, o strandline.JoinOptions) *strandline.Strand {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	s, _ := n.Join(ctx, link, o)
	return s
}

func TestAMembersTamperedMessagesHarmNobodyElse(t *testing.T) {
	forTamperSeeds(t, func(w *testkit.SmallWorld, tp *tamperer) {
		ctx, founder := w.Context(), openTampered(w, tp)
		w.Strand, tp.copies = must(founder.Create(ctx, "shared", strandline.CreateOptions{})), 4
		must(w.Strand.Batch(ctx, testkit.Statements("CREATE TABLE t(x)", "CREATE TABLE guarded(n)", "INSERT INTO guarded VALUES (0)")))
		honest := []*strandline.Strand{w.Strand, w.Admit(openTampered(w, tp), "write,storage"), w.Admit(openTampered(w, tp), "write")}
		liars := []*strandline.Node{w.Open(), w.Open()}
		tp.suspect(liars...)
		for i, n := range liars {
			invitation := must(w.Strand.Invite(ctx, strandline.InviteOptions{Can: "insert:t,invite"}))
			s := tryToJoin(w.T, n, invitation.Link, strandline.JoinOptions{NoCopy: i == 1})
			for round := 0; s != nil && round < 3; round++ {
				useEverything(w.T, s, round)
			}
		}
		for i, s := range honest {
			must(s.Exec(ctx, "UPDATE guarded SET n = n + 1"))
			if rows := must(s.Query(ctx, strandline.SQL("SELECT n FROM guarded"))).Rows; fmt.Sprint(rows) != fmt.Sprint([][]int{{i + 1}}) {
				w.Errorf("device %d reads %v", i, rows)
			}
		}
		if status := must(w.Strand.Status(ctx)); len(status.Storage) != 2 {
			w.Errorf("the strand is left as %+v", status)
		}
	})
}

// Voters that lie can ruin their strand. But anyone can found one, and invite a phone or a server that has others.
func TestAVotersTamperedMessagesHarmNoOtherStrand(t *testing.T) {
	forTamperSeeds(t, func(w *testkit.SmallWorld, tp *tamperer) {
		ctx, liar := w.Context(), w.Open()
		bad := must(liar.Create(ctx, "bad", strandline.CreateOptions{}))
		must(bad.Exec(ctx, "CREATE TABLE t(x)"))
		victims := []*strandline.Node{openTampered(w, tp), openTampered(w, tp), openTampered(w, tp)}
		var sound, joined []*strandline.Strand
		var links []string
		for i, n := range victims {
			sound = append(sound, w.Admit(n, "write"))
			links = append(links, must(bad.Invite(ctx, strandline.InviteOptions{Can: []string{"write,invite", "write", "write,storage"}[i]})).Link)
		}
		tp.rarity = []int{3, 12}[tp.random.IntN(2)]
		tp.suspect(liar)
		for i, n := range victims {
			if s := tryToJoin(w.T, n, links[i], strandline.JoinOptions{NoCopy: i == 1}); s != nil {
				joined = append(joined, s)
			}
		}
		for round := range 3 {
			for _, s := range joined {
				useEverything(w.T, s, round)
			}
		}
		for i, s := range sound {
			must(s.Exec(ctx, "INSERT INTO t VALUES (1)"))
			if rows := must(s.Query(ctx, strandline.SQL("SELECT count(*) FROM t"))).Rows; fmt.Sprint(rows) != fmt.Sprint([][]int{{i + 1}}) {
				w.Errorf("device %d reads %v", i, rows)
			}
		}
	})
}
