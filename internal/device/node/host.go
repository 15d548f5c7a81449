package node

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
)

const hostScheme = "host:"

// enlistTimeouts are those of each attempt. The first is short, since a host that has just restarted may never get it.
// The second outlasts a host's wait for the voters from before a recovery, which each attempt starts afresh.
var enlistTimeouts = [...]time.Duration{6 * time.Second, 14 * time.Second, 6 * time.Second}

// HostQuota bounds what a host takes on. If zero, Strands is 10,000 and Bytes half the disk, so that no guest can fill that.
type HostQuota = quota.Limits

func startQuota(h *HostQuota, diskSize int64) *quota.Quota {
	if h == nil {
		return nil
	}
	limits := *h
	limits.Strands, limits.Bytes = cmp.Or(h.Strands, 10_000), cmp.Or(h.Bytes, diskSize/2)
	return quota.New(limits)
}

// HostAddress returns the address with which others make this node a storage member, or "" if it is no host.
// It is "host:DEVICE/TOKEN" and then the node's relays, each after a comma.
func (n *Node) HostAddress() string {
	if n.config.Host == nil {
		return ""
	}
	return HostAddress{n.device.Self, n.config.Relays, n.hostToken()}.String()
}

// HostAddress is a parsed [Node.HostAddress].
type HostAddress struct {
	Device ids.Device
	Relays []string
	token  []byte
}

func (a HostAddress) String() string {
	return strings.Join(append([]string{hostScheme + a.Device.String() + "/" + ids.Encoding.EncodeToString(a.token)}, a.Relays...), ",")
}

// ParseHostAddress reads an address as it was pasted.
func ParseHostAddress(text string) (a HostAddress, err error) {
	parts := strings.Split(strings.Join(strings.Fields(strings.TrimPrefix(text, "\uFEFF")), ""), ",")
	rest, isHost := strings.CutPrefix(parts[0], hostScheme)
	device, token, _ := strings.Cut(rest, "/")
	var tokenErr error
	a.Device, err = ids.ParseDevice(device)
	a.token, tokenErr = ids.Encoding.DecodeString(token)
	if a.Relays = parts[1:]; !isHost || err != nil || tokenErr != nil || len(a.token) == 0 {
		return a, failure.New(failure.Invalid, "that is not a host address: copy the whole line that `strandline node --host` prints")
	}
	return a, nil
}

// Enlist asks a host to redeem an invitation to a strand of so many bytes, and returns once it has.
func (n *Node) Enlist(ctx context.Context, hostAddress string, l invite.Link, bytes int64) error {
	host, err := ParseHostAddress(hostAddress)
	if err != nil {
		return err
	}
	return n.enlist(ctx, host, l.Strand, &wire.Enlist{Token: host.token, Link: l.String(), Bytes: bytes})
}

func (n *Node) enlist(ctx context.Context, host HostAddress, id ids.Strand, request *wire.Enlist) (err error) {
	errand, stores := ids.NewStrand(), []ids.Device{host.Device} // a full relay makes room only for storage
	n.device.Network.SetCircle(errand, link.Circle{Relays: host.Relays, Peers: stores, Stores: stores})
	defer n.device.Network.DropCircle(errand)
	// The address may be older than the host's relays.
	detour := ids.NewStrand()
	n.device.Network.SetCircle(detour, link.Circle{Relays: n.config.Relays, Peers: stores, Stores: stores})
	defer n.device.Network.DropCircle(detour)
	silent := failure.New(failure.NoQuorum, "the host did not answer; check that it is running and can reach its relay")
	for _, timeout := range enlistTimeouts {
		attempt, cancel := context.WithTimeoutCause(ctx, timeout, silent)
		_, err = n.device.Call(attempt, host.Device, link.Urgent, errand, &wire.Call{Request: &wire.Call_Enlist{Enlist: request}}, nil)
		cancel()
		if !errors.Is(err, failure.NoQuorum) || ctx.Err() != nil {
			break
		}
	}
	if err == nil || request.GetWouldTake() != nil {
		err = cmp.Or(n.checkLevel(host.Device, id), err)
	}
	return err
}

// checkLevel fails if a host that has just been called has too old a program to be given a seat in a strand.
func (n *Node) checkLevel(host ids.Device, id ids.Strand) error {
	var needed level.Level
	if s, err := n.StrandByID(id); err == nil {
		if r, err := s.Roster(); err == nil {
			needed = r.Level
		}
	}
	if theirs := n.device.Network.Level(host); theirs != 0 && theirs < needed {
		return failure.New(failure.UpgradeRequired, "host %s can't vote until it is upgraded: its program has level %d, and the strand level %d", host.Short(), theirs, needed)
	}
	return nil
}

var errDraining = failure.New(failure.Forbidden, "the host is draining")

// creatorFor checks the token in a request to store a strand, and returns the device against whose share that counts.
func (n *Node) creatorFor(ctx context.Context, sender ids.Device, request *wire.Enlist) (ids.Device, error) {
	switch p, own, _ := n.tender.Pool(); { // the zero pool admits nobody
	case n.config.Host != nil && n.isHostToken(request.GetToken()):
	case !p.Admits(request.GetToken()):
		return sender, failure.New(failure.Forbidden, "that device is not a host, or the address is wrong")
	case p.Host(n.device.Self).Draining:
		return sender, errDraining
	case p.Host(sender) != nil || movesGuests(own, sender):
		n.tender.GiveWay(ctx)
		first, _ := ids.DeviceFrom(request.GetCreator())
		return cmp.Or(first, sender), nil
	}
	return sender, nil
}

// movesGuests reports whether a device that a pool's table lacks may once have been in it, and so still has guests to pass on.
// A keeper that has stopped being a host stays a member.
func movesGuests(pool *strand.Strand, id ids.Device) bool {
	r, err := pool.Roster()
	return err == nil && (r.Devices.Get(id).Host || r.Admits(id))
}

func (n *Node) beEnlisted(ctx context.Context, sender ids.Device, request *wire.Enlist) (err error) {
	defer func() {
		// An earlier attempt, or a move to another history, has started the strand afresh. A redemption in doubt is safe to repeat.
		if errors.Is(err, strand.ErrClosed) || errors.Is(err, failure.UnknownOutcome) {
			err = failure.New(failure.NoQuorum, "the host was busy with the strand; try again")
		}
	}()
	if n.config.Host != nil {
		n.recallOnce()
		// A pool may have left the host's own relays behind for good.
		if p, _, _ := n.tender.Pool(); !p.Admits(request.GetToken()) {
			if err := n.recallRefusals(ctx); err != nil {
				return err
			}
		}
	}
	creator, err := n.creatorFor(ctx, sender, request)
	// A draining host still follows a guest's recovery, or it would never hear of its dismissal.
	onlyFollows := err == errDraining && request.GetWouldTake() == nil //nolint:errorlint // any failure with its code would match
	if err != nil && !onlyFollows {
		return err
	}
	if id, asking := ids.StrandFrom(request.GetWouldTake()); asking {
		if held := n.slotOf(id); held != nil && n.failureToOpen(held) != nil {
			return failure.New(failure.Forbidden, "the host can't open its copy of the strand")
		}
		_, err := n.inTheWay(id, creator, max(request.GetBytes(), 0))
		return cmp.Or(n.checkBars(id, creator), n.checkAbandoned(creator), err)
	}
	l, err := invite.Parse(request.GetLink())
	if err != nil {
		return err
	}
	if err := n.checkBars(l.Strand, creator); err != nil {
		return err
	}
	if held, err := n.StrandByID(l.Strand); err == nil {
		if err := held.Admission().FollowAsHost(ctx, l, sender, n.IsGuest(held)); err != nil {
			return err
		}
	}
	if onlyFollows {
		return errDraining
	}
	if err := n.checkAbandoned(creator); err != nil {
		return err
	}
	if err := n.dropGivenUp(l); err != nil {
		return err
	}
	if err := n.makeRoom(l.Strand, creator, max(request.GetBytes(), 0)); err != nil {
		return err
	}
	n.dropEviction(l.Strand)
	if _, err = n.join(ctx, joining{link: l, creator: creator}); err != nil && n.slotOf(l.Strand) == nil {
		n.device.Quota.Release(l.Strand)
	}
	return err
}

// makeRoom reserves a strand's place, if need be by forgetting strands that have dismissed this host.
func (n *Node) makeRoom(id ids.Strand, creator ids.Device, bytes int64) error {
	inTheWay, err := n.inTheWay(id, creator, bytes)
	if err != nil {
		return err
	}
	if full := n.device.Disk.Full(); full || len(inTheWay) > 0 {
		n.forgetDismissed(func(other ids.Strand) bool { return full && other != id || inTheWay[other] })
	}
	if n.device.Disk.Full() {
		return quota.ErrFull
	}
	return n.device.Quota.Admit(id, creator, bytes)
}

func (n *Node) inTheWay(id ids.Strand, creator ids.Device, bytes int64) (map[ids.Strand]bool, error) {
	n.counted.Do(func() { n.Strands() }) // a strand's size is known once it is open
	return n.device.Quota.InTheWay(id, creator, bytes)
}
