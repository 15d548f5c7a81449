package poolclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// maxAsked bounds the devices that one search calls.
const maxAsked = 2 * pool.MaxHosts

var errForked = failure.New(failure.Forbidden, "two sets of hosts claim to be the pool at this address, and a former keeper or former hosts have made one of them: "+
	"ask the pool's keeper for the address that `strandline pool status` prints today")

// search is one call of [Find].
type search struct {
	device  *member.Device
	address invite.Link
	// errands holds the address's relays and the device's own, under the ids of their circles.
	errands map[ids.Strand][]string
	calls   sync.WaitGroup
	news    task.Signal

	mu sync.Mutex
	// descent is the address's council, and those that have been proved to follow it.
	descent []*wire.Council
	forked  bool
	// rumours are what the relays' records say of the newest council.
	rumours map[rumour]bool
	asked   []ids.Device
	// heard holds the keys of the relays that have shown their records.
	heard map[ids.Device]bool
	// untried counts the relays whose first lookup has not ended. Any one may be the last with a true host's records.
	untried int
	answers map[ids.Device]Pool
}

// Find reads a pool, fresh, on a device that has only its address. Former voters can pose as the pool, and only the
// true ones' records show them up, so most of the address's relays must answer. It also looks at the device's own, since
// the address may be older than the pool's.
func Find(ctx context.Context, d *member.Device, address invite.Link, ownRelays []string) (Pool, error) {
	first := new(wire.Council)
	if wire.Unmarshal(address.View, first) != nil {
		return Pool{}, ErrWrongAddress
	}
	s := &search{
		device: d, address: address, errands: map[ids.Strand][]string{ids.NewStrand(): address.Relays},
		descent: []*wire.Council{first}, answers: map[ids.Device]Pool{}, rumours: map[rumour]bool{}, heard: map[ids.Device]bool{},
	}
	known, err := s.recall()
	if err != nil {
		return Pool{}, err
	}
	defer s.remember(ctx, known)
	if others := slices.DeleteFunc(slices.Clone(ownRelays), func(r string) bool { return slices.Contains(address.Relays, r) }); len(others) > 0 {
		s.errands[ids.NewStrand()] = others
	}
	ctx, cancel := context.WithTimeoutCause(ctx, 2*timing.Search, failure.New(failure.NoQuorum,
		"the pool %q did not answer: check that most of its hosts are running, and that this device can reach most of the relays in its address. "+
			"If those have gone, ask its keeper for the address that `strandline pool status` prints today", address.Name))
	ctx = link.Awaited(ctx)
	for errand, relays := range s.errands {
		defer d.Network.DropCircle(errand)
		s.untried += len(relays)
	}
	defer s.calls.Wait()
	defer cancel()
	s.ask(ctx)
	for _, relays := range s.errands {
		for _, relay := range relays {
			s.calls.Go(func() { s.lookAt(ctx, relay, time.Duration(len(relays))*time.Second/2) })
		}
	}
	found, err := s.await(ctx)
	found.ClockLead = s.clockLead()
	return found, err
}

func (s *search) clockLead() time.Duration {
	var latest time.Time
	for errand := range s.errands {
		for _, relay := range s.device.Network.Relays(errand) {
			latest = task.Later(latest, relay.Time)
		}
	}
	if latest.IsZero() {
		return 0
	}
	return s.device.Now().Sub(latest)
}

func (s *search) await(ctx context.Context) (Pool, error) {
	for {
		var heard map[ids.Device]bool
		err := s.news.Until(ctx, func() bool {
			var untried int
			task.Locked(&s.mu, func() { heard, untried = maps.Clone(s.heard), s.untried })
			p, err := s.agreed()
			return err != nil || p.Table != nil && s.isMajority(heard) && untried == 0
		})
		if err != nil {
			return Pool{}, err
		}
		for s.traceRumours(ctx, heard) {
		}
		// A late answer or a record may have brought newer voters.
		if found, refusal := s.agreed(); refusal != nil || found.Table != nil && s.isMajority(heard) {
			return found, refusal
		}
		if !task.Sleep(ctx, timing.Poll) {
			return Pool{}, context.Cause(ctx)
		}
	}
}

func keyOf(relay string) ids.Device {
	address, _ := relayaddr.ParseAddress(relay) // one that is malformed never answers
	return address.Key
}

// isMajority reports whether most of the address's relays are among some. One that is listed twice counts once.
func (s *search) isMajority(relays map[ids.Device]bool) bool {
	listed, among := map[ids.Device]bool{}, map[ids.Device]bool{}
	for _, relay := range s.address.Relays {
		key := keyOf(relay)
		if listed[key] = true; relays[key] {
			among[key] = true
		}
	}
	return len(among) > len(listed)/2 || len(listed) == 0
}

// lookAt asks whomever a relay names, and goes on looking, since a host may yet come.
func (s *search) lookAt(ctx context.Context, relay string, pause time.Duration) {
	look := func(kept bool) error {
		return s.device.Network.Lookup(ctx, discovery.Tips(s.address.Strand, kept), []string{relay}, func(voter ids.Device, record []byte) {
			s.noteRumour(relay, kept, voter, record)
			s.ask(ctx, voter)
		})
	}
	for first := true; first || task.Sleep(ctx, pause); first = false {
		kept := make(chan error, 1)
		s.calls.Go(func() { kept <- look(true) })
		err := errors.Join(look(false), <-kept)
		task.Locked(&s.mu, func() {
			if err == nil {
				s.heard[keyOf(relay)] = true
			}
			if first {
				s.untried--
			}
		})
		s.news.Broadcast()
	}
}

// voters is the newest council that has been proved. The caller holds s.mu.
func (s *search) voters() *wire.Council { return s.descent[len(s.descent)-1] }

// ask calls each device that has not been called yet.
func (s *search) ask(ctx context.Context, devices ...ids.Device) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(s.asked)
	for _, d := range devices {
		if !slices.Contains(s.asked, d) && (len(s.asked) < maxAsked || council.Has(s.voters(), d)) {
			s.asked = append(s.asked, d)
		}
	}
	for errand, relays := range s.errands {
		s.device.Network.SetCircle(errand, link.Circle{Relays: relays, Peers: s.asked, Unproven: s.asked})
	}
	for _, d := range s.asked[before:] {
		s.calls.Go(func() {
			for s.call(ctx, d) != nil && task.Sleep(ctx, time.Second) {
			}
		})
	}
}

func (s *search) call(ctx context.Context, d ids.Device) error {
	attempt, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	reply, err := s.device.Call(attempt, d, link.Urgent, s.address.Strand, &wire.Call{Request: &wire.Call_PoolTable{PoolTable: s.address.Key.Seed()}}, nil)
	if err != nil {
		return err
	}
	table := new(rosterpb.Pool)
	if err := wire.Unmarshal(reply.GetBody(), table); err != nil {
		return err
	}
	s.learn(ctx, reply.GetCouncils())
	task.Locked(&s.mu, func() {
		s.answers[d] = Pool{ID: s.address.Strand, Relays: reply.GetRelays(), Table: pool.Decode(table)}
	})
	s.news.Broadcast()
	return nil
}

// learn follows a chain, and calls the voters to which it leads.
func (s *search) learn(ctx context.Context, chain []*wire.Council) {
	s.mu.Lock()
	s.follow(chain)
	voters := s.voters()
	s.mu.Unlock()
	if len(chain) > 0 {
		s.ask(ctx, council.Devices(voters)...)
	}
	s.news.Broadcast()
}

// follow extends the descent by a chain, or finds that the chain proves another. The caller holds s.mu.
func (s *search) follow(chain []*wire.Council) {
	shared := 1
	for chain = council.After(chain, s.descent[0]); len(chain) > 0 && shared < len(s.descent); chain, shared = chain[1:], shared+1 {
		if !slices.Equal(council.Devices(chain[0]), council.Devices(s.descent[shared])) {
			break
		}
	}
	if proved := council.Proved(s.address.Strand, s.descent[shared-1], chain, nil); shared == len(s.descent) {
		s.descent = append(s.descent, proved...)
	} else if len(proved) > 0 {
		s.forked = true
	}
}

// agreed returns the pool once a majority of the voters has answered, and until then one with no table.
func (s *search) agreed() (Pool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.forked {
		return Pool{}, errForked
	}
	var answers []Pool
	for _, d := range council.Devices(s.voters()) {
		if p, answered := s.answers[d]; answered {
			answers = append(answers, p)
		}
	}
	if len(answers) < council.Majority(s.voters()) {
		return Pool{}, nil
	}
	agreed := Pool{ID: s.address.Strand, Relays: answers[0].Relays, Table: answers[0].Clone()}
	agreed.Hosts = slices.DeleteFunc(agreed.Hosts, func(h pool.Host) bool {
		return slices.ContainsFunc(answers, func(p Pool) bool { return p.Host(h.Device) == nil })
	})
	// An older program names no relays.
	if slices.ContainsFunc(answers, func(p Pool) bool { return len(p.Relays) == 0 || !slices.Equal(p.Relays, agreed.Relays) }) {
		agreed.Relays = s.address.Relays
	}
	return agreed, nil
}
