package localtxn

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func holderOf(strand, device int) holder {
	return holder{caller: caller{Strand: ids.Strand{byte(strand), byte(strand >> 8)}, Device: ids.Device{byte(device), byte(device >> 8)}}}
}

func TestNeitherAMemberNorADeviceTakesAllTheHolds(t *testing.T) {
	for share, nth := range map[int]func(int) holder{
		maxHoldsPerMember: func(i int) holder { return holderOf(0, i) },
		MaxHoldsPerDevice: func(i int) holder { return holderOf(i, 0) },
	} {
		var h holds
		var leaves []func()
		for i := range maxHolds {
			if leave, ok := h.enter(nth(i), "greedy", func() {}); ok {
				leaves = append(leaves, leave)
			}
		}
		again, replaced := h.enter(nth(0), "greedy", func() {})
		other, admitted := h.enter(holderOf(0, maxHolds), "modest", func() {})
		if len(leaves) != share || !replaced || !admitted {
			t.Fatalf("it took %d, want %d; it could replace one: %t; another had room: %t", len(leaves), share, replaced, admitted)
		}
		for _, leave := range append(leaves, again, other) {
			leave()
		}
		if left := len(h.of) + len(h.members) + len(h.devices); left > 0 {
			t.Errorf("%d entries are left", left)
		}
	}
}

func TestNoCrowdMakesARestLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var h holds
		for i := range 16 {
			h.enter(holderOf(0, i), "ada", func() {})
			h.beginRest(holderOf(0, i), 200*time.Millisecond)
			if _, left := h.restLeft(holderOf(0, i)); left == 0 || left > txn.LongestRest {
				t.Errorf("device %d rests for %v", i, left)
			}
		}
		time.Sleep(time.Minute)
		h.beginRest(holderOf(0, 0), time.Millisecond)
		if _, left := h.restLeft(holderOf(0, 0)); left != restFactor*time.Millisecond {
			t.Errorf("once the crowd has gone, it rests for %v", left)
		}
	})
}
