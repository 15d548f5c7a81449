package sim

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/mesh/meshmetrics"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A town has one busy strand, which takes two thirds of the payments, and some quiet ones whose devices sleep.
const (
	townRelays, townServers    = 2, 3
	busyMembers                = 12
	quietStrands, quietMembers = 8, 3
	linger                     = time.Second
)

// town is real nodes and relays over the real transport, on UDP in memory. Every host has limits, and broadband's delays.
type town struct {
	*journal
	limits
	seed uint64
	net  *packetnet.Net

	hosts     []townHost
	relays    []*relay.Server
	residents []*resident
	ledgers   []*townLedger
	metrics   []*prometheus.Registry
}

type townHost struct {
	ip   string
	link packetnet.Link
}

// resident is a server, or a device that sleeps unless something holds it.
type resident struct {
	*node.Node
	name string
	// holds carries their count. Suspending takes time, and a mutex held meanwhile would stop the virtual clock.
	holds chan int
}

type townLedger struct {
	economy load.Economy
	// replicas has the servers', and then each member's.
	replicas []replica
	journal  load.Journal
}

func (t *town) addHost(l packetnet.Link, delay time.Duration) (listen string) {
	l.Delay = delay
	h := townHost{fmt.Sprint("127.0.0.", len(t.hosts)+1), l}
	t.hosts = append(t.hosts, h)
	t.net.SetLink(h.ip, l)
	return h.ip + ":4001"
}

// setLinks gives every host its usual link, as changed by spoil unless that is nil.
func (t *town) setLinks(spoil func(l *packetnet.Link, isFirstRelay bool)) {
	for i, h := range t.hosts {
		if spoil != nil {
			spoil(&h.link, i == 0)
		}
		t.net.SetLink(h.ip, h.link)
	}
}

func (t *town) build() error {
	var addresses []string
	for i := range townRelays {
		name := fmt.Sprint("r", i)
		r, err := relay.Start(relay.Config{
			Dir: name, Listen: t.addHost(t.relay, 0), Bandwidth: t.relayBandwidth, Sockets: t.net.Listen, Logger: slog.New(logHandler{t.journal, name}),
		})
		if err != nil {
			return err
		}
		t.relays, addresses = append(t.relays, r), append(addresses, r.Address())
	}
	for range townServers {
		t.metrics = append(t.metrics, prometheus.NewRegistry())
		config := node.Config{Relays: addresses, Metrics: onlyCounters{t.metrics[len(t.metrics)-1]}}
		if t.work > 0 {
			config.Cores = &sequencer.Cores{Count: 1, Work: func() { time.Sleep(t.work) }}
		}
		if _, err := t.addResident(config, t.addHost(t.server, 10*time.Millisecond)); err != nil {
			return err
		}
	}
	for i := range 1 + quietStrands {
		if err := t.addLedger(i, addresses); err != nil {
			return err
		}
	}
	return nil
}

func (t *town) addResident(c node.Config, listen string) (*resident, error) {
	c.Dir = fmt.Sprint("d", len(t.residents))
	c.FS, c.Logger = vfs.NewMem(), slog.New(logHandler{t.journal, c.Dir})
	c.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		return mesh.New(key, h, mesh.Options{Listen: listen, Relays: c.Relays, RelayedOnly: true, Sockets: t.net.Listen, Logger: c.Logger, Metrics: meshmetrics.In(c.Metrics)})
	}
	n, err := node.Open(c)
	if err != nil {
		return nil, err
	}
	r := &resident{Node: n, name: c.Dir, holds: make(chan int, 1)}
	r.holds <- 1
	t.residents = append(t.residents, r)
	return r, nil
}

func (t *town) addLedger(index int, relays []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	members, name := quietMembers, fmt.Sprint(strandName, index)
	if index == 0 {
		members = busyMembers
	}
	l, founder := &townLedger{economy: load.Economy{Accounts: members, Members: members}}, t.residents[index%townServers]
	s, err := founder.Create(ctx, name, node.CreateOptions{})
	if err != nil {
		return err
	}
	t.ledgers, l.replicas = append(t.ledgers, l), []replica{{founder, s}}
	admit := func(r *resident, can caps.Set) error {
		offer := roster.Offer{Kind: roster.NewMember, Caps: can, Lifetime: invitationLife}
		invitation := invite.Link{Strand: s.ID(), Name: name, Relays: relays}
		offer.Key, invitation.Key, _ = ed25519.GenerateKey(nil) // never fails
		if _, err := s.Submit(ctx, strand.Request{Op: roster.Invite(offer)}); err != nil {
			return err
		}
		invitation.View = s.View()
		joined, err := r.Join(ctx, invitation, "")
		if err != nil {
			return err
		}
		l.replicas = append(l.replicas, replica{r, joined})
		return joined.WaitReady(ctx)
	}
	err = l.replicas[0].Batch(ctx, l.economy.Schema())
	for i := 1; i < townServers && err == nil; i++ {
		err = admit(t.residents[(index+i)%townServers], caps.Of(caps.Read).With(caps.Storage))
	}
	for i := 0; i < members && err == nil; i++ {
		var device *resident
		if device, err = t.addResident(node.Config{}, t.addHost(packetnet.Link{}, 20*time.Millisecond)); err == nil {
			if err = admit(device, caps.Of(caps.Write)); index > 0 {
				device.release()
			}
		}
	}
	return err
}

func (r *resident) hold() {
	holds := <-r.holds
	if holds == 0 {
		r.Resume()
	}
	r.holds <- holds + 1
}

func (r *resident) release() {
	holds := <-r.holds
	if holds == 1 {
		r.Suspend()
	}
	r.holds <- holds - 1
}

// offer makes impatient payments. The dice decide who pays when, but not the ids, so that they can be thrown again.
func (t *town) offer(w load.Window, rate float64, dice *rand.Rand) {
	ctx := context.Background()
	load.OpenLoop(ctx, dice, w, rate, func(start time.Time) func() {
		l := t.ledgers[0]
		if dice.IntN(3) == 0 {
			l = t.ledgers[1+dice.IntN(quietStrands)]
		}
		p := l.economy.Payments(dice).Next()
		p.ID[0] = uint64(start.UnixNano())
		return func() {
			payer := l.replicas[townServers+p.Payer-1]
			payer.hold()
			defer payer.release()
			r := l.economy.Teller(load.OneShot).PayImpatiently(ctx, payer, p, start)
			if l.journal.Add(r); !r.Good() {
				t.add(event{who: payer.name, what: "missed", details: []any{time.Duration(r.End - r.Start), r.Code}})
			}
			time.Sleep(linger)
		}
	})
}

func (t *town) records() (all []load.Record) {
	for _, l := range t.ledgers {
		all = append(all, l.journal.Records()...)
	}
	return all
}

// wakeAll keeps every device awake until release is called.
func (t *town) wakeAll() (release func()) {
	for _, r := range t.residents {
		r.hold()
	}
	return func() {
		for _, r := range t.residents {
			r.release()
		}
	}
}

// markHeads returns a test of whether every replica has all that is committed now.
func (t *town) markHeads() (reached func() bool) {
	heads := map[*townLedger]uint64{}
	for _, l := range t.ledgers {
		heads[l] = l.replicas[0].strand.Status().Position
	}
	return func() bool {
		return !slices.ContainsFunc(t.ledgers, func(l *townLedger) bool {
			return slices.ContainsFunc(l.replicas, func(r replica) bool { return r.strand.Status().Position < heads[l] })
		})
	}
}

// packets counts what each host has sent: the relays, the servers, and then the devices.
func (t *town) packets() (sent []int) {
	for _, h := range t.hosts {
		sent = append(sent, t.net.Traffic(h.ip).Packets)
	}
	return sent
}

// onlyCounters leaves out the collectors that have none. Reading a node's health asks its fellows, and waits seconds for
// an absent one, which would lengthen a blackout by as much.
type onlyCounters struct{ prometheus.Registerer }

func (r onlyCounters) MustRegister(collectors ...prometheus.Collector) {
	for _, c := range collectors {
		metrics, counts := make(chan *prometheus.Desc), false
		go func() {
			defer close(metrics)
			c.Describe(metrics)
		}()
		for m := range metrics {
			counts = counts || strings.Contains(m.String(), `_total"`)
		}
		if counts {
			r.Registerer.MustRegister(c)
		}
	}
}

// counters sums the servers', by name and labels.
func (t *town) counters() map[string]float64 {
	counts := map[string]float64{}
	for _, metrics := range t.metrics {
		rig.AddCounters(counts, metrics)
	}
	return counts
}

// audit waits for the writes that are in doubt, and checks every replica against what the payers were told.
func (t *town) audit() (breaches []string) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	t.wakeAll()
	for _, l := range t.ledgers {
		for slices.ContainsFunc(l.replicas, func(r replica) bool { return r.strand.Outbox().Waiting() > 0 }) && ctx.Err() == nil {
			time.Sleep(time.Second)
		}
		var dbs []load.DB
		for _, r := range l.replicas {
			dbs = append(dbs, r)
		}
		_, verdict, err := load.Audit{Economy: l.economy, Records: l.journal.Records()}.Replicas(ctx, dbs)
		if breaches = append(breaches, verdict.Details...); err != nil {
			breaches = append(breaches, err.Error())
		}
	}
	return breaches
}

func (t *town) close() {
	for _, r := range t.residents {
		_ = r.Close() // the other simulation checks that
	}
	for _, r := range t.relays {
		_ = r.Close()
	}
	time.Sleep(patience) // for what is still in the network
}

// replica is a [load.DB] for one-shot payments.
type replica struct {
	*resident
	strand *strand.Strand
}

func (r replica) Batch(ctx context.Context, statements []load.Statement) error {
	return r.BatchOnce(ctx, "", statements)
}

func (r replica) BatchOnce(ctx context.Context, key string, statements []load.Statement) error {
	converted := make([]check.Statement, len(statements))
	for i, s := range statements {
		converted[i] = check.Statement{SQL: s.SQL, Args: s.Args}
	}
	_, err := r.strand.Submit(ctx, strand.Request{Program: program(converted...), Key: key})
	return err
}

func (replica) Update(context.Context, func(load.Tx) error) error { return errors.ErrUnsupported }

func (r replica) Query(ctx context.Context, q load.Statement) ([][]any, error) {
	tx, err := r.strand.Transactions().Begin(ctx, txn.Options{Freshness: txn.Fresh, ReadOnly: true})
	if err != nil {
		return nil, err
	}
	defer tx.Close()
	return query(ctx, tx, q.SQL, q.Args...)
}
