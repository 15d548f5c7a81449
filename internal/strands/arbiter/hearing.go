package arbiter

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

const (
	// HearingTime covers a circuit's handshake, and a commit by a voter whose strand must first elect a leader.
	HearingTime = timing.Search * 3 / 2
	// maxRounds bounds the changes of voters, in pages of councils, that one hearing follows.
	maxRounds = 8
	// maxFound bounds the devices and the relays that one rendezvous adds to a hearing.
	maxFound = 16
)

const (
	undecided = wire.Ruling_RULING_UNDECIDED
	closed    = wire.Ruling_RULING_CLOSED
	frozen    = wire.Ruling_RULING_FROZEN
	rejected  = wire.Ruling_RULING_REJECTED
)

// hearing is the outcome of sending a history's voters one [wire.Close].
type hearing struct {
	// ruling is what most of voters have said, in replies. Those are the newest that were found, at relays.
	ruling  wire.Ruling
	voters  *wire.Council
	relays  []string
	replies map[ids.Device]*wire.CloseReply
}

// hear puts a notice's recovery, and a choice unless that is nil, to its voters or their successors.
// The device's own roster may list neither them nor their relays.
func (a *Arbiter) hear(ctx context.Context, n *wire.Notice, choice *wire.Choice) hearing {
	errand := ids.NewStrand()
	defer a.Network.DropCircle(errand)
	h := hearing{voters: n.GetFormer(), relays: n.GetRelays()}
	var found []ids.Device
	for round := range maxRounds {
		voters := h.voters
		devices := append(council.Devices(voters), found...)
		a.Visit(errand, h.relays, devices)
		asked := &wire.Close{History: council.History(voters), Number: voters.GetNumber(), Recovery: n.GetRecovery(), Choice: choice}
		h.replies = a.askAll(ctx, devices, voters, asked)
		for _, reply := range h.replies {
			h.voters = council.Advance(a.Strand, h.voters, reply.GetCouncils(), nil)
		}
		if h.voters != voters {
			continue
		}
		h.ruling = a.count(voters, asked, h.replies)
		if h.ruling != undecided || round > 0 {
			break
		}
		found = a.lookUp(ctx, n, &h)
		if len(found) == 0 {
			break
		}
	}
	return h
}

// Visit lets the network reach some voters, until the errand's circle is dropped.
func (a *Arbiter) Visit(errand ids.Strand, relays []string, devices []ids.Device) {
	a.Network.SetCircle(errand, link.Circle{Relays: slices.Concat(relays, a.Membership().Hints()), Peers: devices, Stores: devices})
}

// askAll returns once the replies make a ruling, or no more are to be expected.
func (a *Arbiter) askAll(ctx context.Context, devices []ids.Device, voters *wire.Council, asked *wire.Close) map[ids.Device]*wire.CloseReply {
	var asking task.Group
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, HearingTime)
	defer cancel()
	type answer struct {
		from  ids.Device
		reply *wire.CloseReply
	}
	answers := make(chan answer, len(devices))
	for _, to := range devices {
		asking.Go(func() {
			got := answer{from: to}
			defer func() { answers <- got }()
			got.reply = a.ask(ctx, to, asked)
		})
	}
	replies := map[ids.Device]*wire.CloseReply{}
	mayAnswer := func(d ids.Device) bool { return replies[d] == nil && (d == a.Self || !a.Network.Path(d).Offline) }
	for left := len(devices); left > 0 && a.count(voters, asked, replies) == undecided; {
		select {
		case got := <-answers:
			replies[got.from], left = got.reply, left-1
		case <-time.After(timing.Answer / 2):
			if !slices.ContainsFunc(devices, mayAnswer) {
				return replies
			}
		}
	}
	return replies
}

// ask returns nil for silence, and for a refusal, which says no more.
func (a *Arbiter) ask(ctx context.Context, to ids.Device, asked *wire.Close) *wire.CloseReply {
	encoded, err := a.Call(ctx, to, link.Urgent, &wire.Call{Request: &wire.Call_Close{Close: wire.Marshal(asked)}})
	reply := new(wire.CloseReply)
	if err != nil || wire.Unmarshal(encoded.GetBody(), reply) != nil {
		return nil
	}
	return reply
}

func most(voters *wire.Council, agrees func(ids.Device) bool) bool {
	return len(slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return !agrees(d) })) >= council.Majority(voters)
}

// count goes by a majority. If one voter's word were enough, an ex-voter could halt a true recovery, or pass off a false one.
// And since the first voter to follow may end the quorum, none goes before most have saved their answer.
func (a *Arbiter) count(voters *wire.Council, asked *wire.Close, replies map[ids.Device]*wire.CloseReply) wire.Ruling {
	// The founder can't speak for its own recovery, since it may be the one voter that the device still knows.
	interested := council.Founder(asked.GetRecovery())
	if a.isClosedBy(asked) { // the device has that from the log
		interested = ids.Device{}
	}
	for _, ruling := range []wire.Ruling{closed, frozen, rejected} {
		if most(voters, func(v ids.Device) bool {
			return replies[v].GetRuling() == ruling && (ruling != closed || v != interested)
		}) {
			return ruling
		}
	}
	return undecided
}

// first returns the reply of a voter that matches, or nil.
func (h hearing) first(matches func(*wire.CloseReply) bool) *wire.CloseReply {
	for _, v := range council.Devices(h.voters) {
		if matches(h.replies[v]) {
			return h.replies[v]
		}
	}
	return nil
}

// choice returns the one on which a rejection rests, or nil.
func (h hearing) choice() *wire.Choice {
	return h.first(func(r *wire.CloseReply) bool { return r.GetChoice() != nil }).GetChoice()
}

// lookUp returns other devices that claim to store the former history, and adds their relays to the hearing's.
func (a *Arbiter) lookUp(ctx context.Context, n *wire.Notice, h *hearing) (found []ids.Device) {
	ctx, cancel := context.WithTimeout(ctx, HearingTime/2)
	defer cancel()
	known := slices.Concat(council.Devices(h.voters), council.Devices(a.Voters.Voters()), []ids.Device{a.Self})
	var mu sync.Mutex
	relays := slices.Clone(h.relays)
	for _, secret := range n.GetSecrets() {
		if len(secret) != len([32]byte{}) {
			continue
		}
		_ = a.Network.Lookup(ctx, [32]byte(secret), n.GetRelays(), func(publisher ids.Device, record []byte) { // silence finds nobody
			where := new(wire.Whereabouts)
			mu.Lock()
			defer mu.Unlock()
			if wire.Unmarshal(record, where) != nil || len(found) >= maxFound || slices.Contains(known, publisher) {
				return
			}
			known, found = append(known, publisher), append(found, publisher)
			for _, relay := range where.GetRelays() {
				if !a.Hidden && len(relays) < len(n.GetRelays())+maxFound && !slices.Contains(relays, relay) {
					relays = append(relays, relay)
				}
			}
		})
	}
	mu.Lock()
	defer mu.Unlock()
	h.relays = slices.Clone(relays)
	return slices.Clone(found)
}
