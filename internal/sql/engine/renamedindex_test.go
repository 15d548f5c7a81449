package engine

import "testing"

func TestAnIndexThatIsRenamedAfterADeleteGivesNoWrongRow(t *testing.T) {
	s := newStrand(t, `CREATE VIRTUAL TABLE drafts USING fts5(body, content = '', columnsize = 0); CREATE TABLE notes(body); `+fillNotes)
	s.exec(`INSERT INTO drafts(rowid, body) SELECT rowid, * FROM notes; INSERT INTO drafts(drafts) VALUES('optimize')`)
	s.exec(`INSERT INTO drafts(drafts, rowid, body) SELECT 'delete', rowid, * FROM notes WHERE rowid BETWEEN 6001 AND 8000; ALTER TABLE drafts RENAME TO search`)
	s.want(`SELECT count(*) FROM search('paid rent')`, "12")
}
