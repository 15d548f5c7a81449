package follow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/catchup"
	"github.com/strandline/strandline/internal/replication/feed"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/trust/council"
)

// meteredCalls may be in flight on a metered network. Replies count as they arrive, so a full pipeline would carry on far past the allowance.
const meteredCalls = 2

// Copier replaces a replica's pages with another device's. One copy runs at a time, while nothing else changes the replica.
type Copier struct {
	*local.Strand
	doze     *feed.Doze
	progress atomic.Pointer[catchup.Progress]
	// allowance is that of the copy that is running, or nil.
	allowance atomic.Pointer[allowance]
}

// NewCopier returns an idle Copier, which dozes when the strand's Feed would.
func NewCopier(f *Feed) *Copier { return &Copier{Strand: f.strand, doze: &f.doze} }

// Progress describes the copy that is running, or is nil.
func (c *Copier) Progress() *catchup.Progress {
	p := c.progress.Load()
	if p == nil || c.Paused() == nil {
		return p
	}
	paused := *p
	paused.Metered, paused.Waiting, paused.Problem, paused.Left = true, true, ErrMetered.Error(), 0
	return &paused
}

// ErrMetered says that a copy has fetched all that it may on a metered network.
var ErrMetered = failure.New(failure.CatchingUp, "this device is waiting for Wi-Fi, or any network that isn't metered, to finish copying the strand; "+
	"until then, read remotely")

// Paused returns [ErrMetered] while that holds, and otherwise nil.
func (c *Copier) Paused() error {
	if a := c.allowance.Load(); a != nil && a.isSpent() && c.Device.Metered.Load() {
		return ErrMetered
	}
	return nil
}

// ErrNoRoomForTwo says that the strand would fit on the disk in place of the replica, but not beside it.
var ErrNoRoomForTwo = failure.New(failure.CatchingUp, "this device's disk has no room for the strand's new pages beside its old copy. "+
	"Make room, or drop the old copy and fetch a new one (`strandline copy`), which keeps the outbox. A storage device must first give up its storage")

// Obstacle returns what keeps the copy from going on until the device's user acts, or nil.
func (c *Copier) Obstacle() error {
	// A strand that can't fit at all is refused before any page is fetched.
	if p := c.progress.Load(); p != nil && p.Full && p.NoRoom == nil && c.Replica.State().Roster != nil {
		return ErrNoRoomForTwo
	}
	return c.Paused()
}

// FromVoters brings the replica up to a voter's, and at least to a log index, by pages or by the log.
// Meanwhile it stays readable.
func (c *Copier) FromVoters(ctx context.Context, floor uint64) error {
	c.progress.Store(new(catchup.Progress))
	defer c.Advanced().Broadcast()
	defer c.progress.Store(nil)
	err := c.fetch(ctx, nil, catchup.Options{
		Trusted: c.donors, Failed: c.ProbeSoon, Lag: c.Courier.Lag, AtLeast: max(floor, c.lowestAcceptable()),
		Replica: catchingUp{feed.Backlog{Replica: c.Replica}, c.Strand}, Await: c.awaitNeed, Vet: c.vet, Expendable: c.Replica.HasAbandoned,
	})
	if err == nil {
		c.Copied()
	}
	return err
}

// ErrOvertaken says that a copy waits until the replica has been saved.
var ErrOvertaken = errors.New("the pages that are to replace its own can't be shown to hold all its transactions")

// vet keeps a copy from overwriting commits that the strand has lost. A copy leaps over every index at which
// a checksum would show them. The replica diverges instead, and the next copy finds these pages still staged.
// That holds across a recovery too, whose council names only an index and a term, which a rollback uses twice.
func (c *Copier) vet(ctx context.Context, staged pages.Source, mark store.Mark) error {
	if c.Replica.State().Usable() {
		switch lacks, err := c.isLackingIn(ctx, staged, mark); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case store.MayPass(err): // which says nothing of either set of pages, so the copy tries again
			return err
		case err != nil: // the copy may be what mends that
			c.Log.Warn("the replica could not be compared with the pages that replace it", "error", err)
		case lacks:
			c.Replica.Diverge(ErrOvertaken)
		}
	}
	if c.Replica.MustAbandon() {
		return ErrOvertaken
	}
	return nil
}

// isLackingIn reports whether some staged pages may not follow from the replica's.
func (c *Copier) isLackingIn(ctx context.Context, staged pages.Source, mark store.Mark) (bool, error) {
	head, err := c.Replica.Head()
	if err != nil {
		return false, err
	}
	defer head.Release()
	own, theirs := sequencer.State{Pages: head, Position: head.Position}, sequencer.State{Pages: staged, Position: mark.Position}
	theirs.Recovered = !c.Facts().Continuable()
	if descends, err := sequencer.Descends(ctx, c.Replica.Pool, own, theirs); descends || err != nil {
		return false, err
	}
	actual, err := pages.Sum(staged) // wrong pages prove nothing, and won't be installed
	return actual == mark.Checksum, err
}

// awaitNeed holds a copy back while only this device's readers could want it, and it dozes. In moments of a few seconds
// it might never overtake a busy strand, and would fetch the same pages each time.
func (c *Copier) awaitNeed(ctx context.Context) {
	if facts := c.Facts(); facts.Continuable() && !facts.Replica.Roster.Devices.Get(facts.Self).Storage && !c.Replica.Watched() {
		c.doze.Await(ctx)
	}
}

// From takes the pages of a device that needn't be a voter, as of a log index or later. It may fail with [ErrOvertaken].
// The warrant may be nil.
func (c *Copier) From(ctx context.Context, donor ids.Device, index uint64, warrant *wire.Signature) error {
	defer c.progress.Store(nil)
	fetching, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	vet := func(ctx context.Context, staged pages.Source, mark store.Mark) error {
		err := c.vet(ctx, staged, mark)
		if errors.Is(err, ErrOvertaken) {
			stop(err) // or the fetch would try again for ever
		}
		return err
	}
	if err := c.fetch(fetching, warrant, catchup.Options{Trusted: func() []ids.Device { return []ids.Device{donor} }, AtLeast: index, Vet: vet}); err != nil {
		return cmp.Or(context.Cause(fetching), err)
	}
	return c.Replica.Replaced()
}

// catchingUp is the replica as package catchup sees it.
type catchingUp struct {
	feed.Backlog
	strand *local.Strand
}

// Applied lets a voter take the donor's log too. The copy has held on to that, while the leader may have trimmed its own.
func (c catchingUp) Applied() uint64 {
	facts := c.strand.Facts()
	if !facts.Continuable() {
		return 0
	}
	return facts.Replica.Index
}

// Apply syncs a voter's log. Raft acknowledges whatever it finds there, and a voter that forgets that loses its seat.
func (c catchingUp) Apply(entries [][]byte) error {
	err := c.Backlog.Apply(entries)
	if err != nil || !c.strand.Facts().Seated() {
		return err
	}
	return c.Replica.Log().Sync()
}

func (c catchingUp) Installed() error {
	s := c.strand
	if err := s.Replica.Replaced(); err != nil {
		return err
	}
	if s.Membership().GetLink() == "" {
		return nil
	}
	return s.Remember(func(m *wire.Membership) { m.Link = "" })
}

// lowestAcceptable is the least index that keeps this device's positions from moving backwards.
func (c *Copier) lowestAcceptable() uint64 {
	state := c.Replica.State()
	lowest := c.Courier.Voters().GetEpoch()<<council.EpochShift + 1
	if state.Diverged {
		return lowest
	}
	lowest = max(lowest, state.Index, c.MustReach(), c.Replica.Log().State().GetCommit())
	if state.Roster == nil {
		lowest = max(lowest, c.Own.Acknowledged()) // its own redemption
	}
	return lowest
}

// fetch catches up over the bulk lane, and shows its progress.
func (c *Copier) fetch(ctx context.Context, warrant *wire.Signature, o catchup.Options) error {
	var direct, all atomic.Int64 // bytes of replies
	metered := openAllowance(c.Strand)
	c.allowance.Store(metered)
	defer c.allowance.Store(nil)
	awaitNetwork := func(ctx context.Context) error {
		return c.Device.NetworkChanged.Until(ctx, func() bool { return !c.Device.Suspended.Load() && c.Paused() == nil })
	}
	awaitNeed := o.Await
	o.Await = func(ctx context.Context) { // or each attempt would time out, and probe the voters
		if awaitNetwork(ctx) == nil && awaitNeed != nil {
			awaitNeed(ctx)
		}
	}
	peers := &peerDonors{strand: c.Strand}
	callOwn := sync.OnceFunc(func() { peers.consider(ctx, peers.otherOwnDevices()) })
	o.Untrusted, o.Referred = peers.list, func(devices []ids.Device) { peers.consider(ctx, devices) }
	o.Progress = func(p catchup.Progress) {
		p.Direct = uint64(float64(p.Done) * float64(direct.Load()) / float64(max(all.Load(), 1)))
		if c.progress.Store(&p); !p.Waiting && p.Total-p.Done > worthAPeer {
			callOwn()
		}
	}
	o.Reserve, o.Spread, o.Arrived = c.reserveCopy, c.Device.Network.Spread, c.Device.Network.BulkFrom
	o.Metered = c.Device.Metered.Load
	turns := semaphore.NewWeighted(meteredCalls)
	o.Call = func(ctx context.Context, peer ids.Device, lane link.Lane, request []byte) ([]byte, error) {
		if c.Device.Metered.Load() {
			if err := turns.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer turns.Release(1)
		}
		if err := awaitNetwork(ctx); err != nil {
			return nil, err
		}
		reply, err := c.Call(ctx, peer, lane, &wire.Call{Request: &wire.Call_Pages{Pages: request}, History: c.History(), Warrant: warrant})
		size := int64(len(reply.GetBody()))
		if all.Add(size); c.Device.Network.Path(peer).Kind == link.Direct {
			direct.Add(size)
		}
		if c.Device.Metered.Load() {
			metered.spend(size)
		}
		return reply.GetBody(), err
	}
	_ = c.Replica.CatchUp() // so that the head stands still. If it fails, the copy replaces those pages too
	_, err := catchup.Fetch(ctx, c.Replica.Pages(), o)
	metered.close(err == nil)
	return err
}

// donors lists the voters, with the leader last since it has other work.
func (c *Copier) donors() []ids.Device {
	voters, leader := c.Sources(false), c.Courier.Leader()
	if i := slices.Index(voters, leader); i >= 0 {
		voters = append(slices.Delete(voters, i, i+1), leader)
	}
	return voters
}

// reserveCopy refuses a copy that could never be finished, and would only fill the disk.
func (c *Copier) reserveCopy(bytes, used int64) error {
	disk := c.Device.Disk
	if used > disk.SpareForCopy() {
		c.Replica.Pages().Shrink() // damage may have left most of the file unused
	}
	// Slots that can't be given back are used again.
	room := max(int64(c.Replica.Pages().Extent())*pages.Size, disk.PageFileBytes(c.ID)) + disk.SpareForCopy()
	if used > room && used > store.SmallStrand {
		if bytes <= c.Device.Quota.Room(c.ID) {
			c.Device.Quota.LacksDisk()
		}
		return failure.New(failure.DiskFull, "the strand takes %.1f MB, and this device's disk has room for %.1f MB", float64(used)/1e6, float64(room)/1e6)
	}
	return c.Device.Quota.Reserve(c.ID, bytes, council.Has(c.Courier.Voters(), c.Device.Self))
}

// Stuck reports whether the replica is held up by a full disk, a long copy or a metered network,
// rather than by a queue at the voters.
func (c *Copier) Stuck() bool {
	const shortCopy = 32 << 20 // bytes
	p := c.progress.Load()
	return c.Replica.Full() || p != nil && (p.Total > shortCopy || p.Full || c.Device.Metered.Load())
}
