package light_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/datagram/porttest"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func errOf[T any](_ T, err error) error { return err }

func sql(text string, args ...any) programs.Statement {
	return programs.Statement{SQL: text, Args: args}
}

// pay has no constraint that would hide a second commit.
func pay(id string, amount int) programs.Statement {
	return sql("INSERT INTO paid VALUES (?, ?, strand_member())", id, amount)
}

// world is a relay and three voters, on real sockets. The first voter is the admin.
type world struct {
	*testing.T
	ctx      context.Context
	relay    *strandline.Relay
	relayDir string
	voters   []*voter
	admin    *voter
}

type voter struct {
	*strandline.Strand
	node   *strandline.Node
	config strandline.Config
}

func startWorld(t *testing.T) *world {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	w := &world{T: t, ctx: ctx, relayDir: t.TempDir()}
	w.relay = w.startRelayIn(w.relayDir)
	w.admin = w.startNode(w.relay.Address())
	w.admin.Strand = must(w.admin.node.Create(ctx, "club", strandline.CreateOptions{}))
	must(w.admin.Exec(ctx, "CREATE TABLE paid(id TEXT, amount INT CHECK (amount > 0), payer TEXT)"))
	w.addVoter()
	w.addVoter()
	w.awaitVoters(3)
	return w
}

func (w *world) startRelay() *strandline.Relay { return w.startRelayIn(w.TempDir()) }

func (w *world) startRelayIn(dir string) *strandline.Relay {
	relay := must(strandline.StartRelay(strandline.RelayConfig{Dir: dir, Listen: porttest.Address(w.T)}))
	w.Cleanup(func() { relay.Close() })
	return relay
}

func (w *world) startNode(relays ...string) *voter {
	v := &voter{config: strandline.Config{Dir: w.TempDir(), Listen: "127.0.0.1:0", Relays: relays, RelayedOnly: true}}
	v.node = must(strandline.Open(v.config))
	w.Cleanup(func() { v.node.Close() })
	w.voters = append(w.voters, v)
	return v
}

func (w *world) addVoter() {
	v := w.startNode()
	v.Strand = must(v.node.Join(w.ctx, w.link("storage"), strandline.JoinOptions{}))
}

func (w *world) awaitVoters(n int) {
	w.eventually(fmt.Sprint(n, " voters"), func() bool { return len(must(w.admin.Status(w.ctx)).Storage) == n })
}

// vanish stops a voter with no handover.
func (v *voter) vanish() {
	v.node.Suspend()
	check(v.node.Close())
}

func (v *voter) restart() {
	v.node = must(strandline.Open(v.config))
	v.Strand = must(v.node.Strand("club"))
}

func (w *world) link(can string) string {
	return must(w.admin.Invite(w.ctx, strandline.InviteOptions{Can: can})).Link
}

func (w *world) rows(query string) [][]any {
	return must(w.admin.Query(w.ctx, strandline.Statement{SQL: query})).Rows
}

// wantPaid checks the ids of all payments, in the order of their commits.
func (w *world) wantPaid(ids ...any) {
	w.Helper()
	if got := slices.Concat(w.rows("SELECT id FROM paid ORDER BY rowid")...); !slices.Equal(got, ids) {
		w.Errorf("the payments are %v, want %v", got, ids)
	}
}

func (w *world) wantCode(err error, code failure.Code) {
	w.Helper()
	if !errors.Is(err, code) {
		w.Errorf("got %v, want %s", err, code)
	}
}

func (w *world) eventually(what string, holds func() bool) {
	w.Helper()
	for !holds() {
		if !task.Sleep(w.ctx, 10*time.Millisecond) {
			w.Fatalf("never came about: %s", what)
		}
	}
}

// phone is one run of a light device. Its Device is nil until that has started.
type phone struct {
	*light.Device
	records *kv.Memory
	network link.Network
	// A phone that is deaf gets no verdicts, and one that is dead neither sends nor receives.
	deaf, dead atomic.Bool
}

type mortalNetwork struct {
	link.Network
	phone *phone
}

func (n mortalNetwork) Send(to ids.Device, m link.Message) {
	if !n.phone.dead.Load() {
		n.Network.Send(to, m)
	}
}

type mortalHandler struct {
	link.Handler
	phone *phone
}

func (h mortalHandler) Receive(from ids.Device, lane link.Lane, message []byte) {
	e := new(wire.Envelope)
	check(wire.Unmarshal(message, e))
	if unheard := h.phone.deaf.Load() && e.GetVerdicts() != nil; !unheard && !h.phone.dead.Load() {
		h.Handler.Receive(from, lane, message)
	}
}

func (p *phone) config() light.Config {
	return light.Config{Records: p.records, Connect: func(key ed25519.PrivateKey, h link.Handler) (_ link.Network, err error) {
		p.network, err = mesh.New(key, mortalHandler{h, p}, mesh.Options{Listen: "127.0.0.1:0", RelayedOnly: true})
		return mortalNetwork{p.network, p}, err
	}}
}

func newPhone() *phone { return &phone{records: new(kv.Memory)} }

func (w *world) join(p *phone, link string) (err error) {
	if p.Device, err = light.Join(w.ctx, p.config(), link, ""); err == nil {
		w.Cleanup(func() { p.Close() })
	}
	return err
}

func (w *world) addPhone() *phone {
	p := newPhone()
	check(w.join(p, w.link("write")))
	check(p.Sync(w.ctx))
	return p
}

// kill returns what a power cut would leave of a phone's records. Nothing that it does afterwards has any effect.
func (p *phone) kill() *kv.Memory {
	p.dead.Store(true)
	return p.records.Crash()
}

// sleep kills a phone and frees what it holds.
func (p *phone) sleep() *kv.Memory {
	defer p.Close()
	return p.kill()
}

func (w *world) open(records *kv.Memory) *phone {
	p := &phone{records: records}
	p.Device = must(light.Open(w.ctx, p.config()))
	w.Cleanup(func() { p.Close() })
	return p
}

func (w *world) queue(p *phone, s programs.Statement) string {
	return must(p.Queue(w.ctx, "", time.Time{}, s))
}

// verdict returns nil once a queued write has committed, or else why it was rejected.
func (w *world) verdict(p *phone, id string) error {
	return must(p.Outbox().Await(w.ctx, id)).Reason
}
