package noisekey

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"testing"

	"github.com/flynn/noise"
)

func TestCurveAgreesWithTheLibrarys(t *testing.T) {
	c := &curve{static: New(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))).static}
	ephemeral, _ := c.GenerateKeypair(rand.Reader)
	theirs, _ := noise.DH25519.GenerateKeypair(rand.Reader)
	for _, ours := range []noise.DHKey{pairOf(c.static), ephemeral} {
		want, _ := noise.DH25519.DH(theirs.Private, ours.Public)
		if got, err := c.DH(ours.Private, theirs.Public); err != nil || !bytes.Equal(got, want) {
			t.Errorf("DH = %x, %v; want %x", got, err, want)
		}
		first, _ := c.DH(ours.Private, make([]byte, 32))
		if second, _ := c.DH(ours.Private, make([]byte, 32)); bytes.Equal(first, second) {
			t.Error("a point of low order gave a secret that its sender could know")
		}
	}
}
