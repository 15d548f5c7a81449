package faults

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// rights says what a node's member may do. Those with fewer keep trying to do more.
type rights int

const (
	mayWrite  rights = iota
	mayPay           // a teller, which may only insert into the view
	mayRead          // a host
	mayGlance        // a confined member, which may pay, and sees only its own account
)

var (
	tellerActions = repertoire{
		offline: offlineActions,
		online: []action{
			(*user).oneShot, (*user).keyed, (*user).receipted, (*user).guarded, (*user).hopeful,
			(*user).freshRead, (*user).remoteRead, (*user).staleRead, (*user).trespass, (*user).trespass,
		},
		contending: []action{(*user).guarded, (*user).hopeful, (*user).trespass},
	}
	hostActions = repertoire{
		offline:    []action{(*user).staleRead},
		online:     []action{(*user).freshRead, (*user).splitRead, (*user).remoteRead, (*user).staleRead, (*user).trespass},
		contending: []action{(*user).freshRead},
	}
)

// useMajority makes a request that the node may make, and that needs a majority.
func (u *user) useMajority() check.Op {
	if u.node.rights == mayRead {
		return u.freshRead()
	}
	return u.oneShot()
}

// trespass writes around the view, or tells its trigger to pass over the CHECK. A host may not use the view at all.
func (u *user) trespass() check.Op {
	t := u.transfer()
	ignoring := t.Triggered()
	ignoring[0].SQL = strings.Replace(ignoring[0].SQL, "INSERT", "INSERT OR IGNORE", 1)
	ways := [][]check.Statement{t.Relative(), ignoring}
	if u.node.rights == mayRead {
		ways = append(ways, t.Triggered())
	}
	statements, interactive := forHrana(oneOf(u.random, ways...)), u.random.IntN(2) == 0
	return u.request(u.node, check.Op{Kind: check.Pay, Transfer: t, Trespass: true}, func(ctx context.Context, op *check.Op) (err error) {
		var reply client.Reply
		if interactive {
			tx := u.db(client.Level(check.Optimistic)).BeginImmediate()
			defer func() { _ = tx.Rollback(ctx) }() // the node ends a transaction that this can't
			if _, err = tx.Run(ctx, statements...); err == nil {
				op.HeldOpen = true
				reply, err = tx.Commit(ctx)
			}
		} else {
			reply, err = u.db(client.Fresh).Batch(ctx, "", statements...)
		}
		op.Position = reply.Position
		return err
	})
}

// hostTeller has a member that may only pay join, work, and be removed.
func (f *fault) hostTeller() (err error) {
	i, ok := f.invite("insert:payments", time.Hour)
	if !ok {
		return nil
	}
	teller, err := f.add(f.ctx, devnet.Device, "")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.retire(teller)) }()
	if teller.rights = mayPay; !f.join(teller, i) || !f.settleIn(teller) {
		return nil
	}
	f.wait(time.Second, longestFault)
	return f.remove(teller)
}
