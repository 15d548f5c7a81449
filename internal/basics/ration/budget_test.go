package ration

import (
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
)

const mib = 1 << 20

func owner(strand byte, member string) Owner { return Owner{ids.Strand{strand}, member} }

func take(t *testing.T, b *Budget, kind Kind, o Owner, bytes int64) *Claim {
	t.Helper()
	c := b.Claim(kind, o)
	if err := c.Grow(t.Context(), bytes, 0); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestGrowingClaimsAllFinishWithinTheBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := NewBudget(400 * mib)
		var all sync.WaitGroup
		for seed := range uint64(200) {
			all.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				c := b.Claim(Kind(seed%2), owner(byte(seed%5), string(rune('a'+seed%7))))
				defer c.Release()
				for size, goal := int64(mib), mib+random.Int64N(299*mib); size <= goal; size += random.Int64N(30 * mib) {
					if err := c.Grow(t.Context(), size, time.Hour); err != nil || b.Held() > 400*mib {
						t.Errorf("got %v, with %d MiB held", err, b.Held()/mib)
					}
					time.Sleep(time.Millisecond)
				}
			})
		}
		if all.Wait(); b.Held() != 0 || len(b.strands)+len(b.members)+len(b.waiting) > 0 {
			t.Error("something is left over")
		}
	})
}

func TestNoMemberOrStrandTakesAllTheMemory(t *testing.T) {
	b := NewBudget(400 * mib)
	hoard := func(o Owner) {
		for b.Claim(Read, o).Grow(t.Context(), mib, 0) == nil {
			continue
		}
	}
	hoard(owner(1, "eve"))
	take(t, b, Read, owner(1, "ann"), small)
	for member := range 100 {
		hoard(owner(1, string(rune(member))))
	}
	take(t, b, Read, owner(2, "ann"), small)
	if err := b.Claim(Request, Owner{}).Grow(t.Context(), 400*mib, time.Hour); !errors.Is(err, failure.TooLarge) {
		t.Error("what could never fit got", err)
	}
}

func TestAClaimThatHoldsOthersUpIsEvicted(t *testing.T) {
	for pause, want := range map[time.Duration]time.Duration{time.Hour: idleAfter, time.Second: longestFloor + time.Second} {
		bubble.Test(t, func(t *testing.T) {
			b, began := NewBudget(400*mib), time.Now()
			take(t, b, Read, owner(1, "ann"), mib).Idle(mib, func() { t.Error("a small claim was evicted") })
			large := take(t, b, Read, owner(1, "eve"), 200*mib)
			var evictions atomic.Int32
			var using sync.WaitGroup
			using.Go(func() {
				for held := true; held; held = large.Resume() {
					large.Idle(math.MaxInt64, func() { evictions.Add(1) })
					time.Sleep(pause)
				}
			})
			if err := b.Claim(Write, owner(2, "bob")).Grow(t.Context(), 200*mib, time.Minute); err != nil || time.Since(began) != want {
				t.Errorf("got %v after %v, want memory after %v", err, time.Since(began), want)
				large.Release()
			}
			if using.Wait(); evictions.Load() != 1 {
				t.Error("evictions:", evictions.Load())
			}
		})
	}
}

func TestUntakenRepliesHoldUpOnlyTheirStrandsLargeResults(t *testing.T) {
	b := NewBudget(400 * mib)
	answer := func(tab *Tab, strand byte) error {
		ctx, c := tab.Open(t.Context()), b.Claim(Read, owner(strand, "ann"))
		defer c.Release()
		c.MakesReply(ctx)
		err := c.Grow(ctx, 150*mib, 0)
		if err == nil {
			c.HandOver(ctx, 150*mib)
		}
		return err
	}
	var slow, next, other Tab
	if err := errors.Join(answer(&slow, 1), answer(&slow, 1), answer(&other, 2)); err != nil {
		t.Fatal(err)
	}
	take(t, b, Read, owner(1, "ann"), 200*mib).Release()
	if err := answer(&next, 1); !errors.Is(err, ErrBusy) {
		t.Error("one more reply got", err)
	}
	slow.Settle()
	if err := answer(&next, 1); err != nil {
		t.Error(err)
	}
}

func TestALongDownloadLeavesBoundedRoomForModestReplies(t *testing.T) {
	b := NewBudget(512 * mib)
	answer := func(bytes int64) bool {
		ctx, c := new(Tab).Open(t.Context()), b.Claim(Read, owner(1, "ann"))
		defer c.Release()
		if c.MakesReply(ctx); c.Grow(ctx, bytes, 0) != nil {
			return false
		}
		c.HandOver(ctx, bytes)
		return true
	}
	if !answer(144 * mib) {
		t.Fatal("the download was refused")
	}
	answered := 0
	for answered < 100 && answer(4*mib) {
		answered++
	}
	if answered != 16 {
		t.Errorf("%d untaken replies of 4 MiB were made beside it, want 16", answered)
	}
}

func TestLargeWorkOfTwoStrandsRunsTogetherIfBothFit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 1 << 30
		b := NewBudget(limit)
		take(t, b, Write, owner(1, ""), limit/4)
		if err := b.Claim(Read, owner(2, "")).Grow(t.Context(), limit/4, Patience); err != nil {
			t.Error(err)
		}
	})
}

func TestABorrowerGivesWayToTheFloorsHolder(t *testing.T) {
	for name, borrow := range map[string]func(*testing.T, *Claim){
		"running": func(_ *testing.T, c *Claim) {
			for !c.Outstays() {
				time.Sleep(time.Second)
			}
			c.Release()
		},
		"idle": func(_ *testing.T, c *Claim) { c.Idle(math.MaxInt64, func() {}) },
		"waiting": func(t *testing.T, c *Claim) {
			if err := c.Grow(t.Context(), 200*mib, time.Hour); !errors.Is(err, ErrBusy) {
				t.Error("the borrower got", err)
			}
			c.Release()
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				b := NewBudget(400 * mib)
				holder := take(t, b, Read, owner(1, "ann"), 100*mib)
				time.Sleep(lendAfter)
				borrower := take(t, b, Read, owner(2, "bob"), 100*mib)
				var borrowing sync.WaitGroup
				borrowing.Go(func() { borrow(t, borrower) })
				time.Sleep(time.Second)
				if err := holder.Grow(t.Context(), 300*mib, Patience); err != nil || b.Held() != 300*mib {
					t.Errorf("got %v, with %d MiB held", err, b.Held()/mib)
				}
				borrowing.Wait()
			})
		})
	}
}

func TestSlowClaimsThatBorrowAllFinishWithinTheBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := NewBudget(400 * mib)
		var all sync.WaitGroup
		var loans atomic.Int32
		attempt := func(seed uint64) bool {
			random := rand.New(rand.NewPCG(seed, 0))
			c := b.Claim(Kind(seed%2), owner(byte(seed%5), string(rune('a'+seed%7))))
			defer c.Release()
			for size, goal := int64(mib), mib+random.Int64N(299*mib); size <= goal; size += random.Int64N(30 * mib) {
				began := time.Now()
				if err := c.Grow(t.Context(), size, time.Hour); time.Since(began) >= time.Hour || b.Held() > 400*mib {
					t.Errorf("got %v after %v, with %d MiB held", err, time.Since(began), b.Held()/mib)
				} else if err != nil {
					return false
				}
				c.change(func(*Budget) {
					if b.sql.borrower == c {
						loans.Add(1)
					}
				})
				time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
			}
			return true
		}
		for seed := range uint64(40) {
			all.Go(func() {
				for !attempt(seed) {
					continue
				}
			})
		}
		if all.Wait(); b.Held() != 0 || loans.Load() == 0 {
			t.Error("held:", b.Held(), "loans:", loans.Load())
		}
	})
}

func TestOneMembersUntakenReplyHoldsUpNoOtherButTwoDo(t *testing.T) {
	b := NewBudget(1000 * mib)
	for i, member := range []string{"ann", "bob", "cy"} {
		ctx, c := new(Tab).Open(t.Context()), b.Claim(Read, owner(1, member))
		c.MakesReply(ctx)
		if err := c.Grow(ctx, int64(260-i/2*200)*mib, 0); (err == nil) != (i < 2) {
			t.Fatal(member, "got", err)
		}
		c.HandOver(ctx, 260*mib)
		c.Release()
	}
}

const faultIsGone = "the fault is gone: have this test demand that, and take the fault out of the manual"

// This test is expected to fail: it passes only for as long as the fault is there. See journal/memory-budget.md.
func TestAllClaimsTogetherStayWithinTheLimit(t *testing.T) {
	const limit = 1 << 30
	b := NewBudget(limit)
	for _, kind := range []Kind{Read, Request} {
		_ = b.Claim(kind, Owner{}).Grow(t.Context(), limit*2/3, 0) // the second should be refused
	}
	if b.Held() <= limit {
		t.Error(faultIsGone)
	}
}
