package pages

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// randomBase returns count pages, each partly random and partly zero.
func randomBase(rng *rand.Rand, count uint32) Source {
	c := Changes{Count: count, Pages: map[uint32]*Page{}}
	for n := range count {
		c.Pages[n] = new(Page)
		fill(rng, c.Pages[n][rng.IntN(Size):])
	}
	return Overlay{Empty{}, c}
}

func fill(rng *rand.Rand, b []byte) {
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
}

func pageOf(src Source, n uint32) *Page {
	page := new(Page)
	if n < src.Count() {
		must(0, src.Read(n, page))
	}
	return page
}

// randomChanges edits base as a b-tree would, and also grows, shrinks and leaves gaps.
func randomChanges(rng *rand.Rand, base Source) Changes {
	c := Changes{Count: uint32(max(0, int(base.Count())+rng.IntN(7)-3)), Pages: map[uint32]*Page{}}
	for range rng.Uint32N(c.Count + 1) {
		n := rng.Uint32N(c.Count)
		page := pageOf(base, n)
		for range rng.IntN(6) {
			run := page[rng.IntN(Size):]
			run = run[:rng.IntN(len(run)+1)>>rng.IntN(8)]
			switch rng.IntN(4) {
			case 0:
				fill(rng, run)
			case 1:
				clear(run)
			case 2:
				copy(run[min(2, len(run)):], run)
			case 3:
				copy(run, pageOf(base, rng.Uint32N(c.Count))[rng.IntN(Size):])
			}
		}
		c.Pages[n] = page
	}
	return c
}

func encode(base Source, c Changes) []byte {
	delta, _, err := new(Encoder).Encode(base, 0, c)
	return must(delta, err)
}

func TestDecodeReversesEncode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		base := randomBase(rng, rng.Uint32N(12))
		for range 10 {
			c := randomChanges(rng, base)
			want, before := Overlay{base, c}, must(Sum(base))
			delta, encoded, err := new(Encoder).Encode(base, before, c)
			if err != nil {
				t.Fatal(err)
			}
			got, decoded, err := Decode(struct{ Source }{base}, before, delta) // which lends no pages, where base does
			if sum := must(Sum(want)); err != nil || encoded != sum || decoded != sum || got.Count != c.Count {
				t.Fatalf("checksums %x and %x, want %x; count %d, want %d; error %v", encoded, decoded, sum, got.Count, c.Count, err)
			}
			for n := range c.Count {
				if *pageOf(Overlay{base, got}, n) != *pageOf(want, n) {
					t.Fatalf("page %d differs", n)
				}
			}
			base = want
		}
	})
}

func TestDeltaSizes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	a, b := new(Page), new(Page)
	fill(rng, a[:])
	fill(rng, b[:])
	base := Overlay{Empty{}, Changes{2, map[uint32]*Page{0: a, 1: b}}}
	edited, shifted, text := *a, *a, Page(bytes.Repeat([]byte("ledger: "), Size/8))
	edited[2000]++
	copy(shifted[102:400], a[100:])
	for _, test := range []struct {
		name   string
		pages  map[uint32]*Page
		atMost int
	}{
		{"equal pages", map[uint32]*Page{0: a, 1: b}, 3},
		{"one byte", map[uint32]*Page{0: &edited}, 12},
		{"shifted cell pointers", map[uint32]*Page{0: &shifted}, 16},
		{"cells moved between pages", map[uint32]*Page{0: b, 1: a}, 24},
		{"erased", map[uint32]*Page{0: {}}, 8},
		{"compressible", map[uint32]*Page{0: &text}, 64},
	} {
		if size := len(encode(base, Changes{2, test.pages})); size > test.atMost {
			t.Errorf("%s: %d bytes, want at most %d", test.name, size, test.atMost)
		}
	}
}

func TestChecksumSeesOrderAndLength(t *testing.T) {
	a, b := &Page{1}, &Page{2}
	seen := map[Checksum]bool{0: true}
	for _, c := range []Changes{
		{2, map[uint32]*Page{0: a, 1: b}}, {2, map[uint32]*Page{0: b, 1: a}}, {3, map[uint32]*Page{0: a, 1: b}}, {1, nil},
	} {
		sum := must(Sum(Overlay{Empty{}, c}))
		if seen[sum] {
			t.Errorf("checksum %x repeats", sum)
		}
		seen[sum] = true
	}
}

func TestDecodeOnDivergedBaseChangesChecksum(t *testing.T) {
	base := Overlay{Empty{}, Changes{1, map[uint32]*Page{0: {1, 2, 3}}}}
	diverged := Overlay{Empty{}, Changes{1, map[uint32]*Page{0: {1, 2, 4}}}}
	delta, want, _ := new(Encoder).Encode(base, 7, Changes{1, map[uint32]*Page{0: {9, 2, 3}}})
	if _, got, err := Decode(diverged, 7, delta); err != nil || got == want {
		t.Fatalf("checksum %x, error %v; want another checksum", got, err)
	}
}

func TestEncodeRefusesBadChanges(t *testing.T) {
	if _, _, err := new(Encoder).Encode(Empty{}, 0, Changes{Count: MaxChanged + 1}); !errors.Is(err, ErrTooLarge) {
		t.Errorf("huge growth: %v", err)
	}
	if _, _, err := new(Encoder).Encode(Empty{}, 0, Changes{1, map[uint32]*Page{1: {}}}); err == nil {
		t.Error("a page beyond the end was accepted")
	}
}

func TestHostileDeltasAllocateLittle(t *testing.T) {
	zstdDecoder()
	for name, delta := range map[string][]byte{
		"empty":            {},
		"future format":    {9, 0, 0},
		"huge count":       {formatPlain, 0xff, 0xff, 0xff, 0xff, 0x0f, 0},
		"huge list":        {formatPlain, 0xff, 0xff, 0x07, 0xff, 0xff, 0x07},
		"copy out of page": {formatPlain, 1, 1, 0, 0, 0x81, 0x80, 0x01, 2},
		"huge frame":       {formatCompressed, 9, 0, 0, 0, 0x28, 0xb5, 0x2f, 0xfd, 0xa0, 0, 0, 0, 0x20},
		"trailing bytes":   {formatPlain, 0, 0, 0},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := Decode(Empty{}, 0, delta)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrBadDelta) || spent > 1<<20 {
			t.Errorf("%s: allocated %d bytes, error %v", name, spent, err)
		}
	}
}

func TestCompressSpansBlocks(t *testing.T) {
	for _, size := range []int{0, 1, 300, blockSize, 2*blockSize + 5} {
		want := make([]byte, size)
		fill(rand.New(rand.NewPCG(2, 0)), want[:size/2])
		packed := Compress(nil, want)
		if got, err := Decompress(nil, packed, size); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%d bytes came back as %d, error %v", size, len(got), err)
		}
		if _, err := Decompress(nil, packed, size-1); size > 0 && err == nil {
			t.Errorf("%d bytes passed a smaller limit", size)
		}
	}
}

// FuzzDecode checks that whatever decodes is consistent, and that nothing panics.
func FuzzDecode(f *testing.F) {
	rng := rand.New(rand.NewPCG(3, 0))
	base := randomBase(rng, 4)
	before := must(Sum(base))
	for range 20 {
		f.Add(encode(base, randomChanges(rng, base)))
	}
	f.Fuzz(func(t *testing.T, delta []byte) { checkDecodes(t, base, before, delta) })
}

func TestADeltaCopiesFromAParcelThatOnlyItOpens(t *testing.T) {
	const count, shift = 200, 7
	rng, moved, key := rand.New(rand.NewPCG(1, 0)), make([]byte, count*Size+shift), ParcelKey{1}
	fill(rng, moved)
	frames := key.AppendFrames(nil, 0, Compress(nil, moved))
	if bytes.Contains(frames, moved[100:116]) {
		t.Fatal("the parcel is not sealed")
	}
	for name, c := range map[string]struct{ lost, maxBytes int }{"whole": {-1, 30 * count}, "cut short": {100, 140 * Size}, "headless": {0, 201 * Size}} {
		base := Overlay{Base: Empty{}, Changes: Changes{Count: 3 * count, Pages: map[uint32]*Page{}}}
		changes := Changes{Count: 3 * count, Pages: map[uint32]*Page{}}
		for i := range len(frames) / FrameSize {
			if n, page := uint32(i*7%(3*count)), new(Page); i != c.lost {
				copy(page[Size-FrameSize:], frames[i*FrameSize:])
				base.Changes.Pages[n], changes.Pages[n] = page, Blank
			}
		}
		parcel, err := FindParcel(base, key, slices.Collect(maps.Keys(changes.Pages)))
		for n := range uint32(count) {
			changes.Pages[n] = (*Page)(moved[n*Size+shift:])
		}
		before, _ := Sum(base)
		want, _ := Sum(Overlay{base, changes})
		delta, encoded, encodeErr := new(Encoder).EncodeWith(parcel, base, before, changes)
		decoded, after, decodeErr := Decode(base, before, delta)
		got, _ := Sum(Overlay{base, decoded})
		if err := errors.Join(err, encodeErr, decodeErr); err != nil || len(delta) > c.maxBytes || encoded != want || after != want || got != want {
			t.Errorf("%s: the delta has %d bytes, and gave %v", name, len(delta), err)
		}
		for cut := range min(len(delta), 300) {
			if _, _, err := Decode(base, before, delta[:cut]); !errors.Is(err, ErrBadDelta) {
				t.Fatalf("%s: its first %d bytes gave %v", name, cut, err)
			}
		}
	}
}

func TestALargeDeltaIsMadeInSharesAndDecodesWhole(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 0))
	base, c := randomBase(rng, 3*keepPages), Changes{Count: 4 * keepPages, Pages: map[uint32]*Page{}}
	for n := range c.Count {
		page := pageOf(base, []uint32{n, n, n * 7}[n%3]%base.Count()) // unchanged, edited and moved
		if n%3 == 1 {
			fill(rng, page[100:120])
		}
		c.Pages[n] = page
	}
	before, _ := Sum(base)
	want, _ := Sum(Overlay{base, c})
	delta, encoded, err := new(Encoder).Encode(base, before, c)
	if err != nil {
		t.Fatal(err)
	}
	decoded, _, err := Decode(base, before, delta)
	if got, _ := Sum(Overlay{base, decoded}); err != nil || got != want || encoded != want {
		t.Errorf("the checksums are %x and %x, not %x: %v", encoded, got, want, err)
	}
}

// unlent is a database that must be read, whose pages are all alike.
type unlent struct{ count uint32 }

func (u unlent) Count() uint32 { return u.count }

func (unlent) Read(_ uint32, dst *Page) error {
	*dst = Page{1, 2, 3}
	return nil
}

func TestDecodingADeletionKeepsNoPages(t *testing.T) {
	base, c := unlent{10_000}, Changes{Count: 10_000, Pages: map[uint32]*Page{}}
	for n := range c.Count {
		c.Pages[n] = Blank
	}
	delta := encode(base, c)
	runtime.GC()
	runtime.GC() // which empties the pool of pages
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := Decode(base, 0, delta)
	// The race detector makes a pool drop a quarter of what it is given.
	if runtime.ReadMemStats(&after); err != nil || after.TotalAlloc-before.TotalAlloc > 10_000*Size*3/4 {
		t.Errorf("it took %d bytes, and gave %v", after.TotalAlloc-before.TotalAlloc, err)
	}
}
