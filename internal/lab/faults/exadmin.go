package faults

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// recoverAsFormerAdmin has a removed admin recover during an outage, beside a device that slept through the removal.
// That must commit nothing until its user follows the recovery. Once the voters are back, it must halt,
// and when its user opens their address return to them, report what it lost, and send its queued writes again, once.
// The false history is judged by itself.
func (f *fault) recoverAsFormerAdmin() error {
	return f.aside(cast{voters: 3, devices: 2}, func(f *fault) error {
		devices := f.lasting(devnet.Device)
		former, sleeper := devices[1], devices[2]
		if !f.grant(former, "admin") {
			return nil
		}
		var canary []byte
		split, err := f.split(former, sleeper, func() {
			f.requestRemoval(former)
			canary = f.writeCanary()
		})
		if err != nil || split == nil {
			return err
		}
		forked, queued := f.fork(former, sleeper, split.others)
		if err := split.endOutage(); err != nil || f.stopped() {
			return err
		}

		f.Rewind(split.old)
		f.setAside(former, sleeper)
		f.keep(split.others...)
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

// outage keeps most of a strand down, with a history that has gone on without the rest.
type outage struct {
	// others are down, and voters are among them.
	others, voters []*machine
	old            *check.Record
	endOutage      func() error
}

// split has a strand go on while two of its devices sleep, and then wakes them in an outage of all the others.
// The record goes on from what the two hold. It returns nil if the fault has stopped.
func (f *fault) split(founder, follower *machine, meanwhile func()) (*outage, error) {
	shared := f.useAndAudit(f.session)
	wake := f.putAway([]*machine{founder, follower})
	f.setAside(founder, follower)
	meanwhile()
	o := &outage{old: f.useAndAudit(f.session), others: f.lasting(devnet.Storage, devnet.Device), voters: f.lasting(devnet.Storage)}
	o.endOutage = f.putAway(o.others)
	f.setAside(o.others...)
	if err := wake(); err != nil || f.stopped() {
		return nil, errors.Join(err, o.endOutage())
	}
	f.Rewind(shared)
	f.keep(founder, follower)
	return o, nil
}

func (f *fault) recoverWithout(founder *machine, away []*machine) bool {
	var lost []string
	for _, m := range away {
		lost = append(lost, m.device)
	}
	return f.await(f.ctx, check.Converges, "a recovery", func(ctx context.Context) error {
		_, err := f.recoverOn(ctx, founder.node, "", lost)
		return err
	})
}

// fork returns the record of the false history, and writes that the sleeper queued after it, with the rejections among their verdicts.
func (f *fault) fork(former, sleeper *machine, away []*machine) (forked *check.Record, queued []check.Op) {
	f.recoverWithout(former, away)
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

// amidReturn has the sleeper halt, and leave the false history while the real one goes on, and nodes fail, the sleeper too.
func (f *fault) amidReturn(sleeper *machine, forked *check.Record) error {
	f.loadLightly(f.session)
	f.setTransient(sleeper, false)
	err := f.amid(func() {
		f.awaitWarning(sleeper, "until you choose")
		if _, err := sleeper.strand.Members(f.ctx, client.Fresh); err == nil {
			f.breach(check.RemovedWrites, "%s still reads a removed admin's history as fresh", sleeper.name)
		}
		f.follow(f.session, f.admin(), sleeper)
		f.awaitReport(sleeper, lastTransfer(forked))
		f.wait(0, time.Second)
	})
	for _, n := range f.nodes() {
		n.stopLoad()
	}
	f.admit(sleeper.node)
	f.note("%s is back", sleeper.name)
	return err
}
