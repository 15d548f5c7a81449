package pages

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func encodeDense(t testing.TB, base Source, c Changes) []byte {
	t.Helper()
	delta, _, err := new(Encoder).EncodeDense(base, 0, c)
	if err != nil {
		t.Fatal(err)
	}
	return delta
}

func randomInteger(rng *rand.Rand) int64 { return int64(rng.Uint64()) >> rng.IntN(64) }

func TestTheCoderGivesBackEveryNumber(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(1, 0)), new(coder)
	for range 300 {
		numbers, repeats := make([]int64, rng.IntN(1<<rng.IntN(12))), rng.IntN(1000)
		c.start(true, nil)
		for i := range numbers {
			if rng.IntN(repeats+1) == 0 {
				numbers[i] = randomInteger(rng)
			}
			c.signed(inCell.and(i%3), numbers[i])
		}
		c.start(false, c.finish())
		for i, want := range numbers {
			if got := c.signed(inCell.and(i%3), 0); got != want {
				t.Fatalf("%d came back as %d", want, got)
			}
		}
		if !c.isFinished() {
			t.Fatalf("%d bytes were left, and %d more were read", len(c.data), c.overrun)
		}
	}
}

func randomValue(rng *rand.Rand) value {
	v := value{serial: textType}
	switch rng.IntN(8) {
	case 0:
		return value{}
	case 1:
		return value{serial: realType, bytes: fmt.Appendf(nil, "%8d", rng.IntN(1000))}
	case 2:
		v.bytes = fmt.Appendf(nil, "%x", rng.Uint64())
	case 3:
		v.bytes = fmt.Appendf(nil, "%08x-%04x-4000-8000-%012x", rng.Uint32(), rng.IntN(1<<16), rng.Uint64()>>16)
	case 4:
		v.serial, v.bytes = blobType+rng.IntN(2), bytes.Repeat([]byte{byte(rng.Uint32())}, rng.IntN(1<<rng.IntN(8)))
	default:
		return integer(randomInteger(rng))
	}
	v.serial += 2 * len(v.bytes)
	return v
}

// randomTable adds rows to a leaf and its parent, and entries for them to those of an index. It drops some old cells.
func randomTable(rng *rand.Rand, base Source) Changes {
	kinds := []byte{leafIndex, interiorIndex, leafTable, interiorTable}
	c, added := Changes{Count: uint32(len(kinds)), Pages: map[uint32]*Page{}}, make([][][]byte, len(kinds))
	for range rng.IntN(12) {
		child, id := integer(int64(rng.Uint32())), integer(randomInteger(rng))
		row := []value{child, id, randomValue(rng), randomValue(rng), randomValue(rng)}
		entry := []value{child, {}, row[firstColumn+rng.IntN(3)], randomValue(rng), id}
		for n, values := range [][]value{entry, entry, row, row} {
			added[n] = append(added[n], appendCell(nil, kinds[n], values))
		}
	}
	for n, cells := range added {
		was := nodeOf(pageOf(Overlay{base, Changes{Count: c.Count}}, uint32(n)))
		at := 0
		for i := range was.count {
			if at = min(at+rng.IntN(2), len(cells)); rng.IntN(4) > 0 {
				cells, at = slices.Insert(cells, at, was.cell(i)), at+1
			}
		}
		w := writeNode(new(Page), []byte{kinds[n], rightChildAt: 0, 0, 0, byte(rng.IntN(2))})
		for _, cell := range cells {
			copy(w.add(len(cell)), cell)
		}
		w.finish()
		c.Pages[uint32(n)] = w.page
	}
	return c
}

var changers = map[string]func(*rand.Rand, Source) Changes{"rows": randomTable, "cells": randomNodes, "bytes": randomChanges}

// eachChange calls check with a series of changes, each built on the last.
func eachChange(seed uint64, count int, change func(*rand.Rand, Source) Changes, check func(base Source, c Changes)) {
	rng := rand.New(rand.NewPCG(seed, 0))
	base := randomBase(rng, 0)
	for range count {
		c := change(rng, base)
		check(base, c)
		base = Overlay{base, c}
	}
}

func TestDenseDeltasDecodeAsTheyWere(t *testing.T) {
	for name, change := range changers {
		for seed := range uint64(30) {
			eachChange(seed, 20, change, func(base Source, c Changes) {
				delta := encodeDense(t, base, c)
				decoded, sum, err := Decode(base, must(Sum(base)), delta)
				if want := must(Sum(Overlay{base, c})); err != nil || sum != want || must(Sum(Overlay{base, decoded})) != want {
					t.Fatalf("%s, with seed %d, gave other pages, or %v", name, seed, err)
				}
				if count, changed := Measure(delta); count != c.Count || changed != len(decoded.Pages) {
					t.Fatalf("%s, with seed %d, measure %d and %d pages", name, seed, count, changed)
				}
			})
		}
	}
}

func TestADamagedDenseDeltaFailsOrShowsInTheChecksum(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 0))
	for _, name := range []string{"rows", "cells", "bytes"} {
		eachChange(1, 20, changers[name], func(base Source, c Changes) {
			delta, before := encodeDense(t, base, c), must(Sum(base))
			for range 50 {
				damaged := slices.Clone(delta)
				damaged[rng.IntN(min(len(delta), 1<<rng.IntN(12)))] ^= 1 << rng.IntN(8)
				checkDecodes(t, base, before, damaged)
			}
			for _, wrong := range [][]byte{delta[:len(delta)-1], delta[:rng.IntN(len(delta))], append(delta, 0)} {
				if _, _, err := Decode(base, before, wrong); !errors.Is(err, ErrBadDelta) {
					t.Fatalf("%d bytes in place of %d gave %v", len(wrong), len(delta), err)
				}
			}
		})
	}
}

func FuzzDecodeDense(f *testing.F) {
	rng := rand.New(rand.NewPCG(6, 0))
	base := Overlay{Empty{}, randomTable(rng, Empty{})}
	before := must(Sum(base))
	for _, change := range changers {
		for range 5 {
			f.Add(encodeDense(f, base, change(rng, base)))
		}
	}
	f.Fuzz(func(t *testing.T, delta []byte) { checkDecodes(t, base, before, delta) })
}

func TestADenseDeltaListsFewPages(t *testing.T) {
	if _, _, err := new(Encoder).EncodeDense(Empty{}, 0, Changes{Count: MaxDense + 1}); !errors.Is(err, ErrTooLarge) {
		t.Error("encoding too many gave", err)
	}
	if _, _, err := Decode(Empty{}, 0, []byte{formatDense, 1, 0, formatPlain, 0x81, 0x20, 0x81, 0x20}); !errors.Is(err, ErrBadDelta) {
		t.Error("decoding too many gave", err)
	}
}

// Logs keep dense deltas, and a change to any context or constant of the coder would give these another meaning.
func TestDenseDeltasKeepTheirMeaning(t *testing.T) {
	var state Source = Empty{}
	var sum Checksum
	for _, text := range storedDense {
		c, after, err := Decode(state, sum, must(hex.DecodeString(text)))
		if err != nil {
			t.Fatal(err)
		}
		state, sum = Overlay{state, c}, after
	}
	if sum != storedSum {
		t.Errorf("the checksum is %#x", sum)
	}
}

var storedDense = []string{
	"088a02787d4ab3b57184166f35b46b1426e37782bd5ebb15f56b2cdff46fd1bd18618a7645d826b5ae5511faef12822431f30c2f0b02ed69c4269db75a49724d05e6254e05f9" +
		"5e45cf72a27f5e614cb6f84ec23f844ffd3f55bd06c0a104d647951ef5bbeb73d00491d7097c4036bb7a3f2a90d344111629a0108a854f1ccc6a3cd25dfbf4eaf8ab3974b5ba" +
		"8af9c10330c435cb8f2a595842124f283b49fc0bcc62ef3f1e101eeca18eff268c6516eef2cc872143c274e786d84c4db3072e05ff6a42f6fe899c87f09c87cea40664bdf0ba" +
		"8f6c0be49caaf3b641ea6266e3867f468e7fb52ecff08288c6c221912b3f76e19780228edf0ee334b81164efe38d188a9f2b4b80adae966718f7f20104042020202020353834" +
		"20202020203835352020202020353230f6f6f6f643ad55c7c0aa25a7202020202038383420202020203339352020202020353035b6b6b6b6b6b6b6b6b6b6b645fb2a26f91f40" +
		"008000e9875c20b17c012020202020353035b6b6b6b6b6b6b6b6b6b6b645fb2a26f91f40008000e9875c20b17c",
	"0839787d856612f163db9478e71777afdf152fd0ac20888d1d4fe96eb211a05de30588aacff7791a880b7ba6c4ec28efe4c969da6dae7fbd610d8a0104043d74acd94ed34000" +
		"8000d8c322c5da8f8b2532d835bf0bb28b2532d835bf0bb201",
	"08147beed6e866f5bae95c9a3973ad32089735a88dbc0106040d01353520202020203532302bf03d0400550333643734616364392d346564332d343030302d383030302d6438" +
		"63333232633564613866c0db9c53514c697465030214f92b258c75f6f6f6f61cffffffffffffffffff040707072020202020353834202020202038353520202020203532302b" +
		"f03d0400550333643734616364392d346564332d343030302d383030302d643863333232633564613866c0db9cff6f70617175",
}

const storedSum = 0x1b4baa3f60925691
