package churn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
	"github.com/strandline/strandline/internal/trust/pool"
)

// poll repeats a question, through any errors, until its answer is yes.
func poll(ctx context.Context, ask func() (bool, error)) error {
	for {
		yes, err := ask()
		if yes && err == nil {
			return nil
		}
		if !task.Sleep(ctx, timing.Progress) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// table is the pool's hosts, by id.
type table map[string]strandline.PoolHost

func (n *network) awaitTable(ctx context.Context, holds func(table) bool) error {
	return poll(ctx, func() (bool, error) {
		status, err := n.hosts[0].Client().PoolStatus(ctx, devnet.PoolName)
		t := table{}
		for _, h := range status.Hosts {
			t[h.Device] = h
		}
		return err == nil && holds(t), err
	})
}

// awaitRest waits until the hosts' loads have stood still for longer than any of them waits before it evens those.
func (n *network) awaitRest(ctx context.Context, changed func(table)) error {
	last, since := table{}, time.Now()
	return n.awaitTable(ctx, func(t table) bool {
		if slices.ContainsFunc(n.hosts, func(h *devnet.Process) bool { return t[h.Device].Strands != last[h.Device].Strands }) {
			last, since = t, time.Now()
			changed(t)
		}
		return time.Since(since) > 2*time.Second+n.ReplaceAfter*3/4
	})
}

// awaitReplacement waits until each of a dead host's strands has removed it, which comes after another has its vote.
// It asks only a survivor's own copy, which wakes no strand.
func (n *network) awaitReplacement(ctx context.Context, dead *devnet.Process) error {
	return rig.EachAtOnce(ctx, n.Strands, len(n.hosts), func(ctx context.Context, i int) error {
		place := slices.Index(n.holders[i], dead)
		if place < 0 {
			return nil
		}
		return poll(ctx, func() (bool, error) {
			if place = (place + 1) % pool.Replicas; n.holders[i][place] == dead { // either survivor may have passed the strand on
				place = (place + 1) % pool.Replicas
			}
			hosts, err := n.holders[i][place].Client().Strand(nameOf(i)).Hosts(ctx)
			return len(hosts) >= pool.Replicas && !slices.Contains(hosts, dead.Device), err
		})
	})
}

// takeCensus checks that each strand comes to rest on three hosts, which are its only voters.
func (n *network) takeCensus(ctx context.Context, p *Phase) (v rig.Verdict) {
	waiting, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if err := poll(waiting, func() (bool, error) { return true, n.findHolders(ctx) }); err != nil {
		v.Violate("%v", err)
		return v
	}
	strands, pairs := make([]int, len(n.hosts)), map[[2]*devnet.Process]bool{}
	for _, holders := range n.holders {
		for i, h := range holders {
			strands[slices.Index(n.hosts, h)]++
			for _, other := range holders[:i] {
				pairs[[2]*devnet.Process{other, h}] = true
			}
		}
	}
	p.Fewest, p.Most, p.FatalPairs = slices.Min(strands), slices.Max(strands), load.Ratio(2*len(pairs), len(n.hosts)*(len(n.hosts)-1))
	return v
}

func (n *network) findHolders(ctx context.Context) error {
	lists := make([]strandline.Guests, len(n.hosts))
	if err := rig.Each(ctx, len(n.hosts), func(ctx context.Context, i int) (err error) {
		lists[i], err = n.hosts[i].Client().Guests(ctx)
		return err
	}); err != nil {
		return err
	}
	holders := map[string][]*devnet.Process{}
	for i, list := range lists {
		for _, g := range list.Guests {
			if g.Voters != pool.Replicas || g.Degraded || g.Removed {
				return fmt.Errorf("%s has the guest %+v", n.hosts[i].Name, g)
			}
			holders[g.Strand] = append(holders[g.Strand], n.hosts[i])
		}
	}
	found := make([][]*devnet.Process, n.Strands)
	for i := range found {
		if found[i] = holders[nameOf(i)]; len(found[i]) != pool.Replicas {
			return fmt.Errorf("%s is on %d hosts", nameOf(i), len(found[i]))
		}
	}
	n.holders = found
	return nil
}

func (n *network) crashes() (v rig.Verdict) {
	for _, p := range n.Processes() {
		if p.Panicked() || !p.Running() && (p.Role == devnet.Relay || slices.Contains(n.hosts, p)) {
			v.Violate("%s crashed; see %s", p.Name, p.Log)
		}
	}
	return v
}

// audit first has each payer pay once more. Many have been idle while all of this went on.
func (n *network) audit(ctx context.Context) (v rig.Verdict, _ error) {
	if err := rig.EachAtOnce(ctx, n.Strands, atOnce, func(ctx context.Context, i int) error {
		book := n.books[i]
		if r := book.Pay(ctx, book.Economy.Payments(n.env.Random(int(n.streams.Add(1)))).Next(), time.Now()); !r.Answered() {
			return fmt.Errorf("it has stopped: %w", r.Code)
		}
		_, err := book.Payers[0].Query(ctx, load.Statement{SQL: "SELECT count(memo) FROM ledger"})
		return err
	}); err != nil {
		v.Violate("%v", err)
		return v, ctx.Err()
	}
	// A host that was slow may still be given its share back. It can't be audited for a strand that has just left it.
	for tries := 1; ; tries++ {
		holders := n.holders
		for i, book := range n.books {
			book.Replicas = testbed.DBsOf(nameOf(i), holders[i]...)
		}
		v, err := n.books.Audit(ctx)
		if v.Violations == 0 && err == nil || !onlyAbsences(v, err) || tries == mostAudits {
			return v, err
		}
		if census := n.takeCensus(ctx, new(Phase)); census.Violations > 0 || slices.EqualFunc(holders, n.holders, slices.Equal) {
			v.Add(census)
			return v, err
		}
	}
}

// mostAudits makes a pool that keeps moving its strands a violation.
const mostAudits = 3

// onlyAbsences reports whether all that an audit found wrong is that hosts lacked strands.
func onlyAbsences(v rig.Verdict, err error) bool {
	isOther := func(detail string) bool { return !strings.Contains(detail, "is in no strand") }
	return (err == nil || errors.Is(err, strandline.ErrNotFound)) && v.Violations == len(v.Details) && !slices.ContainsFunc(v.Details, isOther)
}
