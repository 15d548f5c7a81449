package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// phone is a device inside this process, for what only the Go API can do: Update, deadlines, and an app's life cycle.
// It serves HTTP too, so that it shares the other nodes' load and audit.
type phone struct {
	*node
	device  *strandline.Node
	server  *api.Server
	dir     string
	log     *os.File
	metrics *prometheus.Registry
	host    *netlab.Host // shared by all phones; nil without root
}

func (c *cluster) addPhones(ctx context.Context) (err error) {
	var host *netlab.Host
	if c.bed != nil && c.options.Phones > 0 {
		if host, err = c.bed.Lab.AddSelf("phones", netlab.Cone, c.options.Profile.Device); err != nil {
			return err
		}
	}
	for i := range c.options.Phones {
		name := fmt.Sprint("phone-", i+1)
		p, err := c.openPhone(name)
		if err != nil {
			return err
		}
		p.host, c.phones = host, append(c.phones, p)
		if err := c.enrol(ctx, p.node, "write"); err != nil {
			return fmt.Errorf("enrol %s: %w", name, err)
		}
		if p.embedded, err = p.device.Strand(c.strand); err != nil {
			return err
		}
		c.admit(p.node)
	}
	return nil
}

func (c *cluster) openPhone(name string) (*phone, error) {
	p := &phone{dir: filepath.Join(c.options.Dir, name), metrics: prometheus.NewRegistry()}
	if err := p.open(p.dir, c.options.Relayed); err != nil {
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	found, err := client.Open(p.dir)
	if err != nil {
		return nil, errors.Join(err, p.close())
	}
	p.node = c.connect(name, p.device.Device(), found.URL(), found.Token())
	return p, nil
}

// letters counts those that it has written in visits.
func (p *phone) letters() float64 {
	counts := map[string]float64{}
	rig.AddCounters(counts, p.metrics)
	return counts["mesh_letters"]
}

func (p *phone) open(dir string, relayed bool) (err error) {
	if p.log, err = os.Create(dir + ".log"); err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(p.log, nil))
	if p.device, err = strandline.Open(strandline.Config{Dir: dir, RelayedOnly: relayed, Logger: logger, Metrics: p.metrics}); err != nil {
		return errors.Join(err, p.log.Close())
	}
	if p.server, err = api.Serve(p.device, api.Config{Dir: dir, Logger: logger}); err != nil {
		return errors.Join(err, p.device.Close(), p.log.Close())
	}
	return nil
}

func (p *phone) close() error {
	ctx, cancel := context.WithTimeout(context.Background(), requestLimit)
	defer cancel()
	if p.node != nil {
		p.client.Close()
	}
	return errors.Join(p.server.Shutdown(ctx), p.device.Close(), p.log.Close())
}

func (f *fault) pickPhone() *phone {
	p := oneOf(f.random, f.phones...)
	f.note("%s", p.name)
	return p
}

// suspend is often long enough for the refusals meanwhile to be timed.
func (f *fault) suspend() error {
	p := f.pickPhone()
	p.device.Suspend()
	defer p.device.Resume()
	defer f.suffer(f.name, p.node, check.NoMajority)()
	f.wait(0, 2*longestFault)
	return nil
}

// flap suspends a phone in the middle of its requests and handshakes, again and again.
func (f *fault) flap() error {
	p := f.pickPhone()
	for range 10 {
		p.device.Suspend()
		f.wait(0, oneOf(f.random, time.Millisecond, pollInterval))
		p.device.Resume()
		f.wait(0, oneOf(f.random, 5*time.Millisecond, 3*pollInterval))
	}
	return nil
}

// syncInBackground holds SyncOnce to its word in every strand: earlier writes are settled, and the replica is as a fresh read.
func (f *fault) syncInBackground() error {
	p := f.pickPhone()
	p.device.Suspend()
	defer p.device.Resume()
	f.wait(0, longestFault)
	sessions := append([]*session{f.session}, f.quiet...)
	waiting := make([][]string, len(sessions))
	for i, s := range sessions {
		waiting[i] = p.queuedIn(s)
	}
	ctx, cancel := context.WithTimeout(f.ctx, longestFault)
	defer cancel()
	began := f.now()
	if err := p.device.SyncOnce(ctx); err != nil {
		f.note("%v", err)
		return nil
	}
	for i, s := range sessions {
		for _, id := range p.queuedIn(s) {
			if slices.Contains(waiting[i], id) {
				f.breach(check.Settled, "%s synced, but %s is still queued in %s", p.name, id, s.strand)
			}
		}
		if op := s.read(s.nodeNamed(p.name), check.Stale); op.Code == "" {
			op.Start, op.Level, op.LabelledStale = began, check.Fresh, false
			s.Add(op)
		}
	}
	return nil
}

func (p *phone) queuedIn(s *session) (ids []string) {
	strand, err := p.device.Strand(s.strand)
	if err != nil {
		return nil // its other requests record that
	}
	writes, _ := strand.Outbox() // likewise
	for _, w := range writes {
		if w.State == strandline.Queued {
			ids = append(ids, w.ID)
		}
	}
	return ids
}

// dropCopy has a phone work without its replica for a while, and fetch it again. Its positions must not go back.
func (f *fault) dropCopy() error {
	p := f.pickPhone()
	defer f.suffer(f.name, p.node, check.NoCopy)()
	if err := p.embedded.DropCopy(f.ctx); err != nil {
		f.note("%v", err)
	}
	f.wait(0, longestFault)
	f.await(f.ctx, check.Converges, p.name+" to have a copy again", func(context.Context) error {
		return errors.Join(p.embedded.FetchCopy(), failureOf(f.read(p.node, check.Stale)))
	})
	return nil
}

// roam takes the phones off the network, and brings them back at another address. They may be told.
func (f *fault) roam() error {
	host := f.phones[0].host
	host.Cut(netlab.Both)
	f.wait(0, longestFault/2)
	err := host.Renumber()
	host.Cut(0)
	for _, p := range f.phones {
		if f.random.IntN(3) > 0 {
			p.device.NetworkChanged(false)
		}
	}
	return err
}

var embeddedActions = []action{
	(*user).update, (*user).update, (*user).updateImpatiently, (*user).payImpatiently, (*user).payOrQueue,
	(*user).driverTransaction, (*user).driverExec, (*user).driverRead, (*user).driverPeek,
}

var errDeclined = errors.New("insufficient funds")

// withPatience is a request through the Go API whose caller gives up.
func (u *user) withPatience(patience time.Duration, t check.Transfer, send func(context.Context, *check.Op) error) check.Op {
	return u.request(u.node, check.Op{Kind: check.Pay, Transfer: t}, func(ctx context.Context, op *check.Op) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		err := send(ctx, op)
		if _, coded := errors.AsType[*failure.Error](err); !coded && ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			return failure.New(check.GaveUp, "%v", err)
		}
		return err
	})
}

// briefly returns a deadline that races with a commit, on any profile.
func (u *user) briefly() time.Duration {
	return between(u.random, 0, oneOf(u.random, 5*time.Millisecond, 50*time.Millisecond, 2*pollInterval))
}

func (u *user) update() check.Op            { return u.updateWithin(2 * check.RefusalLimit) }
func (u *user) updateImpatiently() check.Op { return u.updateWithin(u.briefly()) }

// updateWithin is raw, with the retries and the validation of a decline left to Update.
func (u *user) updateWithin(patience time.Duration) check.Op {
	t := u.transfer()
	return u.withPatience(patience, t, func(ctx context.Context, op *check.Op) (err error) {
		began := op.Start
		op.Position, err = u.node.embedded.Update(ctx, func(tx *strandline.Tx) error {
			defer func() { began = u.now() }()
			var payer, payee int64
			if err := cmp.Or(tx.QueryRow(check.SelectBalance, t.Payer).Scan(&payer), tx.QueryRow(check.SelectBalance, t.Payee).Scan(&payee)); err != nil {
				return err
			}
			var writes []check.Statement
			op.Saw, writes = decideRaw(t, payer, payee)
			if u.noteLook(op, began, check.Optimistic, tx.Stamp()); writes == nil {
				return errDeclined
			}
			for _, s := range writes {
				if _, err := tx.Exec(s.SQL, s.Args...); err != nil {
					return err
				}
			}
			return nil
		})
		if errors.Is(err, errDeclined) {
			op.Kind, err = check.Decline, nil
		}
		return err
	})
}

func (u *user) payImpatiently() check.Op { return u.batch(u.briefly(), u.transfer()) }

func (u *user) batch(patience time.Duration, t check.Transfer, options ...strandline.Option) check.Op {
	return u.withPatience(patience, t, func(ctx context.Context, op *check.Op) error {
		reply, err := u.node.embedded.Batch(ctx, forGo(u.node.statements(t)), options...)
		op.Position = reply.Position
		return err
	})
}

// payOrQueue falls back on the outbox under the same key, whether or not the first attempt may have committed.
func (u *user) payOrQueue() check.Op {
	t := u.transfer()
	key := strandline.Key(strconv.FormatInt(t.ID, 10))
	if op := u.batch(u.briefly(), t, key); op.Code == "" || op.Code == failure.Rejected {
		return op
	}
	return u.request(u.node, check.Op{Kind: check.Queue, Transfer: t}, func(ctx context.Context, op *check.Op) (err error) {
		op.Ticket, err = u.node.embedded.Queue(ctx, forGo(u.node.statements(t)), key)
		return err
	})
}

func forGo(statements []check.Statement) (out []strandline.Statement) {
	for _, s := range statements {
		out = append(out, strandline.SQL(s.SQL, s.Args...))
	}
	return out
}
