package programs

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func listings(random *rand.Rand, n int) []byte {
	whole := []byte{FormatVersion}
	for i := range n {
		whole = fmt.Appendf(whole, "listing %d costs %x;", i, random.Uint64())
	}
	return whole
}

func TestEditsMakeTheNewResultOfTheOld(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		old := listings(random, random.IntN(1<<random.IntN(12)))
		if random.IntN(5) == 0 {
			old = append(old, make([]byte, random.IntN(20000))...) // equal pieces
		}
		now := slices.Clone(old)
		for range random.IntN(6) {
			at := 1 + random.IntN(len(now))
			now = slices.Replace(now, at, min(at+random.IntN(200), len(now)), listings(random, random.IntN(4))...)
		}
		for _, edits := range [][]byte{Cut(now).Edits(Cut(old).Names), Cut(now).Splices(Cut(old))} {
			if got, err := Cut(old).Apply(edits); err != nil || !bytes.Equal(got.Whole, now) || len(edits) > len(now) {
				t.Fatalf("%d bytes of edits, from %d bytes to %d: %v", len(edits), len(old), len(now), err)
			}
		}
	}
}

func TestOneChangeToALongResultIsShort(t *testing.T) {
	old := listings(rand.New(rand.NewPCG(3, 4)), 8000)
	had := Cut(old)
	if edits := Cut(slices.Insert(slices.Clone(old), len(old)/3, 'x')).Edits(had.Names); len(edits)+len(had.Names) > len(old)/50 {
		t.Errorf("%d bytes of names and %d of edits, for a result of %d", len(had.Names), len(edits), len(old))
	}
}

func TestAChangeIsShortWhereverItFalls(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	old := listings(random, 5000)
	had := Cut(old)
	for range 200 {
		at := random.IntN(len(old) - 80)
		if edits := Cut(slices.Delete(slices.Clone(old), at, at+80)).Edits(had.Names); len(edits) > 2000 {
			t.Fatalf("%d bytes of edits for a change at %d", len(edits), at)
		}
	}
}

func TestSplicesHaveLittleButTheNewBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	old := listings(random, 200)
	for range 200 {
		now := slices.Insert(slices.Clone(old[:len(old)-100]), 1+random.IntN(len(old)/2), listings(random, 3)...) // as in a list of the latest rows
		splices := Cut(now).Splices(Cut(old))
		if _, err := Cut(old[:len(old)/2]).Apply(splices); len(splices) > 140 || !errors.Is(err, ErrOtherPieces) {
			t.Fatalf("%d bytes for 100 new ones, and on another result: %v", len(splices), err)
		}
	}
}

func TestEditsNeverMakeAWrongResult(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	old := listings(random, 300)
	now := append(slices.Clone(old), "more"...)
	edits := Cut(now).Edits(Cut(old).Names)
	for _, other := range []*Pieces{nil, Cut(old[:100]), Cut(listings(random, 400))} {
		if _, err := other.Apply(edits); !errors.Is(err, ErrOtherPieces) {
			t.Errorf("other pieces gave %v", err)
		}
	}
	for range 3000 {
		damaged := slices.Clone(edits[:1+random.IntN(len(edits))])
		if at := random.IntN(len(damaged)); at > 0 {
			damaged[at] = byte(random.Uint32())
		}
		if got, err := Cut(old).Apply(damaged); err == nil && !bytes.Equal(got.Whole, now) {
			t.Fatalf("%x was taken", damaged)
		}
		Cut(now).Edits(damaged) // names come from any member
	}
}
