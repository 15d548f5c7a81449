package phonecopy

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

const (
	batchesAtOnce = 3
	// copyPatience is far longer than a copy should take over a perfect link.
	copyPatience = 5 * time.Minute
)

// phone is the bed's one device. It has no copy between the steps of a run.
type phone struct {
	*Scenario
	env      rig.Env
	bed      *testbed.Bed
	host     *netlab.Host
	strand   *client.Strand
	book     *load.Book
	messages load.Messages
	batches  int
	streams  int
}

func newPhone(env rig.Env, bed *testbed.Bed, s *Scenario, batches int) *phone {
	device := bed.Processes(devnet.Device)[0]
	book := load.NewBook(load.Economy{Accounts: 20, Members: 20})
	book.Payers, book.Replicas = bed.Applications(client.Fresh, device), bed.DBs(bed.Nodes()...)
	return &phone{
		Scenario: s, env: env, bed: bed, host: bed.Host(device), strand: bed.StrandOn(device),
		book: book, messages: load.Messages{Seed: env.Seed}, batches: batches,
	}
}

// prepare fills the strand while the phone keeps no copy.
func (p *phone) prepare(ctx context.Context) error {
	log.Printf("writing %d MB", p.batches)
	if err := p.strand.DropCopy(ctx); err != nil {
		return err
	}
	founder := p.book.Replicas[0]
	if err := founder.Batch(ctx, append(p.book.Economy.Schema(), load.Statement{SQL: load.MessageTable})); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesAtOnce)
	for i := range int64(p.batches) {
		group.Go(func() error { return founder.Batch(ctx, p.messages.Batch(i*load.MessagesPerBatch)) })
	}
	return group.Wait()
}

func (p *phone) round(ctx context.Context, source *tcpSource) (r Round, err error) {
	r.Calm, err = p.payDuring(ctx, func(until time.Time) (int64, error) {
		load.SleepUntil(ctx, until)
		return 0, ctx.Err()
	})
	if err != nil {
		return r, err
	}
	if r.Copy, err = p.payDuring(ctx, func(until time.Time) (int64, error) { return p.fetch(ctx, until) }); err != nil {
		return r, fmt.Errorf("copy: %w", err)
	}
	if err := p.strand.DropCopy(ctx); err != nil {
		return r, err
	}
	r.TCP, err = p.payDuring(ctx, func(until time.Time) (int64, error) { return source.download(ctx, p.host, until) })
	return r, err
}

// payDuring offers payments for as long as a transfer lasts, which may finish before its time.
func (p *phone) payDuring(ctx context.Context, transfer func(until time.Time) (bytes int64, err error)) (Spell, error) {
	load.SleepUntil(ctx, time.Now().Add(p.Profile.Device.Buffer)) // for the last transfer to drain
	p.streams++
	w, before, earlier := load.Window{To: time.Now()}.After(p.Duration), p.host.Traffic(), len(p.book.Journal.Records())
	var offering sync.WaitGroup
	offering.Go(func() { load.Books{p.book}.Offer(ctx, p.env.Random(p.streams), w, p.Rate) })
	bytes, err := transfer(w.To)
	took, received := load.Window{From: w.From, To: time.Now()}, p.host.Traffic().ReceivedBytes-before.ReceivedBytes
	offering.Wait()
	// Random bytes can't be compressed, though the pages' free space and the ledger can.
	if bytes > received*11/10+1e6 {
		err = errors.Join(err, fmt.Errorf("the phone claims %d bytes, but only %d reached it", bytes, received))
	}
	s := Spell{
		KBPerS: load.Ratio(float64(bytes)/1e3, took.Seconds()), WireKBPerS: load.Ratio(float64(received)/1e3, took.Seconds()),
		Summary: load.Summarize(p.book.Journal.Records(), took),
	}
	for _, r := range p.book.Journal.Records()[earlier:] {
		if r.Start < took.To.UnixNano() {
			s.waits = append(s.waits, r.Wait())
		}
	}
	return s, err
}

// fetch begins a copy, and returns how much of it the phone has at a moment, or when it is whole.
func (p *phone) fetch(ctx context.Context, until time.Time) (bytes int64, _ error) {
	if err := p.strand.FetchCopy(ctx); err != nil {
		return 0, err
	}
	for time.Now().Before(until) {
		time.Sleep(min(100*time.Millisecond, time.Until(until)))
		status, err := p.strand.Status(ctx)
		switch {
		case err != nil:
			return 0, err
		case status.CatchUp != nil:
			bytes = status.CatchUp.DoneBytes
		case status.State == strandline.Ready && status.Bytes > 0:
			return status.Bytes, nil
		}
	}
	return bytes, nil
}

// audit first lets the phone finish its copy over a perfect link.
func (p *phone) audit(ctx context.Context) (rig.Verdict, error) {
	v := p.bed.Crashes()
	if v.Violations > 0 {
		return v, nil
	}
	if err := p.host.SetLink(netlab.Link{}); err != nil {
		return v, err
	}
	// A phone without a whole copy may read elsewhere, and so pass any audit.
	bytes, err := p.fetch(ctx, time.Now().Add(copyPatience))
	if err != nil {
		return v, err
	}
	if bytes < int64(p.batches)*load.MessagesPerBatch*load.MessageBytes {
		v.Violate("the phone has only %d bytes after %v on a perfect link", bytes, copyPatience)
		return v, nil
	}
	v, err = p.book.Audit(ctx)
	if err != nil || v.Violations > 0 {
		return v, err
	}
	for i, db := range p.book.Replicas {
		messages, err := p.messages.Audit(ctx, db, p.batches)
		if err != nil {
			return v, err
		}
		v.Add(messages.Of(fmt.Sprint("replica ", i+1)))
	}
	return v, nil
}
