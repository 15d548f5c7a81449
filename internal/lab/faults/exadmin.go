package faults

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/devnet"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/timing"
)

// recoverAsFormerAdmin has a removed admin recover during an outage, beside a device that slept through the removal.
// That must commit nothing until its user follows the recovery. Once the voters are back, it must return to them, report what it lost, and send its queued writes again, once.
// The false history is judged by itself.
func (f *fault) recoverAsFormerAdmin() error {
	return f.aside(cast{voters: 3, devices: 2}, func(f *fault) error {
		devices := f.lasting(devnet.Device)
		former, sleeper := devices[1], devices[2]
		if !f.grant(former, "admin") {
			return nil
		}
		shared := f.useAndAudit(f.session)
		wake := f.putAway([]*machine{former, sleeper})
		f.setAside(former, sleeper)
		f.requestRemoval(former)
		canary := f.writeCanary()
		trueHistory := f.useAndAudit(f.session)

		others := f.lasting(devnet.Storage, devnet.Device)
		endOutage := f.putAway(others)
		f.setAside(others...)
		err := wake()
		if err != nil || f.stopped() {
			return errors.Join(err, endOutage())
		}
		f.Rewind(shared)
		f.keep(former, sleeper)
		forked, queued := f.fork(former, sleeper, others)
		if err := endOutage(); err != nil || f.stopped() {
			return err
		}

		f.Rewind(trueHistory)
		f.setAside(former, sleeper)
		f.keep(others...)
		for _, op := range queued {
			f.Add(op)
		}
		if err := f.amidReturn(sleeper, forked); err != nil || f.stopped() {
			return err
		}
		f.useAndAudit(f.session)
		return f.searchDisk(former, canary)
	})
}

// fork returns the record of the false history, and writes that the sleeper queued after it, with the rejections among their verdicts.
func (f *fault) fork(former, sleeper *machine, away []*machine) (forked *check.Record, queued []check.Op) {
	var lost []string
	for _, m := range away {
		lost = append(lost, m.device)
	}
	f.await(f.ctx, check.Converges, "a false recovery", func(ctx context.Context) error {
		_, err := former.strand.Recover(ctx, lost...)
		return err
	})
	for began := time.Now(); time.Since(began) < timing.Pursuit && !f.stopped(); sleep(f.ctx, pollInterval) {
		if f.read(sleeper.node, check.Fresh).Code == "" {
			f.breach(check.RemovedWrites, "%s followed a removed admin's recovery unasked", sleeper.name)
		}
	}
	if f.stopped() || !f.follow(f.session, former, sleeper) || !f.awaitCommit(sleeper.node) {
		return nil, nil
	}
	forked = f.useAndAudit(f.session)
	for u := f.newUser(sleeper.node); len(queued) < 8; {
		queued = append(queued, u.queue())
	}
	f.wait(0, time.Second)
	// One that the false history rejects goes to the true one as a cancellation. One that it has committed must run again.
	states := map[string]strandline.WriteState{}
	f.await(f.ctx, check.Converges, sleeper.name+"'s outbox", func(ctx context.Context) error {
		writes, err := sleeper.strand.Outbox(ctx)
		for _, w := range writes {
			states[w.ID] = w.State
		}
		return err
	})
	for i, op := range queued {
		if queued[i].MayLapse = states[op.Ticket] != "committed"; states[op.Ticket] == "rejected" {
			// Its payer may have acted on that, so it binds the true history too.
			op.Kind, op.Code, op.Message, op.Start, op.End = check.Settle, failure.Rejected, "on the false history", f.now(), f.now()
			queued = append(queued, op)
		}
	}
	return forked, queued
}

// amidReturn waits for the sleeper to leave the false history while the real one goes on, and nodes fail, the sleeper too.
func (f *fault) amidReturn(sleeper *machine, forked *check.Record) error {
	f.loadLightly(f.session)
	f.setTransient(sleeper, false)
	err := f.amid(func() {
		f.awaitReport(sleeper, forked.Audit.Ledger[len(forked.Audit.Ledger)-1].Transfer)
		f.wait(0, time.Second)
	})
	for _, n := range f.nodes() {
		n.stopLoad()
	}
	f.admit(sleeper.node)
	f.note("%s is back", sleeper.name)
	return err
}
