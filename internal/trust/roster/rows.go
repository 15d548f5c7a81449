package roster

import (
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"
	"sort"
	"strings"
	"unsafe"
)

// A host holds a roster for every strand. As maps of structs, their rows were eight objects for each member, which every
// collection had to follow. So they are packed in blocks that hold no pointers.

// rowsPerBlock is the mean. A lookup reads one block's list of them, and a change copies the block.
const rowsPerBlock = 16

// rows is an ordered map of strings. A copy is cheap, and is not affected by changes to the original.
type rows struct {
	// Neither a block nor this list ever changes.
	blocks []block
	count  int
	// loose has all the rows in their place, from gather until pack.
	loose map[string]string
}

// gather begins to fill an empty map, which must not be copied until pack has been called. A put would otherwise copy the
// list of blocks each time.
func (t *rows) gather() { t.loose = map[string]string{} }

func (t *rows) pack() {
	var blocks []block
	var list []pair
	t.all(func(key, value string) bool {
		if len(list) > 0 && beginsBlock(key) {
			blocks, list = append(blocks, newBlock(list)), list[:0]
		}
		list = append(list, pair{key, value})
		return true
	})
	if len(list) > 0 {
		blocks = append(blocks, newBlock(list))
	}
	*t = rows{blocks: blocks, count: len(t.loose)}
}

var blockSeed = maphash.MakeSeed()

// beginsBlock goes by the key alone, so that equal maps are deeply equal, in whatever order they were filled.
// The seed keeps members from choosing keys that all fall in one block.
func beginsBlock(key string) bool { return maphash.String(blockSeed, key)%rowsPerBlock == 0 }

// blockFor returns the place of the block that has a key or would have it. There must be one.
func (t rows) blockFor(key string) int {
	tag := tagOf(key)
	return sort.Search(len(t.blocks)-1, func(i int) bool {
		next := t.blocks[i+1]
		return next.tag(0) > tag || next.tag(0) == tag && next.row(0).key > key
	})
}

func (t rows) find(key string) (value string, found bool) {
	if t.count == 0 {
		value, found = t.loose[key]
		return value, found
	}
	b, tag := t.blocks[t.blockFor(key)], tagOf(key)
	for i := range b.len() {
		if b.tag(i) == tag {
			if r := b.row(i); r.key == key {
				return r.value, true
			}
		}
	}
	return "", false
}

func (t *rows) put(key string, value []byte) {
	if t.loose != nil {
		t.loose[key] = string(value)
		return
	}
	var before, after []block
	list := make([]pair, 0, 2*rowsPerBlock)
	if t.count > 0 {
		at := t.blockFor(key)
		before, after = t.blocks[:at], t.blocks[at+1:]
		for i := range t.blocks[at].len() {
			list = append(list, t.blocks[at].row(i))
		}
	}
	at, found := slices.BinarySearchFunc(list, key, func(r pair, key string) int { return strings.Compare(r.key, key) })
	if !found {
		list, t.count = slices.Insert(list, at, pair{key: key}), t.count+1
	} else if list[at].value == string(value) {
		return
	}
	list[at].value = string(value)
	// A new least key may stand before one that would have begun a block.
	if at = max(at, 1); at < len(list) && beginsBlock(list[at].key) {
		t.blocks = slices.Concat(before, []block{newBlock(list[:at]), newBlock(list[at:])}, after)
	} else {
		t.blocks = slices.Concat(before, []block{newBlock(list)}, after)
	}
}

// all visits the rows in order, as they were when it began.
func (t rows) all(visit func(key, value string) bool) {
	if t.loose != nil {
		for _, key := range slices.Sorted(maps.Keys(t.loose)) {
			if !visit(key, t.loose[key]) {
				return
			}
		}
	}
	for _, b := range t.blocks {
		for i := range b.len() {
			if r := b.row(i); !visit(r.key, r.value) {
				return
			}
		}
	}
}

// same reports whether neither has changed since one was copied from the other.
func (t rows) same(other rows) bool {
	return unsafe.SliceData(t.blocks) == unsafe.SliceData(other.blocks)
}

// block is some rows in order. It begins with two words for each, its tag and where it is, so that a lookup touches no
// other row. Each row is two fields.
type block string

const entryBytes = 8

type pair struct{ key, value string }

// tagOf returns a key's first bytes. A lower tag means a lower key.
func tagOf(key string) uint32 {
	var first [4]byte
	copy(first[:], key)
	return binary.BigEndian.Uint32(first[:])
}

func newBlock(list []pair) block {
	b := make([]byte, entryBytes*len(list), 256*len(list))
	for i, r := range list {
		binary.BigEndian.PutUint64(b[entryBytes*i:], uint64(tagOf(r.key))<<32|uint64(len(b)))
		b = appendField(appendField(b, r.key), r.value)
	}
	return block(b)
}

func (b block) word(at int) uint32 { return binary.BigEndian.Uint32([]byte(b[at : at+4])) }
func (b block) len() int           { return int(b.word(4)) / entryBytes }
func (b block) tag(i int) uint32   { return b.word(entryBytes * i) }

func (b block) row(i int) pair {
	rest := fields(b[b.word(entryBytes*i+4):])
	return pair{rest.text(), rest.text()}
}

// fields is the rest of a row that is being read. What is read shares its memory.
type fields string

func appendField[T string | []byte](row []byte, field T) []byte {
	return append(binary.AppendUvarint(row, uint64(len(field))), field...)
}

func (f *fields) number() (n uint64) {
	for shift := 0; ; shift += 7 {
		b := (*f)[0]
		if n, *f = n|uint64(b&0x7f)<<shift, (*f)[1:]; b < 0x80 {
			return n
		}
	}
}

func (f *fields) text() string {
	n := f.number()
	text := (*f)[:n]
	*f = (*f)[n:]
	return string(text)
}

// bytes returns nil for an empty field. The caller must not change the result.
func (f *fields) bytes() []byte {
	if text := f.text(); text != "" {
		return unsafe.Slice(unsafe.StringData(text), len(text))
	}
	return nil
}
