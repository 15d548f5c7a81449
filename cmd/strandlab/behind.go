package main

import (
	"context"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

const (
	busyMembers, busyAccounts = 40, 60
	wakeSpacing               = 150 * time.Millisecond
	busyWarmUp                = 3 * time.Second
)

// behind is the part of cold in which phones wake far behind a busy strand, read their raw balance, and pay.
// Each phone wakes once, so none knows beforehand how far behind it is.
type behind struct {
	profile    netlab.Profile
	mb, phones int
	rate       float64
	// local has them pay as by default, which waits for the replica unless they are unpaid.
	local, unpaid bool
}

// behindFigures are what the part adds to cold's last line.
type behindFigures struct {
	BehindMB int `json:"behind_mb"`
	// BehindP99Ms is that of the slowest interface.
	BehindP99Ms float64                 `json:"behind_p99_ms"`
	Behind      map[string]load.Summary `json:"behind"`
	BehindBusy  load.Summary            `json:"behind_busy"`
}

type behindResult struct {
	behindFigures
	LoadAverage float64 `json:"load_average"`
	rig.Verdict
}

func (b *behind) addFlags(cmd *cobra.Command) {
	cmd.Flags().IntVar(&b.mb, "behind", 1000, "megabytes that the far-behind phones miss")
	cmd.Flags().IntVar(&b.phones, "phones", 100, "far-behind phones for each interface")
	cmd.Flags().Float64Var(&b.rate, "rate", 400, "payments a second in the strand that they wake into")
	cmd.Flags().BoolVar(&b.local, "local", false, "the far-behind phones pay as by default, and don't ask for a remote transaction")
	cmd.Flags().BoolVar(&b.unpaid, "unpaid", false, "nobody pays the far-behind phones while they sleep, so their old balances hold")
}

func behindCommand() *cobra.Command {
	b := &behind{profile: netlab.Broadband}
	cmd := scenario("behind", "Runs only the phones that wake far behind a busy strand", b.run)
	b.addFlags(cmd)
	cmd.Flags().Var(&b.profile, "profile", "the links' delay and loss; only loopback runs without root")
	cmd.Args = positive("phones", "rate")
	cmd.PreRunE = isolateUnless(&b.profile)
	return cmd
}

func (b *behind) run(ctx context.Context, env rig.Env) (r behindResult, err error) {
	o := testbed.Options{Seed: env.Seed, Profile: b.profile, Bare: b.profile == netlab.Loopback}
	o.Options = devnet.Options{Dir: env.Dir, Program: env.Program, Relays: 2, Storage: 3, Relayed: true}
	bed, err := testbed.Start(ctx, o)
	if err != nil {
		return r, err
	}
	defer func() { logFailure(bed.Close()) }()
	// The phones' accounts follow those of the busy economy, which never pays them.
	economy := load.Economy{Accounts: busyAccounts + b.phones*len(sleeperKinds), Members: busyMembers}
	admin := bed.DBs(bed.Admin())[0]
	if err := admin.Batch(ctx, economy.Schema()); err != nil {
		return r, err
	}
	// The busy members keep no copies, which would have this one machine carry the gigabyte forty times.
	members, err := bed.EmbedWith(ctx, busyMembers, strandline.JoinOptions{NoCopy: true})
	if err != nil {
		return r, err
	}
	log.Printf("joining %d phones, which then miss %d MB", economy.Accounts-busyAccounts, b.mb)
	sleepers, err := joinSleepers(ctx, bed, env.Dir, economy.Accounts-busyAccounts)
	defer func() {
		for _, s := range sleepers {
			s.close()
		}
	}()
	if err != nil {
		return r, err
	}
	var journal load.Journal
	if err := b.leaveBehind(ctx, admin, economy, &journal); err != nil {
		return r, err
	}
	r.behindFigures, r.LoadAverage = b.measure(ctx, env, economy, members, sleepers, &journal), rig.LoadAverage()
	_, r.Verdict, err = load.Audit{Economy: economy, Records: journal.Records()}.Replicas(ctx, bed.DBs(bed.Nodes()...))
	return r, err
}

// leaveBehind pays every phone, so that its own replica has the wrong balance, and then fills the strand.
func (b *behind) leaveBehind(ctx context.Context, admin load.DB, economy load.Economy, journal *load.Journal) error {
	teller := economy.Teller(load.OneShot)
	for account := busyAccounts + 1; account <= economy.Accounts && !b.unpaid; account++ {
		p := load.Payment{ID: load.ID{1, uint64(account)}, Payer: busyAccounts, Payee: account, Amount: 7}
		journal.Add(teller.Pay(ctx, admin, p, time.Now()))
	}
	const messagesPerMB = 10
	if err := admin.Batch(ctx, []load.Statement{{SQL: "CREATE TABLE message(body BLOB NOT NULL)"}}); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for range b.mb {
		group.Go(func() error {
			insert := load.Statement{SQL: "INSERT INTO message VALUES (randomblob(?))", Args: []any{int64(1e6 / messagesPerMB)}}
			return admin.Batch(ctx, slices.Repeat([]load.Statement{insert}, messagesPerMB))
		})
	}
	return group.Wait()
}

func (b *behind) measure(ctx context.Context, env rig.Env, economy load.Economy, members []load.DB, sleepers []*sleeper, journal *load.Journal) behindFigures {
	start := time.Now()
	window := load.Window{To: start.Add(busyWarmUp)}.After(time.Duration(len(sleepers)) * wakeSpacing)
	log.Printf("waking them one by one for %v, beside %.0f payments a second", window.To.Sub(window.From), b.rate)
	busy := load.Economy{Accounts: busyAccounts, Members: busyMembers}
	var woken sync.WaitGroup
	own, careful := busy.Payments(env.Random(3)), economy.Teller(load.Payer)
	for i, s := range sleepers {
		p, at := own.By(busyAccounts+1+i), window.From.Add(time.Duration(i)*wakeSpacing)
		woken.Go(func() {
			load.SleepUntil(ctx, at)
			s.Resume()
			defer s.Suspend()
			db := s.remote
			if b.local {
				db = s.db
			}
			record := careful.Pay(ctx, db, p, at)
			record.Class = uint8(1 + i%len(sleeperKinds))
			journal.Add(record)
		})
	}
	teller, payments := economy.Teller(load.OneShot), busy.Payments(env.Random(1))
	load.OpenLoop(ctx, env.Random(2), load.Window{From: start, To: window.To}, b.rate, func(start time.Time) func() {
		p := payments.Next()
		return func() { journal.Add(teller.Pay(ctx, members[p.Payer-1], p, start)) }
	})
	woken.Wait()

	summarize := func(class int) load.Summary {
		return load.Summarize(slices.DeleteFunc(slices.Clone(journal.Records()), func(r load.Record) bool { return int(r.Class) != class }), window)
	}
	f := behindFigures{BehindMB: b.mb, Behind: map[string]load.Summary{}, BehindBusy: summarize(0)}
	for i, kind := range sleeperKinds {
		s := summarize(1 + i)
		f.Behind[kind.name], f.BehindP99Ms = s, max(f.BehindP99Ms, s.P99Ms)
		log.Printf("through %s: p50 %.0f ms, p99 %.0f ms, misses %v", kind.name, s.P50Ms, s.P99Ms, s.Misses)
	}
	return f
}

// joinSleepers returns suspended phones, of each kind in turn. The caller must close them, after an error too.
func joinSleepers(ctx context.Context, bed *testbed.Bed, dir string, count int) (sleepers []*sleeper, _ error) {
	const joinsAtOnce = 10
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(joinsAtOnce)
	for i := range count {
		name, s := fmt.Sprint("phone-", i+1), &sleeper{close: func() {}}
		sleepers = append(sleepers, s)
		group.Go(func() error {
			invitation, err := bed.StrandOn(bed.Admin()).Invite(ctx, strandline.InviteOptions{Name: name})
			if err == nil {
				err = sleeperKinds[i%len(sleeperKinds)].join(ctx, s, filepath.Join(dir, name), invitation.Link)
			}
			if err != nil {
				return fmt.Errorf("join as %s: %w", name, err)
			}
			s.Suspend()
			return nil
		})
	}
	return sleepers, group.Wait()
}
