package roster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// Offer is an invitation that is being asked for.
type Offer struct {
	Key  ed25519.PublicKey
	Kind Kind
	// With no Caps and no Role, a member gets [DefaultRole]. For a device or with a Role, Caps may hold only storage.
	Caps     caps.Set
	Role     string
	Lifetime time.Duration
	// Name fixes a new member's name. For names the member who gains a device, if that is not the issuer.
	Name, For string
}

// Invite records an invitation. Pass its result to [Issued].
func Invite(o Offer) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Invite{Invite: &rosterpb.Invite{
		Key: o.Key, Kind: string(o.Kind), Can: text(o.Caps.String()), Role: text(o.Role),
		LifetimeMs: o.Lifetime.Milliseconds(), Name: text(o.Name), Member: text(o.For),
	}}})
}

// Issued decodes the result of an [Invite]. It lacks the Secret and IssuerDevice, which the issuer knows.
func Issued(result []byte) (Invitation, error) {
	var m rosterpb.Issued
	if err := proto.Unmarshal(result, &m); err != nil {
		return Invitation{}, fmt.Errorf("decode invitation: %w", err)
	}
	c, err := caps.Parse(m.Can)
	return Invitation{
		ID: m.Id, Kind: Kind(m.Kind), Caps: c, Role: m.Role, Name: m.Name, Member: m.Member, Issuer: m.Issuer,
		Expires: time.Unix(m.Expires, 0).UTC(),
	}, err
}

// Revoke cancels an unused invitation.
func Revoke(id string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Revoke{Revoke: text(id)}})
}

// Redeem joins the device that holds key. The Op is useless to any other device,
// and repeating it succeeds with the same member. Pass that to [Redeemed].
func Redeem(l invite.Link, key ed25519.PrivateKey, memberName string) []byte {
	device := ids.DeviceOf(key)
	m := &rosterpb.Redeem{
		Strand: l.Strand[:], Key: l.PublicKey(), Device: device[:], Name: text(memberName), Consent: SignConsent(key, l.Strand),
		WantsName: true,
	}
	m.Signature = ed25519.Sign(l.Key, redeemMessage(m))
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Redeem{Redeem: m}})
}

// Redeemed decodes the result of a [Redeem]. For a device that has lost the strand, it also says what that called it.
func Redeemed(result []byte) (member, formerName string, err error) {
	if len(result) < memberIDLength {
		return "", "", fmt.Errorf("decode redemption: %d bytes are no member id", len(result))
	}
	if !utf8.Valid(result[:memberIDLength]) || !utf8.Valid(result[memberIDLength:]) {
		return "", "", errors.New("decode redemption: it is not text")
	}
	return string(result[:memberIDLength]), strings.TrimSuffix(string(result[memberIDLength:]), confinedSuffix), nil
}

// IsRedeem reports whether op is a [Redeem] that is signed by the key that it names.
// Anyone can make a key: only [Roster.Apply] knows whether the strand issued it.
func IsRedeem(op []byte) bool {
	m, err := decode(op)
	return err == nil && signed(m.GetRedeem())
}

// IsInvite reports whether an Op makes an invitation.
func IsInvite(op []byte) bool {
	m, err := decode(op)
	return err == nil && m.GetInvite() != nil
}

func signed(m *rosterpb.Redeem) bool {
	return len(m.GetKey()) == ed25519.PublicKeySize && len(m.Strand) == len(ids.Strand{}) && len(m.Device) == len(ids.Device{}) &&
		ed25519.Verify(m.Key, redeemMessage(m), m.Signature)
}

func redeemMessage(m *rosterpb.Redeem) []byte {
	return slices.Concat([]byte("strandline redeem\x00"), m.Strand, m.Device, []byte(m.Name))
}

// Grant replaces the capabilities of who's member, unless c is only storage.
// It gives storage to who's device if c holds that, and otherwise takes it from a device that who names.
func Grant(who string, c caps.Set) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Grant{Grant: &rosterpb.Grant{Who: text(who), Can: text(c.String())}}})
}

// Self stands for the acting member in [Unseat] and [Remove].
const Self = ""

// Unseat takes storage from who, as the first step of a removal. It is refused whenever the removal would be.
func Unseat(who string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Unseat{Unseat: text(who)}})
}

// Retire is [Unseat] for a host that leaves by itself. It takes the log index of the verdict on the last attempt,
// so the first attempt always fails. It fails with failure.Overloaded if storage has been granted since or, unless insist
// is set, if too few of the other voters have stored that verdict.
func Retire(index uint64, insist bool) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Retire{Retire: &rosterpb.Retire{Index: index, Insist: insist}}})
}

// Remove removes a member or a device. While one of the devices has storage or is still seated, it fails with
// failure.Overloaded: send [Unseat], and repeat Remove until it commits.
func Remove(who string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Remove{Remove: text(who)}})
}

// AddRelay adds a relay, or replaces the address of the one with the same key.
func AddRelay(address string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_AddRelay{AddRelay: text(address)}})
}

// RemoveRelay removes a relay, given its address with or without the pass, or only its HOST:PORT.
func RemoveRelay(address string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_RemoveRelay{RemoveRelay: text(address)}})
}

// ReplaceRelay lists a relay's successor, or its new pass, in its place. A storage device may send it.
func ReplaceRelay(listed, replacement string) []byte {
	m := &rosterpb.ReplaceRelay{Listed: text(listed), Replacement: text(replacement)}
	return encode(&rosterpb.Op{Change: &rosterpb.Op_ReplaceRelay{ReplaceRelay: m}})
}

// AddSuccessor lists a relay's successor beside it, for as long as some members still need the old one.
// A storage device may send it.
func AddSuccessor(listed, successor string) []byte {
	m := &rosterpb.ReplaceRelay{Beside: text(listed), Replacement: text(successor)}
	return encode(&rosterpb.Op{Change: &rosterpb.Op_ReplaceRelay{ReplaceRelay: m}})
}

// IfRelaysAre has a change of relays fail with a conflict if it would give up an address, and the list is no longer this one.
// Two changes that are each harmless may together leave no address that works.
func IfRelaysAre(listed []string, op []byte) []byte {
	return slices.Concat(op, encode(&rosterpb.Op{RelaysChecked: relaysDigest(listed)})) // encoded messages merge
}

// TakeSeat announces the acting storage device's Raft id, and its [Device.Endorsement] if it has one.
func TakeSeat(seat uint64, endorsement []byte) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_TakeSeat{TakeSeat: seat}, Endorsement: endorsement})
}

// NameDevice names a device, or the acting one if who is [Self]. An empty name clears it.
func NameDevice(who, name string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_NameDevice{NameDevice: &rosterpb.NameDevice{Who: text(who), Name: text(name)}}})
}

// HandToHosts takes storage from the device that has it only by default, if [Roster.HostsToTakeOver] returns any.
func HandToHosts() []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_HandToHosts{HandToHosts: true}})
}

func encode(op *rosterpb.Op) []byte {
	op.Version = version
	b, _ := proto.Marshal(op) // fails only on invalid UTF-8, which text has replaced
	return b
}

func text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }
