package contact

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A voter that was long away votes again before it has fetched the kept history that it missed. If the others then lost
// their storage, that stretch would go with them. The leader can't see into archives, so whoever asks for the change looks first,
// and names the devices that it looked at.

var errStillFetching = failure.New(failure.Overloaded, "no storage device that would stay has all the kept history yet, so a part of it would be lost. "+
	"Keep them running, remove any that are dead, and try again. If that can't wait, first erase the history with `strandline history NAME --keep off`")

// Submit is [txn.Submitter.Submit], but refuses to take storage from the last devices that have some of the kept history.
func (c *Contact) Submit(ctx context.Context, r txn.Request) (txn.Receipt, error) {
	return c.submitBy(ctx, r.Op, func(op []byte) (txn.Receipt, error) {
		r.Op = op
		receipt, err := c.Submitter.Submit(ctx, r)
		return receipt, c.adviseUpgrade(err)
	})
}

// adviseUpgrade adds to an earlier leader's word that a transaction changes too many pages.
func (c *Contact) adviseUpgrade(err error) error {
	f, ok := err.(*failure.Error) //nolint:errorlint // only a bare failure is a verdict
	if !ok || f.Code != failure.TooLarge || !strings.Contains(f.Message, "MiB of pages") && !strings.Contains(f.Message, "even when compressed") {
		return err
	}
	if known := c.KnownRoster(); known == nil || known.Level >= level.Ledger {
		return err
	}
	advised := *f
	advised.Message += ". If it changes the schema, upgrade the strand's storage devices instead: from level 4 that has no such limit"
	return &advised
}

// submitBy is Submit for a caller with its own way to send an op.
func (c *Contact) submitBy(ctx context.Context, op []byte, send func(op []byte) (txn.Receipt, error)) (txn.Receipt, error) {
	if !roster.MayTakeStorage(op) {
		return send(op)
	}
	known := c.KnownRoster()
	mustCheck := known != nil && known.Changelog.Keep != 0 && !known.IsConfined(c.Device.Self) // which can take storage from nobody
	for tries := 1; ; tries++ {
		var checked roster.Handover
		if mustCheck {
			r, _, err := c.Remote.AskOutline(ctx, true) // a replica may not show the last such change yet
			if err == nil && r.Changelog.Keep != 0 {
				checked = r.StorageAfter(c.Device.Self, op)
				err = c.checkHandover(ctx, checked)
			}
			if err != nil {
				return txn.Receipt{}, err
			}
		}
		receipt, err := send(roster.IfHandoverIs(checked, op))
		if !errors.Is(err, failure.Conflict) || tries == maxChecks {
			return receipt, err
		}
		mustCheck = true
	}
}

// maxChecks bounds how often a change is checked, when other changes of storage keep coming first.
const maxChecks = 5

func (c *Contact) checkHandover(ctx context.Context, h roster.Handover) error {
	if len(h.Leaving) == 0 || len(h.Staying) == 0 {
		return nil
	}
	if !c.anyArchive(ctx, h.Leaving, func(*changelogpb.Answer) bool { return true }) { // nothing can be had from the dead
		return context.Cause(ctx)
	}
	standing, err := c.Courier.ReadIndex(ctx)
	if err != nil {
		return err
	}
	hasAll := func(a *changelogpb.Answer) bool { // an earlier release says neither
		return !a.GetFetching() && (a.GetApplied() >= standing.GetIndex() || a.GetApplied() == 0)
	}
	if !c.anyArchive(ctx, h.Staying, hasAll) {
		return errStillFetching
	}
	return nil
}

// anyArchive reports whether one of some devices soon gives an answer that will do. It asks again, since a follower is always a moment behind.
func (c *Contact) anyArchive(ctx context.Context, devices []roster.Device, willDo func(*changelogpb.Answer) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	query := wire.Marshal(&changelogpb.Query{Progress: true, Handover: true})
	var found atomic.Bool
	var asking task.Group
	for _, d := range devices {
		asking.Go(func() {
			for tries := 1; ctx.Err() == nil; tries++ {
				reply, err := c.Call(ctx, d.ID, link.Urgent, &wire.Call{Request: &wire.Call_Changelog{Changelog: query}, History: c.History()})
				if answer := new(changelogpb.Answer); err == nil && wire.Unmarshal(reply.GetBody(), answer) == nil && willDo(answer) {
					found.Store(true)
					cancel()
				}
				task.Sleep(ctx, task.Backoff(tries, timing.FirstRetry, time.Second))
			}
		})
	}
	asking.Wait()
	return found.Load()
}
