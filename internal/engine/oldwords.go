package engine

import (
	"encoding/binary"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// An index that can't be rebuilt may have words of documents that an earlier release deleted. Its table of sizes says which
// documents there are. FTS5 has no command for a stray word, but deleting a document that consists of it covers up all its entries.

const (
	sizesSuffix = "_docsize"
	// totalsID is that of the row beside the leaves which holds the number of documents, and then that of each column's words.
	totalsID = 1

	// One step reads about so many occurrences of words.
	occurrencesPerScrub = 1 << 16

	// A step ends between words that differ within so many bytes, since a row id must say where the next begins.
	wordCursorBytes = 7
)

// FTS5 takes any start of "columnsize" for that option.
var keepsNoSizes = regexp.MustCompile(`(?i)\Wcol\w*\s*=\W*0`)

// wordCursor keeps the order of words.
func wordCursor(word string) int64 {
	var start [8]byte
	copy(start[8-wordCursorBytes:], word)
	return int64(binary.BigEndian.Uint64(start[:]))
}

func wordAt(cursor int64) []byte {
	start := binary.BigEndian.AppendUint64(nil, uint64(cursor))[8-wordCursorBytes:]
	return []byte(strings.TrimRight(string(start), "\x00"))
}

// dropStrayWords goes through some of an index's words, and returns the cursor of the next, or 0 at the end.
func (c *conn) dropStrayWords(index string, cursor int64) (next int64, _ error) {
	definition, err := c.definitionOf(index)
	if err != nil || keepsNoSizes.MatchString(definition) {
		return 0, err
	}
	// In UTF-16 a cursor would name another word, and could lead back to itself.
	if encoding, err := c.query("PRAGMA encoding"); err != nil || encoding[0][0] != "UTF-8" {
		return 0, err
	}
	if err := c.exec("CREATE VIRTUAL TABLE temp.strand_words USING fts5vocab(main, " + sqlite3.QuoteIdentifier(index) + ", instance)"); err != nil {
		return 0, err
	}
	const words = " FROM temp.strand_words WHERE term >= CAST(? AS TEXT)"
	last, err := c.query("SELECT term"+words+" LIMIT 1 OFFSET ?", wordAt(cursor), int64(occurrencesPerScrub))
	if err != nil {
		return 0, err
	}
	end := []byte{0xff} // which is no UTF-8
	if len(last) > 0 && text(last[0][0]) < string(end) {
		next = wordCursor(text(last[0][0])) + 1
		end = wordAt(next)
	}
	found, err := c.query("SELECT DISTINCT doc, term"+words+" AND term < CAST(? AS TEXT) AND doc NOT IN (SELECT id FROM "+shadowTable(index, sizesSuffix)+")", wordAt(cursor), end)
	if len(found) == 0 {
		return next, err
	}
	if listed, err := c.listsAllDocuments(index); !listed {
		return 0, err
	}
	strays := map[int64][]string{}
	for _, row := range found {
		id, _ := row[0].(int64)
		word := text(row[1])
		strays[id] = append(strays[id], word, word+"e", word+"ate") // a stemmer would shorten some stems again
	}
	_, external := contentOption(definition)
	return next, c.coverUp(index, external, strays)
}

// listsAllDocuments reports whether an index's sizes account for all the documents and words that were inserted and not deleted.
// If only some of a row id's words were deleted, it has no size but the others are wanted. A contentless index is their only record.
func (c *conn) listsAllDocuments(index string) (bool, error) {
	found, err := c.query("SELECT block, (SELECT count(*) FROM "+shadowTable(index, sizesSuffix)+") FROM "+shadowTable(index, leavesSuffix)+" WHERE id = ?", int64(totalsID))
	if len(found) == 0 {
		return false, err
	}
	totals, _ := found[0][0].([]byte)
	documents, end := readVarint(totals, 0)
	if found[0][1] != int64(documents) {
		return false, nil
	}
	words, err := c.sumSizes(index)
	return err == nil && words == sumVarints(totals[end:]), err
}

// sumSizes counts the words of the documents that an index lists.
func (c *conn) sumSizes(index string) (words int64, _ error) {
	for after := any(-math.MaxFloat64); ; {
		found, err := c.query("SELECT max(id), unhex(group_concat(hex(sz), '')) FROM (SELECT id, sz FROM "+shadowTable(index, sizesSuffix)+
			" WHERE id > ? ORDER BY id LIMIT 4096)", after)
		if err != nil || found[0][0] == nil {
			return words, err
		}
		sizes, _ := found[0][1].([]byte)
		after, words = found[0][0], words+sumVarints(sizes)
	}
}

func sumVarints(b []byte) (sum int64) {
	for at := 0; at < len(b); {
		var value int
		value, at = readVarint(b, at)
		sum += int64(value)
	}
	return sum
}

// coverUp inserts and deletes documents. With secure-delete on, that would take out only the entries that it had put in.
func (c *conn) coverUp(index string, external bool, documents map[int64][]string) error {
	table, command := shadowTable(index, ""), sqlite3.QuoteIdentifier(index)
	columns, err := c.query(pragmaOn("table_info", index))
	if err != nil {
		return err
	}
	var names, values string // every column, as some may not be indexed
	for _, column := range columns {
		names, values = names+", "+sqlite3.QuoteIdentifier(text(column[1])), values+", ?2"
	}
	remove := "DELETE FROM " + table + " WHERE rowid = ?1 AND ?2 NOT NULL"
	if external {
		remove = "INSERT INTO " + table + "(" + command + ", rowid" + names + ") VALUES('delete', ?1" + values + ")"
	}
	if err := c.exec(setSecureDelete(index), int64(0)); err != nil {
		return err
	}
	for _, sql := range []string{"INSERT INTO " + table + "(rowid" + names + ") VALUES(?1" + values + ")", remove} {
		for _, id := range slices.Sorted(maps.Keys(documents)) {
			if err := c.exec(sql, id, strings.Join(documents[id], " ")); err != nil {
				return err
			}
		}
	}
	return c.exec(setSecureDelete(index), int64(1))
}
