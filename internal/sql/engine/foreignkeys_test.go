package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestAMismatchedKeyHidesNoOrphan(t *testing.T) {
	const off = `PRAGMA foreign_keys = OFF; `
	for _, mismatched := range []string{`q(j)`, `q(absent)`, `q`} {
		s := newStrand(t, `CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE q(j); INSERT INTO p VALUES(1);
			CREATE TABLE c(a REFERENCES p, b REFERENCES `+mismatched+`)`)
		s.exec(off + `INSERT INTO c VALUES(1, NULL)`)
		for _, sql := range []string{`INSERT INTO c VALUES(5, NULL)`, `DELETE FROM p`, `INSERT INTO c VALUES(1, 9)`} {
			wantFailure(t, s.try(admin, off+sql), failure.Rejected, "FOREIGN KEY")
		}
		s.exec(off + `CREATE TABLE next(a REFERENCES p, b); INSERT INTO next SELECT * FROM c; DROP TABLE c; ALTER TABLE next RENAME TO c`)
	}
}
