package crowd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/load"
)

const (
	// Strands are formed in rounds, so that only so many invitations are open at once.
	seatsPerRound = 40000
	// roundsAtOnce keeps the devices joining while another round waits for its slowest part, or for invitations.
	roundsAtOnce = 3
	// joinsAtOnce is for each process. Many more would only queue at the servers.
	joinsAtOnce = 12
	// An invitation mostly waits for relays. A server makes so many at once in each of so many strands.
	invitationsAtOnce, invitingAtOnce = 16, 12
	// stepTime bounds one try at one step of forming or auditing. A step is tried a few times.
	stepTime  = time.Minute
	stepTries = 3
	// formPatience is how long a step of forming is repeated. A host may stall for a minute, and the run would lose all that it has formed.
	formPatience = 4 * time.Minute
)

// wave is a group of seats that can be invited together.
type wave int

const (
	serverWave wave = iota
	memberWave
	deviceWave // members' other devices, which can be invited only once the member exists
	waves
)

// invitation tells a part which seat to take.
type invitation struct {
	Strand, Node, Member, Rank int
	Laptop                     bool
	Link                       string
}

// rounds cuts the plan's strands into groups. The largest come first, since a strand's joins
// follow one another, and the rest can go on beside them.
func (p Plan) rounds() (rounds [][]int) {
	sizes, order := make([]int, len(p.Strands)), make([]int, len(p.Strands))
	for index, s := range p.Strands {
		sizes[index], order[index] = len(s.Servers)+len(slices.Concat(s.Members...)), index
	}
	slices.SortStableFunc(order, func(a, b int) int { return sizes[b] - sizes[a] })
	seats := seatsPerRound
	for _, index := range order {
		if seats >= seatsPerRound {
			rounds, seats = append(rounds, nil), 0
		}
		rounds[len(rounds)-1] = append(rounds[len(rounds)-1], index)
		seats += sizes[index]
	}
	return rounds
}

// invitees lists the seats of one wave.
func (s Strand) invitees(index int, w wave) (seats []invitation) {
	if w == serverWave {
		for rank, server := range s.Servers[1:] {
			seats = append(seats, invitation{Strand: index, Node: server, Rank: rank + 1})
		}
		return seats
	}
	for member, devices := range s.Members {
		for rank, device := range devices {
			if (rank == 0) == (w == memberWave) {
				seats = append(seats, invitation{Strand: index, Node: device, Member: member + 1, Rank: rank, Laptop: s.Laptop && member+rank == 0})
			}
		}
	}
	return seats
}

func (i invitation) role() Role {
	if i.Member == 0 {
		return Storage
	}
	return Device
}

func (i invitation) name() string {
	if i.Member == 0 {
		return fmt.Sprint("server-", i.Node)
	}
	return fmt.Sprint("member-", i.Member)
}

// options leave the name to the joiner. An invitation whose outcome was unknown would hold it against the next try.
func (i invitation) options() strandline.InviteOptions {
	switch {
	case i.Member == 0:
		return strandline.InviteOptions{Can: "read,storage"}
	case i.Laptop:
		return strandline.InviteOptions{Can: "write,invite,storage"}
	case i.Rank == 0:
		return strandline.InviteOptions{Can: "write,invite"}
	default:
		return strandline.InviteOptions{For: i.name()}
	}
}

// form gives this part its seats. The conductor's form keeps the parts in step.
func (p *Part) form(ctx context.Context) (err error) {
	for _, s := range p.Plan.Strands {
		if s.Laptop && p.ID.Role == Device {
			if laptop := p.Node(Device, s.Members[0][0]); laptop != nil {
				release, _ := laptop.Hold()
				defer release()
			}
		}
	}
	if p.run.Number > 0 {
		if err = p.findSeats(ctx); err == nil {
			err = p.emptyLedgers(ctx)
		}
	} else {
		joining := semaphore.NewWeighted(joinsAtOnce)
		err = p.Plan.eachRound(ctx, func(ctx context.Context, round int, strands []int) error {
			return p.formRound(ctx, round, strands, joining)
		})
		if err == nil {
			err = p.saveLightDevices()
		}
	}
	slices.SortFunc(p.Seats, func(a, b *Seat) int { return cmp.Or(a.Index-b.Index, a.Node.Number-b.Node.Number) })
	if p.tuneCollector(); err != nil || !p.Plan.Settled {
		return err
	}
	return p.level(ctx)
}

// eachRound starts the rounds in order, so that every process is always at work on the earliest that is unfinished.
func (p Plan) eachRound(ctx context.Context, do func(ctx context.Context, round int, strands []int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(roundsAtOnce)
	for round, strands := range p.rounds() {
		group.Go(func() error { return do(ctx, round, strands) })
	}
	return group.Wait()
}

func (p *Part) formRound(ctx context.Context, round int, strands []int, joining *semaphore.Weighted) error {
	founded, err := p.found(ctx, strands)
	if err != nil {
		return err
	}
	for w := range waves {
		topic := waveTopic(round, w)
		if err := p.invite(ctx, topic, founded, w); err != nil {
			return err
		}
		if err := p.join(ctx, topic, joining); err != nil {
			return err
		}
		if _, err := p.Meet(ctx, topic); err != nil {
			return err
		}
	}
	return Each(ctx, founded, p.awaitVoters)
}

func (p *Part) addSeats(seats ...*Seat) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Seats = append(p.Seats, seats...)
}

// byNode orders seats so that each device wakes only once when they are visited.
func byNode(seats []*Seat) []*Seat {
	return slices.SortedStableFunc(slices.Values(seats), func(a, b *Seat) int { return a.Node.Number - b.Node.Number })
}

func waveTopic(round int, w wave) string { return fmt.Sprint("links/", round, "/", w) }

func (c *Conductor) form(ctx context.Context) (err error) {
	start := time.Now()
	size := fmt.Sprintf("%d strands of %d devices and %d servers, in %d processes on %s",
		len(c.Plan.Strands), c.Plan.Devices, c.Plan.Servers, len(c.Layout.Parts(roles...)), c.Layout.Network())
	if c.run.Number > 0 {
		log.Print("opening ", size)
	} else {
		log.Print("forming ", size)
		err = c.Plan.eachRound(ctx, func(ctx context.Context, round int, strands []int) error {
			for w := range waves {
				if _, err := c.Meet(ctx, waveTopic(round, w)); err != nil {
					return err
				}
			}
			log.Printf("round %d, of %d strands, formed after %.0f s", round+1, len(strands), time.Since(start).Seconds())
			return nil
		})
	}
	if err != nil {
		return err
	}
	if c.Plan.Settled {
		err = c.awaitLevel(ctx)
	} else {
		err = c.countRun()
	}
	if err != nil {
		return err
	}
	c.Ready, err = c.Meet(ctx, "ready")
	c.Formed = time.Since(start)
	log.Printf("ready after %.0f s", c.Formed.Seconds())
	return err
}

// found creates those of the strands whose first server is here.
func (p *Part) found(ctx context.Context, strands []int) (founded []*Seat, err error) {
	for _, index := range strands {
		if node := p.Node(Storage, p.Plan.Strands[index].Servers[0]); node != nil {
			founded = append(founded, &Seat{Node: node, Index: index})
		}
	}
	p.addSeats(founded...)
	return founded, Each(ctx, founded, func(ctx context.Context, s *Seat) (err error) {
		if _, err = s.Node.Create(ctx, strandName(s.Index), strandline.CreateOptions{}); err != nil {
			return fmt.Errorf("create %s: %w", strandName(s.Index), err)
		}
		return p.persist(ctx, "make the tables of "+strandName(s.Index), func(ctx context.Context) error {
			_, err := s.Strand().Batch(ctx, p.Plan.schema(s.Index), strandline.Key("schema"))
			return err
		})
	})
}

// invite makes one wave's links, and posts each part its own.
func (p *Part) invite(ctx context.Context, topic string, founded []*Seat, w wave) error {
	if p.ID.Role != Storage {
		return nil
	}
	var mu sync.Mutex
	byPart := map[PartID][]invitation{}
	err := eachOf(ctx, founded, invitingAtOnce, func(ctx context.Context, s *Seat) error {
		return eachOf(ctx, p.Plan.Strands[s.Index].invitees(s.Index, w), invitationsAtOnce, func(ctx context.Context, i invitation) error {
			return p.persist(ctx, "invite to "+strandName(i.Strand), func(ctx context.Context) error {
				made, err := s.Strand().Invite(ctx, i.options())
				if i.Link = made.Link; err == nil {
					to := p.Layout.PartOf(i.role(), i.Node)
					task.Locked(&mu, func() { byPart[to] = append(byPart[to], i) })
				}
				return err
			})
		})
	})
	if err != nil {
		return err
	}
	return Each(ctx, p.Layout.Parts(Storage, Device), func(ctx context.Context, to PartID) error {
		return Report(ctx, p, topic+"/"+to.String(), byPart[to])
	})
}

// join redeems the links that were posted for this part.
func (p *Part) join(ctx context.Context, topic string, joining *semaphore.Weighted) error {
	posted, err := Gather[[]invitation](ctx, &p.Crowd, topic+"/"+p.ID.String(), p.Layout.Parts(Storage))
	if err != nil {
		return err
	}
	all := slices.Concat(posted...)
	// This keeps a device's joins together, and spreads the work over the strands, even if one has thousands of members.
	const membersInTurn = 64
	slices.SortFunc(all, func(a, b invitation) int { return cmp.Or(a.Member/membersInTurn-b.Member/membersInTurn, a.Node-b.Node) })
	return Each(ctx, all, func(ctx context.Context, i invitation) error {
		s := &Seat{Node: p.Node(p.ID.Role, i.Node), Index: i.Strand, Member: i.Member, Rank: i.Rank}
		p.addSeats(s)
		if err := joining.Acquire(ctx, 1); err != nil {
			return err
		}
		defer joining.Release(1)
		release, _ := s.Node.Hold()
		defer release()
		return p.persist(ctx, "join "+strandName(i.Strand), func(ctx context.Context) error { return s.join(ctx, i.Link, i.name()) })
	})
}

func (p *Part) awaitVoters(ctx context.Context, s *Seat) error {
	return p.persist(ctx, "seat the voters of "+strandName(s.Index), func(ctx context.Context) error {
		for {
			status, err := s.Strand().Status(ctx)
			if err != nil || len(status.Storage) == p.Plan.Strands[s.Index].voters() {
				return err
			}
			if !load.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
				return fmt.Errorf("only %d vote", len(status.Storage))
			}
		}
	})
}

// persist repeats a step of forming for as long as its failure may pass.
func (p *Part) persist(ctx context.Context, what string, do func(context.Context) error) error {
	for began := time.Now(); ; {
		err := p.Step(ctx, what, do)
		passing := errors.Is(err, strandline.ErrNoQuorum) || errors.Is(err, strandline.ErrUnknownOutcome) || errors.Is(err, strandline.ErrOverloaded) ||
			errors.Is(err, strandline.ErrCatchingUp) || errors.Is(err, context.DeadlineExceeded)
		if !passing || ctx.Err() != nil || time.Since(began) > formPatience {
			return err
		}
	}
}

// Step runs something that is not being measured. One hiccup among a million steps is logged, and doesn't end the run.
// The bulletins count tries by the first word of what, and by outcome.
func (p *Part) Step(ctx context.Context, what string, do func(context.Context) error) (err error) {
	verb, _, _ := strings.Cut(what, " ")
	for try := range stepTries {
		bounded, cancel := context.WithTimeout(ctx, stepTime)
		err = do(bounded)
		cancel()
		if p.Count(verb, err); err == nil {
			return nil
		}
		log.Printf("try %d to %s: %v", try+1, what, err)
		if !load.SleepUntil(ctx, time.Now().Add(time.Second<<try)) {
			break
		}
	}
	return fmt.Errorf("%s: %w", what, errors.Join(err, ctx.Err()))
}
