package faults

import (
	"context"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

const (
	surgeUsersPerNode = 96
	// costly takes the leader a few milliseconds, so that a few hundred users are far more than it can serve.
	costly = `SELECT sum(value * value % 7) FROM generate_series(1, 30000)`
)

// surge overloads the leader while other faults go on. Requests are then shed and outlive their deadlines, and each
// such refusal must be as final as any other.
func (f *fault) surge() error {
	ctx, cancel := context.WithTimeout(f.ctx, between(f.random, 2*time.Second, longestFault+2*time.Second))
	defer cancel()
	// A voter that isn't claimed might be retired, and its users' last requests with it.
	nodes := []*node{f.claim(devnet.Storage).node}
	for _, m := range f.lasting(devnet.Device) {
		nodes = append(nodes, m.node)
	}
	for _, p := range f.phones {
		nodes = append(nodes, p.node)
	}
	var users sync.WaitGroup
	for _, n := range nodes {
		for i := 0; i < surgeUsersPerNode && n.rights == mayWrite; i++ {
			u := f.newUser(n)
			users.Go(func() {
				for ctx.Err() == nil {
					if !served(u.payAtACost()) {
						sleep(ctx, pollInterval/2)
					}
				}
			})
		}
	}
	users.Wait()
	return nil
}

func (u *user) payAtACost() check.Op {
	switch t := u.transfer(); {
	case u.node.embedded != nil:
		return u.withPatience(between(u.random, 0, time.Second), t, func(ctx context.Context, op *check.Op) error {
			reply, err := u.node.embedded.Batch(ctx, append(forGo(u.node.statements(t)), strandline.SQL(costly)))
			op.Position = reply.Position
			return err
		})
	case u.random.IntN(2) == 0:
		return u.repeat(client.SQL(costly))
	default:
		return u.pay(t, "", client.SQL(costly))
	}
}
