package poolclient

import (
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/council"
)

// rumour is one record's word for the pool's newest council. Anyone who has the address can file one, so it counts for
// nothing until a signed council bears it out.
type rumour struct {
	relay string
	line  discovery.Line
	// steps is how many councils after the address's it is, and voters is its [wire.Tip]'s.
	steps  uint64
	voters string
}

func (s *search) noteRumour(relay string, kept bool, publisher ids.Device, record []byte) {
	where := new(wire.Whereabouts)
	if wire.Unmarshal(record, where) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	first := s.descent[0]
	for _, tip := range where.GetTips() {
		if tip.GetHistory() == council.History(first) && tip.GetNumber() > first.GetNumber() {
			line := discovery.Line{Strand: s.address.Strand, Publisher: publisher, History: tip.GetHistory(), Kept: kept}
			s.rumours[rumour{relay, line, tip.GetNumber() - first.GetNumber(), string(tip.GetVoters())}] = true
			return
		}
	}
}

// traceRumours reports whether some record has proved a council that the descent lacked. It asks nothing while all agree with that.
// A relay that falls silent on a rumour is taken out of heard.
func (s *search) traceRumours(ctx context.Context, heard map[ids.Device]bool) bool {
	var rumours []rumour
	var descent []*wire.Council
	task.Locked(&s.mu, func() {
		if !s.forked {
			rumours, descent = slices.Collect(maps.Keys(s.rumours)), s.descent
		}
	})
	var tracing sync.WaitGroup
	var proved atomic.Bool
	for _, c := range rumours {
		if c.steps < uint64(len(descent)) && c.voters == string(discovery.TipOf(descent[c.steps]).GetVoters()) {
			continue
		}
		tracing.Go(func() {
			switch chain, err := s.departure(ctx, c, descent); {
			case err != nil:
				task.Locked(&s.mu, func() { delete(heard, keyOf(c.relay)) })
			case chain != nil:
				s.learn(ctx, chain)
				proved.Store(true)
			}
		})
	}
	tracing.Wait()
	return proved.Load()
}

// departure returns the line of a rumour up to a council by which it provably leaves the descent or goes on from it, or nil.
// It starts on the descent and ends off it, so halving finds such a step, and a liar can't have the whole line read.
func (s *search) departure(ctx context.Context, c rumour, descent []*wire.Council) (_ []*wire.Council, err error) {
	read := func(step int) (filed *wire.Council) {
		if err == nil {
			filed, err = c.line.Read(ctx, s.device.Network, c.relay, descent[0].GetNumber()+uint64(step))
		}
		return filed
	}
	leaves := func(step int, next *wire.Council) bool {
		return step == len(descent) || !slices.Equal(council.Devices(next), council.Devices(descent[step]))
	}
	last := int(min(c.steps, uint64(len(descent))))
	step := 1 + sort.Search(last-1, func(i int) bool { return leaves(1+i, read(1+i)) })
	if next := read(step); leaves(step, next) && council.HandsOver(s.address.Strand, descent[step-1], next) {
		return append(slices.Clone(descent[:step]), next), nil
	}
	return nil, err
}
