package engine

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// plain is SQLite in memory with nothing of ours, as the oracle.
type plain struct{ *sqlite3.Conn }

func openPlain(t testing.TB) plain {
	db, err := sqlite3.Open(":memory:")
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()) })
	must(t, errors.Join(fts5.Register(db), db.Exec(`PRAGMA trusted_schema=ON`)))
	return plain{db}
}

func (p plain) run(s programs.Statement) (*programs.Result, error) {
	stmt, _, err := p.Prepare(s.SQL)
	if err != nil {
		return nil, fromSQLite(err)
	}
	for i, arg := range s.Args {
		err = errors.Join(err, stmt.BindInt(i+1, arg.(int)))
	}
	r := &programs.Result{}
	for i := range stmt.ColumnCount() {
		r.Columns = append(r.Columns, programs.Column{Name: stmt.ColumnName(i), DeclType: stmt.ColumnDeclType(i)})
	}
	for stmt.Step() {
		row := make([]any, stmt.ColumnCount())
		r.Rows, err = append(r.Rows, row), errors.Join(err, stmt.Columns(row...))
	}
	r.RowsAffected, r.LastInsertID = p.Changes(), p.LastInsertRowID()
	if err = cmp.Or(err, stmt.Err(), stmt.Close()); err != nil {
		return nil, fromSQLite(err)
	}
	return r, nil
}

const modelSchema = `CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT CHECK(balance >= 0));
	CREATE TABLE items(id INTEGER PRIMARY KEY AUTOINCREMENT, owner REFERENCES accounts ON DELETE CASCADE, tag UNIQUE, body);
	CREATE TABLE pins(item REFERENCES items DEFERRABLE INITIALLY DEFERRED);
	CREATE VIRTUAL TABLE words USING fts5(tag);
	CREATE TRIGGER added AFTER INSERT ON items BEGIN INSERT INTO words VALUES('w' || NEW.tag); END;
	INSERT INTO accounts VALUES(0, 20), (1, 20), (2, 20), (3, 20)`

// modelStatements take small integers as arguments.
var modelStatements = []struct {
	sql  string
	args int
}{
	{`UPDATE accounts SET balance = balance - ? WHERE id = ? % 4`, 2},
	{`UPDATE accounts SET balance = balance + ? WHERE id = ? % 4`, 2},
	{`UPDATE OR FAIL accounts SET balance = balance - ?`, 1},
	{`SELECT balance >= ? FROM accounts WHERE id = ? % 4`, 2},
	{`SELECT * FROM accounts WHERE id = ? % 4`, 1},
	{`INSERT INTO accounts VALUES(? % 4, 9) ON CONFLICT DO UPDATE SET balance = balance + 1`, 1},
	{`DELETE FROM accounts WHERE id = ? AND balance < 9`, 1},
	{`INSERT INTO items(owner, tag, body) VALUES(? % 4, ?, zeroblob(? * 900))`, 3},
	{`INSERT INTO items(owner, tag) VALUES(? % 4, ?) RETURNING id`, 2},
	{`INSERT OR ROLLBACK INTO items(owner, tag) VALUES(0, ?)`, 1},
	{`REPLACE INTO items(owner, tag) VALUES(1, ?)`, 1},
	{`DELETE FROM items WHERE tag % 4 = ? % 4`, 1},
	{`SELECT count(*) FROM items WHERE tag > ?`, 1},
	{`SELECT * FROM items WHERE tag = ?`, 1},
	{`SELECT rowid FROM words('w' || ?)`, 1},
	{`INSERT INTO pins SELECT max(id) + ? / 12 FROM items`, 1},
	{`DELETE FROM pins`, 0},
	{`SAVEPOINT s`, 0}, {`ROLLBACK TO s`, 0}, {`RELEASE s`, 0},
	{`CREATE TABLE extra AS SELECT * FROM accounts`, 0}, {`DROP TABLE extra`, 0}, {`SELECT * FROM extra`, 0},
	{`ALTER TABLE accounts ADD note`, 0},
}

func randomStatement(r *rand.Rand) programs.Statement {
	pick := modelStatements[r.IntN(len(modelStatements))]
	s := programs.Statement{SQL: pick.sql}
	for range pick.args {
		s.Args = append(s.Args, r.IntN(16))
	}
	return s
}

// observation is what an application saw of one statement.
type observation struct {
	programs.Statement
	seen              string
	count, id         int64
	tookCount, tookID bool
}

func sight(r *programs.Result, err error) string {
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(r.Columns, r.Rows)
}

// model runs transactions through record and replay, and runs each on plain SQLite at its place in the order.
type model struct {
	*testStrand
	oracle   plain
	random   *rand.Rand
	open     map[*Tx][]observation
	verdicts map[failure.Code]int
}

func (m *model) step(tx *Tx) {
	o := observation{Statement: randomStatement(m.random)}
	r, err := tx.Run(background, o.Statement)
	if o.seen = sight(r, err); err == nil {
		o.count, o.id = r.RowsAffected, r.LastInsertID
		if o.tookCount = sqltext.ShapeOf(o.SQL).Class == sqltext.ClassChange && m.random.IntN(3) == 0; o.tookCount {
			tx.TookRowsAffected(r)
		}
		if o.tookID = r.HasLastInsertID && m.random.IntN(3) == 0; o.tookID {
			tx.TookLastInsertID(r)
		}
	}
	m.open[tx] = append(m.open[tx], o)
}

// serially runs a transaction on the oracle, and reports whether the application would have seen the same.
func (m *model) serially(seen []observation) bool {
	must(m.t, m.oracle.Exec("BEGIN"))
	for _, o := range seen {
		r, err := m.oracle.run(o.Statement)
		if sight(r, err) != o.seen || o.tookCount && r.RowsAffected != o.count || o.tookID && r.LastInsertID != o.id {
			return false
		}
	}
	return true
}

func (m *model) endOracle(commit bool) (committed bool) {
	if commit && !m.oracle.GetAutocommit() && m.oracle.Exec("COMMIT") == nil {
		return true
	}
	if !m.oracle.GetAutocommit() {
		must(m.t, m.oracle.Exec("ROLLBACK"))
	}
	return false
}

func (m *model) finish(tx *Tx) {
	tx.Close()
	seen := m.open[tx]
	err := m.writer.Run(admin, tx.Program(true), Budget{}).Err
	m.verdicts[codeOf(err)]++
	same := m.serially(seen)
	if committed := m.endOracle(same); committed != (err == nil) || same == errors.Is(err, failure.Conflict) {
		m.t.Fatalf("verdict %v, but in serial order: same %v, committed %v\n%+v", err, same, committed, seen)
	}
}

func (m *model) oneShot() {
	statements := []programs.Statement{randomStatement(m.random), randomStatement(m.random)}
	o := m.writer.Run(admin, oneShot(m.t, statements...), Budget{})
	results, err := programs.DecodeResults(o.Results)
	must(m.t, errors.Join(err, m.oracle.Exec("BEGIN")))
	for i := 0; i < len(statements) && err == nil; i++ {
		var r *programs.Result
		if r, err = m.oracle.run(statements[i]); err == nil && o.Err == nil {
			equal(m.t, show(results[i].Rows), show(r.Rows))
		}
	}
	if m.endOracle(err == nil) != (o.Err == nil) {
		m.t.Fatalf("%v: verdict %v, but SQLite says %v", statements, o.Err, err)
	}
}

func (m *model) compare() {
	m.cut()
	for _, sql := range []string{
		`SELECT name, sql FROM sqlite_schema WHERE tbl_name NOT LIKE 'strand%' ORDER BY name`, `SELECT * FROM accounts`, `SELECT * FROM items`,
		`SELECT rowid, * FROM pins`, `SELECT rowid, * FROM words('w*')`, `SELECT * FROM sqlite_sequence`, `PRAGMA integrity_check`,
	} {
		want, err := m.oracle.run(stmt(sql))
		must(m.t, err)
		m.want(sql, show(want.Rows))
	}
}

func (m *model) restartWriter() {
	m.cut()
	m.writer.Close()
	var err error
	m.writer, err = NewPool("").NewWriter(m.head)
	must(m.t, err)
}

func TestReplayMatchesSerialSQLite(t *testing.T) {
	verdicts := map[failure.Code]int{}
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &model{newStrand(t, modelSchema), openPlain(t), rand.New(rand.NewPCG(seed, 0)), map[*Tx][]observation{}, verdicts}
			must(t, m.oracle.Exec(modelSchema))
			var slots [4]*Tx
			for range 400 {
				slot := &slots[m.random.IntN(len(slots))]
				switch action := m.random.IntN(100); {
				case action < 1:
					m.restartWriter()
				case action < 5:
					m.compare()
				case action < 15:
					m.cut()
				case action < 25:
					m.oneShot()
				case *slot == nil:
					*slot = m.begin(admin)
					m.step(*slot)
				case action < 50 || (*slot).Err() != nil:
					m.finish(*slot)
					*slot = nil
				default:
					m.step(*slot)
				}
			}
			m.compare()
		})
	}
	if verdicts[""] == 0 || verdicts[failure.Rejected] == 0 || verdicts[failure.Conflict] == 0 {
		t.Errorf("some verdict never occurred: %v", verdicts)
	}
	t.Log(verdicts)
}

var seeds = flag.Int("seeds", 20, "histories to compare with plain SQLite")
