package rendezvous

import (
	"crypto/ed25519"
	"testing"

	"github.com/strandline/strandline/internal/fairshare"
	"github.com/strandline/strandline/internal/ids"
)

func TestOneSourceCannotKeepAFullBoard(t *testing.T) {
	const hoarder, voter fairshare.Source = 1, 2
	var b Board
	large := make([]byte, MaxSealed)
	hoard := func(round byte) {
		for i := 0; b.File(ids.Device{round, byte(i)}, hoarder, Filing{Tag{round, byte(i), byte(i >> 8), byte(i >> 16)}, large}, epoch); {
			i++
		}
	}
	hoard(1)
	if !b.File(ids.Device{9}, voter, Filing{Tag{9}, large}, epoch) {
		t.Fatal("the voter's record was refused")
	}
	hoard(2)
	if found, _ := b.find([]Tag{{9}}, epoch); len(found) != 1 || b.Bytes() > boardBytes {
		t.Errorf("the board has %d of the voter's records, and %d bytes", len(found), b.Bytes())
	}
}

func TestNoPublisherDecidesWhichRecordIsFollowedFirst(t *testing.T) {
	var answer []Filing
	for i := range byte(2) {
		answer = append(answer, secret.seal(Tag{}, secret.sign(ed25519.NewKeyFromSeed(append(make([]byte, 31), i)), epoch, nil)))
	}
	first := map[ids.Device]bool{}
	for range 64 {
		first[NewSearch(secret).Sift([]Filing{answer[0], answer[1]})[0].Publisher] = true
	}
	if len(first) != len(answer) {
		t.Error("one record always came first")
	}
}
