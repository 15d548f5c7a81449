package engine

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// FTS5's secure-delete takes a word off its leaf. But the index finds each leaf by a key, which is the start of the word that was
// first on it, or all of that word, and which stays. Any key between the leaf before and the present first word will do as well.

// An index's leaves are rows of one table, and their keys of another. A leaf's row id is its segment and its number there.
// The bits between the two are set in rows that aren't leaves.
const (
	leavesSuffix, keysSuffix = "_data", "_idx"
	segmentShift, leafBits   = 37, 31
)

// rowSet holds row ids by table.
type rowSet map[string]map[int64]bool

func (s *rowSet) add(table string, id int64) {
	if *s == nil {
		*s = rowSet{}
	}
	if (*s)[table] == nil {
		(*s)[table] = map[int64]bool{}
	}
	(*s)[table][id] = true
}

// noteLeaf remembers a row that has been written or deleted, if it may be a leaf that has a key. A segment's first has none.
func (c *conn) noteLeaf(table string, id int64) {
	if number := id & (1<<segmentShift - 1); id>>segmentShift > 0 && number > 1 && number < 1<<leafBits && strings.HasSuffix(table, leavesSuffix) {
		c.leaves.add(table, id)
	}
}

// finishSearchIndexes follows SQLite's commit, since only then has FTS5 written all its leaves. Its pages join the transaction's.
func (c *conn) finishSearchIndexes() error {
	if c.leaves == nil {
		return nil
	}
	for _, table := range slices.Sorted(maps.Keys(c.leaves)) {
		index := strings.TrimSuffix(table, leavesSuffix)
		module, err := c.moduleOf(index)
		if err == nil && module == "fts5" {
			err = c.renewLeafKeys(index, c.leaves[table])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) renewLeafKeys(index string, leaves map[int64]bool) error {
	segments := map[int64]bool{}
	for id := range leaves {
		segments[id>>segmentShift] = true
	}
	for _, segment := range slices.Sorted(maps.Keys(segments)) {
		if err := c.renewSegmentKeys(index, segment); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) renewSegmentKeys(index string, segment int64) error {
	keysTable := shadowTable(index, keysSuffix)
	keys, err := c.query("SELECT term, pgno >> 1 FROM "+keysTable+" WHERE segid = ?", segment)
	if err != nil {
		return err
	}
	for _, row := range keys {
		key, _ := row[0].([]byte)
		number, _ := row[1].(int64)
		id := segment<<segmentShift + number
		if !c.leaves[index+leavesSuffix][id] {
			continue
		}
		leaves, err := c.query("SELECT block FROM "+shadowTable(index, leavesSuffix)+" WHERE id = ?", id)
		if err != nil {
			return err
		}
		if len(leaves) == 0 { // a merge that is under way has taken it, and FTS5 passes over its key
			err = c.editShadow("DELETE FROM "+keysTable+" WHERE segid = ? AND term = ?", segment, key)
		} else if first := firstWord(leaves[0][0]); bytes.Compare(first, key) > 0 && !bytes.HasPrefix(first, key) {
			err = c.editShadow("UPDATE OR IGNORE "+keysTable+" SET term = ? WHERE segid = ? AND term = ?", first, segment, key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// firstWord returns nil if a leaf has none. The leaf's header says where its list of offsets starts, and its first word is stored whole.
func firstWord(block any) []byte {
	leaf, _ := block.([]byte)
	if len(leaf) < 4 {
		return nil
	}
	offset, _ := readVarint(leaf, int(binary.BigEndian.Uint16(leaf[2:])))
	size, start := readVarint(leaf, offset)
	if offset < 4 || start+size > len(leaf) {
		return nil
	}
	return leaf[start : start+size]
}

// readVarint reads a small number in SQLite's encoding, and says where it ends. It is 0 if there is none.
func readVarint(b []byte, at int) (value, end int) {
	for end = at; end < min(len(b), at+4); end++ {
		if value = value<<7 | int(b[end]&0x7f); b[end] < 0x80 {
			return value, end + 1
		}
	}
	return 0, len(b)
}

func shadowTable(index, suffix string) string { return "main." + sqlite3.QuoteIdentifier(index+suffix) }

// editShadow changes a table behind a virtual one, which SQL may otherwise only read.
func (c *conn) editShadow(sql string, args ...any) error {
	return c.configured(map[sqlite3.DBConfig]bool{sqlite3.DBCONFIG_DEFENSIVE: false}, func() error { return c.exec(sql, args...) })
}
