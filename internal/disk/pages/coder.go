package pages

import "math/bits"

// coder is an adaptive binary arithmetic coder. Each method takes a value when writing, and returns it in both directions,
// so one function describes a format to its writer and its reader. docs/formats/delta.md gives the arithmetic.
type coder struct {
	writing bool
	// data is what has been written, or is yet to be read. overrun counts the bytes that were read beyond its end.
	data    []byte
	overrun int
	// The interval has both its ends. A reader's point lies within it.
	low, high, point uint32

	// Contexts share these by their hashes, which can only cost bytes.
	odds [1 << oddsBits]odds
	last [1 << lastBits]uint64
}

const (
	oddsBits, lastBits = 14, 11
	// A number's length is coded in shortLength bits, and the largest such length is followed by longLength more.
	shortLength, longLength = 4, 6
	// learntBits is how many of a number's bits are modelled, after its highest. The rest are taken to be random.
	learntBits = 3
	// pointBytes is how far a reader looks ahead.
	pointBytes = 4
)

// context names what is known when a value is coded. Values with the same context should be alike.
type context uint32

func (c context) and(fact int) context {
	h := (uint32(c) + uint32(fact) + 1) * 0x9e3779b1
	return context(h ^ h>>15)
}

// odds is the chance that a bit is 1, less a half, in 4,096ths. Below that are seenBits that count the bits it has seen.
type odds int16

const chanceBits, seenBits, evenChance = 12, 4, 1 << (chanceBits - 1)

// shares is how far each bit moves the odds, in 256ths. The first ones teach most, since a delta has few.
var shares = [1 << seenBits]int{128, 85, 64, 51, 43, 37, 32, 28, 26, 23, 21, 18, 16, 13, 10, 7}

func (o odds) chance() uint32 { return uint32(int(o>>seenBits) + evenChance) }

// after returns the odds once a bit has been seen. They never reach certainty, since each step is rounded down.
func (o odds) after(bit uint32) odds {
	chance, seen := int(o.chance()), int(o&(1<<seenBits-1))
	up, down := (2*evenChance-chance)*shares[seen]>>8, chance*shares[seen]>>8
	return odds((chance-down+(up+down)&-int(bit)-evenChance)<<seenBits | min(seen+1, len(shares)-1))
}

// start begins to read data, or to write after it.
func (c *coder) start(writing bool, data []byte) {
	c.writing, c.data, c.overrun, c.low, c.high = writing, data, 0, 0, 1<<32-1
	clear(c.odds[:])
	clear(c.last[:])
	for i := 0; i < pointBytes && !writing; i++ {
		c.shiftIn()
	}
}

func (c *coder) shiftIn() {
	if c.point <<= 8; len(c.data) == 0 {
		c.overrun++
		return
	}
	c.point, c.data = c.point|uint32(c.data[0]), c.data[1:]
}

// finish returns all that was written. The last byte, with zeros after it, lies within the interval.
func (c *coder) finish() []byte { return append(c.data, byte(c.high>>24)) }

// isSpent reports whether a reader has taken more than was written, and isFinished whether it has taken just that.
func (c *coder) isSpent() bool    { return c.overrun >= pointBytes }
func (c *coder) isFinished() bool { return c.overrun == pointBytes-1 }

// split narrows the interval by a bit. It has no branch on that, which the processor could not predict.
func (c *coder) split(chance, bit uint32) uint32 {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(chance)>>chanceBits)
	if !c.writing {
		bit = uint32((uint64(c.point) - uint64(middle) - 1) >> 63)
	}
	c.low, c.high = c.low+(middle+1-c.low)&(bit-1), c.high-(c.high-middle)&-bit
	return bit
}

// settle moves on past the bytes that both ends of the interval share.
func (c *coder) settle() {
	for ; c.isSettled(); c.low, c.high = c.low<<8, c.high<<8|0xff {
		if c.writing {
			c.data = append(c.data, byte(c.high>>24))
		} else {
			c.shiftIn()
		}
	}
}

func (c *coder) isSettled() bool { return (c.low^c.high)>>24 == 0 }

// tree codes the lowest bits of v, from the top, each in the light of those before it.
func (c *coder) tree(in context, v uint64, count int) uint64 {
	path := uint32(1)
	for i := count - 1; i >= 0; i-- {
		o := &c.odds[(uint32(in)+path)%(1<<oddsBits)]
		bit := c.split(o.chance(), uint32(v>>(i&63)&1))
		if *o, path = o.after(bit), path<<1|bit; c.isSettled() {
			c.settle()
		}
	}
	return uint64(path - 1<<count)
}

// random codes the lowest bits of v as if any were as likely.
func (c *coder) random(v uint64, count int) (coded uint64) {
	for i := count - 1; i >= 0; i-- {
		if coded = coded<<1 | uint64(c.split(evenChance, uint32(v>>(i&63)&1))); c.isSettled() {
			c.settle()
		}
	}
	return coded
}

func (c *coder) flag(in context, set bool) bool {
	var bit uint64
	if set {
		bit = 1
	}
	return c.tree(in-1, bit, 1) != 0
}

// number takes almost nothing if it repeats the last in its context.
func (c *coder) number(in context, v uint64) uint64 {
	last := &c.last[in>>(32-lastBits)]
	if c.flag(in, v == *last) {
		return *last
	}
	const longest = 1<<shortLength - 1
	wanted := bits.Len64(v)
	length := int(c.tree(in, uint64(min(wanted, longest)), shortLength))
	if length == longest {
		length = min(length+int(c.tree(in.and(-1), uint64(wanted-longest), longLength)), 64)
	}
	if *last = uint64(length); length > 1 {
		learnt := min(length-1, learntBits)
		rest := length - 1 - learnt
		top := 1<<learnt | c.tree(in.and(length), v>>rest, learnt)
		*last = top<<rest | c.random(v, rest)
	}
	return *last
}

// signed codes a number that is likely to be near zero.
func (c *coder) signed(in context, v int64) int64 {
	u := c.number(in, zigzag64(v))
	return int64(u>>1) ^ -int64(u&1)
}
