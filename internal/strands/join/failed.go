package join

import (
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/invite"
)

// Verdicts are the failures of a join that hold for every earlier try with its link too.
var Verdicts = []failure.Code{failure.InviteUsed, failure.InviteExpired, failure.InviteInvalid, failure.Invalid, failure.Removed, failure.TooLarge}

// Fail words the failure of a try with a link, and sees to it that the device never uses the link after a final error.
// earlier is the membership of an unfinished join that the try replaced, if any. putBack is given the one to go on with, or nil to give up.
func Fail(err error, l invite.Link, earlier *wire.Membership, putBack func(*wire.Membership) error) error {
	if errors.Is(err, failure.UnknownOutcome) {
		return err
	}
	if pending, unparsed := invite.Parse(earlier.GetLink()); unparsed == nil && pending.ID() == l.ID() {
		if !slices.Contains(Verdicts, failure.From(err).Code) {
			return failure.Unfinished(err, "an earlier try may have used the link, and this one has failed: %v. Repeat it with the same link", err)
		}
		earlier = nil
	}
	if kept := putBack(earlier); kept != nil {
		return failure.Unfinished(err, "the join has failed (%v), but will be tried again, since that can't be recorded: %v", err, kept)
	}
	return err
}

// PutBack gives a membership the link, the name and the wish for a copy of an earlier try.
func PutBack(m, earlier *wire.Membership) {
	m.Link, m.MemberName, m.Replacing = earlier.GetLink(), earlier.GetMemberName(), earlier.GetReplacing()
	if m.GetJoinedAt() == 0 {
		m.NoCopy = earlier.GetNoCopy()
	}
}
