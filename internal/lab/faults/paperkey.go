package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/trust/pool"
)

// returnByPaperKey has two new devices race to replace a confined member's in both of its strands on a pool, while that
// one goes on paying and nodes fail. In each strand the key is judged as an invitation, and its use as a removal.
func (f *fault) returnByPaperKey() error {
	return f.aside(cast{}, func(f *fault) error {
		hosts, address, err := f.handToPool(pool.Replicas)
		if err != nil {
			return err
		}
		var devices []*machine // the lost one, and its heirs
		for range 3 {
			m, err := f.add(f.ctx, devnet.Device, "")
			if err != nil {
				return err
			}
			f.setTransient(m, false)
			devices = append(devices, m)
		}
		second, err := f.foundAnother(address)
		if err != nil {
			return err
		}
		strands, lost := []*fault{f, second}, map[*fault]*wallet{}
		defer func() { f.histories = append(f.histories, second.histories...) }()
		for _, s := range strands {
			s.keep(s.awaitHosts(s.own(hosts...))...)
			s.createWallets()
			if lost[s] = s.confine(s.own(devices[0])[0], check.Accounts-1, true); lost[s] == nil || s.stopped() {
				return nil
			}
		}
		key := f.makeKeyForAll(devices[0], strands)
		var stops []func()
		for _, s := range strands {
			stops = append(stops, s.loadWallets(lost[s]), s.watchWallet(lost[s]))
		}
		err = f.amid(func() {
			f.wait(0, longestFault)
			began := f.now()
			_ = each(devices[1:], func(heir *machine) error { f.joinAll(heir, address, key, strands); return nil })
			for _, s := range strands {
				s.Add(check.Op{Kind: check.Remove, Node: lost[s].name, Subject: lost[s].device, Start: began, End: s.firstJoin()})
			}
			f.wait(time.Second, longestFault)
		})
		for _, stop := range stops {
			stop()
		}
		for _, s := range strands {
			s.awaitVerdicts(f.ctx, lost[s].node)
			s.awaitForgotten(lost[s])
			s.tryHeirs(s.own(devices[1:]...), lost[s].account)
		}
		f.auditHistory(f.session)
		record := second.auditHistory(second.session)
		record.Faults = f.Finish(check.Audit{}).Faults
		f.breached.CompareAndSwap(false, second.breached.Load())
		return err
	})
}

// foundAnother has the admin make a second strand on a pool. Faults are done and recorded in the first.
func (f *fault) foundAnother(pool string) (*fault, error) {
	s := newSession(f.strand+"-2", f.random.Uint64())
	s.began, s.log = f.began, f.log
	second := &fault{cluster: &cluster{session: s, site: f.site}, ctx: f.ctx, name: f.name, random: f.random}
	admin := second.own(f.admin())[0]
	if err := s.enrol(f.ctx, admin.node, ""); err != nil {
		return nil, err
	}
	second.keep(admin)
	f.await(f.ctx, check.Converges, "a second strand on the pool", func(ctx context.Context) error {
		return errors.Join(s.createTables(ctx, admin.node), admin.strand.SetPool(ctx, pool))
	})
	return second, nil
}

// own returns machines as this strand's clients see them.
func (f *fault) own(machines ...*machine) (own []*machine) {
	for _, m := range machines {
		i := slices.IndexFunc(f.machines, func(o *machine) bool { return o.process == m.process })
		if i < 0 {
			n := *m.node
			n.strand = n.client.Strand(f.strand)
			i, f.machines = len(f.machines), append(f.machines, &machine{node: &n, process: m.process, transient: true})
		}
		own = append(own, f.machines[i])
	}
	return own
}

const paperKey = "the paper key"

func (f *fault) makeKeyForAll(m *machine, strands []*fault) string {
	key, began := strandline.DraftRecoveryKey(), f.now()
	f.await(f.ctx, check.Converges, "a key for all strands", func(ctx context.Context) error {
		made, err := m.client.CommitRecoveryKey(ctx, key)
		if err == nil && (len(made.Strands) != len(strands) || slices.ContainsFunc(made.Strands, func(o strandline.StrandOutcome) bool { return !o.Done })) {
			return fmt.Errorf("%+v", made.Strands)
		}
		return err
	})
	for _, s := range strands {
		s.Add(check.Op{Kind: check.Invite, Node: m.name, Subject: paperKey, Lifetime: 24 * time.Hour, Start: began, End: f.now()})
	}
	return key
}

// joinAll repeats a return until it has been admitted or turned away in every strand. Each attempt is a join in each.
func (f *fault) joinAll(heir *machine, pool, key string, strands []*fault) {
	f.await(f.ctx, check.Converges, heir.name+" to return", func(ctx context.Context) (unfinished error) {
		began := f.now()
		outcomes, err := heir.client.JoinAll(ctx, pool, strandline.JoinOptions{RecoveryKey: key})
		for _, s := range strands {
			op := check.Op{Kind: check.Join, Node: heir.name, Device: heir.device, Subject: paperKey, Start: began, End: f.now()}
			if i := slices.IndexFunc(outcomes.Strands, func(o strandline.StrandOutcome) bool { return o.Strand == s.strand }); err != nil {
				noteFailure(ctx, &op, err)
			} else if i < 0 {
				s.breach(check.Durable, "a return left out %s: %+v", s.strand, outcomes.Strands)
				continue
			} else {
				op.Code, op.Message = outcomes.Strands[i].Code, outcomes.Strands[i].Message
			}
			if s.Add(op); op.Code != "" && op.Code != failure.InviteUsed {
				unfinished = failureOf(op)
			}
		}
		return unfinished
	})
}

// firstJoin returns when the key was first known to have been used.
func (s *session) firstJoin() time.Duration {
	first := s.now()
	for _, op := range s.Finish(check.Audit{}).Ops {
		if op.Subject == paperKey && op.Kind == check.Join && (op.Code == "" || op.Code == failure.InviteUsed) {
			first = min(first, op.End)
		}
	}
	return first
}

// tryHeirs has the device that was admitted pay, and show the lost one's wallet.
func (f *fault) tryHeirs(heirs []*machine, account int) {
	ops := f.Finish(check.Audit{}).Ops
	heirs = slices.DeleteFunc(heirs, func(m *machine) bool {
		return !slices.ContainsFunc(ops, func(op check.Op) bool { return op.Kind == check.Join && op.Device == m.device && op.Code == "" })
	})
	for _, heir := range heirs { // the checker has something to say unless there is one
		f.note("%s has returned to %s", heir.name, f.strand)
		heir.rights, heir.account = mayGlance, account
		u := f.newUser(heir.node)
		f.payUntilAnswered(u, u.transfer())
		f.await(f.ctx, check.Converges, heir.name+" to read", func(context.Context) error { return failureOf(u.freshGlance()) })
		f.awaitVerdicts(f.ctx, heir.node)
	}
}
