package ledger_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func keyOf(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(append(make([]byte, 31), n)) }

type ampleRoom struct{}

func (ampleRoom) MaxPages() uint32                    { return sequencer.MaxStrandPages }
func (ampleRoom) OwnPages() uint32                    { return sequencer.MaxStrandPages }
func (ampleRoom) Refresh(context.Context, quota.Want) {}
func (ampleRoom) Withdraw(quota.Want)                 {}
func (ampleRoom) MakeWay(context.Context, uint32)     {}

// leader is the real sequencer on a real replica, with no other voter and no network.
type leader struct {
	options  sequencer.Options
	disk     *store.Store
	installs byte
	*sequencer.Sequencer
	// events are the commits of entries and the arrivals of verdicts, in order.
	events   chan func()
	verdicts []*wire.Verdict
}

func newLeader(t *testing.T, pool *engine.Pool, now func() time.Time, isBelowLevel3 func(ids.Device) bool) *leader {
	turns := loop.New()
	l := &leader{disk: must(store.Open("data", store.Options{FS: vfs.NewMem()}))}
	l.options = sequencer.Options{
		Self: admin, NewTask: turns.NewTask, Level: level.Latest, Pool: pool, LacksLeaps: isBelowLevel3,
		Cores: new(sequencer.Cores), Intake: new(sequencer.Intake), Oversized: new(sequencer.Oversized),
		Room: ampleRoom{}, Disks: ampleRoom{}, Transients: ampleRoom{}, Credits: ampleRoom{}, Unasked: ampleRoom{},
		Logger: slog.New(slog.DiscardHandler), Now: func() (earliest, latest time.Time) { return now(), now() },
	}
	t.Cleanup(func() { l.stop(); turns.Close(); check(l.disk.Close()) })
	return l
}

func (l *leader) stop() {
	if l.Sequencer != nil {
		l.Stop()
		l.Wait()
		check(l.Replica.Close())
	}
}

// begin makes a state the first of a history, and leads it.
func (l *leader) begin(from pages.Source, councils []*wire.Council, change func(programs.System) error) {
	l.stop()
	o, events := l.options, make(chan func(), 1<<12)
	l.installs++
	o.Strand, l.events = ids.Strand{1, l.installs}, events // so that it has pages of its own
	check(replica.Beginning{From: from, Change: change, Councils: councils, Seat: 1}.Install(context.Background(), o.Pool, must(l.disk.Pages(o.Strand))))
	o.Replica = must(replica.Open(replica.Options{
		Strand: o.Strand, Disk: l.disk, Pool: o.Pool, Logger: o.Logger,
		KeepLog: func(*replica.State) (bool, uint64) { return false, 0 }, Unpin: func(uint64) {}, Changed: func() {},
	}))
	last := o.Replica.State().Index
	o.Term = o.Replica.State().Term + 1
	o.Propose = func(data []byte) (uint64, error) {
		last++
		entries := []*raftpb.Entry{{Index: new(last), Term: &o.Term, Data: data}}
		events <- func() {
			check(errors.Join(o.Replica.Log().AppendCommitted(entries), o.Replica.Apply(entries)))
			l.Applied()
		}
		return last, nil
	}
	o.Send = func(_ ids.Device, _ link.Lane, e *wire.Envelope) {
		events <- func() { l.verdicts = append(l.verdicts, e.GetVerdicts().GetVerdicts()...) }
	}
	o.Abandon = func() { events <- func() { panic("the leader has given up") } }
	l.Sequencer = sequencer.New(o)
}

// submit returns a verdict or a refusal for each transaction, by its sequence number.
func (l *leader) submit(from ids.Device, m *wire.Submit) map[uint64]*wire.Verdict {
	l.verdicts, m.JoinedAt = nil, 1
	for l.Submit(from, m); len(l.verdicts) < len(m.GetTransactions()); {
		(<-l.events)()
	}
	answers := map[uint64]*wire.Verdict{}
	for _, v := range l.verdicts {
		answers[v.GetSequence()] = v
	}
	return answers
}

func (l *leader) position() uint64 { return l.Replica.State().Position }

// copy returns the committed pages.
func (l *leader) copy() pages.Source {
	head := must(l.Replica.Head())
	defer head.Release()
	all := pages.Changes{Count: head.Count(), Pages: map[uint32]*pages.Page{}}
	for n := range all.Count {
		all.Pages[n] = new(pages.Page)
		check(head.Read(n, all.Pages[n]))
	}
	return pages.Overlay{Base: pages.Empty{}, Changes: all}
}

func (l *leader) read(fn func(programs.System) error) {
	head := must(l.Replica.Head())
	defer head.Release()
	check(l.Pool.System(head.Base(), fn))
}
