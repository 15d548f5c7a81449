package roster

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

const (
	memberIDLength = 16
	maxName        = 64
)

// memberID derives an id from something that a strand uses only once: its own id, an invitation's key, or its founding host's.
func memberID(origin []byte) string {
	sum := sha256.Sum256(append([]byte("strandline member id\x00"), origin...))
	return ids.Encoding.EncodeToString(sum[:])[:memberIDLength]
}

// tidyName tidies a name, which may be empty. Names are shown to others, so they can't hold terminal escapes.
func tidyName(name string) (string, error) {
	name = strings.Join(strings.Fields(name), " ")
	last := ' '
	hidden := func(r rune) bool {
		joins := unicode.Is(unicode.Join_Control, r) && last != ' ' && unicode.IsPrint(last) // as Persian, Sinhala and emoji need
		last = r
		return !joins && !unicode.IsPrint(r) || r == utf8.RuneError
	}
	if utf8.RuneCountInString(name) > maxName || strings.ContainsFunc(name, hidden) {
		return "", failure.New(failure.Invalid, "a name has at most %d characters, all printable", maxName)
	}
	return name, nil
}

// nameIsFree checks that no member has a name, and that no invitation has promised it.
func (c *change) nameIsFree(name string) error { return c.noNameIs(name, looksLike(name)) }

func (c *change) noNameIs(name string, alike func(other string) bool) error {
	if name == "" {
		return nil
	}
	// Find takes a whole id for its owner, so whoever meant the member of this name would hit another.
	if _, notDevice := ids.ParseDevice(name); notDevice == nil || c.Members.Get(name).ID != "" {
		return failure.New(failure.Invalid, "%q is the id of a member or a device: choose another name", name)
	}
	for _, v := range c.Invitations {
		if v.Name != "" && !c.expired(v) && alike(v.Name) {
			return failure.New(failure.Invalid, "the name %q is taken by the open invitation %s: revoke that, or choose another", name, v.ID)
		}
	}
	for m := range c.Members.All() {
		switch {
		case m.Removed || !alike(m.Name):
		case sameName(m.Name, name):
			return failure.New(failure.Invalid, "the name %q is taken in this strand: choose another", name)
		default:
			return failure.New(failure.Invalid, "the name %q looks too like one that is taken in this strand: choose another", name)
		}
	}
	return nil
}

// hostName names a host's member after its device. No invitation promises the name, or one whose link was lost
// would keep the host out until it expired.
func (c *change) hostName(member string) string {
	name := hostPrefix + c.Actor.Short()
	if c.nameIsFree(name) != nil {
		return name + "-" + member
	}
	return name
}

// readable adds read to any set but a confined one, since its devices hold the whole database anyway.
func readable(c caps.Set) caps.Set {
	if c.Has(caps.Read) || c.Confined() {
		return c
	}
	return c.With(caps.Read)
}

// admitMember takes a zero invitation for the founder.
func (c *change) admitMember(m Member, by Invitation) error {
	name, err := tidyName(m.Name)
	if err != nil {
		return err
	}
	if name = cmp.Or(name, unnamed(m.ID)); !by.Kind.admitsHost() && by.Name == "" {
		if err := checkPersonsName(name); err != nil {
			return err
		}
	}
	alike := looksLike(name)
	if by.Name != "" { // it was promised, perhaps before names that look alike were refused
		alike = func(other string) bool { return strings.EqualFold(other, name) }
	}
	if err := c.noNameIs(name, alike); err != nil {
		return err
	}
	for other := range c.Members.All() {
		if !other.Removed && other.Name == m.ID { // whoever held the link could tell the id in advance
			return failure.New(failure.InviteInvalid, "a member has taken for its name the id that the invitation gives: ask for a new one")
		}
	}
	return c.write(`INSERT INTO strand_members VALUES (?, ?, ?, nullif(?, ''), ?, NULL)`, m.ID, name, m.Caps.String(), by.Issuer, c.Now.Unix())
}

// roomForDevice checks the limits on devices. A recovery key only replaces one, and may be the last way to an admin.
// Removed devices that other members brought in don't count against an admin, or one member could close the strand for ever.
func (c *change) roomForDevice(v Invitation, member string) error {
	isAdmin := func(id string) bool { return c.Members.Get(id).Caps.Has(caps.Admin) && !c.Members.Get(id).Removed }
	count := c.Devices.Len()
	if count >= maxDevices && isAdmin(v.Issuer) {
		for d := range c.Devices.All() {
			if d.Removed && !isAdmin(d.AddedBy) {
				count--
			}
		}
	}
	if v.Kind != Recovery && (count >= maxDevices || len(c.DevicesOf(member)) >= maxDevicesPerMember) {
		return failure.New(failure.TooLarge, "a strand may have %d devices, and a member %d", maxDevices, maxDevicesPerMember)
	}
	return nil
}

// admitDevice adds a device, or brings back one that was removed.
func (c *change) admitDevice(d Device) error {
	if was := c.Devices.Get(d.ID); len(was.Keys) > 0 && was.Member != d.Member { // a key must not follow its device to another member
		if err := c.setKeys(d.ID, nil); err != nil {
			return err
		}
	}
	if err := c.write(`INSERT INTO strand_devices VALUES (?1, ?2, ?3, ?4, nullif(?5, ''), ?6, NULL)
		ON CONFLICT DO UPDATE SET member = ?2, storage = ?3, host = ?4, added_by = ?5, joined_at = ?6, removed_at = NULL`,
		d.ID.String(), d.Member, d.Storage, d.Host, d.AddedBy, c.Now.Unix()); err != nil {
		return err
	}
	return c.write(`REPLACE INTO strand_private_devices VALUES (?, ?, ?, ?, ?, ?)`, d.ID.String(), d.Seat, d.Consent, c.Position, c.eras[0], c.Applied)
}

func (c *change) findActive(who string) (Target, error) {
	t, err := c.Find(who)
	if err == nil && c.gone(t) {
		return t, failure.New(failure.NotFound, "%s was removed from the strand", who)
	}
	return t, err
}

func (r *Roster) gone(t Target) bool {
	return r.Members.Get(t.Member).Removed || r.Devices.Get(t.Device).Removed
}

// has reports whether d is, or belongs to, the target.
func (t Target) has(d Device) bool {
	return d.Member == t.Member && (t.Device.IsZero() || t.Device == d.ID)
}

func (c *change) grant(m *rosterpb.Grant) error {
	if err := need(c.holds, caps.Admin, "granting capabilities"); err != nil {
		return err
	}
	t, err := c.findActive(m.Who)
	if err != nil {
		return err
	}
	can, err := caps.Parse(m.Can)
	if err != nil {
		return err
	}
	if can.IsZero() {
		return failure.New(failure.Invalid, "name the capabilities to grant; the least is read")
	}
	if err := c.grantMember(t.Member, "", can.Without(caps.Storage)); err != nil {
		return err
	}
	switch devices := c.Active(t.has); {
	case can.Has(caps.Storage) && len(devices) != 1:
		return failure.New(failure.Invalid, "storage belongs to one device, and %s has %d: name the device", m.Who, len(devices))
	case can.Has(caps.Storage) && c.IsLeaving(devices[0]):
		return failure.New(failure.Invalid, "%s is being removed from the strand", m.Who)
	case can.Has(caps.Storage):
		return c.grantStorage(devices[0])
	case !t.Device.IsZero():
		return c.dropStorage(t)
	default:
		return nil
	}
}

func (c *change) grantMember(member, role string, can caps.Set) error {
	if can.IsZero() {
		return nil
	}
	if err := c.noteSelect(can); err != nil {
		return err
	}
	if can.Confined() && !c.Members.Get(member).Caps.Confined() {
		if err := c.mayConfine(member, c.Seated); err != nil {
			return err
		}
	}
	m := c.Members.Get(member)
	if wasAdmin := m.Caps.Has(caps.Admin); wasAdmin && !can.Has(caps.Admin) {
		if err := c.keepsAnAdmin(Target{Member: member}); err != nil {
			return err
		}
	} else if !wasAdmin && can.Has(caps.Admin) {
		promoted := map[string]uint64{}
		maps.Copy(promoted, c.promoted)
		promoted[member], c.promoted = c.Applied, promoted
		if err := c.saveSettings(c.db); err != nil {
			return err
		}
	}
	if err := c.noteRole(member, role, readable(can)); err != nil {
		return err
	}
	m.Caps, m.Role = readable(can), role
	c.Members.Put(m) // a change of a role grants again
	return c.write(`UPDATE strand_members SET can = ?2 WHERE id = ?1`, member, readable(can).String())
}

// keepsAnAdmin checks that, without t, some device can still act as an admin.
func (r *Roster) keepsAnAdmin(without Target) error {
	if len(r.Active(func(d Device) bool {
		return !without.has(d) && !r.IsLeaving(d) && r.Members.Get(d.Member).Caps.Has(caps.Admin)
	})) == 0 {
		return errNoAdmin
	}
	return nil
}

var errNoAdmin = failure.New(failure.Forbidden, "that would leave the strand with no admin: grant admin to another member first")

// removable resolves who, and checks that the actor may remove it.
func (c *change) removable(who string) (Target, error) {
	t, err := c.Find(cmp.Or(who, c.member))
	switch {
	case err != nil:
	case slices.Contains(c.Leaving(), t.id()): // an admin has decided that already
	case t.Member != c.member:
		err = need(c.holds, caps.Admin, "removing another member or their device")
	case !t.Device.IsZero() && t.Device != c.Actor:
		err = need(c.holds, caps.Devices, "removing another of your devices")
	}
	return t, cmp.Or(err, c.keepsAnAdmin(t))
}

func (c *change) unseat(who string) error {
	t, err := c.removable(who)
	if err != nil {
		return err
	}
	return c.dropStorage(t)
}

func (c *change) remove(who string, keepsKeys bool) (result []byte, err error) {
	t, err := c.removable(who)
	if err != nil {
		return nil, err
	}
	if keepsKeys && !t.Device.IsZero() {
		result, err = c.encodeLeft(c.Devices.Get(t.Device))
	} else if next, replaced := c.successor(c.Devices.Get(t.Device)); replaced {
		err = c.errReplaced(t.Device, next)
	} else {
		err = c.endKeysOf(t)
	}
	if err := cmp.Or(err, c.release(t)); err != nil || c.gone(t) {
		return result, err
	}
	if err := c.expel(t); err != nil {
		return nil, err
	}
	return result, c.setLeaving(c.Leaving())
}

func (c *change) expel(t Target) error {
	c.keepJoining(t)
	for _, d := range c.Active(t.has) {
		// A voter is demoted first, or its removal could wait on its own vote.
		if d.Storage || c.Seated(d.ID) {
			return failure.New(failure.Overloaded, "device %s is still a voter: try again once the others have taken over", d.ID.Short())
		}
		if err := c.removeDevice(d); err != nil {
			return err
		}
	}
	if t.Device.IsZero() {
		m := c.Members.Get(t.Member)
		m.Removed = true
		c.Members.Put(m)
		if err := c.write(`UPDATE strand_members SET removed_at = ?2 WHERE id = ?1`, t.Member, c.Now.Unix()); err != nil {
			return err
		}
	}
	if err := c.cancelInvitations(t); err != nil {
		return err
	}
	c.rotateDiscoveryKey()
	return c.saveSettings(c.db)
}

// cancelInvitations ends the links and recovery keys that t has made, and those by which a member could come back.
func (c *change) cancelInvitations(t Target) error {
	return c.closeWhere(stateCancelled, func(v Invitation) bool {
		issuer := c.Devices.Get(v.IssuerDevice)
		return issuer.Removed || t.has(issuer) || t.Device.IsZero() && v.Member == t.Member
	})
}

func (c *change) removeDevice(d Device) error {
	if err := c.dropPushAddress(d); err != nil {
		return err
	}
	d.Removed = true
	c.Devices.Put(d)
	if err := c.chooseStorage(d.ID); err != nil {
		return err
	}
	if err := c.write(`UPDATE strand_devices SET removed_at = ?2 WHERE id = ?1`, d.ID.String(), c.Now.Unix()); err != nil {
		return err
	}
	return c.write(`UPDATE strand_private_devices SET since = ?2 WHERE id = ?1`, d.ID.String(), c.Position)
}

// rotateDiscoveryKey adds a key, and drops those under which no remaining device joined.
func (r *Roster) rotateDiscoveryKey() {
	keys, eras := [][32]byte{{}}, []int64{0}
	rand.Read(keys[0][:])
	needed := map[int64]bool{}
	for d := range r.Devices.All() {
		needed[d.era] = needed[d.era] || !d.Removed
	}
	for i, era := range r.eras {
		eras[0] = max(eras[0], era+1)
		if needed[era] {
			keys, eras = append(keys, r.DiscoveryKeys[i]), append(eras, era)
		}
	}
	r.DiscoveryKeys, r.eras = keys, eras
}
