package node

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
)

const hostScheme = "host:"

// enlistTimeouts are those of each attempt. The first is short, since a host that has just restarted may never get it.
// The second outlasts a host's wait for the voters from before a recovery, which each attempt starts afresh.
var enlistTimeouts = [...]time.Duration{6 * time.Second, 14 * time.Second, 6 * time.Second}

// Host is a node's work for the strands that it stores for others: taking them on, turning them away, and giving them up.
// Every node has one, since a node that is no longer started as a host may still have guests. It is safe for concurrent use.
type Host struct {
	*Node
	// tender is nil unless the node takes guests.
	tender *placement.Tender
	// dismissed says that a strand has removed this host.
	dismissed chan struct{}
	// evicting holds the ids for which finishEviction runs.
	evicting sync.Map
	// counted is done once the quota knows the size of every strand.
	counted sync.Once
	salts   atomic.Pointer[salts]
	// refusing is held while the host address or a bar is changed.
	refusing sync.Mutex
	// finding is held for each search by a personal key.
	finding task.LongLock
}

// Host returns the node's part as a host.
func (n *Node) Host() *Host { return n.host }

func newHost(n *Node) *Host {
	h := &Host{Node: n, dismissed: make(chan struct{}, 1), finding: task.NewLongLock()}
	n.device.Dismissed = func() { task.Notify(h.dismissed) }
	if n.config.Host != nil {
		h.tender = h.newTender()
		n.device.PoolChanged = h.tender.Notice
	}
	return h
}

// start begins the work that lasts until the node stops.
func (h *Host) start() {
	h.spawn(h.deleteSpareCopies)
	if h.tender != nil {
		h.spawn(h.reclaimRoom)
		h.spawn(h.trimChangelogs)
		h.spawn(h.countAbandoned)
		h.spawn(func() { h.tender.Run(h.ctx) })
	}
}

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
	return HostAddress{n.device.Self, n.config.Relays, n.host.hostToken()}.String()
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
func (h *Host) creatorFor(ctx context.Context, sender ids.Device, request *wire.Enlist) (ids.Device, error) {
	switch p, own, _ := h.tender.Pool(); { // the zero pool admits nobody
	case h.config.Host != nil && h.isHostToken(request.GetToken()):
	case !p.Admits(request.GetToken()):
		return sender, failure.New(failure.Forbidden, "that device is not a host, or the address is wrong")
	case p.Host(h.device.Self).Draining:
		return sender, errDraining
	case p.Host(sender) != nil || movesGuests(own, sender):
		h.tender.GiveWay(ctx)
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

func (h *Host) beEnlisted(ctx context.Context, sender ids.Device, request *wire.Enlist) (err error) {
	defer func() {
		// An earlier attempt, or a move to another history, has started the strand afresh. A redemption in doubt is safe to repeat.
		if errors.Is(err, strand.ErrClosed) || errors.Is(err, failure.UnknownOutcome) {
			err = failure.New(failure.NoQuorum, "the host was busy with the strand; try again")
		}
	}()
	if h.config.Host != nil {
		h.recallOnce()
		// A pool may have left the host's own relays behind for good.
		if p, _, _ := h.tender.Pool(); !p.Admits(request.GetToken()) {
			if err := h.recallRefusals(ctx); err != nil {
				return err
			}
		}
	}
	creator, err := h.creatorFor(ctx, sender, request)
	// A draining host still follows a guest's recovery, or it would never hear of its dismissal.
	onlyFollows := err == errDraining && request.GetWouldTake() == nil //nolint:errorlint // any failure with its code would match
	if err != nil && !onlyFollows {
		return err
	}
	if id, asking := ids.StrandFrom(request.GetWouldTake()); asking {
		if held := h.slotOf(id); held != nil && h.failureToOpen(held) != nil {
			return failure.New(failure.Forbidden, "the host can't open its copy of the strand")
		}
		_, err := h.inTheWay(id, creator, max(request.GetBytes(), 0))
		return cmp.Or(h.checkBars(id, creator), h.checkAbandoned(creator), err)
	}
	l, err := invite.Parse(request.GetLink())
	if err != nil {
		return err
	}
	if err := cmp.Or(h.checkBars(l.Strand, creator), h.checkNotOutlived(l)); err != nil {
		return err
	}
	if held, err := h.StrandByID(l.Strand); err == nil {
		if err := held.Admission().FollowAsHost(ctx, l, sender, h.IsGuest(held)); err != nil {
			return err
		}
	}
	if onlyFollows {
		return errDraining
	}
	if err := h.checkAbandoned(creator); err != nil {
		return err
	}
	if err := h.dropGivenUp(l); err != nil {
		return err
	}
	if err := h.makeRoom(l.Strand, creator, max(request.GetBytes(), 0)); err != nil {
		return err
	}
	h.dropEviction(l.Strand)
	if _, err = h.join(ctx, joining{link: l, creator: creator}); err != nil && h.slotOf(l.Strand) == nil {
		h.device.Quota.Release(l.Strand)
	}
	return err
}

// checkNotOutlived refuses a strand in which this host would be made a voter, and then never vote.
func (h *Host) checkNotOutlived(l invite.Link) error {
	m, err := join.Invited(l, "", "")
	if voters := m.GetCouncil(); err == nil && h.slotOf(l.Strand) == nil && h.outlived(l.Strand).Bars(h.device.Self, council.Renumbered(voters, voters.GetNumber()+1, h.device.Self)) {
		return failure.New(failure.Forbidden, "the host has stored a later state of a strand with this id, so this one has gone back in time or is false. Use another host, or recover the strand first")
	}
	return err
}

// makeRoom reserves a strand's place, if need be by forgetting strands that have dismissed this host.
func (h *Host) makeRoom(id ids.Strand, creator ids.Device, bytes int64) error {
	inTheWay, err := h.inTheWay(id, creator, bytes)
	if err != nil {
		return err
	}
	if full := h.device.Disk.Full(); full || len(inTheWay) > 0 {
		h.forgetDismissed(func(other ids.Strand) bool { return full && other != id || inTheWay[other] })
	}
	if h.device.Disk.Full() {
		return quota.ErrFull
	}
	return h.device.Quota.Admit(id, creator, bytes)
}

func (h *Host) inTheWay(id ids.Strand, creator ids.Device, bytes int64) (map[ids.Strand]bool, error) {
	h.counted.Do(func() { h.Strands() }) // a strand's size is known once it is open
	return h.device.Quota.InTheWay(id, creator, bytes)
}
