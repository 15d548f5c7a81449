// Package roster keeps a strand's members, devices, capabilities, invitations and relays.
//
// They live in system tables of the strand's own database, so they change atomically with its position.
// A change is an Op: untrusted bytes that the leader checks and applies at their place in the order, with [Roster.Apply].
// Everyone else reads the result with [Load], or what has changed with [Roster.Refresh].
package roster

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/uptime"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/pool"
)

// Roster is the system tables at one position. It never changes once loaded.
type Roster struct {
	Name        string
	DefaultCaps caps.Set
	Relays      []string
	// Level is the strand's. ReadLevel, which is no higher, is the lowest that can read its pages: see [Roster.Readable].
	Level, ReadLevel level.Level
	// Confines says that a select capability has been granted, so that some member may be confined. It stays set.
	Confines bool
	// Members and Devices include those that were removed.
	Members Members
	Devices Devices
	// Invitations are neither used nor cancelled. Some may have expired.
	Invitations []Invitation
	// DiscoveryKeys are what storage members publish under, newest first. A removal or a recovery adds one.
	// An older key stays for as long as a device that joined under it does, so no sleep is too long.
	DiscoveryKeys [][32]byte
	Restores      Restores
	Migrations    Migrations
	Changelog     Changelog
	Forgettings   Forgettings
	// ForgetsKeys says that an admin has given the standing order to forget idempotency keys once they are spent.
	ForgetsKeys bool
	// Deleted says that an admin has ended the strand. No later change is taken.
	Deleted bool
	// Closure is nil until a recovery has reached this history, or one that it descends from.
	Closure *wire.Closure
	// Pool is nil unless the strand is a pool, and Pooled until it has been handed to one.
	Pool   *pool.Table
	Pooled *Pooled

	eras         []int64 // of DiscoveryKeys
	namesDevices bool
	// hasAliases says that their table exists.
	hasAliases bool
	// defaultStorage created or recovered the strand, and so stores it whenever there are too few hosts.
	// It is zero once an admin has granted that device storage, or taken it away.
	defaultStorage ids.Device
	// hasStoodIn says that defaultStorage has been given storage again since the hosts first took over.
	hasStoodIn bool
	// storageGrantedAt is a log index from just before the last grant of storage, to any device.
	storageGrantedAt uint64
	// listsNoCopy says that the table of the devices that keep no copy exists.
	listsNoCopy bool
	// keyLifetime is 0 until an admin has chosen one.
	keyLifetime time.Duration
	// otherRoles are all but the default one, and listsRoles says that the table of who has which exists.
	otherRoles map[string]caps.Set
	listsRoles bool
	// listsPush says that the table of push addresses exists.
	listsPush bool
	// listsPersonalKeys says that their table exists.
	listsPersonalKeys bool
	// promoted holds a log index from just before a grant last made a member an admin. Earlier releases recorded none.
	promoted map[string]uint64
	// joinedAt holds the positions at which members joined whose devices no longer say. Only the changelog needs it.
	joinedAt map[string]uint64
}

// Member is a person or a host. Its id is never reused.
type Member struct {
	ID, Name string
	// Caps never holds storage, which belongs to devices.
	Caps caps.Set
	// Role, unless empty, is the role that Caps follows.
	Role    string `json:",omitempty"`
	Removed bool
}

// Device is a member's key.
type Device struct {
	ID     ids.Device
	Member string
	// Name helps people to tell a member's devices apart. It may be empty.
	Name    string
	Storage bool
	// Seat is a storage device's Raft id, or 0 until it has taken one.
	Seat    uint64
	Removed bool
	Host    bool
	// NoCopy says that the device keeps no copy of the strand, by its own last word.
	NoCopy bool
	// Drops counts the times that it has said so.
	Drops int64 `json:",omitempty"`
	// AddedBy is the member who invited it.
	AddedBy string
	Joined  time.Time
	// Alias, unless empty, is what the device calls the strand.
	Alias string
	// Consent is the device's own proof that it joined. See [CheckConsent].
	Consent []byte
	// Endorsement is its signature on the last recovery before it took its seat, by which it can believe that again.
	Endorsement []byte
	// Keys is its [Device.PersonalKeys], encoded.
	Keys []byte `json:",omitempty"`
	// Since is the position at which it joined or, if Removed, at which it was removed.
	Since uint64
	// LogFrom is the log index when it joined. Entries up to there may hold rows that were deleted before it came.
	LogFrom uint64

	era int64 // of the discovery key when it joined
}

// Kind says what an invitation admits.
type Kind string

// The kinds of invitation.
const (
	NewMember Kind = "member"
	NewDevice Kind = "device"
	NewHost   Kind = "host"
	// PoolHost admits a host that the strand's pool is then in charge of.
	PoolHost Kind = "pool"
	// Recovery is a recovery key. It admits a device in place of the admin's device that made it, and doesn't expire.
	Recovery Kind = "recovery"
)

func (k Kind) admitsHost() bool { return k == NewHost || k == PoolHost }

// Invitation is the strand's record of a link.
type Invitation struct {
	ID   string
	Kind Kind
	Caps caps.Set
	Role string `json:",omitempty"`
	// Name is the new member's name, if it is fixed. Member is who gains a device, if one does.
	Name, Member string
	Issuer       string
	IssuerDevice ids.Device
	Expires      time.Time
	// Secret is for rendezvous with the link's holder.
	Secret [32]byte

	position uint64    // at which it was issued
	issuedAt int64     // in Unix seconds of the strand's time
	byClocks time.Time // Expires, as the voters' clocks had it, or Unix time 0 once that has been seen to pass
	byWall   time.Time // Expires, by the wall clocks as they stood, whatever they had shown before
	byMost   time.Time // Expires, by a median in which the relays can outvote a fast voter
	// byUptime is Expires by the uptime of the leader that issued it, or zero.
	byUptime uptime.Reading
	// timedBy is the id of the only voter when it was issued: zeros if there were several, and empty if nothing says.
	timedBy string
}

// Authority returns the member that d acts for and what d may do, storage included.
func (r *Roster) Authority(d ids.Device) (member string, c caps.Set, err error) {
	device, ok := r.Devices.Find(d)
	switch {
	case !ok:
		return "", caps.Set{}, failure.New(failure.Forbidden, "this device is not a member of the strand")
	case device.Removed:
		return "", caps.Set{}, failure.New(failure.Removed, "this device was removed from the strand")
	}
	c = r.Members.Get(device.Member).Caps
	if device.Storage {
		c = c.With(caps.Storage)
	}
	return device.Member, c, nil
}

// DevicesOf returns a member's devices that have not been removed, in a fixed order.
func (r *Roster) DevicesOf(member string) []Device {
	return r.Active(func(d Device) bool { return d.Member == member })
}

// Active returns the devices that have not been removed and that match, in a fixed order.
func (r *Roster) Active(match func(Device) bool) []Device {
	var devices []Device
	for d := range r.Devices.All() {
		if !d.Removed && match(d) {
			devices = append(devices, d)
		}
	}
	return devices
}

// LastRemoval returns the position at which a device was last removed, of those that have not come back, or 0.
func (r *Roster) LastRemoval() (position uint64) {
	for d := range r.Devices.All() {
		if d.Removed {
			position = max(position, d.Since)
		}
	}
	return position
}

// MadeAfter reports whether the invitation is of a later position.
func (v Invitation) MadeAfter(position uint64) bool { return v.position > position }

// DiscoveryKeysOf returns the keys that d should look under: the newest that it knows,
// and the one it joined under, which is published however many removals it has slept through.
func (r *Roster) DiscoveryKeysOf(d ids.Device) [][32]byte {
	keys := r.DiscoveryKeys[:1:1]
	if i := slices.Index(r.eras, r.Devices.Get(d).era); i > 0 {
		keys = append(keys, r.DiscoveryKeys[i])
	}
	return keys
}

// Target is a member, or one of its devices.
type Target struct {
	Member string
	// Device is zero if the whole member is meant.
	Device ids.Device
}

// String is an id that [Roster.Find] takes.
func (t Target) String() string {
	if t.Device.IsZero() {
		return t.Member
	}
	return t.Device.String()
}

const minPrefix = 4

// Find resolves a member's name, a device's as MEMBER/DEVICE, the id of a member or device, or a prefix of one.
// Only a whole id finds one that was removed. Whole ids come first, so a member can't take a name that hides one.
func (r *Roster) Find(who string) (Target, error) {
	who = strings.TrimSpace(who)
	if _, ok := r.Members.Find(who); ok {
		return Target{Member: who}, nil
	}
	if id, err := ids.ParseDevice(who); err == nil && r.Devices.Get(id).Member != "" {
		return Target{r.Devices.Get(id).Member, id}, nil
	}
	abbreviates := func(id string) bool { return len(who) >= minPrefix && strings.HasPrefix(id, who) }
	var found []Target
	named, alike := false, looksLike(who)
	for m := range r.Members.All() {
		named = named || !m.Removed && sameName(m.Name, who)
	}
	for m := range r.Members.All() { // an older strand may have names that look alike, and then either may be meant
		if !m.Removed && (named && alike(m.Name) || abbreviates(m.ID)) {
			found = append(found, Target{Member: m.ID})
		}
	}
	for _, d := range r.Active(func(d Device) bool { return abbreviates(d.ID.String()) || r.isCalled(d, who) }) {
		found = append(found, Target{d.Member, d.ID})
	}
	switch len(found) {
	case 0:
		return Target{}, failure.New(failure.NotFound, "the strand has no member or device %.64q", who)
	case 1:
		return found[0], nil
	default:
		return Target{}, failure.New(failure.Invalid, "%q could mean %d members or devices: give a whole id", who, len(found))
	}
}

// SignConsent returns a device's own proof that it joined a strand.
// It keeps anyone from listing a device that never agreed to be listed.
func SignConsent(key ed25519.PrivateKey, strand ids.Strand) []byte {
	return ed25519.Sign(key, consentMessage(strand))
}

// CheckConsent verifies the result of [SignConsent].
func CheckConsent(d ids.Device, strand ids.Strand, consent []byte) bool {
	return d.Verify(consentMessage(strand), consent)
}

func consentMessage(strand ids.Strand) []byte {
	return append([]byte("strandline consent\x00"), strand[:]...)
}
