package cli

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/invite"
)

func TestQRHoldsTheSameInvitation(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	link := invite.Link{Strand: ids.Strand{1}, Name: "club", Key: key, Caps: "write", Expires: time.Unix(2e9, 0)}.String()
	scanned, err := invite.Parse(forQR(link))
	if err != nil || scanned.String() != link {
		t.Errorf("%s was read as %v, with error %v", forQR(link), scanned, err)
	}
}
