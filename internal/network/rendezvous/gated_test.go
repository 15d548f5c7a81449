package rendezvous

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/fairshare"
)

func TestAGatedRecordGoesOnlyToThoseWhomItNames(t *testing.T) {
	keyOf := func(n byte) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
	}
	voter, admin, former := keyOf(1), keyOf(2), keyOf(3)
	relay, reader, secret, content := ids.Device{9}, ids.Device{8}, Gated(Secret{31: 1}), bytes.Repeat([]byte{7}, MaxGated)
	readers := append(make([]Secret, MaxReaders-1), SecretOf(admin.Public().(ed25519.PublicKey)))
	board := new(Board)
	var last []byte
	askAs := func(from ids.Device) Ask {
		return func(_ context.Context, request []byte) ([]byte, error) {
			last = request
			reply := board.Serve(nil, from, 0, request, time.Now())
			if max(len(request), len(reply)) > MaxRequest {
				t.Errorf("a request has %d bytes, and its reply %d", len(request), len(reply))
			}
			return reply, nil
		}
	}
	file := func(p *Publisher[ids.Device], as ids.Device) {
		t.Helper()
		if err := p.Flush(relay, time.Now(), func(batch []Filing) error { _, err := Put(t.Context(), askAs(as), batch); return err }); err != nil {
			t.Fatal(err)
		}
	}
	publish := func(key ed25519.PrivateKey, content []byte) *Publisher[ids.Device] {
		p := NewPublisher(key, func(d ids.Device) ids.Device { return d })
		p.Set(secret, []ids.Device{relay}, secret.Gate(readers, content), time.Now())
		file(p, ids.DeviceOf(key))
		return p
	}
	want := func(when string, key ed25519.PrivateKey, content []byte) {
		t.Helper()
		if got, err := Read(t.Context(), askAs(reader), secret, relay, ids.DeviceOf(voter), reader, key); err != nil || !bytes.Equal(got, content) {
			t.Errorf("%s: read %d bytes, %v", when, len(got), err)
		}
	}

	publisher := publish(voter, content)
	if last[0] == opPut || !IsPut(last) {
		t.Error("an earlier relay would take it, or this one from an address that isn't proved")
	}
	want("at first", admin, content)
	if reply := board.Serve(nil, ids.DeviceOf(former), 0, last, time.Now()); len(reply) != 1 {
		t.Error("another device could repeat the admin's request")
	}
	want("with another key", former, nil)
	if reply := board.Serve(nil, reader, 0, last, time.Now()); len(reply) != 1 {
		t.Error("the relay gave it to a key that it doesn't name")
	}

	tag := secret.tag(relay, time.Time{})
	held := tag.boundTo(ids.DeviceOf(voter))
	if found, err := Get(t.Context(), askAs(reader), []Tag{tag, held}); found != nil || err != nil {
		t.Errorf("a search found %d records, %v", len(found), err)
	}
	for n := range byte(2 * MaxPerTag) {
		publish(keyOf(10+n), []byte("crowd"))
		for _, op := range []byte{opPut, opPutGated} {
			board.Serve(nil, ids.Device{n}, 0, Filing{held, []byte{0}}.append([]byte{op}), time.Now())
		}
		board.Serve(nil, ids.Device{n}, 0, binary.BigEndian.AppendUint64(slices.Concat([]byte{opSwap}, held[:], make([]byte, 8)), 1), time.Now())
	}
	want("in a crowd", admin, content)

	publisher.Set(secret, nil, nil, time.Now())
	file(publisher, ids.DeviceOf(voter))
	saved := board.AllLasting()
	board = new(Board)
	board.Restore(saved, time.Now())
	board.Sweep(time.Now().Add(LastingLifetime / 2))
	want("long after its publisher's leaving and the relay's restart", admin, content)
}

func TestAFullRelayKeepsNoGatedRecordThatItHasRefusedToReplace(t *testing.T) {
	board, now, tag := new(Board), time.Now(), Tag([]byte(gatedPrefix+"0123456789"))
	if !board.File(ids.Device{1}, 1, Filing{tag, []byte("old")}, now) {
		t.Fatal("an empty relay has refused")
	}
	board.lasting.gated.used += board.lasting.gated.size
	if board.File(ids.Device{1}, 1, Filing{tag, []byte("longer")}, now) {
		t.Fatal("a full relay has taken more")
	}
	if found, _ := board.find([]Tag{tag}, now); len(found) > 0 {
		t.Errorf("it still has %q", found[0].Sealed)
	}
}

// withThreeHosts returns a board to which each has offered the lists of 25,000 strands, with two admins and two pages of 15 copies.
func withThreeHosts() (board *Board, refused int) {
	key, secret, relay := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Gated(Secret{}), ids.Device{9}
	p := NewPublisher(key, func(d ids.Device) ids.Device { return d })
	p.Set(secret, []ids.Device{relay}, secret.Gate(make([]Secret, 2), make([]byte, 15*(len(ids.Device{})+4))), time.Now())
	_, page := p.take(relay, time.Now())
	board = new(Board)
	for n := range uint32(3 * 25_000 * 2) {
		binary.BigEndian.PutUint32(page[0].Tag[len(gatedPrefix):], n)
		if !board.File(ids.Device{byte(n % 3)}, fairshare.Source(1+n%3), page[0], time.Now()) {
			refused++
		}
	}
	return board, refused
}

func TestOneRelayHasRoomForTheListsOfThreeFullHosts(t *testing.T) {
	if _, refused := withThreeHosts(); refused > 0 {
		t.Errorf("it has refused %d pages", refused)
	}
}

func BenchmarkRewritingTheListsOfThreeFullHosts(b *testing.B) {
	board, _ := withThreeHosts()
	b.Run("locked", func(b *testing.B) {
		for b.Loop() {
			board.takeUnsaved(true)
		}
	})
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			b.SetBytes(int64(len(board.AllLasting())))
		}
	})
}
