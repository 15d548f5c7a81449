package crowd

import (
	"context"
	"fmt"
	"log"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// clockSkew is how far apart several machines' clocks may be.
const clockSkew = 250 * time.Millisecond

// Outcome is what a run leaves.
type Outcome struct {
	// Records holds the script's payments by strand.
	Records map[int][]load.Record
	// Replicas counts those that were audited.
	Replicas int
	// DiskStalls counts the times that a disk held up a device's closing or opening.
	DiskStalls int
	rig.Verdict
	samples  map[PartID][]sample
	accounts map[PartID]account
}

type audited struct {
	Replicas, DiskStalls int
	Verdict              rig.Verdict
}

// Finish waits for the parts' scripts to end, runs the race for the last credit, and has every replica audited.
func (c *Conductor) Finish(ctx context.Context) (o Outcome, err error) {
	c.meeting = []Role{Storage, Device}
	if _, err := c.Meet(ctx, "done"); err != nil {
		return o, err
	}
	if o.samples, err = gatherLiving[[]sample](ctx, c, "samples"); err != nil {
		return o, err
	}
	log.Print("racing for the last credit, and auditing")
	if o.Records, err = c.gatherRecords(ctx, "records"); err != nil {
		return o, err
	}
	races, err := Gather[[]load.Record](ctx, &c.Crowd, "race", c.Layout.Parts(Device))
	if err != nil {
		return o, err
	}
	race := slices.Concat(races...)
	o.Add(c.verdict)
	o.Add(load.JudgeRace(race))

	all := maps.Clone(o.Records)
	all[0] = slices.Concat(all[0], race)
	if err := c.dealRecords(ctx, all); err != nil {
		return o, err
	}
	audits, err := Gather[audited](ctx, &c.Crowd, "audit", c.Layout.Parts(Storage, Device))
	for _, a := range audits {
		o.Replicas += a.Replicas
		o.DiskStalls += a.DiskStalls
		o.Add(a.Verdict)
	}
	return o, err
}

func (c *Conductor) gatherRecords(ctx context.Context, topic string) (map[int][]load.Record, error) {
	reports, err := Gather[map[int][]load.Record](ctx, &c.Crowd, topic, c.Layout.Parts(Storage, Device))
	all := map[int][]load.Record{}
	for _, report := range reports {
		for strand, records := range report {
			all[strand] = append(all[strand], records...)
		}
	}
	return all, err
}

// dealRecords gives each storage part the records of the strands that it founded.
func (c *Conductor) dealRecords(ctx context.Context, all map[int][]load.Record) error {
	return Each(ctx, c.Layout.Parts(Storage), func(ctx context.Context, id PartID) error {
		theirs := maps.Clone(all)
		maps.DeleteFunc(theirs, func(strand int, _ []load.Record) bool {
			return c.Layout.PartOf(Storage, c.Plan.Strands[strand].Servers[0]) != id
		})
		return Post(ctx, &c.Crowd, "offered/"+id.String(), theirs)
	})
}

// finish is the parts' side of Finish. A founder checks its ledger against the records, and every other replica must equal it.
func (p *Part) finish(ctx context.Context) error {
	p.cutProfile(ctx, cut{next: "audit"})
	result := audited{Verdict: p.drain(ctx)}
	if err := p.saveLightDevices(); err != nil {
		return err
	}
	if _, err := p.Meet(ctx, "done"); err != nil {
		return err
	}
	if err := Report(ctx, p, "records", p.records); err != nil {
		return err
	}
	var err error
	if p.ID.Role == Storage {
		err = p.auditFounded(ctx, &result)
	} else {
		err = p.race(ctx)
	}
	if err != nil {
		return err
	}
	if err := p.compareReplicas(ctx, &result); err != nil {
		return err
	}
	result.DiskStalls = int(p.diskStalls.Load())
	return Report(ctx, p, "audit", result)
}

// drain waits for the verdict on every write that is in doubt, since one that committed during the audit would spoil it.
func (p *Part) drain(ctx context.Context) (v rig.Verdict) {
	var mu sync.Mutex
	unsettled := slices.DeleteFunc(byNode(p.Seats), func(s *Seat) bool { return !s.mayHaveWrites() })
	_ = Each(ctx, unsettled, func(ctx context.Context, s *Seat) error { // it fails only if the run has
		release, _ := s.Node.Hold()
		defer release()
		if err := p.Step(ctx, "settle its writes", s.settle); err != nil {
			mu.Lock()
			defer mu.Unlock()
			v.Violate("%s: %s %d: %v", strandName(s.Index), p.ID.Role, s.Node.Number, err)
		}
		return nil
	})
	return v
}

// summary is what a replica must have in common with its founder: a digest of its balances, and of its entries after a row.
type summary struct {
	After  int64
	Digest uint64
}

func (s *Seat) founder() bool { return s.Member == 0 && s.Rank == 0 }

func (p *Part) race(ctx context.Context) error {
	var racers []load.DB
	for _, s := range p.Seats {
		if s.Index == 0 && !s.Unaudited {
			release, _ := s.Node.Hold()
			defer release()
			racers = append(racers, s.DB())
		}
	}
	credit, err := Await[load.Credit](ctx, &p.Crowd, "credit")
	if err != nil {
		return err
	}
	return Report(ctx, p, "race", p.Plan.Strands[0].Economy.Race(ctx, p.Env.Random(p.Stream(255)), load.OneShot, credit, racers))
}

func (p *Part) auditFounded(ctx context.Context, result *audited) error {
	founded := slices.DeleteFunc(slices.Clone(p.Seats), func(s *Seat) bool { return !s.founder() })
	if len(founded) > 0 && founded[0].Index == 0 {
		credit, err := load.LastCredit(ctx, founded[0].DB())
		if err == nil {
			err = Post(ctx, &p.Crowd, "credit", credit)
		}
		if err != nil {
			return err
		}
	}
	offered, err := Await[map[int][]load.Record](ctx, &p.Crowd, "offered/"+p.ID.String())
	if err != nil {
		return err
	}
	summaries := map[int]summary{}
	err = p.readLedgers(ctx, founded, nil, result, func(s *Seat, ledger load.Ledger) rig.Verdict {
		audit := load.Audit{Economy: p.Plan.Strands[s.Index].Economy, Records: offered[s.Index], Began: p.run.Began}
		if p.Layout.Spread() {
			audit.Skew = clockSkew
		}
		recent, after := ledger.Since(p.run.Began)
		summaries[s.Index] = summary{after, recent.Digest()}
		return audit.Check(ledger)
	})
	if err != nil {
		return err
	}
	return Report(ctx, p, "summaries", summaries)
}

func (p *Part) compareReplicas(ctx context.Context, result *audited) error {
	reports, err := Gather[map[int]summary](ctx, &p.Crowd, "summaries", p.Layout.Parts(Storage))
	if err != nil {
		return err
	}
	summaries := map[int]summary{}
	for _, report := range reports {
		maps.Copy(summaries, report)
	}
	others := slices.DeleteFunc(slices.Clone(p.Seats), func(s *Seat) bool { return s.founder() || s.Unaudited })
	return p.readLedgers(ctx, byNode(others), summaries, result, func(s *Seat, ledger load.Ledger) (v rig.Verdict) {
		if ledger.Digest() != summaries[s.Index].Digest {
			v.Violate("%s %d differs from the founder", p.ID.Role, s.Node.Number)
		}
		return v
	})
}

// readLedgers calls check, one call at a time, with a fresh read of each seat's ledger, as far back as its summary goes.
func (p *Part) readLedgers(ctx context.Context, seats []*Seat, summaries map[int]summary, result *audited, check func(*Seat, load.Ledger) rig.Verdict) error {
	var mu sync.Mutex
	return Each(ctx, seats, func(ctx context.Context, s *Seat) error {
		release, _ := s.Node.Hold()
		defer release()
		var ledger load.Ledger
		err := p.Step(ctx, fmt.Sprintf("audit %s %d", p.ID.Role, s.Node.Number), func(ctx context.Context) (err error) {
			ledger, err = load.ReadLedgerAfter(ctx, s.DB(), summaries[s.Index].After)
			return err
		})
		mu.Lock()
		defer mu.Unlock()
		var v rig.Verdict
		if err != nil {
			v.Violate("%v", err)
		} else {
			v = check(s, ledger)
			result.Replicas++
		}
		for i := range v.Details {
			v.Details[i] = strandName(s.Index) + ": " + v.Details[i]
		}
		result.Verdict.Add(v)
		return ctx.Err()
	})
}
