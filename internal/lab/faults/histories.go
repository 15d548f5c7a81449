package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

const (
	recoveries       = 3
	recoveredDevices = 3
)

// recoverAgain restores a sole voter from one backup several times, and recovers each time while its devices are away.
// Each recovery abandons a history that they hold, so each history is judged as a record of its own.
// A device may show an abandoned one only as stale, and only until its first fresh read.
func (f *fault) recoverAgain() (err error) {
	var machines []*machine
	defer func() { err = errors.Join(err, each(machines, f.retire)) }()
	s := newSession(f.strand+"-recovered", f.random.Uint64())
	s.began, s.log = f.began, f.log
	defer func() { f.breached.CompareAndSwap(false, s.breached.Load()) }()
	for range 1 + recoveredDevices {
		m, err := f.add(f.ctx, devnet.Device, "")
		if err != nil {
			return err
		}
		machines = append(machines, m)
		n := s.connect(m.name, "", m.process.BaseURL, m.process.Token)
		if !s.await(f.ctx, check.Converges, m.name+" to join", func(ctx context.Context) error { return s.enrol(ctx, n, "write") }) {
			return nil
		}
		s.admit(n)
	}
	voter, nodes := machines[0], s.nodes()
	f.note("%s", voter.name)
	if !s.await(f.ctx, check.Converges, "the tables", func(ctx context.Context) error { return s.createTables(ctx, nodes[0]) }) {
		return nil
	}
	backedUp := f.useAndAudit(s)
	if err := f.takeDown(f.ctx, voter, kill, func() error { return copyAfresh(voter) }); err != nil {
		return err
	}
	held := map[*node]*check.Record{}
	remember := func(history *check.Record) {
		for _, n := range s.nodes() {
			held[n] = history
		}
	}
	remember(f.useAndAudit(s))

	for round := 0; round < recoveries && f.ctx.Err() == nil && !s.breached.Load(); round++ {
		s.Rewind(backedUp)
		bringBack := f.putAway(machines[1:])
		err := f.takeDown(f.ctx, voter, kill, func() error { return errors.Join(restore(voter), f.flush(voter)) })
		recovered := err == nil && f.recoverAlone(s, nodes[0])
		if err := errors.Join(err, bringBack()); err != nil || !recovered {
			f.histories = append(f.histories, s.Finish(check.Audit{}))
			return err
		}
		// A device that nobody asks may miss a whole history.
		var back []*machine
		for i, n := range nodes[1:] {
			if s.dismiss(n); round == recoveries-1 || f.random.IntN(4) > 0 {
				s.admit(n)
				back = append(back, machines[1+i])
			}
		}
		f.follow(s, voter, back...)
		history := f.useAndAudit(s)
		for i, n := range nodes {
			if lost := held[n].Audit.Ledger; i > 0 && s.nodeNamed(n.name) != nil && len(lost) > len(backedUp.Audit.Ledger) {
				f.awaitReport(machines[i], lost[len(lost)-1].Transfer)
			}
		}
		remember(history)
	}
	return nil
}

func lists(report string, t check.Transfer) bool {
	text, _ := os.ReadFile(report) // one that can't be read lists nothing
	return strings.Contains(string(text), fmt.Sprint(t.ID))
}

func lastTransfer(history *check.Record) check.Transfer {
	return history.Audit.Ledger[len(history.Audit.Ledger)-1].Transfer
}

func (f *fault) awaitWarning(m *machine, text string) {
	f.await(f.ctx, check.Converges, fmt.Sprintf("%s to warn %q", m.name, text), func(ctx context.Context) error {
		_, _ = m.strand.Members(ctx, client.Fresh) // a fresh read, since a status asks nobody
		status, err := m.strand.Status(ctx)
		if !strings.Contains(strings.Join(status.Warnings, "\n"), text) {
			return errors.Join(err, fmt.Errorf("it warns %q", status.Warnings))
		}
		return nil
	})
}

// awaitReport waits until a device has told its user of a transfer that it held, and the strand has gone on without.
func (f *fault) awaitReport(m *machine, lost check.Transfer) {
	f.await(f.ctx, check.Converges, m.name+" to report what it lost", func(context.Context) error {
		reports, err := filepath.Glob(filepath.Join(m.process.Data, "abandoned-*.sql"))
		for _, path := range reports {
			if lists(path, lost) {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("none of %v lists transfer %d", reports, lost.ID))
	})
}

// recoverAlone recovers, and then commits fewer or more transactions than the absent devices hold.
func (f *fault) recoverAlone(s *session, voter *node) bool {
	recovered := s.await(f.ctx, check.Converges, "a recovery", func(ctx context.Context) error {
		_, err := s.recoverOn(ctx, voter, "", nil)
		if errors.Is(err, failure.Invalid) && s.read(voter, check.Fresh).Code == "" {
			return nil // it hasn't noticed the loss, which the devices still must
		}
		return err
	})
	for u, left := s.newUser(voter), oneOf(f.random, 0, 3, 100, 1000); recovered && left > 0; left-- {
		u.oneShot()
	}
	return recovered
}

// useAndAudit loads each node for a moment, and keeps the record.
func (f *fault) useAndAudit(s *session) *check.Record {
	f.loadLightly(s)
	f.wait(time.Second/2, 2*time.Second)
	return f.auditHistory(s)
}

// loadLightly loads each node of a side strand, once it has made a fresh read.
func (f *fault) loadLightly(s *session) {
	_ = each(s.nodes(), func(n *node) error {
		if s.await(f.ctx, check.Converges, n.name+" to read", func(ctx context.Context) error { _, err := s.catchUp(ctx, n); return err }) {
			s.load(n, f.options.ratePerNode()/sideShare)
		}
		return nil
	})
}
