package engine

import (
	"iter"
	"math/bits"
)

// pageSet is a set of page numbers, in a bit for each.
type pageSet []uint64

func (s *pageSet) add(number uint32) {
	if lacking := int(number/64) + 1 - len(*s); lacking > 0 {
		*s = append(*s, make(pageSet, lacking)...)
	}
	(*s)[number/64] |= 1 << (number % 64)
}

func (s pageSet) has(number uint32) bool {
	return int(number/64) < len(s) && s[number/64]>>(number%64)&1 == 1
}

// all yields the numbers in order.
func (s pageSet) all() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, rest := range s {
			for ; rest != 0; rest &= rest - 1 {
				if !yield(uint32(i*64 + bits.TrailingZeros64(rest))) {
					return
				}
			}
		}
	}
}

// grown returns a list that has a place for a number.
func grown(list []uint32, number uint32) []uint32 {
	return append(list, make([]uint32, max(int(number)+1-len(list), 0))...)
}
