package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/discovery"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/join"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/outbox"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/strand"
	"github.com/strandline/strandline/internal/wire"
)

var nameCharacters = regexp.MustCompile(`^[\pL\pN][\pL\pN_.-]*$`)

// validName keeps a strand's name fit for a URL, a file name and a command line.
// A count in the pattern would add milliseconds to the start of every command.
func validName(name string) bool {
	return nameCharacters.MatchString(name) && utf8.RuneCountInString(name) <= 64
}

// CreateOptions describe a new strand.
type CreateOptions struct {
	// From is the database to start from, or nil for an empty one.
	From        pages.Source
	DefaultCaps caps.Set
	MemberName  string
}

// Create starts a strand with this device as its admin and only voter.
func (n *Node) Create(ctx context.Context, name string, o CreateOptions) (*strand.Strand, error) {
	if !validName(name) {
		return nil, failure.New(failure.Invalid, "%q can't name a strand: use up to 64 letters, digits, '.', '_' and '-', starting with a letter or digit", name)
	}
	taken := failure.New(failure.Invalid, "this device is already in a strand called %q", name)
	if n.freeName(name) != name {
		return nil, taken
	}
	founding := roster.Founding{Name: name, MemberName: o.MemberName, DefaultCaps: o.DefaultCaps, Relays: n.config.Relays}
	id, m, err := strand.Found(ctx, n.device, founding, cmp.Or[pages.Source](o.From, pages.Empty{}))
	if err != nil {
		return nil, err
	}
	n.changing.Lock()
	defer n.changing.Unlock()
	if n.freeName(name) != name {
		return nil, errors.Join(taken, n.device.Disk.DropPages(id))
	}
	return n.add(id, m)
}

// add saves and opens a strand. The caller holds n.changing.
func (n *Node) add(id ids.Strand, m *wire.Membership) (*strand.Strand, error) {
	if n.ctx.Err() != nil {
		return nil, strand.ErrClosed
	}
	if err := local.SaveMembership(n.device.Disk, id, m); err != nil {
		return nil, err
	}
	n.device.Network.SetCircle(id, discovery.CircleOf(m, n.device.Self))
	s := newSlot(id, m)
	n.insert(s)
	return n.open(s)
}

// freeName returns a valid name that is as close as it can be to one that came from another device.
func (n *Node) freeName(wanted string) string {
	if !validName(wanted) {
		wanted = "strand"
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	name := wanted
	for i := 2; n.names[name] != nil; i++ {
		name = fmt.Sprintf("%s-%d", wanted, i)
	}
	return name
}

// Join redeems an invitation, and returns once the device is a member. The copy follows in the background.
// A device that is one already only takes the link's relays as hints, and leaves it unused.
// After unknown_outcome the node keeps trying by itself, also across a restart.
func (n *Node) Join(ctx context.Context, l invite.Link, memberName string) (*strand.Strand, error) {
	return n.join(ctx, l, memberName, false)
}

// JoinWithoutCopy is Join for a device that is to keep no replica. It leaves a strand that is already held as it is.
func (n *Node) JoinWithoutCopy(ctx context.Context, l invite.Link, memberName string) (*strand.Strand, error) {
	return n.join(ctx, l, memberName, true)
}

func (n *Node) join(ctx context.Context, l invite.Link, memberName string, noCopy bool) (*strand.Strand, error) {
	memberName = strings.TrimSpace(memberName)
	if held, err := n.Strand(l.Strand.String()); err == nil {
		if isMember, err := held.Admission().Revisit(ctx, l, memberName); err != nil {
			return nil, err
		} else if isMember {
			return held, nil
		}
	}
	s, isNew, err := n.invited(l, memberName, noCopy)
	if err != nil {
		return nil, err
	}
	err = s.Admission().Redeem(ctx, l, memberName)
	if err == nil {
		return s, nil
	}
	if isNew && !s.Admission().Joined() && !errors.Is(err, failure.UnknownOutcome) {
		n.changing.Lock()
		defer n.changing.Unlock()
		if dropErr := n.drop(s); dropErr != nil {
			n.device.Logger.Warn("a strand that was not joined could not be dropped", "error", dropErr)
		}
	}
	return nil, err
}

func (n *Node) invited(l invite.Link, memberName string, noCopy bool) (s *strand.Strand, isNew bool, err error) {
	n.changing.Lock()
	defer n.changing.Unlock()
	var former string
	if slot := n.slotOf(l.Strand); slot != nil {
		if s, err = n.open(slot); err != nil || !s.Removed() {
			return s, false, err
		}
		former = s.Member()
		// The outbox stays, since the application may not have seen its last rejections.
		if err := n.drop(s); err != nil {
			return nil, false, err
		}
	}
	if err := outbox.Disown(n.device.Disk, l.Strand, former, n.device.Logger); err != nil {
		return nil, false, err
	}
	m, err := join.Invited(l, n.freeName(l.Name), memberName)
	if err != nil {
		return nil, false, err
	}
	m.NoCopy = noCopy
	s, err = n.add(l.Strand, m)
	return s, true, err
}

// Reopen closes a strand and opens it again, from its membership as that now stands.
func (n *Node) Reopen(s *strand.Strand) error {
	n.changing.Lock()
	defer n.changing.Unlock()
	slot := n.slotOf(s.ID())
	if slot == nil {
		return strand.ErrClosed
	}
	slot.opening.Lock()
	if slot.strand.CompareAndSwap(s, nil) {
		_ = s.Close() // its last checkpoint no longer matters
		n.mu.Lock()
		slot.membership = proto.CloneOf(s.Membership())
		n.mu.Unlock()
	}
	slot.opening.Unlock()
	_, err := n.open(slot)
	return err
}

// Forget deletes a strand from this device. It refuses while queued writes have no outcome.
func (n *Node) Forget(s *strand.Strand) error {
	n.changing.Lock()
	defer n.changing.Unlock()
	if waiting := s.Outbox().Waiting(); waiting > 0 {
		return failure.New(failure.Invalid, "%d queued writes of %q have no outcome yet; try again once the outbox has settled", waiting, s.Name())
	}
	return n.erase(s)
}

// erase deletes all that the node holds of a strand. The caller holds n.changing.
func (n *Node) erase(s *strand.Strand) error {
	if err := n.drop(s); err != nil {
		return err
	}
	id := s.ID()
	return errors.Join(outbox.Erase(n.device.Disk, id), n.record(hostKey(creatorPrefix, id[:]), nil))
}

func (n *Node) drop(s *strand.Strand) error {
	n.mu.Lock()
	held := n.slots[s.ID()] != nil && n.ctx.Err() == nil
	if held {
		delete(n.slots, s.ID())
		delete(n.names, s.Name())
		n.left[s.ID()] = true
	}
	n.mu.Unlock()
	if !held {
		return nil
	}
	defer n.device.Quota.Release(s.ID())
	return errors.Join(s.Erase(), local.SaveMembership(n.device.Disk, s.ID(), &wire.Membership{Forgotten: true}))
}

// restore takes back a strand that this device joined before it lost its disk. Its own signature proves that it did.
func (n *Node) restore(from ids.Device, id ids.Strand, t *wire.Ticket) {
	voters := council.FromTicket(id, t.GetCouncils(), n.device.Self, t.GetEndorsement())
	if voters == nil || !roster.CheckConsent(n.device.Self, id, t.GetConsent()) {
		return
	}
	s, err := n.restored(id, &wire.Membership{Name: t.GetName(), Relays: t.GetRelays(), Council: voters, JoinedAt: max(t.GetJoinedAt(), 1)})
	if err != nil {
		n.device.Logger.Error("the strand could not be restored", "error", err)
	}
	if s != nil && !s.Status().Ready {
		s.Hint(from, t.GetRelays()) // the ticket may hold only the oldest councils
	}
}

// restored returns a strand, adding it if need be, or nil if this device has left it.
func (n *Node) restored(id ids.Strand, m *wire.Membership) (*strand.Strand, error) {
	n.changing.Lock()
	defer n.changing.Unlock()
	n.mu.RLock()
	slot, left := n.slots[id], n.left[id]
	n.mu.RUnlock()
	switch {
	case left:
		return nil, nil //nolint:nilnil // leaving is no error
	case slot != nil:
		return n.open(slot)
	}
	n.device.Logger.Warn("this device has lost a strand that it belongs to, and is fetching it again", "strand", m.GetName())
	m.Name = n.freeName(m.GetName())
	return n.add(id, m)
}
