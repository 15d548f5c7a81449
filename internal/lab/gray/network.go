package gray

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/slowsync"
	"github.com/strandline/strandline/internal/lab/testbed"
)

// network is two relays, three voters and some devices, all as processes, which suffer one fault.
type network struct {
	*Scenario
	env   rig.Env
	fault Fault
	bed   *testbed.Bed
	busy  *load.Book
	quiet load.Books

	// victims are chosen when the fault begins.
	victims []*devnet.Process
	// disks has each voter's, by name, if the fault is of a disk.
	disks  map[string]*slowsync.Disk
	needs  map[string]netlab.Rate
	jitter *rand.Rand
	loops  rig.BusyLoops
}

// start leaves close to be called even if it fails.
func (n *network) start(ctx context.Context, dir string) error {
	n.disks, n.jitter = map[string]*slowsync.Disk{}, n.env.Random(0)
	o := testbed.Options{Seed: n.env.Seed, Profile: n.Profile}
	o.Options = devnet.Options{Dir: dir, Program: n.env.Program, Relays: 2, Storage: 3, Devices: n.Devices, Relayed: true, Place: n.place}
	bed, err := testbed.Start(ctx, o)
	if err != nil {
		return err
	}
	n.bed = bed
	voters, devices := bed.Processes(devnet.Storage), bed.Processes(devnet.Device)
	n.busy = load.NewBook(load.Economy{Accounts: 60, Members: 40})
	n.busy.Payers, n.busy.Replicas = bed.Applications(client.Fresh, devices...), bed.DBs(bed.Nodes()...)
	if err := n.busy.Replicas[0].Batch(ctx, n.busy.Economy.Schema()); err != nil {
		return err
	}
	n.quiet = make(load.Books, n.Quiet)
	return rig.Each(ctx, n.Quiet, func(ctx context.Context, i int) error {
		name, founder, device := fmt.Sprint("quiet-", i), voters[i%len(voters)], devices[i%len(devices)]
		book := load.NewBook(load.Economy{Accounts: 6, Members: 4})
		book.Payers = testbed.DBsOf(name, device)
		book.Replicas = append(testbed.DBsOf(name, voters...), book.Payers...)
		n.quiet[i] = book
		if err := bed.Found(ctx, name, founder, book.Economy.Schema()); err != nil {
			return err
		}
		return testbed.Admit(ctx, name, founder, device)
	})
}

func (n *network) place(name string, role devnet.Role) (at devnet.Placement, _ error) {
	if role != devnet.Storage || n.fault.kind.resource != disk {
		return at, nil
	}
	d, err := slowsync.NewDisk()
	if err != nil {
		return at, err
	}
	n.disks[name] = d
	at.Prefix = append(slices.Clone(n.SlowSync), d.Address())
	return at, nil
}

func (n *network) close() (err error) {
	if n.bed != nil {
		err = n.bed.Close()
	}
	for _, d := range n.disks {
		err = errors.Join(err, d.Close())
	}
	return err
}

// suffer inflicts the fault from now until the end of a window.
func (n *network) suffer(ctx context.Context, w load.Window) error {
	leading, err := n.bed.Leader(ctx)
	if err != nil {
		return err
	}
	voters, relays := n.bed.Processes(devnet.Storage), n.bed.Processes(devnet.Relay)
	slices.SortFunc(relays, func(a, b *devnet.Process) int { // the busier first
		return cmp.Compare(n.bed.Host(b).Traffic().SentPackets, n.bed.Host(a).Traffic().SentPackets)
	})
	switch n.fault.victim {
	case leader:
		n.victims = []*devnet.Process{leading}
	case follower:
		n.victims = slices.DeleteFunc(voters, func(p *devnet.Process) bool { return p == leading })[n.env.Seed%2:][:1]
	case relay:
		n.victims = relays[:1]
	case allVoters:
		n.victims = voters
	case cutOff: // each still reaches both followers, through the relay that it has left
		n.separate(n.bed.Processes(devnet.Device)[cutOffDevice], relays[0])
		n.separate(leading, relays[1])
		defer n.bed.Lab.Heal()
	}
	if len(n.victims) == 0 {
		load.SleepUntil(ctx, w.To)
		return nil
	}
	return n.slowVictims(ctx, w)
}

func (n *network) separate(a, b *devnet.Process) {
	n.bed.Lab.Partition([]*netlab.Host{n.bed.Host(a)}, []*netlab.Host{n.bed.Host(b)})
}

func (n *network) slowVictims(ctx context.Context, w load.Window) (err error) {
	k := n.fault.kind
	for now := time.Now(); err == nil && now.Before(w.To); now = time.Now() {
		err = errors.Join(k.inflict(n, ctx, k.amount(n.fault.strengthAt(now.Sub(w.From)))), ctx.Err())
		load.SleepUntil(ctx, now.Add(milliseconds(n.fault.PeriodMs)))
	}
	if err == nil && k.resource == disk && n.disks[n.victims[0].Name].Delayed() == 0 {
		err = errors.New("the victim called neither fsync nor fdatasync, so its disk was never slow")
	}
	return errors.Join(err, k.inflict(n, ctx, 0))
}

// audit checks every strand on every replica, once the fault is over.
func (n *network) audit(ctx context.Context) (v rig.Verdict, err error) {
	books := append(load.Books{n.busy}, n.quiet...)
	err = rig.Each(ctx, len(books), func(ctx context.Context, i int) error { return books[i].AwaitCalm(ctx, n.env.Random(-1-i)) })
	if err == nil {
		err = n.busy.AwaitReplicas(ctx)
	}
	if err != nil {
		v.Violate("%v", err)
		return v, ctx.Err()
	}
	if v, err = n.busy.Economy.RaceForLastCredit(ctx, n.env.Random(3), load.OneShot, n.busy.Payers, &n.busy.Journal); err != nil {
		return v, err
	}
	ledgers, err := books.Audit(ctx)
	v.Add(ledgers)
	return v, err
}
