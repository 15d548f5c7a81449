package pages

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// randomCell is made of the kinds of bytes that tokens stand for.
func randomCell(rng *rand.Rand, others [][]byte) (cell []byte) {
	for len(cell) < minCell || rng.IntN(3) == 0 {
		switch kind := rng.IntN(8); {
		case kind == 0:
			cell = fmt.Appendf(cell, "%x", rng.Uint64()>>rng.IntN(64))
		case kind == 1:
			cell = fmt.Appendf(cell, "%08x-%04x-4000-8000-%012x", rng.Uint32(), rng.IntN(1<<16), rng.Uint64()>>(12+rng.IntN(12)))
		case kind == 2:
			cell = append(cell, make([]byte, rng.IntN(1<<rng.IntN(11)))...)
		case kind == 3 || len(others) == 0:
			cell = append(cell, byte(rng.Uint32()), byte(rng.IntN(3)))
		default:
			other := others[rng.IntN(len(others))]
			cell = append(cell, other[rng.IntN(2)*rng.IntN(len(other)):]...)
			cell[rng.IntN(len(cell))] += byte(rng.IntN(2))
		}
	}
	return cell
}

// randomNodes edits the cells of base's pages, and shares them out again.
func randomNodes(rng *rand.Rand, base Source) Changes {
	c := Changes{Count: min(base.Count()+uint32(rng.IntN(3)), 6), Pages: map[uint32]*Page{}}
	var cells [][]byte
	for n := range c.Count {
		was := nodeOf(pageOf(Overlay{base, Changes{Count: c.Count}}, n))
		for i := range was.count {
			if cell := was.cell(i); len(cell) >= minCell {
				cells = append(cells, cell)
			}
		}
		for range rng.IntN(1 << rng.IntN(7)) {
			at := rng.IntN(len(cells) + 1)
			cells = slices.Delete(cells, at, min(at+rng.IntN(3)/2*rng.IntN(4), len(cells)))
			if rng.IntN(4) > 0 {
				cells = slices.Insert(cells, at, randomCell(rng, cells))
			}
		}
		header := slices.Clone(was.page[:rightChildAt+childBytes])
		if was.header == 0 || rng.IntN(8) == 0 {
			header[0], header[rightChildAt] = []byte{interiorIndex, interiorTable, leafIndex, leafTable}[rng.IntN(4)], byte(rng.IntN(2))
		}
		w := writeNode(new(Page), header)
		for left := rng.IntN(2) * rng.IntN(5); len(cells) > left && copy(w.add(len(cells[0])), cells[0]) > 0; {
			cells = cells[1:]
		}
		w.finish()
		c.Pages[n] = w.page
		if rng.IntN(10) == 0 {
			w.page[rng.IntN(1<<rng.IntN(13))] ^= 1 << rng.IntN(8)
		}
		cells = slices.DeleteFunc(cells, func(cell []byte) bool { return len(cell) > Size/2 })
	}
	return c
}

func TestNodesDecodeAsTheyWere(t *testing.T) {
	rng, byCells := rand.New(rand.NewPCG(5, 0)), 0
	for range 100 {
		var base Source = Empty{}
		for range 30 {
			c := randomNodes(rng, base)
			delta := encode(base, c)
			decoded, _, err := Decode(base, 0, delta)
			if err != nil {
				t.Fatal(err)
			}
			for n, page := range c.Pages {
				if *pageOf(Overlay{base, decoded}, n) != *page {
					t.Fatalf("page %d differs", n)
				}
			}
			base, byCells = Overlay{Empty{}, c}, byCells+int(delta[0]/withNodes)
		}
	}
	if byCells < 1500 {
		t.Errorf("only %d of 3,000 deltas spelled cells", byCells)
	}
}

func FuzzDecodeNodes(f *testing.F) {
	rng := rand.New(rand.NewPCG(6, 0))
	var base Source = Empty{}
	for range 5 {
		base = Overlay{Empty{}, randomNodes(rng, base)}
	}
	before := must(Sum(base))
	for range 20 {
		f.Add(encode(base, randomNodes(rng, base)))
	}
	f.Fuzz(func(t *testing.T, delta []byte) { checkDecodes(t, base, before, delta) })
}

// checkDecodes checks that whatever decodes is consistent.
func checkDecodes(t *testing.T, base Source, before Checksum, delta []byte) {
	t.Helper()
	c, sum, err := Decode(base, before, delta)
	if err != nil && !errors.Is(err, ErrBadDelta) {
		t.Fatal(err)
	}
	if err == nil && sum != must(Sum(Overlay{base, c})) {
		t.Fatal("the checksum doesn't describe the result")
	}
}

// FuzzPack gives Pack and the encoder pages that only look like nodes, as an imported file's free pages may.
func FuzzPack(f *testing.F) {
	f.Add([]byte{leafIndex, 0, 0, 0, 2, 15, 248, 0, 15, 248, 15, 252}, []byte{3, 2, 1, 7, 3, 2, 1, 9})
	f.Fuzz(func(t *testing.T, start, end []byte) {
		var old Page
		copy(old[:], start)
		copy(old[max(Size-len(end), 0):], end)
		base := Overlay{Empty{}, Changes{1, map[uint32]*Page{0: &old}}}
		c := Changes{2, map[uint32]*Page{0: new(old), 1: new(old)}}
		c.Pack()
		_, sum, err := Decode(base, must(Sum(base)), encode(base, c))
		if err != nil || sum != must(Sum(Overlay{base, c})) {
			t.Fatal("the delta gave other pages, or", err)
		}
	})
}

// Logs keep deltas, so these bytes, which follow docs/formats/delta.md, must go on meaning the same.
func TestTheDocumentedEditsKeepTheirMeaning(t *testing.T) {
	old := writeNode(new(Page), []byte{leafIndex, 7: 0})
	for _, cell := range []string{"first", "second", "third"} {
		copy(old.add(len(cell)), cell)
	}
	old.finish()
	delta := slices.Concat(
		[]byte{5, 2, 2, 1, 1},                            // two pages, both by their cells
		[]byte{1, 4 << 3, 5 << 1, 32 + 2, 'l', 'y'},      // keep one, and insert one that is 2 longer
		[]byte{0, 0<<3 | 3, 128 + 0b100001, 'S', 'D'},    // replace one, and keep the rest
		[]byte{0, 4<<3 | 6, 0, 0, 0, 9},                  // an interior node of an index
		[]byte{0, 1<<3 | 4, 2},                           // go to the last cell of the page before
		[]byte{1, 8 << 3, 64 + 1, 0xab, 96, 6, 3<<1 | 1}, // keep it, and insert hex, a repeat and its end
		[]byte{0, 5})
	c, _, err := Decode(Overlay{Empty{}, Changes{1, map[uint32]*Page{0: old.page}}}, 0, delta)
	if err != nil {
		t.Fatal(err)
	}
	var got string
	for n := range c.Count {
		node := nodeOf(c.Pages[n])
		got += fmt.Sprintf("%v %x %x:", node.isPacked(), node.page[0], node.page[rightChildAt:node.header])
		for i := range node.count {
			got += fmt.Sprintf("%s ", node.cell(i))
		}
	}
	if want := "true a :first firstly SeconD third true 2 00000009:third abSecoird "; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
