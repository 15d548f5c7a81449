package recovery

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// hearingTime covers a circuit's handshake, and a fresh read by a voter whose strand must first elect a leader.
	hearingTime = timing.Search * 3 / 2
	// maxRounds bounds the changes of voters, in pages of councils, that one hearing follows.
	maxRounds = 8
	// maxFound bounds the devices and the relays that one rendezvous adds to a hearing.
	maxFound = 16
)

// ruling is what a majority of the former voters says of a recovery.
type ruling int

const (
	// undecided covers silence, and voters that have no quorum.
	undecided ruling = iota
	// confirmed says that each has found, by a fresh read, that the founder had the right to recover the strand.
	confirmed
	// disputed says that the voters have a quorum, and that the founder had no right to recover the strand.
	disputed
	// removed is disputed, to a device that is itself no longer a member.
	removed
	// contested is disputed or removed, but only with the word of an admin that this device's history has removed since the recovery.
	// Each history then takes the other's admin for a former one, as when the lost device was stolen, and the user must choose.
	contested
	// followed says that they are on this device's history now.
	followed
)

// hearing is the outcome of asking the former voters once.
type hearing struct {
	ruling ruling
	voters *wire.Council
	relays []string
	// running says that they were told that the recovered strand runs.
	running bool
	// replies are those of the last round.
	replies map[ids.Device]*wire.Reply
}

func (a *Arbiter) appealAgainst(voters, recovery *wire.Council) *wire.OpenAppeal {
	return newAppeal(a.Membership(), a.State().Roster, a.Self, voters, recovery)
}

// reopenAppeal mends a folder in which an earlier release noted an appeal's ruling that the device had been removed, and left it
// on the history that was disputed. Only an appeal can have told an only voter that, and the same ruling now takes it back.
// Any other device may have been removed in the usual way, so it asks without opening one.
func (a *Arbiter) reopenAppeal() {
	switch d := a.closedAppeal(); {
	case d == nil:
	case slices.Equal(council.Devices(a.Voters.Voters()), []ids.Device{a.Self}):
		d.SinceMs = a.Now().UnixMilli()
		_ = a.Remember(func(m *wire.Membership) { m.OpenAppeals = []*wire.OpenAppeal{d} }) // the next start tries again
	default:
		a.Go(&a.reopening, a.askIfRemovedBefore)
	}
}

// closedAppeal returns the appeal that a removed device may once have had against the recovery that it is on, or nil.
func (a *Arbiter) closedAppeal() *wire.OpenAppeal {
	if !a.Membership().GetRemoved() || a.State().Removed(a.Self) {
		return nil
	}
	chain := a.State().Config.GetCouncils()
	own := council.SinceRecovery(chain)
	if len(a.Membership().GetOpenAppeals()) > 0 || len(own) == 0 || len(own) == len(chain) || council.History(own[0]) != council.History(a.Voters.Voters()) {
		return nil
	}
	return a.appealAgainst(chain[len(chain)-len(own)-1], own[0])
}

// askIfRemovedBefore heeds only the ruling that an earlier release would have left half done. It asks ever more rarely,
// since the former voters are most likely gone.
func (a *Arbiter) askIfRemovedBefore(ctx context.Context) {
	for failures := 1; a.Awake(ctx) == nil; failures++ {
		from, d := a.Voters.Voters(), a.closedAppeal()
		if d == nil {
			return
		}
		switch h := a.plead(ctx, d, from); h.ruling {
		case removed:
			_ = a.Move(ctx, Move{From: from, To: a.whereNow(h), Relays: h.relays, Removed: true}) // or the next hearing finds the same
		case undecided:
		default:
			return
		}
		if !task.Sleep(ctx, task.Backoff(failures, timing.Answer, timing.Rarely)) {
			return
		}
	}
}

// TellFormerVoters has a voter that has joined since some recoveries put each to the voters that it lost, until they answer.
// They may return while all who made or followed it sleep. It heeds no ruling, since it has nowhere to go back to.
// It doesn't block, and may be called at any change.
func (a *Arbiter) TellFormerVoters() {
	if len(a.untold()) == 0 {
		return
	}
	a.Go(&a.telling, func(ctx context.Context) {
		for untold := a.untold(); len(untold) > 0 && a.Awake(ctx) == nil; untold = a.untold() {
			var asking sync.WaitGroup
			for _, d := range untold {
				asking.Go(func() {
					if h := a.plead(ctx, d, a.Voters.Voters()); h.ruling == confirmed || h.ruling == followed || h.ruling != undecided && h.running {
						a.told.Store(council.History(d.GetRecovery()), true)
					}
				})
			}
			asking.Wait()
			age := a.Now().Sub(time.UnixMicro(int64(untold[0].GetRecovery().GetOrigin())))
			if !task.Sleep(ctx, appealPause(age)) {
				return
			}
		}
	})
}

// untold returns an appeal for each recovery behind a voter's history that it has yet to put to the lost voters, the latest first.
func (a *Arbiter) untold() (appeals []*wire.OpenAppeal) {
	m, voters, chain := a.Membership(), a.Voters.Voters(), a.State().Config.GetCouncils()
	if !council.Has(voters, a.Self) || m.GetRemoved() || a.State().History() != council.History(voters) {
		return nil
	}
	for i := len(chain) - 1; i > 0 && len(appeals) < maxOpenAppeals; i-- {
		if !council.IsRecovery(chain[i]) || appealAbout(m, council.History(chain[i-1])) >= 0 {
			continue
		}
		if _, told := a.told.Load(council.History(chain[i])); !told {
			appeals = append(appeals, a.appealAgainst(chain[i-1], chain[i]))
		}
	}
	return appeals
}

// appeal keeps asking the voters that were said to be lost, for as long as an appeal is open. It doesn't block.
func (a *Arbiter) appeal() {
	if len(a.Membership().GetOpenAppeals()) == 0 {
		return
	}
	a.Go(&a.appealing, func(ctx context.Context) {
		for a.Awake(ctx) == nil {
			moved := a.moved.Next()
			open := a.Membership().GetOpenAppeals()
			if len(open) == 0 {
				return
			}
			a.appealAll(ctx, open)
			select {
			case <-time.After(appealPause(a.Now().Sub(time.UnixMilli(open[len(open)-1].GetSinceMs())))):
			case <-moved: // a new appeal must not wait out an old one's pause
			case <-ctx.Done():
				return
			}
		}
	})
}

// Warnings tells the user of a recent recovery that the old voters have neither followed nor disputed.
func (a *Arbiter) Warnings() []string {
	const notice = 24 * time.Hour
	if a.Membership().Halted() { // the advice says it all
		return nil
	}
	if a.contested.Load() {
		return []string{"the former storage members dispute the recovery that this device follows, but they include an admin's device that has been removed since. " +
			"If that device was not stolen, and the recovery was no admin's, open a link from their strand with `strandline join` to go back"}
	}
	r := a.State().Roster
	for _, d := range slices.Backward(a.Membership().GetOpenAppeals()) {
		founder, _ := ids.DeviceFrom(d.GetFounder())
		if r != nil && founder != a.Self && a.Now().Sub(time.UnixMilli(d.GetSinceMs())) < notice {
			return []string{fmt.Sprintf("this device follows a recovery by %q that the former storage members have not confirmed. "+
				"If they come back and dispute it, the device returns to them and reports what they lack", r.Members[r.Devices[founder].Member].Name)}
		}
	}
	return nil
}

func appealPause(age time.Duration) time.Duration {
	if age > appealSettles {
		return timing.Rarely
	}
	// The longer that the lost voters have been silent, the less likely they are to return just now.
	return min(max(age/10, timing.Answer), timing.OutageRetry)
}

// appealAll acts on the oldest appeal that is upheld. If that can't be saved, the next appeal finds the same.
func (a *Arbiter) appealAll(ctx context.Context, open []*wire.OpenAppeal) {
	from, hearings := a.Voters.Voters(), make([]hearing, len(open))
	var asking sync.WaitGroup
	for i, d := range open {
		asking.Go(func() { hearings[i] = a.hearInFull(ctx, d) })
	}
	asking.Wait()
	a.contested.Store(slices.ContainsFunc(hearings, func(h hearing) bool { return h.ruling == contested }))
	for i, h := range hearings {
		switch h.ruling {
		case disputed:
			_ = a.Move(ctx, Move{From: from, To: h.voters, Relays: h.relays})
			return
		case removed:
			_ = a.Move(ctx, Move{From: from, To: a.whereNow(h), Relays: h.relays, Removed: true})
			return
		case confirmed, followed:
			_ = a.Remember(func(m *wire.Membership) { m.OpenAppeals = slices.DeleteFunc(m.GetOpenAppeals(), sameAs(open[i])) })
		case contested:
			a.halt(open[i])
		case undecided:
			for d, reply := range h.replies {
				a.Shown(d, reply.GetCouncils()) // some may have gone on with a rival recovery
			}
		}
	}
}

// sameAs recognises an appeal, whatever has been noted in it since.
func sameAs(d *wire.OpenAppeal) func(*wire.OpenAppeal) bool {
	return func(other *wire.OpenAppeal) bool {
		return other.GetSinceMs() == d.GetSinceMs() && proto.Equal(other.GetFormer(), d.GetFormer()) && proto.Equal(other.GetRecovery(), d.GetRecovery())
	}
}

// whereNow returns the voters that can give a removed device its verdicts, which may be those of a later recovery.
func (a *Arbiter) whereNow(h hearing) *wire.Council {
	for _, d := range council.Devices(h.voters) {
		now := council.Advance(a.Strand, h.voters, h.replies[d].GetCouncils(), anyone)
		if most(h.voters, func(d ids.Device) bool { return h.replies[d].GetHistory() == council.History(now) }) {
			return now
		}
	}
	return h.voters
}

// plead hears an appeal, and again if it may help to say that the recovered strand's voters are running.
// Those are not called on sooner, since the former voters are most likely gone.
func (a *Arbiter) plead(ctx context.Context, d *wire.OpenAppeal, recovered *wire.Council) hearing {
	h := a.hear(ctx, d, false)
	answered := most(h.voters, func(v ids.Device) bool { return h.replies[v] != nil })
	if !answered || h.ruling == confirmed || h.ruling == followed || !a.isRunning(ctx, recovered) {
		return h
	}
	if again := a.hear(ctx, d, true); again.ruling != undecided {
		return again
	}
	return h
}

// hear asks an appeal's voters, or their successors. The recovered roster may list neither them nor their relays.
func (a *Arbiter) hear(ctx context.Context, d *wire.OpenAppeal, running bool) hearing {
	errand := ids.NewStrand()
	defer a.Network.DropCircle(errand)
	h := hearing{voters: d.GetFormer(), relays: d.GetRelays(), running: running}
	var found []ids.Device
	for round := range maxRounds {
		asked := h.voters
		devices := append(council.Devices(asked), found...)
		a.Network.SetCircle(errand, link.Circle{Relays: slices.Concat(h.relays, a.Membership().Hints()), Peers: devices})
		h.replies = a.askAll(ctx, devices, asked, d, running)
		for _, reply := range h.replies {
			h.voters = council.Advance(a.Strand, h.voters, reply.GetCouncils(), nil)
		}
		if h.voters != asked {
			continue
		}
		if h.ruling = a.count(asked, d, h.replies); h.ruling != undecided || round > 0 {
			break
		}
		if found = a.lookUp(ctx, d, &h); len(found) == 0 {
			break
		}
	}
	return h
}

// askAll returns once the replies make a ruling, or no more are to be expected.
func (a *Arbiter) askAll(ctx context.Context, devices []ids.Device, voters *wire.Council, d *wire.OpenAppeal, running bool) map[ids.Device]*wire.Reply {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, hearingTime)
	defer cancel()
	type answer struct {
		from  ids.Device
		reply *wire.Reply
	}
	answers := make(chan answer, len(devices))
	appeal := &wire.Appeal{History: council.History(voters), Number: voters.GetNumber(), Founder: d.GetFounder(), Recovery: d.GetRecovery(), Running: running}
	for _, to := range devices {
		asking.Go(func() {
			reply, _ := a.Call(ctx, to, &wire.Call{Request: &wire.Call_Appeal{Appeal: appeal}}) // a refusal says nothing
			answers <- answer{to, reply}
		})
	}
	replies := map[ids.Device]*wire.Reply{}
	for left := len(devices); left > 0 && slices.Contains([]ruling{undecided, contested}, a.count(voters, d, replies)); {
		select {
		case got := <-answers:
			replies[got.from], left = got.reply, left-1
		case <-time.After(timing.Answer / 2):
			if !slices.ContainsFunc(devices, func(d ids.Device) bool { return replies[d] == nil && (d == a.Self || !a.Network.Path(d).Offline) }) {
				return replies
			}
		}
	}
	return replies
}

func most(voters *wire.Council, agrees func(ids.Device) bool) bool {
	return len(slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return !agrees(d) })) >= council.Majority(voters)
}

// count goes by a majority. If one voter's word were enough, an ex-voter could undo a true recovery, or pass off a false one.
// The founder can't speak for its own recovery, since it may be the one voter that the device still knows.
func (a *Arbiter) count(voters *wire.Council, d *wire.OpenAppeal, replies map[ids.Device]*wire.Reply) ruling {
	founder, own := council.Founder(d.GetRecovery()), council.History(a.Voters.Voters())
	ousted := a.ousted(d)
	isSound := func(v ids.Device) bool { return !slices.Contains(ousted, v) }
	// A thief who held the majority may have handed it on, to devices that this one has never heard of.
	soundDescent := most(d.GetFormer(), isSound)
	disputes := func(v ids.Device) bool { return replies[v].GetDisputed() && isSound(v) && soundDescent }
	switch {
	case most(voters, func(v ids.Device) bool { return disputes(v) && replies[v].GetRemoved() }):
		return removed
	case most(voters, disputes):
		return disputed
	case most(voters, func(v ids.Device) bool { return replies[v].GetDisputed() }):
		return contested
	case most(voters, func(v ids.Device) bool { return v != founder && replies[v].GetConfirmed() }):
		return confirmed
	case own != council.History(voters) && most(voters, func(v ids.Device) bool { return v != founder && replies[v].GetHistory() == own }):
		return followed
	default:
		return undecided
	}
}

// lookUp returns other devices that claim to store the former history, and adds their relays to the hearing's.
func (a *Arbiter) lookUp(ctx context.Context, d *wire.OpenAppeal, h *hearing) (found []ids.Device) {
	ctx, cancel := context.WithTimeout(ctx, hearingTime/2)
	defer cancel()
	known := slices.Concat(council.Devices(h.voters), council.Devices(a.Voters.Voters()), []ids.Device{a.Self})
	var mu sync.Mutex
	relays := slices.Clone(h.relays)
	for _, secret := range d.GetSecrets() {
		if len(secret) != len([32]byte{}) {
			continue
		}
		_ = a.Network.Lookup(ctx, [32]byte(secret), d.GetRelays(), func(publisher ids.Device, record []byte) { // silence finds nobody
			where := new(wire.Whereabouts)
			mu.Lock()
			defer mu.Unlock()
			if wire.Unmarshal(record, where) != nil || len(found) >= maxFound || slices.Contains(known, publisher) {
				return
			}
			known, found = append(known, publisher), append(found, publisher)
			for _, relay := range where.GetRelays() {
				if !a.Hidden && len(relays) < len(d.GetRelays())+maxFound && !slices.Contains(relays, relay) {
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
