package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestAnIntegrityCheckInsideAWriteFindsNoFalseDamage(t *testing.T) {
	s := newStrand(t, `CREATE VIRTUAL TABLE notes USING fts5(body); INSERT INTO notes VALUES('jam');
		CREATE TABLE signed(author CHECK (author = strand_member())); INSERT INTO signed VALUES('ann');
		CREATE TABLE reports(verdict); CREATE VIEW health AS SELECT * FROM pragma_integrity_check`)
	for _, env := range []string{"ann", "bob"} {
		for _, source := range []string{"pragma_integrity_check", "pragma_quick_check", "health"} {
			s.query(`SELECT * FROM notes('jam')`)
			s.exec(`INSERT INTO notes VALUES('tea')`)
			tx := s.begin(member(env, "write"))
			equal(t, show(s.run(tx, `INSERT INTO reports SELECT * FROM `+source+` RETURNING *`).Rows), "ok")
			_, err := tx.Run(background, stmt(`INSERT INTO signed SELECT * FROM `+source))
			wantFailure(t, err, failure.Rejected, "CHECK")
			tx.Close()
		}
	}
}
