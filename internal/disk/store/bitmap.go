package store

import "math/bits"

// bitmap is a set of slots.
type bitmap []uint64

func (b *bitmap) grow(words int) {
	if words > len(*b) {
		*b = append(*b, make(bitmap, words-len(*b))...)
	}
}

func (b *bitmap) add(slot uint32) {
	b.grow(int(slot/64) + 1)
	(*b)[slot/64] |= 1 << (slot % 64)
}

func (b bitmap) has(slot uint32) bool { return int(slot/64) < len(b) && b[slot/64]>>(slot%64)&1 == 1 }

func (b bitmap) remove(slot uint32) {
	if b.has(slot) {
		b[slot/64] &^= 1 << (slot % 64)
	}
}

func (b *bitmap) addAll(other bitmap) {
	b.grow(len(other))
	for i, word := range other {
		(*b)[i] |= word
	}
}

func (b bitmap) count() (n int) {
	for _, word := range b {
		n += bits.OnesCount64(word)
	}
	return n
}

// nextAbsent returns the first slot, from the given one on, that is not in the set.
func (b bitmap) nextAbsent(slot uint32) uint32 {
	for int(slot/64) < len(b) {
		if absent := ^b[slot/64] >> (slot % 64); absent != 0 {
			return slot + uint32(bits.TrailingZeros64(absent))
		}
		slot = (slot/64 + 1) * 64
	}
	return slot
}
