package roster

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// The stated limits. Every device holds the whole roster in memory, and every open invitation costs rendezvous records.
const (
	maxOp                   = 16 << 10
	maxDevices              = 10_000 // removed ones included
	maxDevicesPerMember     = 32
	maxInvitations          = 2_000
	maxInvitationsPerMember = 100 // admins are exempt
	maxRelays               = 64
	maxLifetime             = 366 * 24 * time.Hour
)

// Context is an Op's place in the order.
type Context struct {
	Strand ids.Strand
	Actor  ids.Device
	Now    time.Time
	// Latest is how late it may really be, when the voters' clocks disagree. It is before Now if a clock once ran ahead.
	Latest time.Time
	// Earliest is how early it may be.
	Earliest time.Time
	// Sole is zero, but for LeadsSince, unless the strand has one voter. ActorsClock is the time that a joiner claims.
	Sole        SoleClock
	ActorsClock time.Time
	Position    uint64
	// Applied is a recent log index, from before the Op.
	Applied uint64
	// Seated reports whether a device may still be in the Raft group.
	Seated func(ids.Device) bool
	// LevelOf goes by a device's last handshake.
	LevelOf func(ids.Device) level.Level
	History History
	// CanGoOnWith reports whether the voters that stay have a majority that works, and that holds the log up to an index.
	CanGoOnWith func(stays func(ids.Device) bool, index uint64) bool
	// JoinsWithoutCopy says, of a Redeem, that the device is to keep no copy.
	JoinsWithoutCopy bool
}

// change is one Op being applied. Its roster is the state before the Op, and is its own to scribble on.
type change struct {
	Context
	*Roster
	db      programs.System
	touched []string
	// narrowed says that a redemption has taken a device away.
	narrowed bool
	// member and holds are the actor's authority.
	member string
	holds  caps.Set
}

// Outcome is what an Op has done.
type Outcome struct {
	Result []byte
	Roster *Roster
	// Touched lists the members, devices and invitations whose rows have changed, for [Roster.Refresh].
	Touched []string
	// OnlyAdds says that nobody has lost anything by it.
	OnlyAdds bool
}

// Apply checks an untrusted Op and applies it to s, whose roster is r. A refusal is a *failure.Error; after any error
// the caller must undo s. Redeem is the only Op that a stranger may send.
func (r *Roster) Apply(s programs.System, ctx Context, op []byte) (o Outcome, err error) {
	m, err := decode(op)
	if err != nil {
		return o, err
	}
	c := &change{Context: ctx, Roster: r.clone(), db: s}
	if o.Result, err = c.apply(m); err != nil {
		return o, err
	}
	o.Touched, o.OnlyAdds = slices.Compact(c.touched), m.GetInvite() != nil || m.GetRedeem() != nil && !c.narrowed || m.GetEnrolKey() != nil || m.GetNameDevice() != nil || m.GetSetAlias() != ""
	if o.Roster, err = r.Refresh(s, o.Touched); err != nil {
		return o, err
	}
	if err := r.confirmHandover(m, o.Roster); err != nil {
		return Outcome{}, err
	}
	return o, nil
}

// write changes the rows of one member, device or invitation, whose id is the statement's first parameter.
func (c *change) write(sql, id string, args ...any) error {
	c.touched = append(c.touched, id)
	return c.db.Exec(sql, append([]any{id}, args...)...)
}

func (c *change) apply(m *rosterpb.Op) (result []byte, err error) {
	if redeem := m.GetRedeem(); redeem != nil {
		redeemed, err := c.redeem(redeem)
		return []byte(redeemed), err
	}
	if c.member, c.holds, err = c.Authority(c.Actor); err != nil {
		return nil, err
	} else if c.IsLeaving(c.Devices.Get(c.Actor)) {
		return nil, failure.New(failure.Forbidden, "this device is being removed from the strand")
	} else if c.holds.Confined() && !confinedMay(m) {
		return nil, need(c.holds, caps.Admin, "this change")
	}
	switch op := m.Change.(type) {
	case *rosterpb.Op_Invite:
		return c.invite(op.Invite)
	case *rosterpb.Op_Revoke:
		return nil, c.revoke(op.Revoke)
	case *rosterpb.Op_Grant:
		return nil, c.grant(op.Grant)
	case *rosterpb.Op_GrantRole:
		return nil, c.grantRole(op.GrantRole)
	case *rosterpb.Op_Unseat:
		return nil, c.unseat(op.Unseat)
	case *rosterpb.Op_Retire:
		return nil, c.retire(op.Retire)
	case *rosterpb.Op_KeepCopy:
		return nil, c.keepCopy(op.KeepCopy)
	case *rosterpb.Op_DropCopy:
		return nil, c.dropCopy()
	case *rosterpb.Op_Remove:
		return c.remove(op.Remove, m.GetKeepsKeys())
	case *rosterpb.Op_AddRelay, *rosterpb.Op_RemoveRelay, *rosterpb.Op_ReplaceRelay:
		return nil, c.changeRelays(m)
	case *rosterpb.Op_TakeSeat:
		return nil, c.takeSeat(op.TakeSeat, m.GetEndorsement())
	case *rosterpb.Op_NameDevice:
		return nil, c.nameDevice(op.NameDevice)
	case *rosterpb.Op_SetAlias:
		return nil, c.setAlias(op.SetAlias)
	case *rosterpb.Op_Close:
		return nil, c.closeHistory(op.Close)
	case *rosterpb.Op_HandToHosts:
		return nil, c.handToHosts()
	case *rosterpb.Op_JoinPool:
		return nil, c.joinPool(op.JoinPool)
	case *rosterpb.Op_Report:
		return nil, c.report(op.Report)
	case *rosterpb.Op_Drain:
		return nil, c.drain(op.Drain)
	case *rosterpb.Op_SetPool:
		return nil, c.setPool(op.SetPool)
	case *rosterpb.Op_Dismiss:
		return nil, c.dismiss(op.Dismiss)
	default:
		return nil, c.applySetting(m)
	}
}

func (c *change) applySetting(m *rosterpb.Op) error {
	switch op := m.Change.(type) {
	case *rosterpb.Op_SetRole:
		return c.setRole(op.SetRole)
	case *rosterpb.Op_MigrationKey:
		return c.setMigrationKey(op.MigrationKey)
	case *rosterpb.Op_KeepChangelogNs:
		return c.keepChangelog(time.Duration(op.KeepChangelogNs))
	case *rosterpb.Op_Rename:
		return c.rename(op.Rename)
	case *rosterpb.Op_EraseNames:
		return c.eraseNames(op.EraseNames)
	case *rosterpb.Op_Delete:
		return c.deleteStrand()
	case *rosterpb.Op_EnrolKey:
		return c.enrolKey(op.EnrolKey)
	case *rosterpb.Op_PushAddress:
		return c.setPushAddress(op.PushAddress)
	case *rosterpb.Op_KeyLifetimeMs:
		return c.setKeyLifetime(op.KeyLifetimeMs)
	case *rosterpb.Op_ForgetKeys:
		return c.forgetKeys()
	case *rosterpb.Op_KeepForgettingKeys:
		return c.keepForgettingKeys(op.KeepForgettingKeys)
	default:
		return errUnknownOp
	}
}

var errUnknownOp = failure.New(failure.Invalid, "the leader doesn't understand this change of membership: it may need an upgrade")

func decode(op []byte) (*rosterpb.Op, error) {
	if len(op) > maxOp {
		return nil, failure.New(failure.TooLarge, "a change of membership may take %d bytes, and this one takes %d", maxOp, len(op))
	}
	var m rosterpb.Op
	if err := proto.Unmarshal(op, &m); err != nil || m.Version != version {
		return nil, errUnknownOp
	}
	return &m, nil
}

func need(holds caps.Set, c caps.Cap, doing string) error {
	if holds.Has(c) {
		return nil
	}
	return failure.New(failure.Forbidden, "%s needs the %s capability: ask an admin of the strand", doing, c)
}
