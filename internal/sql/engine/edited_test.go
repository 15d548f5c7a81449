package engine

import (
	"fmt"
	"testing"
)

// FTS5 stores the size of a word's positions beside a flag for a delete, and that takes two bytes from 64 positions on.
func TestALongDocumentThatWasEditedCanBeDeleted(t *testing.T) {
	s := newStrand(t, `CREATE VIRTUAL TABLE notes USING fts5(body); INSERT INTO notes VALUES('the end')`)
	for _, times := range []int{1, 63, 64, 127, 128, 140, 191, 192, 256, 9000} {
		s.exec(fmt.Sprintf(`INSERT INTO notes(rowid, body) SELECT 2, group_concat('the rent', ' ') FROM generate_series(1, %d)`, times))
		s.exec(`UPDATE notes SET body = body || ' edited' WHERE rowid = 2`)
		s.want(`SELECT rowid FROM notes('the rent edited')`, "2")
		s.exec(`DELETE FROM notes WHERE rowid = 2`)
		s.want(`SELECT rowid FROM notes('the OR rent')`, "1")
		s.want(`PRAGMA integrity_check`, "ok")
	}
}

func TestASearchWithTokenDataFindsNoCorruption(t *testing.T) {
	s := newStrand(t, `CREATE VIRTUAL TABLE notes USING fts5(body, tokendata=1);
		INSERT INTO notes SELECT iif(value % 17, 'paid ', replace(hex(zeroblob(300)), '00', 'paid ')) || 'rent' FROM generate_series(1, 2500)`)
	s.want(`SELECT count(*) FROM notes('plum')`, "0")
}
