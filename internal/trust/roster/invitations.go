package roster

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

func (c *change) invite(m *rosterpb.Invite) ([]byte, error) {
	if err := c.closeWhere(stateExpired, c.expired); err != nil {
		return nil, err
	}
	v, err := c.draft(m)
	if err != nil {
		return nil, err
	}
	if old, open := c.open(v.ID); open && v.Kind == Recovery && old.Kind == Recovery && old.IssuerDevice == c.Actor && c.mayIssue(old) == nil {
		return issued(old) // a repeat, after a doubt
	}
	if err := cmp.Or(c.mayIssue(v), c.roomForInvitation(v.Kind), c.nameIsFree(v.Name), c.keyIsNew(v.ID)); err != nil {
		return nil, err
	}
	if v.Caps.Has(caps.Storage) && c.admitsConfined(v) {
		return nil, errConfinedStorage
	}
	if err := c.noteSelect(v.Caps); err != nil {
		return nil, err
	}
	replaces := func(old Invitation) bool {
		return v.Kind == Recovery && old.Kind == Recovery && old.IssuerDevice == c.Actor
	}
	if err := c.closeWhere(stateCancelled, replaces); err != nil {
		return nil, err
	}
	if v.Kind == Recovery {
		if err := c.endKeys(func(d Device, k *PersonalKey) bool { return d.ID == c.Actor && !k.ForAll }); err != nil {
			return nil, err
		}
	}
	if err := c.write(`INSERT INTO strand_invitations VALUES (?, ?, ?, nullif(?, ''), nullif(?, ''), ?, ?, ?, ?, ?, NULL)`,
		v.ID, string(v.Kind), v.Caps.String(), v.Name, v.Member, v.Issuer, v.IssuerDevice.String(),
		c.Now.Unix(), v.Expires.Unix(), stateOpen); err != nil {
		return nil, err
	}
	secret := binary.BigEndian.AppendUint64(v.Secret[:], uint64(v.byWall.Unix()))
	secret = binary.BigEndian.AppendUint64(append(secret, c.Sole.Voter[:]...), uint64(v.byMost.Unix()))
	secret = binary.BigEndian.AppendUint64(secret, v.byUptime.Boot)
	secret = binary.BigEndian.AppendUint64(secret, uint64(v.byUptime.Elapsed))
	if err := c.write(`INSERT INTO strand_private_invitations VALUES (?, ?, ?, ?)`, v.ID, secret, c.Position, v.byClocks.Unix()); err != nil {
		return nil, err
	}
	if v.Kind == NewMember {
		if err := c.noteRole(v.ID, v.Role, v.Caps); err != nil {
			return nil, err
		}
	}
	return issued(v)
}

func issued(v Invitation) ([]byte, error) {
	return proto.Marshal(&rosterpb.Issued{
		Id: v.ID, Kind: string(v.Kind), Can: v.Caps.String(), Role: v.Role, Name: v.Name, Member: v.Member, Issuer: v.Issuer, Expires: v.Expires.Unix(),
	})
}

// never is the expiry of a recovery key. In every time zone its year has four digits.
var never = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// draft checks the form of a request for an invitation, and fills in its defaults.
func (c *change) draft(m *rosterpb.Invite) (v Invitation, err error) {
	if len(m.Key) != ed25519.PublicKeySize {
		return v, errUnknownOp
	}
	if Kind(m.Kind) != Recovery && (m.LifetimeMs <= 0 || m.LifetimeMs > maxLifetime.Milliseconds()) {
		return v, failure.New(failure.Invalid, "an invitation must expire in the future, and within a year")
	}
	after := func(t time.Time) time.Time {
		return t.Add(time.Duration(m.LifetimeMs)*time.Millisecond + time.Second - 1).Truncate(time.Second)
	}
	v = Invitation{
		ID: invite.IDOf(m.Key), Secret: invite.SecretOf(m.Key), Kind: Kind(m.Kind), Issuer: c.member, IssuerDevice: c.Actor,
		Expires: after(c.Now), byClocks: after(task.Later(c.Latest, c.Sole.Steady)),
		byWall: after(task.Later(c.Latest, median(c.Latest, c.Sole.Relays...))), byMost: after(earlyMedian(c.Latest, c.Sole.Relays...)),
	}
	if !c.Sole.Steady.IsZero() && len(c.Sole.Relays) == 0 {
		v.byMost = oneClock
	}
	if v.Kind != Recovery && c.Sole.Uptime.Boot != 0 {
		v.byUptime = c.Sole.Uptime
		v.byUptime.Elapsed += v.Expires.Sub(c.Now)
	}
	if v.Caps, err = caps.Parse(m.Can); err != nil {
		return v, err
	}
	if v.Name, err = tidyName(m.Name); err != nil {
		return v, err
	}
	if m.Role != "" && v.Kind != NewMember {
		return v, failure.New(failure.Invalid, "only a new member can be invited to a role: a device has its member's")
	}
	switch v.Kind {
	case NewMember:
		err = cmp.Or(checkPersonsName(v.Name), c.inviteToRole(&v, m.Role))
	case NewHost, PoolHost:
		if v.Caps = caps.Of(caps.Read); c.Pool == nil { // a pool picks its own voters from among its hosts
			v.Caps = v.Caps.With(caps.Storage)
		}
	case Recovery:
		v.Member, v.Name, v.Caps = c.member, "", caps.Set{}
		v.Expires, v.byClocks, v.byWall, v.byMost = never, never, never, never
	case NewDevice:
		if !v.Caps.Without(caps.Storage).IsZero() || v.Name != "" {
			return v, failure.New(failure.Invalid, "a device has its member's name and capabilities: only storage can be added")
		}
		target, err := c.findActive(cmp.Or(m.Member, c.member))
		v.Member = target.Member
		return v, err
	default:
		return v, errUnknownOp
	}
	return v, err
}

// mayIssue checks that v's issuing device holds all that v gives. It runs at issue and again at redemption.
func (r *Roster) mayIssue(v Invitation) error {
	member, holds, err := r.Authority(v.IssuerDevice)
	switch {
	case err != nil:
		return err
	case v.Kind == PoolHost:
		return r.mayActForPool(v.IssuerDevice, holds)
	case holds.Has(caps.Admin): // An admin without storage could grant itself that.
		return nil
	case v.Kind == Recovery:
		return need(holds, caps.Admin, "making a key that can recover the strand")
	case v.Kind == NewHost:
		return need(holds, caps.Admin, "adding a host")
	case v.Kind == NewDevice && v.Member != member:
		return need(holds, caps.Admin, "adding a device for another member")
	case v.Kind == NewDevice:
		err = need(holds, caps.Devices, "adding a device")
	case v.Role != "" && v.Role != DefaultRole && v.Role != r.Members.Get(member).Role: // which may later gain more
		return need(holds, caps.Admin, "inviting to a role that is neither one's own nor the default")
	case v.Role == "" && holds.Confined() && holds.Has(caps.Invite): // as below, and even to read
		return need(holds, caps.Admin, "inviting with no role, without read,")
	case v.Role == "" && r.Members.Get(member).Role != "" && holds.Has(caps.Invite) && !caps.Of(caps.Read, caps.Storage, caps.Devices).Covers(v.Caps):
		// The newcomer would keep what the issuer's role later loses.
		return need(holds, caps.Admin, "inviting with no role, to do more than read,")
	default:
		err = need(holds, caps.Invite, "inviting a member")
	}
	if err == nil && !holds.Covers(v.Caps) {
		return failure.New(failure.Forbidden, "nobody can grant more than they hold: the invitation gives %s, and its issuer holds %s", v.Caps, holds)
	}
	return err
}

func (c *change) roomForInvitation(kind Kind) error {
	if kind == Recovery { // a device has at most one, and must be able to replace it
		return nil
	}
	own, most := 0, maxInvitations
	for _, v := range c.Invitations {
		if v.Issuer == c.member {
			own++
		}
	}
	if kind == PoolHost { // the members' links must not keep a dead host from being replaced
		most += maxInvitationsPerMember
	}
	if len(c.Invitations) >= most || own >= maxInvitationsPerMember && !c.holds.Has(caps.Admin) {
		return failure.New(failure.TooLarge, "too many invitations are open (a strand may have %d, and a member %d): revoke some",
			maxInvitations, maxInvitationsPerMember)
	}
	return nil
}

func (c *change) keyIsNew(id string) error {
	state, _, err := c.fate(id)
	if state != "" {
		return failure.New(failure.Invalid, "invitation %s exists already", id)
	}
	return err
}

func (c *change) revoke(id string) error {
	id = strings.TrimSpace(id)
	v, open := c.open(id)
	if open {
		if v.Issuer != c.member && v.Member != c.member {
			if err := need(c.holds, caps.Admin, "revoking another member's invitation"); err != nil {
				return err
			}
		}
		return c.close(id, stateCancelled)
	} else if key, maker := c.FindKey(id); key != nil {
		return c.revokeKey(key, maker)
	}
	switch state, _, err := c.fate(id); {
	case err != nil:
		return err
	case state == "":
		return failure.New(failure.NotFound, "the strand has no invitation %.64q", id)
	case state == stateUsed:
		return failure.New(failure.InviteUsed, "the invitation has been used: remove the member or device that it admitted")
	default:
		return nil
	}
}

func (c *change) redeem(m *rosterpb.Redeem) (result string, err error) {
	if !signed(m) || ids.Strand(m.Strand) != c.Strand || ids.Device(m.Device) != c.Actor || !CheckConsent(c.Actor, c.Strand, m.Consent) {
		return "", failure.New(failure.InviteInvalid, "the invitation is not signed for this device and strand")
	}
	// A joiner that never heard of its admission resumes here, with whatever link it has now, and leaves that unused.
	if member, _, stranger := c.Authority(c.Actor); stranger == nil {
		name, err := c.formerName(m)
		return redemption(member, name, c.IsConfined(c.Actor)), cmp.Or(err, c.removeLost(m))
	}
	v, open := c.open(invite.IDOf(m.Key))
	if !open || v.Secret != invite.SecretOf(m.Key) {
		if key, lost := c.FindKey(invite.PersonalID(c.Strand, invite.IDOf(m.Key))); key != nil {
			return c.replaceLost(m, key, lost)
		}
		return "", c.whyClosed(invite.IDOf(m.Key))
	}
	if err := c.mayRedeem(v); err != nil {
		return "", err
	}
	if v.Kind == PoolHost {
		err = c.admitForPool(v)
	} else if _, returning := c.Devices.Find(c.Actor); returning { // a pool may once have dismissed it
		err = c.release(Target{Member: c.Devices.Get(c.Actor).Member, Device: c.Actor})
	}
	if err != nil {
		return "", err
	}
	member := v.Member
	if member == "" {
		newcomer := Member{ID: memberID(m.Key), Name: cmp.Or(v.Name, m.Name), Caps: v.Caps.Without(caps.Storage)}
		c.Invitations = slices.DeleteFunc(c.Invitations, func(other Invitation) bool { return other.ID == v.ID }) // frees its name
		if v.Kind.admitsHost() && newcomer.Name == "" {
			newcomer.Name = c.hostName(newcomer.ID)
		}
		if err := c.admitMember(newcomer, v); err != nil {
			return "", err
		}
		if member = newcomer.ID; v.Kind == NewMember {
			if err := c.noteRole(member, v.Role, newcomer.Caps); err != nil {
				return "", err
			}
		}
	}
	if err := c.roomForDevice(v, member); err != nil {
		return "", err
	}
	// A voter's replacement votes too, or the strand would be left one short.
	storage := v.Caps.Has(caps.Storage) || v.Kind == Recovery && c.Devices.Get(v.IssuerDevice).Storage
	if err := cmp.Or(c.replaceAdmin(v), c.dropAlias()); err != nil {
		return "", err
	}
	if err := c.admitDevice(Device{
		ID: c.Actor, Member: member, Storage: storage, Host: v.Kind.admitsHost(), AddedBy: v.Issuer, Consent: m.Consent,
	}); err != nil {
		return "", err
	}
	if err := cmp.Or(c.setNoCopy(c.joinsWithoutCopy(v)), c.close(v.ID, stateUsed)); err != nil {
		return "", err
	}
	return redemption(member, "", c.admitsConfined(v)), c.write(`UPDATE strand_invitations SET member = ?2, device = ?3 WHERE id = ?1`, v.ID, member, c.Actor.String())
}

// replaceAdmin ends the personal keys of the device that made v, if that is an admin's recovery key. Removing it is left to its successor, which
// may first have to take over from it, unless that keeps no copy: a browser makes no second commit.
func (c *change) replaceAdmin(v Invitation) error {
	if v.Kind != Recovery {
		return nil
	}
	lost := c.Devices.Get(v.IssuerDevice)
	if err := cmp.Or(c.handOn(lost.ID), c.endKeysOf(Target{lost.Member, lost.ID})); err != nil || !c.JoinsWithoutCopy || lost.Storage || c.Seated(lost.ID) {
		return err
	}
	return c.supplant(lost, Device{})
}

var errExpired = failure.New(failure.InviteExpired, "the invitation has expired: ask for a new one")

func (c *change) mayRedeem(v Invitation) error {
	known, returning := c.Devices.Find(c.Actor)
	switch {
	case c.expired(v), c.endedByMost(v):
		return errExpired
	case c.untimed(v):
		return errUntimed
	case c.endedByOutsideClocks(v):
		return errExpiredOutside
	// A host's invitation is so short that one fast clock would refuse it at once, so that clock only times it.
	case !c.Latest.Before(v.Expires) && (!v.Kind.admitsHost() || !c.Latest.Before(v.byWall)):
		return failure.New(failure.Overloaded, "the storage members' clocks disagree on whether the invitation has expired; try again later")
	case returning && v.position <= known.Since:
		return failure.New(failure.Removed, "this device was removed from the strand after the invitation was made: ask for a new one")
	case c.admitsConfined(v) && v.Caps.Has(caps.Storage): // it has lost read since
		return errConfinedStorage
	case c.checkJoinersLevel() != nil:
		return c.checkJoinersLevel()
	case c.mayIssue(v) != nil:
		return failure.New(failure.InviteInvalid, "whoever made the invitation may no longer grant what it gives: ask for a new one")
	}
	return nil
}

func (c *change) checkJoinersLevel() error {
	if c.Confines && c.LevelOf(c.Actor) != level.None && c.LevelOf(c.Actor) < level.Ledger {
		return c.Readable(c.LevelOf(c.Actor))
	}
	return nil
}

// whyClosed answers a device that isn't a member, for an invitation that isn't open.
func (c *change) whyClosed(id string) error {
	switch state, device, err := c.fate(id); {
	case err != nil:
		return err
	case state == stateUsed && device == c.Actor.String():
		_, _, removed := c.Authority(c.Actor)
		return removed
	case state == stateUsed:
		return failure.New(failure.InviteUsed, "another device has used the invitation: ask for a new one")
	case state == stateExpired:
		return errExpired
	case state == stateCancelled:
		return failure.New(failure.InviteInvalid, "the invitation was cancelled: ask for a new one")
	default:
		return failure.New(failure.InviteInvalid, "the strand has no such invitation: ask for a new one")
	}
}

func (c *change) expired(v Invitation) bool {
	return v.lapsed() || v.left(c.Now, c.Latest) <= 0 || c.endedBySteadyClock(v) || c.endedByUptime(v)
}

// RecoveryKeys returns the recovery keys that would work.
func (r *Roster) RecoveryKeys() []Invitation {
	return slices.DeleteFunc(slices.Clone(r.Invitations), func(v Invitation) bool { return v.Kind != Recovery || r.mayIssue(v) != nil })
}

func (r *Roster) open(id string) (Invitation, bool) {
	if i := slices.IndexFunc(r.Invitations, func(v Invitation) bool { return v.ID == id }); i >= 0 {
		return r.Invitations[i], true
	}
	return Invitation{}, false
}

// fate returns an invitation's state, which is "" if there never was one, and the device that used it.
func (c *change) fate(id string) (state, device string, err error) {
	rows, err := c.db.Query(`SELECT state, device FROM strand_invitations WHERE id = ?`, id)
	if err != nil || len(rows) == 0 {
		return "", "", err
	}
	w := &row{values: rows[0]}
	return next[string](w), next[string](w), nil
}

func (c *change) close(id, state string) error {
	if err := c.write(`DELETE FROM strand_private_invitations WHERE id = ?`, id); err != nil {
		return err
	}
	if c.listsRoles {
		if err := c.write(`DELETE FROM strand_private_roles WHERE id = ?`, id); err != nil {
			return err
		}
	}
	return c.write(`UPDATE strand_invitations SET state = ?2 WHERE id = ?1`, id, state)
}

func (c *change) closeWhere(state string, match func(Invitation) bool) error {
	for _, v := range c.Invitations {
		if match(v) {
			if err := c.close(v.ID, state); err != nil {
				return err
			}
		}
	}
	c.Invitations = slices.DeleteFunc(c.Invitations, match)
	return nil
}
