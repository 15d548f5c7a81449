package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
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
	// read are the storage devices whose lists have been asked for, and found those of which some relay had one.
	read, found map[ids.Device]bool
	// silent are the relays that have given no answer, and are not waited for again until the last look.
	silent map[string]bool
}

func newLists() *lists {
	return &lists{copies: map[ids.Device]discovery.Copy{}, read: map[ids.Device]bool{}, found: map[ids.Device]bool{}, silent: map[string]bool{}}
}

// readLists reads those of the storage devices that are known by now, and of any that they name as having joined since.
func (s Survivor) readLists(ctx context.Context, voters []ids.Device) {
	l, key := s.lists, s.Key
	if s.RecoveryKey != nil {
		key = s.RecoveryKey
	}
	for unread := s.unread(voters); len(unread) > 0; unread = s.unread(voters) {
		var reading task.Group
		for _, relay := range slices.DeleteFunc(s.relays(), func(relay string) bool { return l.silent[relay] }) {
			for _, storage := range unread {
				reading.Go(func() {
					copies, err := discovery.ReadCopies(ctx, s.Network, s.Strand, relay, storage, key)
					task.Locked(&l.mu, func() { l.note(relay, storage, copies, err) })
				})
			}
		}
		reading.Wait()
		for _, storage := range unread {
			l.read[storage] = true
		}
	}
}

// rereadLists precedes the last look. A relay may have returned since it was silent, or a list have grown.
func (s Survivor) rereadLists(ctx context.Context, voters []ids.Device) {
	clear(s.lists.read)
	clear(s.lists.silent)
	s.readLists(ctx, voters)
	s.seek()
}

// unlisted returns the storage devices that may have admitted members of whom nothing tells. This device is one only
// if it was the only voter, whose disk has then gone back.
func (s Survivor) unlisted(heard map[ids.Device]bool) []ids.Device {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(s.lists.read), ids.Device.Compare), func(d ids.Device) bool {
		return s.lists.found[d] || heard[d] || d == s.Self && len(s.voters()) > 0
	})
}

func (l *lists) note(relay string, storage ids.Device, copies []discovery.Copy, err error) {
	l.silent[relay] = l.silent[relay] || err != nil
	l.found[storage] = l.found[storage] || err == nil && len(copies) > 0
	for _, c := range copies {
		known := l.copies[c.Device]
		l.copies[c.Device] = discovery.Copy{Device: c.Device, Since: max(c.Since, known.Since), Storage: c.Storage || known.Storage}
	}
}

// unread returns the storage devices whose lists have yet to be read. This device's own may be later than its disk.
func (s Survivor) unread(voters []ids.Device) []ids.Device {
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
	storage = slices.DeleteFunc(slices.Compact(storage), func(d ids.Device) bool { return s.lists.read[d] })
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
