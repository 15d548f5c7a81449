// Package sizes times everything beside the payment, on strands of several sizes: founding, joining and restarting,
// reads by every interface, and large or slow transactions among payments.
package sizes

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

var economy = load.Economy{Accounts: 60, Members: 40}

// Scenario runs on one new strand of each size, on loopback.
type Scenario struct {
	Megabytes []int
	// Rate is the payments a second beside each chore, and Watch the least time for which they are offered.
	Rate  float64
	Watch time.Duration
	// Rounds is how many times the interfaces take turns at each read, and the sizes at payments.
	Rounds int
	Chores []string
	// Since is how many payments follow the mistake that is undone.
	Since int
	// Messages is the percentage of each strand that its largest table takes.
	Messages int
	// RelayMbit, unless 0, sends all traffic through a relay of that bandwidth.
	RelayMbit int
	// Profiles, if set, is a folder for a CPU profile of the leader during each chore.
	Profiles string
}

// Result has the largest strand's main figures, and then all of every strand's.
type Result struct {
	JoinMBPerS   float64 `json:"join_mb_per_s"`
	JoinMemoryMB int64   `json:"join_memory_mb"`
	// PointRatio and ScanRatio compare stale reads through Go with the plain file.
	PointRatio float64 `json:"point_ratio"`
	ScanRatio  float64 `json:"scan_ratio"`
	// FreshRatio compares a fresh read with a commit.
	FreshRatio float64 `json:"fresh_ratio"`
	// PaymentRatio compares the voters' CPU time for a payment on the last strand and on the first.
	PaymentRatio float64 `json:"payment_ratio"`
	// Met says that long work held up no payment, in those of the judged chores that ran. Missed names the others.
	Met         bool     `json:"met"`
	Missed      []string `json:"missed,omitempty"`
	Strands     []Strand `json:"strands"`
	LoadAverage float64  `json:"load_average"`
	rig.Verdict
}

// Strand is the figures of one size.
type Strand struct {
	Megabytes int64 `json:"megabytes"`
	// Ms has the time of each step in the strand's life.
	Ms           map[string]int64 `json:"ms"`
	JoinMemoryMB int64            `json:"join_memory_mb"`
	// ReadUs has median microseconds, by query and then by interface and level.
	ReadUs map[string]map[string]float64 `json:"read_us"`
	// Payments has the rounds with nothing else going on.
	Payments []Chore          `json:"payments"`
	Chores   map[string]Chore `json:"chores"`
}

type run struct {
	Scenario
	Strand
	env     rig.Env
	verdict *rig.Verdict
	plain   *plain
	log     *log.Logger
	payers  *load.Bystanders
	bed     *testbed.Bed
	// device is a process, and embedded is another member in this one.
	device   *devnet.Process
	embedded *strandline.Strand
}

// Run runs the scenario.
func (s *Scenario) Run(ctx context.Context, env rig.Env) (result Result, err error) {
	runs := make([]*run, len(s.Megabytes))
	for i, megabytes := range s.Megabytes {
		r := &run{Scenario: *s, env: env, verdict: &result.Verdict}
		r.env.Dir = filepath.Join(env.Dir, fmt.Sprintf("%d-%d-mb", i+1, megabytes))
		r.Strand = Strand{Ms: map[string]int64{}, ReadUs: map[string]map[string]float64{}, Chores: map[string]Chore{}}
		runs[i] = r
		defer func() { err = errors.Join(err, r.close()) }()
		if err := r.found(ctx, int64(megabytes)*1e6); err != nil {
			return result, fmt.Errorf("%d MB: %w", megabytes, err)
		}
	}
	// The sizes take turns at payments, so that a busy machine slows them alike.
	steps := slices.Concat([]step{(*run).grow, (*run).timeReads}, slices.Repeat([]step{(*run).timePayments}, s.Rounds),
		[]step{(*run).timeChores, (*run).timeRestore, (*run).restart, (*run).compareReplicas})
	for _, step := range steps {
		for i, r := range runs {
			if err := step(r, ctx); err != nil {
				return result, fmt.Errorf("%d MB: %w", s.Megabytes[i], err)
			}
		}
	}
	for _, r := range runs {
		result.Strands = append(result.Strands, r.Strand)
	}
	result.summarize()
	return result, nil
}

type step func(*run, context.Context) error

func (r *Result) summarize() {
	first, last := r.Strands[0], r.Strands[len(r.Strands)-1]
	r.JoinMBPerS, r.JoinMemoryMB = load.Ratio(last.Megabytes*1000, last.Ms["join"]), last.JoinMemoryMB
	r.PointRatio = load.Ratio(last.ReadUs["point"]["go stale"], last.ReadUs["point"]["plain"])
	r.ScanRatio = load.Ratio(last.ReadUs["scan"]["go stale"], last.ReadUs["scan"]["plain"])
	r.FreshRatio = load.Ratio(last.ReadUs["point"]["go fresh"], last.ReadUs["point"]["go commit"])
	r.PaymentRatio = load.Ratio(totalCPU(last.Payments), totalCPU(first.Payments))
	r.LoadAverage = rig.LoadAverage()
	judged := 0
	for _, s := range r.Strands {
		for _, name := range judgedChores {
			c, ran := s.Chores[name]
			if !ran {
				continue
			}
			judged++
			if c.Offered == 0 || c.P99Ms > paymentsP99Ms || c.Refusal != "" {
				r.Missed = append(r.Missed, fmt.Sprintf("%s at %d MB", name, s.Megabytes))
			}
		}
	}
	r.Met = judged > 0 && len(r.Missed) == 0
}

func totalCPU(rounds []Chore) (total float64) {
	for _, round := range rounds {
		total += round.VoterCPUUs
	}
	return total
}

// found makes the plain file, and a strand with one voter from it.
func (r *run) found(ctx context.Context, bytes int64) (err error) {
	if err := os.Mkdir(r.env.Dir, 0o700); err != nil {
		return err
	}
	r.log = log.New(log.Writer(), fmt.Sprint(bytes/1e6, " MB: "), log.Flags()|log.Lmsgprefix)
	r.log.Print("making the database")
	path := filepath.Join(r.env.Dir, "plain.db")
	if r.plain, err = makePlain(ctx, path, bytes, int64(min(max(r.Messages, 1), 99)), r.env.Random(0)); err != nil {
		return err
	}
	o := devnet.Options{Dir: filepath.Join(r.env.Dir, "network"), Program: r.env.Program, Relays: 1, Storage: 1, From: path}
	if r.RelayMbit > 0 {
		o.Relayed = true
		o.Place = func(_ string, role devnet.Role) (p devnet.Placement, _ error) {
			if role == devnet.Relay {
				p.Flags = []string{"--bandwidth", fmt.Sprint(r.RelayMbit, "Mbit")}
			}
			return p, nil
		}
	}
	return r.time("create", func() error {
		bed, err := testbed.Start(ctx, testbed.Options{Bare: true, Options: o})
		if err == nil {
			r.bed = bed
		}
		return err
	})
}

func (r *run) close() (err error) {
	if r.bed != nil {
		err = r.bed.Close()
	}
	if r.plain != nil {
		err = errors.Join(err, r.plain.close())
	}
	return err
}

func (r *run) time(name string, step func() error) error {
	began := time.Now()
	if err := step(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	r.Ms[name] = time.Since(began).Milliseconds()
	r.log.Printf("%s: %d ms", name, r.Ms[name])
	return nil
}

// grow adds two voters and two devices.
func (r *run) grow(ctx context.Context) error {
	for _, step := range []string{"second_voter", "third_voter"} {
		p, err := r.bed.Add(ctx, devnet.Storage)
		if err == nil {
			err = r.time(step, func() error { return r.addVoter(ctx, p) })
		}
		if err != nil {
			return err
		}
	}
	var err error
	if r.device, err = r.bed.Add(ctx, devnet.Device); err != nil {
		return err
	}
	if err := r.time("join", func() error { return r.bed.Join(ctx, r.device) }); err != nil {
		return err
	}
	usage := rig.UsageOf(r.device.PID())
	r.JoinMemoryMB = rig.PeakMemory(r.device.PID()) / 1e6
	r.log.Printf("joining took %d MB of memory and %v of CPU", r.JoinMemoryMB, usage.CPU)
	dbs, err := r.bed.Embed(ctx, 1)
	if err != nil {
		return err
	}
	r.embedded = dbs[0].(load.Embedded).Strand
	r.payers = &load.Bystanders{Economy: economy, Rate: r.Rate, Random: r.env.Random(2), Devices: dbs, Dir: r.env.Dir}
	status, err := r.embedded.Status(ctx)
	r.Strand.Megabytes = status.Bytes / 1e6
	return err
}

func (r *run) addVoter(ctx context.Context, p *devnet.Process) error {
	if err := r.bed.Join(ctx, p); err != nil {
		return err
	}
	return insist(ctx, func() error {
		status, err := r.bed.StrandOn(p).Status(ctx)
		if err == nil && !slices.Contains(status.Storage, p.Device) {
			return failure.New(failure.CatchingUp, "%s doesn't vote", p.Name)
		}
		return err
	})
}

// insist repeats a step for as long as it fails in a way that passes, up to two minutes.
func insist(ctx context.Context, step func() error) error {
	for deadline := time.Now().Add(2 * time.Minute); ; {
		err := step()
		passing := errors.Is(err, failure.CatchingUp) || errors.Is(err, failure.NoQuorum)
		if !passing || time.Now().After(deadline) || !load.SleepUntil(ctx, time.Now().Add(20*time.Millisecond)) {
			return err
		}
	}
}

func (r *run) readFresh(ctx context.Context, p *devnet.Process) error {
	return insist(ctx, func() error {
		_, err := p.Client().DB(r.bed.Strand(), client.Fresh).Exec(ctx, "SELECT count(*), strand_position() FROM account") // which waits for the replica
		return err
	})
}

// restart kills nodes that have just been busy, and times each from its start to a fresh read.
func (r *run) restart(ctx context.Context) error {
	leader, err := r.bed.Leader(ctx)
	if err != nil {
		return err
	}
	for i, p := range []*devnet.Process{r.device, leader} {
		if err := p.Kill(); err != nil {
			return err
		}
		if err := r.time([]string{"restart_device", "restart_leader"}[i], func() error {
			if err := p.Restart(ctx); err != nil {
				return err
			}
			return r.readFresh(ctx, p)
		}); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) compareReplicas(ctx context.Context) error {
	if _, err := r.embedded.Query(ctx, strandline.SQL("SELECT 1")); err != nil {
		return err
	}
	want, err := r.embedded.Status(ctx)
	if err != nil {
		return err
	}
	for _, p := range r.bed.Nodes() {
		if err := r.readFresh(ctx, p); err != nil {
			return err
		}
		got, err := r.bed.StrandOn(p).Status(ctx)
		if err != nil {
			return err
		}
		if got.Position != want.Position || got.Checksum != want.Checksum {
			r.verdict.Violate("%s has %s at position %d, not %s at %d", p.Name, got.Checksum, got.Position, want.Checksum, want.Position)
		}
	}
	return nil
}
