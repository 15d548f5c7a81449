package rendezvous

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestARegisterChangesOnlyFromTheNumberThatItHolds(t *testing.T) {
	var board, restarted Board
	var requests [][]byte
	swap := func(b *Board, by ids.Device, old, next, want uint64) {
		t.Helper()
		held, err := Swap(t.Context(), func(_ context.Context, request []byte) ([]byte, error) {
			requests = append(requests, request)
			b.Serve(nil, by, 0, request, time.Now()) // the first reply is lost
			reply := b.Serve(nil, by, 0, request, time.Now())
			if !IsPut(request) || !IsReceipt(request, reply) {
				t.Error("a relay would answer that before it had synced")
			}
			return reply, nil
		}, Secret{31: 1}, ids.Device{9}, old, next)
		if held != want || err != nil {
			t.Fatalf("a swap of %d for %d left %d, %v", old, next, held, err)
		}
	}
	owner, stranger := ids.Device{1}, ids.Device{2}
	swap(&board, owner, 5, 6, 0)
	swap(&board, owner, 0, 1, 1)
	swap(&board, stranger, 1, 7, 0)
	swap(&board, owner, 1, 2, 2)
	swap(&board, owner, 1, 3, 2)
	board.Serve(nil, owner, 0, requests[1], time.Now()) // it comes late
	restarted.Restore(board.Changes(), time.Now())
	swap(&restarted, owner, 1, 3, 2)
}

func TestOnlyASavedSwapCounts(t *testing.T) {
	var board Board
	for want, answer := range map[error]func([]byte) []byte{
		ErrNoRegisters: func([]byte) []byte { return board.Serve(nil, ids.Device{1}, 0, []byte{0xff}, time.Now()) },
		errMalformed:   func([]byte) []byte { return nil },
		ErrNoRoom: func(request []byte) []byte {
			reply := board.Serve(nil, ids.Device{1}, 0, request, time.Now())
			Retract(reply)
			return reply
		},
	} {
		ask := func(_ context.Context, request []byte) ([]byte, error) { return answer(request), nil }
		if _, err := Swap(t.Context(), ask, Secret{}, ids.Device{9}, 0, 1); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestADamagedLogTakesNoRegisterBack(t *testing.T) {
	owner, now := ids.Device{1}, time.Unix(1e9, 0)
	register, mark := Lasting(Secret{31: 1}).tag(owner, now), Lasting(Secret{31: 2}).tag(owner, now)
	var board Board
	save := func(tag Tag, content string) []byte {
		board.File(owner, 0, Filing{tag, []byte(content)}, now)
		return board.Changes()
	}
	deposit, spending, later := save(register, "deposit!"), save(register, "is spent"), save(mark, "a later mark")
	holds := func(tag Tag, log ...[]byte) string {
		var restarted Board
		restarted.Restore(slices.Concat(log...), now)
		return string(restarted.entryAt(place{owner, tag}).sealed)
	}
	for i := range spending {
		damaged := slices.Clone(spending)
		damaged[i] ^= 1
		if last, amid := holds(register, deposit, damaged), holds(register, deposit, damaged, later); last != "" || amid != "" {
			t.Errorf("with byte %d damaged, the register holds %q, or before another record %q", i, last, amid)
		}
		if holds(mark, deposit, damaged, later) == "" {
			t.Errorf("byte %d has cost a later record", i)
		}
		if holds(register, deposit, spending[:i]) == "" || holds(register, deposit, spending[:i], make([]byte, 100)) == "" {
			t.Errorf("a write that was torn at byte %d has cost the register", i)
		}
	}
}

func TestARecordsContentIsNotReadAsAnotherRecord(t *testing.T) {
	owner, now := ids.Device{1}, time.Unix(1e9, 0)
	mark := Lasting(Secret{31: 1}).tag(owner, now)
	var board Board
	save := func(by ids.Device, content []byte) []byte {
		board.File(by, 0, Filing{mark, content}, now)
		return board.Changes()
	}
	earlier, latest := save(owner, []byte("an earlier mark")), save(owner, []byte("the latest mark"))
	other := save(ids.Device{2}, append(earlier, "and more"...))
	damaged := slices.Clone(other)
	damaged[0] ^= 1
	for name, end := range map[string][]byte{"torn": other[:len(other)-checksumSize-1], "damaged": damaged} {
		var restarted Board
		restarted.Restore(slices.Concat(latest, end), now)
		if held := string(restarted.entryAt(place{owner, mark}).sealed); held != "the latest mark" {
			t.Errorf("once another device's record is %s, the relay holds %q", name, held)
		}
	}
}
