package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

const effectsSchema = `CREATE TABLE tags(id INTEGER PRIMARY KEY, tag TEXT UNIQUE, uses INT); CREATE TABLE other(id INTEGER PRIMARY KEY)`

const upsert = `INSERT INTO tags(tag, uses) VALUES ('a', 1) ON CONFLICT (tag) DO UPDATE SET uses = uses + 1`

func TestWhetherAnUpsertInsertedIsValidated(t *testing.T) {
	for name, c := range map[string]struct{ before, meanwhile, conflict string }{
		"it had an id": {"SELECT 1", upsert, "now gives no row id"},
		"it had none":  {upsert, "DELETE FROM tags", "where it gave none"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStrand(t, effectsSchema)
			s.exec(c.before)
			tx := s.begin(admin)
			s.run(tx, "INSERT INTO other VALUES (NULL)") // which leaves the same id on the connection
			tx.TookLastInsertID(s.run(tx, upsert))
			s.exec(c.meanwhile)
			wantFailure(t, s.commit(admin, tx), failure.Conflict, c.conflict)
		})
	}
}

func TestAProgramCanBeMadeTwiceAfterAnIDWasTakenTwice(t *testing.T) {
	s := newStrand(t, effectsSchema)
	tx := s.begin(admin)
	order := s.run(tx, upsert)
	for range 3 {
		tx.TookLastInsertID(order)
		item := s.run(tx, "INSERT INTO other VALUES (NULL)")
		tx.TookRowsAffected(item)
		tx.TookLastInsertID(item)
	}
	tx.Program(false)
	must(t, s.commit(admin, tx))
}

func TestACommitReturnsTheEffectsThatWereAskedFor(t *testing.T) {
	s := newStrand(t, effectsSchema)
	tx := s.begin(admin)
	for _, sql := range []string{"SELECT 'a long enough answer to need a digest'", upsert, "DELETE FROM tags WHERE 0", "INSERT INTO other VALUES (NULL), (NULL)"} {
		s.run(tx, sql)
	}
	s.exec(upsert + "; INSERT INTO other VALUES (7)")
	tx.AskEffects([]int{2, 4})
	outcome := s.submit(admin, tx.Program(true))
	must(t, outcome.Err)
	equal(t, tx.Effects(outcome.Results), []programs.Result{{Statement: 2, RowsAffected: 1}, {Statement: 4, RowsAffected: 2, LastInsertID: 9, HasLastInsertID: true}})
	equal(t, len(tx.Effects(nil)), 0)
}

func TestChangesCountsTheStatementAndNotItsSearchIndex(t *testing.T) {
	for can, between := range map[string]string{"insert:notes": "SELECT 1", "write": "SAVEPOINT s", "admin": "CREATE TABLE later(v)"} {
		t.Run(can, func(t *testing.T) {
			s := newStrand(t, `CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT); CREATE VIRTUAL TABLE search USING fts5(body);
				CREATE TRIGGER indexed AFTER INSERT ON notes BEGIN INSERT INTO search(rowid, body) VALUES (new.id, new.body); END`)
			bob := member("bob", can)
			tx := s.begin(bob)
			s.run(tx, "INSERT INTO notes(body) VALUES ('a'), ('b'), ('c')")
			s.run(tx, between)
			equal(t, show(s.run(tx, "SELECT changes()").Rows), "3")
			s.run(tx, "SELECT total_changes()")
			s.run(tx, "INSERT INTO notes(body) VALUES (changes()), (changes())")
			must(t, s.commit(bob, tx))
			s.want("SELECT body FROM notes WHERE id > 3", "3 3")
		})
	}
}

func TestATransactionThatMovesHasItsNewSnapshotsPosition(t *testing.T) {
	s := newStrand(t, effectsSchema)
	earlier, later := admin, admin
	earlier.Position, later.Position = 4, 5
	shown, tested := s.begin(earlier), s.begin(earlier)
	s.run(shown, "SELECT strand_position()")
	s.run(tested, "SELECT strand_position() > 0")
	_, err := s.pool.Resume(background, shown.Record, s.base(), later)
	wantFailure(t, err, failure.Conflict, "different rows")
	moved, err := s.pool.Resume(background, tested.Record, s.base(), later)
	must(t, err)
	equal(t, show(s.run(moved, "SELECT strand_position()").Rows), "5")
	must(t, s.commit(admin, moved))
}

func TestARowIsRenumberedOnlyIfNoTriggerUsesItsID(t *testing.T) {
	for use, ahead := range map[string]bool{"new.id": false, "new.rowid": false, "last_insert_rowid()": false, "(SELECT max(id) FROM Orders)": false, "new.note": true} {
		s := newStrand(t, `CREATE TABLE Orders(ID INTEGER PRIMARY KEY, note TEXT); CREATE TABLE audit(id);
			CREATE TRIGGER noted AFTER INSERT ON orders BEGIN INSERT INTO audit VALUES (`+use+`); END`)
		insert, pending := stmt("INSERT INTO orders(note) VALUES ('')"), s.base()
		changes, err := s.pool.Rehearse(background, pending, admin, oneShot(t, insert), Budget{})
		must(t, err)
		pending.Pages.(*memory).apply(changes)
		pending.Provisional = true
		speculation, err := s.pool.Speculate(background, programs.NewProxy(admin).Record, s.base(), pending, admin)
		must(t, err)
		if _, differs, err := speculation.Run(background, insert); err != nil || differs == ahead || speculation.Ahead() != ahead {
			t.Errorf("beside %s it gave %v; differs is %v, and ahead %v", use, err, differs, speculation.Ahead())
		}
		speculation.Close()
	}
}
