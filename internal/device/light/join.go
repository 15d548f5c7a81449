package light

import (
	"context"
	"errors"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/trust/invite"
)

// Open starts the device that the records hold, and fails with not_found if they hold none.
// It waits for the network only to finish a join that was cut short.
func Open(ctx context.Context, c Config) (*Device, error) {
	id, m, err := loadMembership(c.Records)
	if err != nil {
		return nil, err
	}
	if m == nil {
		return nil, failure.New(failure.NotFound, "this device has joined no strand")
	}
	key, err := loadKey(c.Records)
	if err != nil {
		return nil, err
	}
	d, err := start(c, key, id, m)
	if err != nil || d.strand.Joined() {
		return d, err
	}
	if err := d.redeem(ctx); err != nil {
		_ = d.Close() // it has nothing to save
		return nil, err
	}
	return d, nil
}

// HasJoined reports whether the records hold a device whose join has ended.
func HasJoined(records kv.Store) bool {
	_, m, _ := loadMembership(records) // Open reports that
	return m.GetJoinedAt() != 0
}

// redeem uses the link in the membership. It names no room, so the leader refuses a link for storage and leaves it unused.
func (d *Device) redeem(ctx context.Context) error {
	m := d.strand.Membership()
	l, err := invite.Parse(m.GetLink())
	if err != nil {
		return err
	}
	keepName, noRoom := func(string) error { return nil }, func() uint32 { return 0 }
	return d.contact.NewJoiner(keepName, noRoom).Redeem(ctx, l, m.GetMemberName(), true)
}

// Join starts a device by redeeming an invitation. The records must hold no device that has joined.
// After unknown_outcome or a crash, Open finishes the join, and so does Join with the same link.
func Join(ctx context.Context, c Config, link, memberName string) (*Device, error) {
	l, err := invite.Parse(link)
	if err != nil {
		return nil, err
	}
	m, err := join.Invited(l, l.Name, strings.TrimSpace(memberName))
	if err != nil {
		return nil, err
	}
	m.NoCopy = true
	earlierID, earlier, err := loadMembership(c.Records)
	if err != nil {
		return nil, err
	}
	if earlier.GetJoinedAt() != 0 {
		return nil, failure.New(failure.Invalid, "this device has joined the strand %q, and can't join again; the link has not been used", earlier.GetName())
	}
	if err := replaceMembership(c.Records, l.Strand, m); err != nil {
		return nil, err
	}
	d, err := Open(ctx, c)
	if err != nil {
		return nil, join.Fail(err, l, earlier, func(m *wire.Membership) error { return replaceMembership(c.Records, earlierID, m) })
	}
	return d, nil
}

// Follow takes a link to the device's own strand, or its address, as a hint of where that now is, and as its user's
// consent to any recovery that the link comes from. The link stays unused.
func (d *Device) Follow(ctx context.Context, l invite.Link) error {
	m, err := join.Invited(l, "", "")
	if err != nil {
		return err
	}
	if l.Strand != d.strand.ID {
		return failure.New(failure.Invalid, "the link is to another strand than this device's")
	}
	ctx, done, err := d.strand.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	if err := d.contact.FollowLink(ctx, m, arbiter.Consent{Overrule: l.Overrule, Invitation: l.ID()}); err != nil {
		return err
	}
	if _, err := d.strand.AskReadIndex(ctx); errors.Is(err, failure.Forbidden) { // on a majority's word
		d.strand.NoteRemoval()
		d.outbox.Kick()
		return errLeftOut
	} else if err != nil {
		return err
	}
	return d.contact.Remote.RenewOutline(ctx)
}

var errLeftOut = failure.New(failure.Removed, "this device has followed the strand to a history that lacks its admission, so its queued writes are rejected. "+
	"Once they have been, erase the device, and join with the link, which is still unused")
