package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestReplaceIsNotBlamedForATriggersOwnDelete(t *testing.T) {
	eve := member("eve", "write")
	for _, kept := range []string{`(k INTEGER PRIMARY KEY)`, `(k UNIQUE)`, `(k PRIMARY KEY) WITHOUT ROWID`} {
		s := newStrand(t, `CREATE TABLE kv(k PRIMARY KEY); CREATE TABLE gone(k); CREATE TABLE recent`+kept+`; INSERT INTO recent VALUES(0), (50);
			CREATE TRIGGER note AFTER INSERT ON kv BEGIN DELETE FROM recent WHERE k < 10; INSERT INTO recent VALUES(NEW.k); END;
			CREATE TRIGGER move AFTER UPDATE ON kv BEGIN UPDATE recent SET k = NEW.k WHERE k = OLD.k; END;
			CREATE TRIGGER keep AFTER DELETE ON recent BEGIN INSERT INTO gone VALUES(OLD.k); END`)
		must(t, s.try(eve, `INSERT OR REPLACE INTO kv VALUES(1), (1)`))
		s.want(`SELECT group_concat(k) FROM gone`, "0,1")
		erasing := []string{`REPLACE INTO kv VALUES(2), (50), (3)`, `UPDATE OR REPLACE kv SET k = 50`}
		for _, sql := range erasing {
			wantFailure(t, s.try(eve, sql), failure.Forbidden, "would skip the trigger keep")
		}
		s.exec(`CREATE TABLE child(k REFERENCES Recent(k) ON DELETE CASCADE); INSERT INTO child VALUES(50)`)
		for _, sql := range erasing {
			wantFailure(t, s.try(eve, sql), failure.Forbidden, "would skip the trigger keep")
		}
	}
}
