// Package upgrade takes a network of real processes through two upgrades under load: from a released program to the
// present one, and from that to a trial level. Then it audits every answer.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	retryGap = 50 * time.Millisecond
	// patience is how long a network that has been wholly upgraded may take over anything.
	patience     = time.Minute
	queuedWrites = 6
	// trial has all that a level can change, since a strand passes through each level below it.
	trial = level.TrialSQLite
)

// Scenario has two relays, three voters, a till that stays awake, and a phone that sleeps with writes in its outbox.
type Scenario struct {
	// From is the commit of the released program.
	From string
	// Rate is how many requests a second the clients make at most, in all.
	Rate float64
	// Gap is the time between two processes' upgrades.
	Gap time.Duration
}

// Result is what a run found.
type Result struct {
	Upgrades []Upgrade            `json:"upgrades"`
	Commits  int64                `json:"commits"`
	Errors   map[failure.Code]int `json:"errors"`
	rig.Verdict
}

// Upgrade describes one of the two.
type Upgrade struct {
	Level level.Level `json:"level"`
	Order []string    `json:"order"`
	// LongestPauseMs is the longest time in which no client committed anything. The voters are paused for some tens of
	// milliseconds, so that the phone's writes stay queued.
	LongestPauseMs int64 `json:"longest_pause_ms"`
}

type run struct {
	Scenario
	*books
	network *devnet.Network
	phone   *devnet.Process
	random  *rand.Rand
}

// Run builds the other two programs, so it needs Go, git and a checkout around the working directory.
func (s *Scenario) Run(ctx context.Context, env rig.Env) (result Result, err error) {
	old, err := buildCommit(ctx, s.From, env.Dir)
	if err != nil {
		return result, err
	}
	next, err := buildTrial(ctx, trial, env.Dir)
	if err != nil {
		return result, err
	}
	network, err := devnet.Start(ctx, devnet.Options{Dir: env.Dir, Program: old, Relays: 2, Storage: 3, Devices: 2, Strand: strandName})
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	if _, err := network.StrandOn(network.Admin()).Run(ctx, client.Transaction{SQL: schema}); err != nil {
		return result, err
	}
	founded, err := network.StrandOn(network.Admin()).Status(ctx)
	if err != nil {
		return result, err
	}
	r := run{
		Scenario: *s, books: &books{errors: map[failure.Code]int{}, lastCommit: time.Now()},
		network: network, phone: network.Processes(devnet.Device)[1], random: env.Random(0),
	}
	stopLoad := r.startLoad(ctx)
	defer stopLoad()
	for _, step := range []step{{old, env.Program, level.Level(founded.Level), level.Latest}, {env.Program, next, level.Latest, trial}} {
		done, err := r.upgrade(ctx, step)
		if err != nil {
			return result, fmt.Errorf("upgrade to level %d: %w", step.level, err)
		}
		result.Upgrades = append(result.Upgrades, done)
	}
	stopLoad()
	err = r.repeatKeys(ctx)
	for _, p := range network.Nodes() {
		err = errors.Join(err, r.audit(ctx, p))
		if p.Panicked() {
			err = errors.Join(err, fmt.Errorf("%s panicked; see %s", p.Name, p.Log))
		}
	}
	result.Commits, result.Errors, result.Verdict = r.commits, r.errors, r.verdict
	return result, err
}

// startLoad gives each node but the phone one client for each kind of request.
func (r *run) startLoad(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	nodes := slices.DeleteFunc(r.network.Nodes(), func(p *devnet.Process) bool { return p == r.phone })
	kinds := []func(context.Context, *devnet.Process){r.payOnce, r.payUnderKey, r.payInteractively, r.read}
	gap := time.Duration(float64(len(nodes)*len(kinds)) / r.Rate * float64(time.Second))
	var clients sync.WaitGroup
	for _, p := range nodes {
		for _, request := range kinds {
			clients.Go(func() {
				for task.Sleep(ctx, gap) {
					request(ctx, p)
				}
			})
		}
	}
	return func() { cancel(); clients.Wait() }
}

// step is an upgrade from one program to another.
type step struct {
	from, to         string
	fromLevel, level level.Level
}

// breaksWire reports whether the two programs can't talk at all.
func (s step) breaksWire() bool { return s.fromLevel == level.None }

// upgrade replaces every process's program, in a seeded order. The phone has two turns: in the first it only wakes.
func (r *run) upgrade(ctx context.Context, s step) (Upgrade, error) {
	done := Upgrade{Level: s.level}
	task.Sleep(ctx, r.Gap)
	queued, err := r.putPhoneToSleep(ctx)
	if err != nil {
		return done, err
	}
	order := append(r.network.Processes(), r.phone)
	r.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	voters := slices.DeleteFunc(slices.Clone(order), func(p *devnet.Process) bool { return p.Role != devnet.Storage })
	for _, p := range order {
		if p == voters[2] && !s.breaksWire() {
			r.checkLevelIsNamed(ctx, p, s)
		}
		if p == r.phone && !p.Running() {
			log.Print(p.Name, " wakes with its old program")
			err = p.Restart(ctx)
		} else {
			done.Order = append(done.Order, p.Name)
			err = r.replace(ctx, p, s.to)
		}
		if err != nil {
			return done, fmt.Errorf("%s: %w", p.Name, err)
		}
		if p == voters[0] && s.breaksWire() {
			r.checkVersionIsNamed(ctx, p)
		}
		task.Sleep(ctx, r.Gap)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := r.settle(ctx, queued); err != nil {
		return done, err
	}
	if s.breaksWire() {
		if err := r.checkFolderIsRefused(ctx, s); err != nil {
			return done, err
		}
	}
	for _, p := range r.network.Nodes() {
		r.payUnderKey(ctx, p)
		if err := r.awaitLevel(ctx, p, s.level); err != nil {
			return done, err
		}
	}
	done.LongestPauseMs = r.takeLongestPause().Milliseconds()
	return done, nil
}

// replace stops or kills a process, and starts it with another program.
func (r *run) replace(ctx context.Context, p *devnet.Process, program string) error {
	end, how := p.Stop, "stopped"
	if r.random.IntN(3) == 0 {
		end, how = p.Kill, "killed"
	}
	log.Printf("%s is %s and upgraded", p.Name, how)
	if err := end(); err != nil {
		return err
	}
	p.Command[0] = program
	return p.Restart(ctx)
}

type queuedPayment struct {
	*payment
	outboxID string
}

// putPhoneToSleep leaves writes in its outbox, every other one under a key. The first may be on its way to the leader.
func (r *run) putPhoneToSleep(ctx context.Context) (queued []queuedPayment, err error) {
	r.payOnce(ctx, r.phone)
	for _, voter := range r.network.Processes(devnet.Storage) {
		if err := voter.Pause(); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, voter.Resume()) }()
	}
	for i := range queuedWrites {
		p := r.begin(r.phone, i%2 == 0)
		id, err := r.network.StrandOn(r.phone).Queue(ctx, p.transaction())
		if err != nil {
			return nil, fmt.Errorf("queue a write: %w", err)
		}
		queued = append(queued, queuedPayment{p, id})
	}
	return queued, r.phone.Kill()
}

// settle checks that the phone's writes commit, in the order in which they were queued.
func (r *run) settle(ctx context.Context, queued []queuedPayment) error {
	var last strandline.Position
	for _, q := range queued {
		w, err := r.network.StrandOn(r.phone).Await(ctx, q.outboxID)
		if err != nil {
			return fmt.Errorf("await queued write %s: %w", q.id, err)
		}
		if w.State != strandline.Committed || w.Position <= last {
			r.violate("queued write %s is %s at %d, and the one before committed at %d: %s", q.id, w.State, w.Position, last, w.Reason)
			continue
		}
		r.note(q.payment, w.Position, nil)
		last = w.Position
	}
	return nil
}

func (r *run) awaitLevel(ctx context.Context, p *devnet.Process, want level.Level) error {
	for {
		status, err := r.network.StrandOn(p).Status(ctx)
		if err == nil && status.Level == int(want) && slices.Contains(status.Storage, p.Device) == (p.Role == devnet.Storage) {
			return nil
		}
		if !task.Sleep(ctx, retryGap) {
			return errors.Join(fmt.Errorf("%s does not commit and vote as before at the new level: %+v", p.Name, status), err)
		}
	}
}

// checkVersionIsNamed looks at what the first upgraded voter says of the other two. Nothing may suggest that they are lost.
func (r *run) checkVersionIsNamed(ctx context.Context, p *devnet.Process) {
	strand := r.network.StrandOn(p)
	check := func(what string, said any) {
		text := fmt.Sprintf("%+v", said)
		if !strings.Contains(text, "an older program") || strings.Contains(text, "strandline recover`") || strings.Contains(text, "should remove") {
			r.violate("beside two old voters, %s on %s says: %s", what, p.Name, text)
		}
	}
	var asking sync.WaitGroup
	asking.Go(func() {
		findings, _ := strand.Doctor(ctx) // none fail the check
		check("doctor", findings)
		status, _ := strand.Status(ctx)
		check("status", status)
	})
	asking.Go(func() {
		_, err := strand.Run(ctx, client.Transaction{SQL: "SELECT n FROM total"})
		check("a read", err)
		if !errors.Is(err, failure.UpgradeRequired) {
			r.violate("beside two old voters, a read on %s gives %v", p.Name, err)
		}
	})
	asking.Wait()
}

// checkLevelIsNamed waits for the strand to rise without its last voter, and for that one to ask for its upgrade.
func (r *run) checkLevelIsNamed(ctx context.Context, p *devnet.Process, s step) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	want := fmt.Sprintf("program has level %d, and the strand has level %d", s.fromLevel, s.level)
	for task.Sleep(ctx, retryGap) {
		if findings, _ := r.network.StrandOn(p).Doctor(ctx); strings.Contains(fmt.Sprint(findings), want) {
			return
		}
	}
	r.violate("beside two upgraded voters, doctor on %s never says that its %s", p.Name, want)
}

// checkFolderIsRefused starts the old program in the phone's folder, which the new one has used.
func (r *run) checkFolderIsRefused(ctx context.Context, s step) error {
	r.phone.Command[0] = s.from
	if err := r.phone.Restart(ctx); err == nil || !strings.Contains(err.Error(), "a newer version") {
		r.violate("in a folder that the new program has used, the old one's start gave %v", err)
	}
	r.phone.Command[0] = s.to
	return r.phone.Restart(ctx)
}
