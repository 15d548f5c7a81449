package recovery

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A newcomer has joined since all that this device has heard of. It is known only from the lists that storage devices leave
// at the relays. Their word makes it worth asking, and its copy then needs the admin's trust, as any member's does.

// maxListers bounds the storage devices whose lists are read.
const maxListers = 128

// lists is what a recovery has read of them.
type lists struct {
	mu     sync.Mutex
	copies map[ids.Device]discovery.Copy
	// read are the storage devices whose lists have been asked for.
	read map[ids.Device]bool
	// whole has each list that has been read to its end.
	whole map[filing]bool
	// silent are the relays that have given no answer, and are not waited for again until the last look.
	silent map[string]bool
}

// filing is a storage device's list at a relay, which is named by its key.
type filing struct{ storage, relay ids.Device }

func filingAt(storage ids.Device, relay string) filing {
	address, _ := relayaddr.ParseAddress(relay)
	return filing{storage, address.Key}
}

func newLists() *lists {
	return &lists{copies: map[ids.Device]discovery.Copy{}, read: map[ids.Device]bool{}, whole: map[filing]bool{}, silent: map[string]bool{}}
}

// readLists reads those of the storage devices that are known by now, and of any that they name as having joined since.
func (s Survivor) readLists(ctx context.Context, voters []ids.Device) {
	l := s.lists
	for unread := s.unread(voters); len(unread) > 0; unread = s.unread(voters) {
		var reading task.Group
		for _, relay := range slices.DeleteFunc(s.relays(), func(relay string) bool { return l.silent[relay] }) {
			for _, storage := range unread {
				isDoubted := s.hasSeenThrough(storage)
				reading.Go(func() {
					copies, isWhole, err := s.readList(ctx, relay, storage)
					if isDoubted {
						copies = slices.DeleteFunc(copies, func(c discovery.Copy) bool { return !s.Trusts(c.Device) })
					}
					task.Locked(&l.mu, func() { l.note(relay, storage, copies, isWhole, err) })
				})
			}
		}
		reading.Wait()
		for _, storage := range unread {
			l.read[storage] = true
		}
	}
}

// readList reads by the recovery key if there is one. This device's own list may be for its own key alone.
func (s Survivor) readList(ctx context.Context, relay string, storage ids.Device) (copies []discovery.Copy, isWhole bool, err error) {
	if s.RecoveryKey != nil {
		copies, isWhole, err = discovery.ReadCopies(ctx, s.Network, s.Strand, relay, storage, s.RecoveryKey)
		if storage != s.Self || copies != nil || isWhole || err != nil {
			return copies, isWhole, err
		}
	}
	return discovery.ReadCopies(ctx, s.Network, s.Strand, relay, storage, s.Key)
}

// rereadLists precedes the last look. A relay may have returned since it was silent, or a list have grown.
func (s Survivor) rereadLists(ctx context.Context, voters []ids.Device) {
	clear(s.lists.read)
	clear(s.lists.silent)
	s.readLists(ctx, voters)
	s.seek()
}

// hasSeenThrough reports whether the admin is removing a storage device, and has given up some stranger. Its list may be a thief's,
// who could stop each try with fresh ones. So from then on, only those count that the admin trusts.
func (s Survivor) hasSeenThrough(storage ids.Device) bool {
	r := s.state().Roster
	isStranger := func(d ids.Device) bool { return !r.Admits(d) && !slices.Contains(s.voters(), d) }
	return s.Backup.dismisses(r.Devices.Get(storage)) && slices.ContainsFunc(s.Forfeit, isStranger)
}

// unlisted returns the storage devices that may have admitted members of whom nothing tells, and the relays that lack their lists.
// Each relay that keeps lists must have it whole, since the others may have missed its last change.
// This device is one only if it was the only voter, whose disk has then gone back.
func (s Survivor) unlisted(heard map[ids.Device]bool) (storage []ids.Device, lacking []string) {
	isCurrent := len(s.voters()) > 0 || s.Backup != nil && s.Backup.Serving
	for _, d := range s.listers(s.voters()) {
		// The roster has whomever a device admitted before its removal.
		if known := s.state().Roster.Devices.Get(d); heard[d] || d == s.Self && isCurrent || known.Removed && s.lists.copies[d].Since <= known.Since {
			continue
		}
		if missing := s.lacking(d); len(missing) > 0 || len(s.keepers()) == 0 || s.hasSeenThrough(d) {
			storage, lacking = append(storage, d), append(lacking, missing...)
		}
	}
	return storage, slices.Compact(slices.Sorted(slices.Values(lacking)))
}

func (s Survivor) keepers() []string {
	return slices.Concat(discovery.KeepersOfCopies(s.Strand, s.state().Roster.Relays), discovery.KeepersOfCopies(s.Strand, s.Membership().GetRelays()))
}

// lacking returns the keepers that have not given a storage device's whole list.
func (s Survivor) lacking(storage ids.Device) []string {
	return slices.DeleteFunc(s.keepers(), func(relay string) bool { return s.lists.whole[filingAt(storage, relay)] })
}

// fileOwnList precedes the first change that makes this device an only voter. If a power cut then stops the recovery, its disk looks
// like one that has been rolled back to that moment. Only a list at the relays can show that it has admitted nobody since.
func (s Survivor) fileOwnList(ctx context.Context) {
	relays := slices.DeleteFunc(s.lacking(s.Self), func(relay string) bool { return s.lists.silent[relay] })
	if s.Backup == nil || len(relays) == 0 {
		return
	}
	s.Presence.BeginCopies(relays)
	ctx, cancel := context.WithTimeout(ctx, timing.Answer) // a relay that is full, or of an earlier release, never takes it
	defer cancel()
	isFiled := func(relay string) bool {
		_, isWhole, _ := s.readList(ctx, relay, s.Self)
		return isWhole
	}
	for relays = slices.DeleteFunc(relays, isFiled); len(relays) > 0 && task.Sleep(ctx, timing.FirstRetry); {
		relays = slices.DeleteFunc(relays, isFiled)
	}
}

// checkListed fails unless the admin has given up whomever only the unlisted storage devices knew. With no relay, nobody could be told of them.
func (s Survivor) checkListed(unlisted []ids.Device, lacking []string) error {
	unlisted = slices.DeleteFunc(slices.Clone(unlisted), func(d ids.Device) bool { return slices.Contains(s.Lost, d) })
	if len(unlisted) == 0 || len(lacking) == 0 {
		return nil
	}
	names, flags := Name(s.state().Roster, unlisted)
	return failure.New(failure.NoQuorum, "the strand was not recovered, since members may have joined that this device has never heard of, and may hold commits that nobody else does. "+
		"It finds those by the lists that storage devices leave at the relays, and lacks the list of %s from %s. The relay may be down, full or wiped, "+
		"either may be of an earlier release, or this device or its key may be an admin's no longer. Try again once the relay is back, or to give up what only unknown members hold, add %s", names, strings.Join(lacking, ", "), flags)
}

func (l *lists) note(relay string, storage ids.Device, copies []discovery.Copy, isWhole bool, err error) {
	if l.silent[relay] = l.silent[relay] || err != nil; isWhole {
		l.whole[filingAt(storage, relay)] = true
	}
	for _, c := range copies {
		known := l.copies[c.Device]
		l.copies[c.Device] = discovery.Copy{Device: c.Device, Since: max(c.Since, known.Since), Storage: c.Storage || known.Storage}
	}
}

// listers returns the storage devices that are known by now, and this device, whose own list may be later than its disk.
func (s Survivor) listers(voters []ids.Device) []ids.Device {
	r, storage := s.state().Roster, append(slices.Clone(voters), s.Self)
	for _, d := range r.Active(func(d roster.Device) bool { return d.Storage }) {
		storage = append(storage, d.ID)
	}
	for _, c := range s.lists.copies {
		if known := r.Devices.Get(c.Device); c.Storage && (!known.Removed || c.Since > known.Since) {
			storage = append(storage, c.Device)
		}
	}
	slices.SortFunc(storage, ids.Device.Compare)
	return slices.Compact(storage)
}

// unread returns those whose lists have yet to be read.
func (s Survivor) unread(voters []ids.Device) []ids.Device {
	storage := slices.DeleteFunc(s.listers(voters), func(d ids.Device) bool { return s.lists.read[d] })
	return storage[:min(len(storage), maxListers-len(s.lists.read))]
}

// newcomers returns the listed devices that the roster lacks, or has as removed before they joined again.
func (s Survivor) newcomers() []ids.Device {
	r := s.state().Roster
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(s.lists.copies), ids.Device.Compare), func(d ids.Device) bool {
		known, isKnown := r.Devices.Find(d)
		return d == s.Self || isKnown && (!known.Removed || s.lists.copies[d].Since <= known.Since)
	})
}

// relays returns those that the roster or the device lists.
func (s Survivor) relays() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.state().Roster.Relays, s.Membership().GetRelays()))))
}
