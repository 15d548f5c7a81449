package rendezvous

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/fairshare"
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

func TestOneSourceCannotFillTheRoomForMarksOrTickets(t *testing.T) {
	const hoarder, accomplice, voter fairshare.Source = 1, 2, 3
	for name, size := range map[string]int{"marks": markSealed, "tickets": MaxSealed} {
		t.Run(name, func(t *testing.T) {
			b, sealed, next := new(Board), make([]byte, size), 0
			file := func(from fairshare.Source, n int) bool {
				device, tag := ids.Device{byte(n), byte(n >> 8), byte(n >> 16)}, Tag(append([]byte(lastingPrefix), make([]byte, 10)...))
				copy(tag[len(lastingPrefix):], device[:3])
				return b.File(device, from, Filing{tag, sealed}, epoch)
			}
			for ; file(hoarder, next); next++ {
			}
			if !file(hoarder, 0) {
				t.Error("a record could not be renewed")
			}
			for ; file(accomplice, next); next++ {
				file(hoarder, next)
			}
			if !file(voter, next) {
				t.Fatal("the voter's record was refused")
			}
			restarted := new(Board)
			if restarted.Restore(b.AllLasting(), time.Now()); restarted.Bytes() != b.Bytes() {
				t.Errorf("a restart kept %d of %d bytes", restarted.Bytes(), b.Bytes())
			}
		})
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

// A ticket grows when its strand gains a relay or changes its voters. The old one may still show the way back.
func TestARefusedTicketCostsItsPublisherNoOther(t *testing.T) {
	const carrier fairshare.Source = 1
	b, phone := new(Board), ids.Device{0, 0, 0, 1}
	file := func(publisher ids.Device, n, size int) bool {
		return b.File(publisher, carrier, Filing{Tag(fmt.Appendf(nil, "%s%10d", lastingPrefix, n)), make([]byte, size)}, epoch)
	}
	for n := range lastingPerPublisher {
		file(phone, n, markSealed+1)
	}
	for n := lastingPerPublisher; file(ids.Device{byte(n), byte(n >> 8), byte(n >> 16)}, n, MaxSealed); n++ {
	}
	for n := -1; file(ids.Device{byte(n), 0, 0, 2}, n, markSealed+1); n-- {
	}
	for name, n := range map[string]int{"a larger renewal": 0, "a new ticket": lastingPerPublisher} {
		if before := b.Bytes(); file(phone, n, MaxSealed) || b.Bytes() != before {
			t.Errorf("%s changed the board by %d bytes", name, b.Bytes()-before)
		}
	}
}
