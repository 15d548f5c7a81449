package engine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/strandline/strandline/internal/sql/programs"
)

func TestShortcutsToNamedRowsAgreeWithSQL(t *testing.T) {
	const table = "strand_private_named"
	s, random := newStrand(t, `CREATE TABLE t(v)`), rand.New(rand.NewPCG(5, 6))
	blob := func(most int) []byte {
		b := make([]byte, random.IntN(1+random.IntN(most)))
		for i := range b {
			b[i] = byte(random.Uint32())
		}
		return b
	}
	values, ids := map[int64][]byte{}, []int64{0, 1, -1, -1 << 63, 1<<63 - 1}
	must(t, s.writer.System(func(sys programs.System) error {
		must(t, sys.Exec(`CREATE TABLE `+table+`(id INTEGER PRIMARY KEY, name BLOB NOT NULL UNIQUE, value BLOB NOT NULL)`))
		for i := range 1500 {
			ids = append(ids, int64(random.Uint64())>>random.IntN(64))
			value := blob(5000)
			added, err := sys.Query(`INSERT OR IGNORE INTO `+table+` VALUES(?, ?, ?) RETURNING 1`, ids[i], blob(64), value)
			if must(t, err); len(added) > 0 {
				values[ids[i]] = value
			}
		}
		return nil
	}))
	must(t, s.writer.connect())
	reads, writes, first := 0, 0, s.writer.conn
	for round := range 2000 {
		must(t, s.writer.System(func(sys programs.System) error {
			name := blob(20)
			got, ok := sys.TryFloor(table, name, nil)
			want, err := sys.Query(`SELECT * FROM `+table+` WHERE name <= ? ORDER BY name DESC LIMIT 1`, name)
			if must(t, err); !ok {
				return nil
			}
			reads++
			if got.ID != want[0][0] || !bytes.Equal(got.Name, want[0][1].([]byte)) || !bytes.Equal(got.Value, values[got.ID]) {
				t.Fatalf("at or before %x: got row %d, want %d", name, got.ID, want[0][0])
			}
			equal(t, sys.TryOverwrite(table, got.ID, append(got.Value, 0)), false)
			if next := bytes.Repeat([]byte{byte(round)}, len(got.Value)); sys.TryOverwrite(table, got.ID, next) {
				values[got.ID] = next
				writes++
			}
			now, err := sys.Query(`SELECT value FROM `+table+` WHERE id = ?`, got.ID)
			equal(t, bytes.Equal(now[0][0].([]byte), values[got.ID]), true)
			return err
		}))
		if round%10 == 0 {
			s.exec(`INSERT INTO t VALUES(zeroblob(999))`)
			must(t, s.writer.read((*conn).forgetPages))
		}
	}
	s.want(`PRAGMA integrity_check`, "ok")
	if s.writer.conn != first {
		t.Error("the connection was replaced")
	}
	if reads < 1000 || writes < 1000 {
		t.Errorf("only %d reads and %d writes took the shortcut", reads, writes)
	}
}
