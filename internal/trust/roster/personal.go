package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// A personal key puts a new device in the place of the one that made it, and does nothing else. It is no [Invitation]: every
// member may have one, so it has no rendezvous record and no row of its own. A device has at most two, one for this
// strand alone and one for all of its strands. journal/personal-keys.md argues that this is safe.

const createPersonalKeys = `CREATE TABLE IF NOT EXISTS strand_private_personal_keys(id TEXT PRIMARY KEY, keys BLOB NOT NULL) STRICT, WITHOUT ROWID`

// maxDevicesEver keeps a member who may invite nobody from filling the roster, by replacing its device again and again.
const maxDevicesEver = 100

var personalKeysTable = table{`SELECT id, keys FROM strand_private_personal_keys`, (*Roster).addPersonalKeys}

func (r *Roster) addPersonalKeys(w *row) {
	r.Devices.update(w.device(), func(d *Device) { d.Keys = next[[]byte](w) })
}

// Never is the expiry that a recovery key shows.
var Never = never

// PersonalKey is a strand's record of one. It is open while it has its check.
type PersonalKey = rosterpb.PersonalKey

// PersonalKeys returns the device's, open or ended.
func (d Device) PersonalKeys() []*PersonalKey {
	var m rosterpb.PersonalKeys
	_ = proto.Unmarshal(d.Keys, &m) // only a leader writes them
	return m.Keys
}

// OpenKeys returns those that would work.
func (d Device) OpenKeys() []*PersonalKey {
	return slices.DeleteFunc(d.PersonalKeys(), func(k *PersonalKey) bool { return k.Check == nil })
}

// FindKey returns the personal key with an id and the device that made it, or nil. It prefers an open one.
func (r *Roster) FindKey(id string) (key *PersonalKey, maker Device) {
	for d := range r.Devices.mentioning(id) {
		for _, k := range d.PersonalKeys() {
			if k.Id == id && key.GetCheck() == nil {
				key, maker = k, d
			}
		}
	}
	return key, maker
}

// Opens reports whether a key's public half may replace a device.
func (d Device) Opens(strand ids.Strand, key ed25519.PublicKey) bool {
	id, check := invite.PersonalID(strand, invite.IDOf(key)), invite.PersonalCheck(strand, d.ID, key) // its maker may have filed them apart
	return slices.ContainsFunc(d.PersonalKeys(), func(k *PersonalKey) bool { return k.Id == id && bytes.Equal(k.Check, check) })
}

// EnrolKey lets a personal key replace the acting device. It ends that device's earlier key of the same scope.
func EnrolKey(strand ids.Strand, actor ids.Device, key ed25519.PublicKey, forAll bool) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_EnrolKey{EnrolKey: &PersonalKey{
		Id: invite.PersonalID(strand, invite.IDOf(key)), Check: invite.PersonalCheck(strand, actor, key), ForAll: forAll,
	}}})
}

func (c *change) enrolKey(m *PersonalKey) error {
	d := c.Devices.Get(c.Actor)
	if _, err := ids.Encoding.DecodeString(m.GetId()); err != nil || len(m.GetId()) != memberIDLength || len(m.GetCheck()) != sha256.Size {
		return errUnknownOp
	} else if d.Host {
		return failure.New(failure.Forbidden, "a host has no recovery key: a lost one is replaced by adding another")
	} else if err := c.keyIsNew(m.Id); err != nil { // a revocation takes either kind of id
		return err
	}
	switch old, maker := c.FindKey(m.Id); {
	case maker.ID == d.ID && bytes.Equal(old.GetCheck(), m.Check):
		return nil // a repeat, after a doubt
	case old != nil && !c.Members.Get(maker.Member).Removed:
		return failure.New(failure.InviteInvalid, "the strand has had that recovery key before: make a new one")
	}
	if err := c.closeWhere(stateCancelled, func(v Invitation) bool { return !m.ForAll && v.Kind == Recovery && v.IssuerDevice == d.ID }); err != nil {
		return err
	}
	others := slices.DeleteFunc(d.PersonalKeys(), func(k *PersonalKey) bool { return k.ForAll == m.ForAll })
	return c.setKeys(d.ID, append(others, &PersonalKey{Id: m.Id, Check: m.Check, ForAll: m.ForAll, Made: c.Now.Unix()}))
}

func (c *change) setKeys(id ids.Device, keys []*PersonalKey) error {
	if !c.listsPersonalKeys {
		c.listsPersonalKeys = true
		if err := cmp.Or(c.db.Exec(createPersonalKeys), c.saveSettings(c.db)); err != nil {
			return err
		}
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte{}, &rosterpb.PersonalKeys{Keys: keys}) // ids are ASCII
	c.Devices.update(id, func(d *Device) { d.Keys = encoded })
	return c.write(`REPLACE INTO strand_private_personal_keys VALUES (?, ?)`, id.String(), encoded)
}

// endKeys ends the open keys that match. Their ids stay, so that whoever has the paper can be told.
func (c *change) endKeys(match func(Device, *PersonalKey) bool) error {
	for d := range c.Devices.All() {
		if len(d.Keys) == 0 {
			continue
		}
		keys, changed := d.PersonalKeys(), false
		for _, k := range keys {
			if k.Check != nil && match(d, k) {
				k.Check, changed = nil, true
			}
		}
		if changed {
			if err := c.setKeys(d.ID, keys); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *change) endKeysOf(t Target) error {
	return c.endKeys(func(d Device, _ *PersonalKey) bool { return t.has(d) })
}

func (c *change) revokeKey(key *PersonalKey, maker Device) error {
	if maker.Member != c.member {
		if err := need(c.holds, caps.Admin, "revoking another member's recovery key"); err != nil {
			return err
		}
	}
	if next, used := ids.DeviceFrom(key.UsedBy); used {
		return c.errReplaced(maker.ID, next)
	}
	return c.endKeys(func(_ Device, k *PersonalKey) bool { return k.Id == key.Id })
}

// successor returns the device that a key has put in the place of one that is gone or going. A use ends all of a device's keys,
// so one that has an open key has been back since.
func (r *Roster) successor(d Device) (next ids.Device, replaced bool) {
	if (d.Removed || r.IsLeaving(d)) && len(d.OpenKeys()) == 0 {
		for _, k := range d.PersonalKeys() {
			if next, used := ids.DeviceFrom(k.UsedBy); used && next != d.ID {
				return next, true
			}
		}
	}
	return next, false
}

// errReplaced keeps anyone from taking a thief who was quicker to have been shut out.
func (r *Roster) errReplaced(lost, next ids.Device) error {
	return failure.New(failure.InviteUsed, "a recovery key has put the device %s in the place of %s. Unless that is its member's own, remove it, and revoke its keys", next, r.Describe(lost))
}

// ErrKeyEnded is for a personal key that a strand has had.
var ErrKeyEnded error = failure.New(failure.InviteInvalid, "the recovery key has ended in this strand. It was used or revoked, its member was removed, "+
	"or the strand was recovered from a backup: ask an admin to invite this device")

// ErrKeyUsed is for one that has admitted another device.
var ErrKeyUsed error = failure.New(failure.InviteUsed, "another device has used the recovery key in this strand. Unless that was yours, tell an admin at once")

// replaceLost admits the actor by a personal key, which has signed for that, and removes the device that made the key.
func (c *change) replaceLost(m *rosterpb.Redeem, key *PersonalKey, lost Device) (result string, err error) {
	member := c.Members.Get(lost.Member)
	if err := c.mayReplace(m, key, lost); err != nil {
		return "", err
	}
	successor := Device{ID: c.Actor, Member: member.ID, Storage: lost.Storage, AddedBy: member.ID, Consent: m.Consent}
	if err := cmp.Or(c.spend(key, lost), c.handOn(lost.ID), c.supplant(lost, successor), c.dropAlias(), c.admitDevice(successor)); err != nil {
		return "", err
	}
	return redemption(member.ID, "", member.Caps.Confined()), c.setNoCopy(c.JoinsWithoutCopy || member.Caps.Confined())
}

// spend ends all of a device's keys, or two would turn one device into two.
func (c *change) spend(key *PersonalKey, lost Device) error {
	keys := lost.PersonalKeys()
	for _, k := range keys {
		if k.Check = nil; k.Id == key.Id {
			k.UsedBy = c.Actor[:]
		}
	}
	return c.setKeys(lost.ID, keys)
}

// removeLost is replaceLost for a device that an admin has let in meanwhile, for the same member. It leaves a voter, and the key unused.
func (c *change) removeLost(m *rosterpb.Redeem) error {
	key, lost := c.FindKey(invite.PersonalID(c.Strand, invite.IDOf(m.Key)))
	self := c.Devices.Get(c.Actor)
	if !lost.Opens(c.Strand, m.Key) || lost.Member != self.Member || lost.ID == self.ID || lost.Storage || c.Seated(lost.ID) {
		return nil
	}
	return cmp.Or(c.spend(key, lost), c.handOn(lost.ID), c.supplant(lost, self))
}

func (c *change) mayReplace(m *rosterpb.Redeem, key *PersonalKey, lost Device) error {
	ever := 0
	for d := range c.Devices.All() {
		if d.Member == lost.Member {
			ever++
		}
	}
	switch user, used := ids.DeviceFrom(key.UsedBy); {
	case used && user == c.Actor:
		_, _, removed := c.Authority(c.Actor)
		return removed
	case used:
		return ErrKeyUsed
	case !lost.Opens(c.Strand, m.Key) || c.Members.Get(lost.Member).Removed:
		return ErrKeyEnded
	case ever >= maxDevicesEver || c.Devices.Len() >= maxDevices:
		return failure.New(failure.TooLarge, "the member has had %d devices, or the strand %d: ask an admin to invite this one", maxDevicesEver, maxDevices)
	case lost.Storage && len(c.Active(func(d Device) bool { return d.Storage && d.Seat != 0 && d.ID != lost.ID })) == 0:
		return failure.New(failure.Invalid, "the device that the key would replace is the strand's only storage, so an admin must first add another. The key has not been used")
	}
	if _, returning := c.Devices.Find(c.Actor); returning { // a pool may once have dismissed it
		return cmp.Or(c.checkJoinersLevel(), c.release(Target{Member: c.Devices.Get(c.Actor).Member, Device: c.Actor}))
	}
	return c.checkJoinersLevel()
}

// handOn passes the duty to stand in for missing hosts to the actor, if a lost device has it.
func (c *change) handOn(lost ids.Device) error {
	if lost != c.defaultStorage {
		return nil
	}
	c.defaultStorage = c.Actor
	return c.saveSettings(c.db)
}

// supplant removes a lost device, before its successor is admitted under a discovery key that it never sees.
// A voter can't go in one commit, so it leaves as by a choice of history: the strand takes no write until it has gone.
func (c *change) supplant(lost, successor Device) error {
	t := Target{lost.Member, lost.ID}
	if lost.Removed {
		return nil
	}
	c.narrowed = true
	if err := c.release(t); err != nil {
		return err
	} else if !lost.Storage && !c.Seated(lost.ID) {
		return c.expel(t)
	}
	c.Devices.update(successor.ID, func(d *Device) { d.Storage, d.Removed = successor.Storage, false }) // so that nobody stands in for the voter
	return cmp.Or(c.takeStorage(t.has), c.cancelInvitations(t), c.setLeaving(append(slices.Clone(c.Leaving()), t.id())))
}

// KeepingKeys has a [Remove] of a device leave its personal keys open. Pass the result to [LeftBy].
// Any other removal ends them, as one by a program that can't offer to revoke them must.
func KeepingKeys(op []byte) []byte {
	return slices.Concat(op, encode(&rosterpb.Op{KeepsKeys: true})) // encoded messages merge
}

// KeyLeft is a personal key that has outlasted the device which made it.
type KeyLeft struct {
	ID     string    `json:"id"`
	Device string    `json:"device"`
	Made   time.Time `json:"made"`
}

// Left is what a removed device has left behind it.
type Left struct {
	// RecoveryKeys can still bring its member back.
	RecoveryKeys []KeyLeft `json:"recovery_keys,omitempty"`
	// ReplacedBy is the device that one of its keys had already put in its place, and that stays.
	ReplacedBy string `json:"replaced_by,omitempty"`
}

// LeftBy decodes the result of a [Remove].
func LeftBy(result []byte) (left Left) {
	_ = json.Unmarshal(result, &left) // most removals have no result
	return left
}

func (r *Roster) encodeLeft(d Device) (result []byte, err error) {
	var left Left
	if next, replaced := r.successor(d); replaced {
		left.ReplacedBy = next.String()
	}
	for _, k := range d.OpenKeys() {
		left.RecoveryKeys = append(left.RecoveryKeys, KeyLeft{k.Id, d.ID.String(), time.Unix(k.Made, 0).UTC()})
	}
	if left.RecoveryKeys == nil && left.ReplacedBy == "" {
		return nil, nil
	}
	return json.Marshal(left)
}
