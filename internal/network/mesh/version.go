package mesh

import (
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// noteVersion takes a call or an answer of another version.
func (p *peer) noteVersion(now time.Time, packet []byte) {
	p.otherVersion, p.otherVersionAt = session.VersionOf(packet), now
}

// pathToVersion describes a peer that is there, but with which no session can be had.
func pathToVersion(theirs uint8) link.Path {
	age, remedy := "an older", "upgrade it"
	if theirs > session.Version {
		age, remedy = "a newer", "upgrade this device"
	}
	return link.Path{
		Kind: link.NoPath, OtherVersion: theirs,
		Problem: fmt.Sprintf("it runs %s program, which speaks version %d of the protocol where this device speaks %d: %s", age, theirs, session.Version, remedy),
	}
}
