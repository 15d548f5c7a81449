package engine

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func TestManyRowsLeaveASearchIndexByOneMergeAndLeaveNoWord(t *testing.T) {
	const body = `'a b c d e f g h i j k l m n o p q r s t u v w x y z ' || iif(value % 3, 'kept', 'secret') || value`
	for name, c := range map[string]struct{ schema, table string }{
		"its own content": {`CREATE VIRTUAL TABLE words USING fts5(body)`, "words"},
		"external content": {`CREATE TABLE notes(body); CREATE VIRTUAL TABLE words USING fts5(body, content = notes);
			CREATE TRIGGER added AFTER INSERT ON notes BEGIN INSERT INTO words(rowid, body) VALUES (new.rowid, new.body); END;
			CREATE TRIGGER gone AFTER DELETE ON notes BEGIN INSERT INTO words(words, rowid, body) VALUES ('delete', old.rowid, old.body); END`, "notes"},
	} {
		for _, interactive := range []bool{false, true} {
			t.Run(fmt.Sprint(name, interactive), func(t *testing.T) {
				s := newStrand(t, c.schema)
				for _, part := range []string{"1, 1000", "1001, 1500"} {
					s.exec("INSERT INTO " + c.table + "(rowid, body) SELECT value, " + body + " FROM generate_series(" + part + ")")
				}
				segments := func() int64 {
					return integer(s.query("SELECT count(DISTINCT id >> 37) FROM words_data WHERE id >> 37")[0][0])
				}
				s.exec("DELETE FROM " + c.table + " WHERE rowid = 3")
				remove, before := "DELETE FROM "+c.table+" WHERE rowid % 3 = 0", segments()
				wantFailure(t, s.try(admin, remove+"; SELECT require(0, 'undone')"), "rejected", "undone")
				if interactive {
					tx := s.begin(admin)
					tx.TookRowsAffected(s.run(tx, remove))
					s.run(tx, "SELECT changes()")
					must(t, s.commit(admin, tx))
				} else {
					s.exec(remove + "; SELECT require(changes() = 499, 'the merge shows')")
				}
				if after := segments(); before < 2 || after != 1 {
					t.Error("the index had", before, "segments, and has", after)
				}
				s.exec("INSERT INTO words(words, rank) VALUES ('integrity-check', 1)")
				s.want(`SELECT (SELECT count(*) FROM words('z')), (SELECT count(*) FROM words('kept*')), v FROM words_config WHERE k = 'secure-delete'`, "1000|1000|1")
				wantNoSecret(s)
			})
		}
	}
}

func wantNoSecret(s *testStrand) {
	s.t.Helper()
	for n, page := range s.head.Changes.Pages {
		if bytes.Contains(page[:], []byte("secret")) {
			s.t.Fatalf("page %d has a deleted word", n)
		}
	}
}

// FTS5 moves old segments down to the level of a larger new one, and leaves their levels empty.
func TestAnEditOfAllRowsLeavesNoWordInASearchIndexWithEmptyLevels(t *testing.T) {
	const fill = "INSERT INTO words(rowid, body) SELECT value, 'a b c d e f g h i j k l m n o p q r s t u v w x y z secret' || value FROM generate_series"
	// With a crisis at two segments, FTS5 has merged them in its own way before the commit.
	for crisis, merges := range map[int]bool{16: true, 2: false} {
		t.Run(fmt.Sprint(crisis), func(t *testing.T) {
			s := newStrand(t, "CREATE VIRTUAL TABLE words USING fts5(body)")
			for n := range 20 {
				s.exec(fmt.Sprintf("%s(%d, %d)", fill, 30*n+1, 30*n+30))
			}
			s.exec(fmt.Sprintf("INSERT INTO words(words) VALUES ('optimize'); INSERT INTO words(words, rank) VALUES ('crisismerge', %d)", crisis))
			o := s.submit(admin, script(t, "UPDATE words SET body = replace(body, 'secret', 'struckout')"))
			if must(t, o.Err); len(o.SlowErasures) == 0 || slices.Contains(o.SlowErasures, string(errUncleanMerge)) == merges {
				t.Errorf("it was stopped for %q", o.SlowErasures)
			}
			s.exec("INSERT INTO words(words, rank) VALUES ('integrity-check', 1)")
			s.want(`SELECT (SELECT count(*) FROM words('struck*')), v FROM words_config WHERE k = 'secure-delete'`, "600|1")
			wantNoSecret(s)
		})
	}
}
