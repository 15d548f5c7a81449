package mesh

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/flynn/noise"

	"github.com/strandline/strandline/internal/mesh/meshpb"
)

func TestCurveAgreesWithTheLibrarys(t *testing.T) {
	c := &curve{static: newKeys(keyOf("a")).static}
	ephemeral, _ := c.GenerateKeypair(rand.Reader)
	theirs, _ := noise.DH25519.GenerateKeypair(rand.Reader)
	for _, ours := range []noise.DHKey{pairOf(c.static), ephemeral} {
		want, _ := noise.DH25519.DH(theirs.Private, ours.Public)
		if got, err := c.DH(ours.Private, theirs.Public); err != nil || !bytes.Equal(got, want) {
			t.Errorf("DH = %x, %v; want %x", got, err, want)
		}
		if _, err := c.DH(ours.Private, make([]byte, 32)); err == nil {
			t.Error("a point of low order was accepted")
		}
	}
}

func BenchmarkHandshake(b *testing.B) {
	caller, callee := newKeys(keyOf("a")), newKeys(keyOf("b"))
	pass := func(from, to *handshake) {
		flight, _ := from.write(&meshpb.Hello{})
		if _, err := to.read(bytes.NewReader(flight)); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		out, _ := caller.handshake(callee.self, true)
		in, _ := callee.handshake(caller.self, false)
		pass(out, in)
		pass(in, out)
	}
}
