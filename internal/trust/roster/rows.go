package roster

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sort"
	"strings"
	"unsafe"
)

// A host holds a roster for every strand. As maps of structs, their rows were eight objects for each member, which every
// collection had to follow. So they are packed in blocks that hold no pointers.

// rowsPerBlock is the mean. A lookup reads half a block, and a change copies one.
const rowsPerBlock = 16

// rows is an ordered map of strings. A copy is cheap, and is not affected by changes to the original.
type rows struct {
	// Each block is a run of keys and values, as fields. Neither a block nor this list ever changes.
	blocks []string
	count  int
}

var blockSeed = maphash.MakeSeed()

// beginsBlock goes by the key alone, so that equal maps are deeply equal, in whatever order they were filled.
// The seed keeps members from choosing keys that all fall in one block.
func beginsBlock(key string) bool { return maphash.String(blockSeed, key)%rowsPerBlock == 0 }

// locate returns the block that has a key or would have it, and where in that its row is or would be. There must be a block.
func (t rows) locate(key string) (block, from, to int, value string) {
	block = sort.Search(len(t.blocks)-1, func(i int) bool {
		next := fields(t.blocks[i+1])
		return next.text() > key
	})
	all := t.blocks[block]
	for rest := fields(all); rest != ""; from = to {
		found := rest.text()
		if value, to = rest.text(), len(all)-len(rest); found == key {
			return block, from, to, value
		} else if found > key {
			break
		}
	}
	return block, from, from, ""
}

func (t rows) find(key string) (value string, found bool) {
	if t.count == 0 {
		return "", false
	}
	_, from, to, value := t.locate(key)
	return value, to > from
}

func (t *rows) put(key string, value []byte) {
	row := string(appendField(appendField(nil, key), value))
	if t.count == 0 {
		t.blocks, t.count = []string{row}, 1
		return
	}
	block, from, to, _ := t.locate(key)
	before, after := t.blocks[block][:from], t.blocks[block][to:]
	if t.blocks[block][from:to] == row {
		return
	} else if from == to {
		t.count++
	}
	var parts []string
	switch first := fields(after); {
	case before != "" && beginsBlock(key):
		parts = []string{strings.Clone(before), row + after}
	case from == to && before == "" && beginsBlock(first.text()): // a new least key
		parts = []string{row, after}
	default:
		parts = []string{before + row + after}
	}
	t.blocks = slices.Concat(t.blocks[:block], parts, t.blocks[block+1:])
}

// all visits the rows in order, as they were when it began.
func (t rows) all(visit func(key, value string) bool) {
	for _, block := range t.blocks {
		for rest := fields(block); rest != ""; {
			if !visit(rest.text(), rest.text()) {
				return
			}
		}
	}
}

// same reports whether neither has changed since one was copied from the other.
func (t rows) same(other rows) bool {
	return unsafe.SliceData(t.blocks) == unsafe.SliceData(other.blocks)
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
