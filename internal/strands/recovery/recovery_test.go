package recovery_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

var strand = ids.Strand{1}

func key(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(append(make([]byte, 31), n)) }
func device(n byte) ids.Device      { return ids.DeviceOf(key(n)) }

func recoveryOf(parent *wire.Council, index, term uint64) *wire.Council {
	return council.NewRecovery(key(9), strand, parent, parent, council.Point{Index: index, Term: term, Position: parent.GetOrigin()}, time.Time{})
}

func stateAt(c *wire.Council, index, term uint64) *replica.State {
	return &replica.State{
		Mark: store.Mark{Index: index, Term: term}, Config: &wire.Config{Councils: []*wire.Council{c}},
		Roster: &roster.Roster{DiscoveryKeys: make([][32]byte, 1)},
	}
}

func TestAMoveAbandonsWhatTheNewHistoryLacks(t *testing.T) {
	const epoch1 = 1 << council.EpochShift
	first := council.New(0, 2, device(1))
	a, twin := recoveryOf(first, 100, 5), recoveryOf(first, 100, 5)
	child := recoveryOf(a, epoch1+10, epoch1+1)
	move := func(from *wire.Council, steps ...*wire.Council) arbiter.Move {
		return arbiter.Move{From: from, To: steps[len(steps)-1], Steps: steps}
	}
	for name, c := range map[string]struct {
		move     arbiter.Move
		state    *replica.State
		abandons bool
	}{
		"behind the adopted entry":          {move(first, a), stateAt(first, 99, 5), false},
		"at it":                             {move(first, a), stateAt(first, 100, 5), false},
		"beyond it":                         {move(first, a), stateAt(first, 101, 5), true},
		"behind it, but in a later term":    {move(first, a), stateAt(first, 90, 6), true},
		"beyond the first of two":           {move(first, a, child), stateAt(first, 101, 5), true},
		"on a twin":                         {move(a, twin), stateAt(a, epoch1+1, epoch1+1), true},
		"yet to copy the parent":            {move(a, child), stateAt(first, 100, 5), false},
		"yet to copy a twin":                {move(a, twin), stateAt(first, 100, 5), false},
		"going back":                        {arbiter.Move{From: a, To: first}, stateAt(a, epoch1+1, epoch1+1), true},
		"going back before it copied":       {arbiter.Move{From: a, To: first}, stateAt(first, 100, 5), false},
		"with no database":                  {move(first, a), new(replica.State), false},
		"beyond a recovery without a salt":  {move(first, &wire.Council{Epoch: 1, Adopted: 7}), stateAt(first, 8, 1), true},
		"short of a recovery without salts": {move(first, &wire.Council{Epoch: 1, Adopted: 7}), stateAt(first, 7, 1), false},
	} {
		if c.move.Abandons(recovery.StateOf(c.state)) != c.abandons {
			t.Errorf("a replica %s: abandons is %v", name, !c.abandons)
		}
	}
}

func TestALiarCannotBuryItsFirstRecoveryUnderMore(t *testing.T) {
	first, m := council.New(0, 2, device(1)), new(wire.Membership)
	last := first
	for range 100 {
		next := recoveryOf(last, 1, 1)
		arbiter.Move{From: last, To: next, Steps: []*wire.Council{next}}.Record(m, recovery.StateOf(stateAt(last, 1, 1)), device(5), time.Now())
		last = next
	}
	if open := m.GetNotices(); len(open) > 8 || open[0].GetFormer() != first {
		t.Fatalf("%d appeals are open, the first to %v", len(open), open[0].GetFormer())
	}
	if (arbiter.Move{From: last, To: first}).Record(m, recovery.StateOf(stateAt(last, 1, 1)), device(5), time.Now()); len(m.GetNotices()) != 0 {
		t.Fatal("after going back, these are still open:", m.GetNotices())
	}
}

// emptyNetwork has no records.
type emptyNetwork struct{ link.Network }

type contact = arbiter.Voters

type voters struct {
	contact
	current *wire.Council
}

func (v voters) Voters() *wire.Council { return v.current }

func (voters) Adopt(*wire.Council) bool { return false }
func (voters) Forget()                  {}

func (emptyNetwork) SetCircle(ids.Strand, link.Circle) {}
func (emptyNetwork) DropCircle(ids.Strand)             {}
func (emptyNetwork) Lookup(context.Context, [32]byte, []string, func(ids.Device, []byte)) error {
	return nil
}

func TestOnlyAMajorityOfTheFormerVotersHaltsARecovery(t *testing.T) {
	former := council.New(0, 2, device(1), device(2), device(3))
	believed := recoveryOf(former, 1, 1)
	heirs := council.New(0, 3, device(4))
	heirs.Signatures = []*wire.Signature{council.Sign(key(1), strand, heirs), council.Sign(key(2), strand, heirs)}
	selfMade := council.New(0, 3, device(3))
	selfMade.Signatures = []*wire.Signature{council.Sign(key(3), strand, selfMade)}
	type replies = map[byte]*wire.CloseReply
	rejects, follows := &wire.CloseReply{Ruling: wire.Ruling_RULING_REJECTED}, &wire.CloseReply{History: council.History(believed)}
	frozen, closed := &wire.CloseReply{Ruling: wire.Ruling_RULING_FROZEN}, &wire.CloseReply{Ruling: wire.Ruling_RULING_CLOSED}
	removes := &wire.CloseReply{Ruling: rejects.GetRuling(), Removed: true}
	for name, c := range map[string]struct {
		replies replies
		halts   bool
		open    int
	}{
		"silence":                    {open: 1},
		"one rejects":                {replies: replies{1: rejects, 2: {}}, open: 1},
		"one says that it is alone":  {replies: replies{3: {Ruling: rejects.GetRuling(), Councils: []*wire.Council{selfMade}}}, open: 1},
		"two are back, and silent":   {replies: replies{1: {}, 2: {}}, open: 1},
		"two are frozen":             {replies: replies{1: frozen, 2: frozen}, open: 1},
		"one has closed":             {replies: replies{1: closed}, open: 1},
		"two have closed":            {replies: replies{1: closed, 2: closed}},
		"two have followed":          {replies: replies{1: follows, 2: follows}},
		"two reject":                 {replies: replies{1: rejects, 3: rejects}, halts: true, open: 1},
		"their heir rejects":         {replies: replies{1: {Councils: []*wire.Council{heirs}}, 4: rejects}, halts: true, open: 1},
		"two have removed the asker": {replies: replies{1: removes, 2: removes}, halts: true, open: 1},
	} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			m, state := new(wire.Membership), stateAt(former, 1, 1)
			arbiter.Move{From: former, To: believed, Steps: []*wire.Council{believed}}.Record(m, recovery.StateOf(state), device(5), time.Now())
			var jobs sync.WaitGroup
			arbiter.New(arbiter.Options{
				Strand: strand, Self: device(5), Network: emptyNetwork{}, Voters: voters{current: believed}, Now: time.Now,
				State: func() arbiter.State { return recovery.StateOf(state) }, Membership: func() *wire.Membership { return m },
				Remember: func(change func(*wire.Membership)) error { change(m); return nil },
				Move: func(_ context.Context, move arbiter.Move) error {
					t.Errorf("%s: it moves unasked, to %v", name, move.To)
					return nil
				},
				Go:    func(_ *atomic.Bool, job func(context.Context)) { jobs.Go(func() { job(ctx) }) },
				Awake: func(ctx context.Context) error { return ctx.Err() },
				Call: func(_ context.Context, to ids.Device, _ link.Lane, _ *wire.Call) (*wire.Reply, error) {
					for n, reply := range c.replies {
						if device(n) == to {
							return &wire.Reply{Body: wire.Marshal(reply)}, nil
						}
					}
					return nil, errors.New("silence")
				},
			}).Start()
			if jobs.Wait(); m.Halted() != c.halts || len(m.GetNotices()) != c.open {
				t.Errorf("%s: the membership is %v", name, m)
			}
		})
	}
}
