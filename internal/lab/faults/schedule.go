package faults

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// A lane does one fault after another, while the other lanes do theirs. Faults that would leave the fault model if they
// overlapped, or that undo each other, share a lane.
type lane int

const (
	processLane lane = iota
	networkLane
	clockLane // no more than one clock is ever wrong
	diskLane  // no more than one voter is ever without its disk or being replaced
	guestLane
	loadLane
	choreLane
	phoneLane
	sideLane // its faults bring their own nodes and strand, or replace a relay beneath those
	// These stop the other lanes, because their faults rely on knowing the whole cluster's state.
	aloneLane
	outlastLane
)

// lanes gives each lane's longest rest between faults. Two lanes kill processes, so that majorities are lost by chance too.
var lanes = []struct {
	lane
	rest time.Duration
}{
	{processLane, 12 * time.Second}, {processLane, 16 * time.Second}, {networkLane, 8 * time.Second},
	{clockLane, 20 * time.Second}, {diskLane, 10 * time.Second}, {guestLane, 12 * time.Second},
	{loadLane, 40 * time.Second}, {choreLane, 30 * time.Second}, {phoneLane, 12 * time.Second},
	{sideLane, 40 * time.Second}, {aloneLane, 90 * time.Second}, {outlastLane, 150 * time.Second},
}

// kind is a fault that the schedule can draw. inject returns once it has undone it, with an error only if the rig failed.
type kind struct {
	name      string
	lane      lane
	needsRoot bool
	inject    func(*fault) error
}

var kinds = []kind{
	{"kill", processLane, false, (*fault).kill},
	{"restart", processLane, false, (*fault).restart},
	{"reboot", processLane, false, (*fault).reboot},
	{"pause", processLane, false, (*fault).pause},
	{"relay-death", processLane, false, (*fault).killRelay},
	{"power-cut", processLane, true, (*fault).cutPower},
	{"hung-disk", processLane, true, (*fault).hangDisk},
	{"slow-disk", processLane, true, (*fault).slowDisk},
	{"slow-processor", processLane, false, (*fault).slowProcessor},
	{"full-disk", processLane, true, (*fault).fillDisk},
	{"no-descriptors", processLane, false, (*fault).starveOfDescriptors},
	{"isolate", networkLane, true, (*fault).isolate},
	{"one-way", networkLane, true, (*fault).cutOneWay},
	{"partition", networkLane, true, (*fault).partition},
	{"bad-link", networkLane, true, (*fault).spoilLink},
	{"slow-leaders", networkLane, true, (*fault).slowLeaders},
	{"slow-relay", networkLane, true, (*fault).slowRelay},
	{"new-address", networkLane, true, (*fault).renumber},
	{"wake-offline", networkLane, true, (*fault).wakeOffline},
	{"boot-offline", networkLane, true, (*fault).bootOffline},
	{"relay-ban", networkLane, false, (*fault).ban},
	{"relay-cap", networkLane, false, (*fault).capRelay},
	{"clock-jump", clockLane, false, (*fault).jumpClock},
	{"restored-disk", diskLane, false, (*fault).restoreDisk},
	{"emptied-disk", diskLane, false, (*fault).emptyDisk},
	{"damaged-disk", diskLane, false, (*fault).damageDisk},
	{"clone", diskLane, false, (*fault).clone},
	{"disk-clone", diskLane, true, (*fault).cloneVoterDisk},
	{"replace-voter", diskLane, false, (*fault).replaceVoter},
	{"host", diskLane, false, (*fault).replaceVoterByHost},
	{"evict", diskLane, false, (*fault).replaceVoterByEvictedHost},
	{"teller", guestLane, false, (*fault).hostTeller},
	{"guest", guestLane, false, (*fault).hostGuest},
	{"lost-device", guestLane, false, (*fault).loseDevice},
	{"expired-invitation", guestLane, false, (*fault).joinLate},
	{"revoked-invitation", guestLane, false, (*fault).revokeDuringJoin},
	{"lull", loadLane, false, (*fault).lull},
	{"stampede", loadLane, false, (*fault).stampede},
	{"surge", loadLane, false, (*fault).surge},
	{"large-write", choreLane, false, (*fault).writeLarge},
	{"large-queued-write", choreLane, false, (*fault).queueLarge},
	{"large-results", choreLane, false, (*fault).returnLarge},
	{"migration", choreLane, false, (*fault).migrate},
	{"bloat", choreLane, false, (*fault).bloatLog},
	{"slow-writes", choreLane, false, (*fault).paySlowly},
	{"export", choreLane, false, (*fault).export},
	{"suspend", phoneLane, false, (*fault).suspend},
	{"flap", phoneLane, false, (*fault).flap},
	{"background-sync", phoneLane, false, (*fault).syncInBackground},
	{"drop-copy", phoneLane, false, (*fault).dropCopy},
	{"roam", phoneLane, true, (*fault).roam},
	{"recover-again", sideLane, false, (*fault).recoverAgain},
	{"restore", sideLane, false, (*fault).restoreExport},
	{"history", sideLane, false, (*fault).followHistory},
	{"ex-admin", sideLane, false, (*fault).recoverAsFormerAdmin},
	{"recover-and-choose", sideLane, false, (*fault).recoverAndChoose},
	{"recover-with-key", sideLane, false, (*fault).recoverWithKey},
	{"recover-from-backup", sideLane, false, (*fault).recoverFromBackups},
	{"only-voter-clone", sideLane, true, (*fault).cloneOnlyVoter},
	{"full-hosts", sideLane, false, (*fault).fillHosts},
	{"pool", sideLane, false, (*fault).churnPool},
	{"wallets", sideLane, false, (*fault).useWallets},
	{"paper-key", sideLane, false, (*fault).returnByPaperKey},
	{"delete", sideLane, false, (*fault).deleteStrand},
	{"large-migration", sideLane, false, (*fault).migrateLarge},
	{"large-restore", sideLane, false, (*fault).restoreLarge},
	{"relay-successor", sideLane, false, (*fault).retireRelay},
	{"outlast", outlastLane, false, (*fault).outlast},
	{"outlast-kills", outlastLane, false, (*fault).outlastKills},
	{"vouch", outlastLane, false, (*fault).outlastReboots},
	{"clean-reboots", outlastLane, false, (*fault).outlastCleanReboots},
	{"stuck-reboots", outlastLane, false, (*fault).outlastStuckReboots},
	{"calm", outlastLane, false, (*fault).calm},
	{"no-majority", aloneLane, false, (*fault).loseMajority},
	{"recover", aloneLane, false, (*fault).recoverStrand},
	{"rollback", aloneLane, true, (*fault).rollBack},
	{"unwitnessed-rollback", aloneLane, false, (*fault).rollBackUnwitnessed},
	{"only-voter-rollback", aloneLane, false, (*fault).rollBackOnlyVoter},
	{"unwitnessed-clone", aloneLane, true, (*fault).cloneUnwitnessed},
	{"sealed-rollback", aloneLane, false, (*fault).rollBackToSeal},
	{"sealed-clone", aloneLane, true, (*fault).cloneSealed},
	{"voters-lack-descriptors", aloneLane, false, (*fault).starveVotersOfDescriptors},
	{"touched-files", aloneLane, false, (*fault).touchFiles},
	{"voters-hung-disks", aloneLane, true, (*fault).hangVoterDisks},
	{"voters-full-disks", aloneLane, true, (*fault).fillVoterDisks},
	{"blackout", aloneLane, true, (*fault).blackout},
}

// Kinds returns the names of all faults.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

// fault is one injection in progress.
type fault struct {
	*cluster
	ctx    context.Context
	name   string
	random *rand.Rand
	claims []*machine
}

// schedule injects faults until the time is up, lets the last ones end, and returns how many of each kind there were.
// It stops early once something has crashed or failed to mend, since later faults would only hide the cause.
func (c *cluster) schedule(ctx context.Context) (counts map[string]int, err error) {
	running, stop := context.WithTimeout(ctx, c.options.Duration)
	defer stop()
	var (
		countsMu sync.Mutex
		group    errgroup.Group
	)
	counts = map[string]int{}
	for _, l := range lanes {
		random, deck := c.random(), c.deck(l.lane)
		hold := c.lockFor(l.lane)
		// In a short run every lane still gets its turn.
		rest := min(l.rest, c.options.Duration/3)
		group.Go(func() (err error) {
			for k := range shuffled(random, deck) {
				sleep(running, between(random, rest/4, rest))
				hold.Lock()
				if running.Err() == nil {
					err = c.inject(ctx, k, random.Uint64())
					countsMu.Lock()
					counts[k.name]++
					countsMu.Unlock()
				}
				hold.Unlock()
				if err != nil || c.breached.Load() {
					stop()
				}
				if running.Err() != nil {
					break
				}
			}
			return err
		})
	}
	<-running.Done()
	err = group.Wait()
	return counts, err
}

// lockFor returns what a lane holds during each of its faults.
func (c *cluster) lockFor(l lane) sync.Locker {
	switch {
	case l >= aloneLane:
		return &c.turn
	case l == sideLane:
		return new(sync.Mutex) // its faults are long, and would keep every other lane waiting behind one that must be alone
	default:
		return c.turn.RLocker()
	}
}

func (c *cluster) deck(l lane) []kind {
	o := c.options
	if l == phoneLane && len(c.phones) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool {
		return k.lane != l || k.needsRoot && o.Unprivileged || len(o.Only) > 0 && !slices.Contains(o.Only, k.name) || slices.Contains(o.Skip, k.name)
	})
}

// shuffled deals the deck again and again, so that no kind is left out by chance.
func shuffled(random *rand.Rand, deck []kind) iter.Seq[kind] {
	return func(yield func(kind) bool) {
		for len(deck) > 0 {
			for _, i := range random.Perm(len(deck)) {
				if !yield(deck[i]) {
					return
				}
			}
		}
	}
}

func (c *cluster) inject(ctx context.Context, k kind, seed uint64) error {
	f := &fault{cluster: c, ctx: ctx, name: k.name, random: rand.New(rand.NewPCG(seed, 0))}
	defer func() {
		for _, m := range f.claims {
			m.claimed.Unlock()
		}
	}()
	start := c.now()
	if err := k.inject(f); err != nil {
		return fmt.Errorf("inject %s: %w", k.name, err)
	}
	c.AddFault(check.Fault{Name: k.name, Start: start, End: c.now()})
	f.note("over")
	return nil
}

func (f *fault) note(format string, args ...any) { f.logf(f.name+": "+format, args...) }

// branch returns random numbers for another goroutine.
func (f *fault) branch() *rand.Rand { return rand.New(rand.NewPCG(f.random.Uint64(), 0)) }

// wait lets the fault act for a random time.
func (f *fault) wait(least, most time.Duration) { sleep(f.ctx, between(f.random, least, most)) }

// aim picks a machine with one of the roles. Half the time that is the leader, if it has such a role.
func (f *fault) aim(roles ...devnet.Role) *machine {
	atLeader, anyone := f.random.IntN(2) == 0, oneOf(f.random, f.lasting(roles...)...)
	if atLeader && slices.Contains(roles, devnet.Storage) {
		return cmp.Or(f.leader(f.ctx), anyone)
	}
	return anyone
}

// claim aims at a machine that no other fault is working on, and keeps it until this fault ends.
func (f *fault) claim(roles ...devnet.Role) *machine {
	for ; ; time.Sleep(pollInterval) {
		m := f.aim(roles...)
		if !m.claimed.TryLock() {
			continue
		}
		if slices.Contains(f.lasting(roles...), m) { // it may have been retired since
			f.claims = append(f.claims, m)
			f.note("%s", m.name)
			return m
		}
		m.claimed.Unlock()
	}
}

func (f *fault) claimNode() *machine { return f.claim(devnet.Storage, devnet.Device) }
