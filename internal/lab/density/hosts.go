package density

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

// busiestPayers is how many devices pay into the busiest strand. The nth has an nth as many, and at least one.
const busiestPayers = 20

// hosts is Strandline as a contender: three hosts and a relay as processes, and the devices embedded in this one.
type hosts struct {
	*testbed.Bed
	strands load.Books
	settle  time.Duration
	quick   bool
	// The payers keep no copies. There are no subscribers, or as many as payers.
	payers, subscribers []*strandline.Node
	subscriptions       []subscription
}

func (s *Scenario) startHosts(ctx context.Context, env rig.Env, cores []int, economies []load.Economy) (*hosts, error) {
	o := testbed.Options{Seed: env.Seed, Profile: s.Profile}
	o.Options = devnet.Options{Dir: env.Dir, Program: env.Program, Relays: 1, Storage: hostCount, Relayed: true}
	// A host is confined from its start, since that may be when it counts its cores.
	o.Place = func(_ string, role devnet.Role) (at devnet.Placement, _ error) {
		if role == devnet.Storage {
			at.Prefix, cores = rig.OnCores(cores[0]), cores[1:]
		}
		return at, nil
	}
	bed, err := testbed.Start(ctx, o)
	if err != nil {
		return nil, err
	}
	h := &hosts{Bed: bed, strands: newBooks(economies), settle: s.Settle, quick: s.Quick}
	if err := h.populate(ctx, env, s); err != nil {
		return nil, errors.Join(err, bed.Close())
	}
	return h, nil
}

func (h *hosts) relay() *devnet.Process { return h.Processes(devnet.Relay)[0] }

func (h *hosts) populate(ctx context.Context, env rig.Env, s *Scenario) error {
	// With an MTU packets cross one by one, so that each one's headers are counted.
	if err := h.Host(h.relay()).SetLink(netlab.Link{MTU: 1500}); err != nil {
		return err
	}
	devices := s.Devices
	if s.Subscribers {
		devices *= 2
		h.subscriptions = make([]subscription, len(h.strands))
	}
	if _, err := h.EmbedWith(ctx, devices, strandline.JoinOptions{NoCopy: true}); err != nil {
		return err
	}
	h.payers, h.subscribers = h.EmbeddedNodes()[:s.Devices], h.EmbeddedNodes()[s.Devices:]
	return rig.EachAtOnce(ctx, len(h.strands), s.atOnce(), func(forming context.Context, i int) error {
		if i%500 == 0 {
			log.Printf("making strands: %d of %d", i, len(h.strands))
		}
		subscriber, err := h.form(forming, env, i)
		if subscriber != nil {
			go h.subscriptions[i].watch(ctx, subscriber)
		}
		return err
	})
}

// form makes one strand, and returns it as its subscriber has it, if there is one. The hosts take turns to found and so to lead.
func (h *hosts) form(ctx context.Context, env rig.Env, i int) (subscriber *strandline.Strand, err error) {
	name, book, founder := fmt.Sprintf("dense-%05d", i), h.strands[i], h.Nodes()[i%hostCount]
	schema := book.Economy.Schema()
	if i%2 == 1 { // they come first, so that the ledger's pages differ too
		schema = slices.Concat(load.OwnTables(env.Random(-i)), schema)
	}
	if err := h.Found(ctx, name, founder, schema); err != nil {
		return nil, err
	}
	join := func(device *strandline.Node, o strandline.JoinOptions) (*strandline.Strand, error) {
		invitation, err := founder.Client().Strand(name).Invite(ctx, strandline.InviteOptions{})
		if err != nil {
			return nil, err
		}
		return device.Join(ctx, invitation.Link, o)
	}
	for n := range min(max(busiestPayers/(i+1), 1), len(h.payers)) {
		payer, err := join(h.payers[(i+n)%len(h.payers)], strandline.JoinOptions{As: fmt.Sprint("payer-", n), NoCopy: true})
		if err != nil {
			return nil, fmt.Errorf("join a payer: %w", err)
		}
		book.Payers = append(book.Payers, load.Embedded{Strand: payer})
	}
	book.Replicas = testbed.DBsOf(name, h.Nodes()...)
	if len(h.subscribers) > 0 {
		if subscriber, err = join(h.subscribers[i%len(h.subscribers)], strandline.JoinOptions{As: "subscriber"}); err != nil {
			return nil, fmt.Errorf("join a subscriber: %w", err)
		}
		book.Replicas = append(book.Replicas, load.Embedded{Strand: subscriber})
	}
	return subscriber, nil
}

func (h *hosts) books() load.Books { return h.strands }

// flush has the hosts make the checkpoints that they would put off for minutes, and gives them time to fold their strands.
func (h *hosts) flush(ctx context.Context) error {
	load.SleepUntil(ctx, time.Now().Add(time.Second)) // for the news of the last commits
	until := time.Now().Add(h.settle)
	if !h.quick {
		if err := rig.Each(ctx, hostCount, func(ctx context.Context, i int) error { return h.Nodes()[i].Client().Checkpoint(ctx) }); err != nil {
			return err
		}
	}
	load.SleepUntil(ctx, until)
	return ctx.Err()
}

func (h *hosts) read() reading {
	var pids []int
	for _, p := range h.Nodes() {
		pids = append(pids, p.PID())
	}
	r := readProcesses(pids)
	r.others += rig.UsageOf(h.relay().PID()).CPU
	r.relayed = h.Host(h.relay()).Traffic().SentBytes
	return r
}

func (h *hosts) audit(ctx context.Context) (rig.Verdict, error) {
	v := h.Crashes()
	if v.Violations > 0 {
		return v, nil
	}
	// The subscriptions come first, since the audit's fresh reads would bring one that is stuck up to date.
	v.Add(checkSubscriptions(ctx, h.subscriptions, h.strands))
	ledgers, err := h.strands.Audit(ctx)
	v.Add(ledgers)
	return v, err
}
