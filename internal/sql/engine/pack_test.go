package engine

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// SQLite goes on with its cached copy of a page that has been packed, or reads the packed one, or has some of each.
func TestPackedPagesHoldTheSameRows(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(state *pages.Overlay) *Writer {
		pool := NewPool(t.TempDir())
		w, err := pool.NewWriter(state)
		check(err)
		t.Cleanup(func() { w.Close(); pool.Close() })
		return w
	}
	run := func(w *Writer, sql string, args ...any) (rows [][]any) {
		check(w.System(func(s programs.System) (err error) {
			rows, err = s.Query(sql, args...)
			return err
		}))
		return rows
	}
	state := &pages.Overlay{Base: pages.Empty{}, Changes: pages.Changes{Pages: map[uint32]*pages.Page{}}}
	packed, plain := open(state), open(&pages.Overlay{Base: pages.Empty{}})
	both := func(sql string, args ...any) {
		if got, want := run(packed, sql, args...), run(plain, sql, args...); !reflect.DeepEqual(got, want) {
			t.Fatalf("%s gives %.300s, and should give %.300s", sql, fmt.Sprint(got), fmt.Sprint(want))
		}
	}
	both(`CREATE TABLE a(id INTEGER PRIMARY KEY, v)`)
	both(`CREATE INDEX av ON a(v)`)
	both(`CREATE TABLE b(id, v, PRIMARY KEY(v, id)) WITHOUT ROWID`)
	both(`CREATE TABLE tiny(id PRIMARY KEY) WITHOUT ROWID`)
	random := rand.New(rand.NewPCG(1, 0))
	for round := range 600 {
		for range 1 + random.IntN(10) {
			table, id := "ab"[random.IntN(2):][:1], int64(random.Uint64())>>random.IntN(64)
			value := strings.Repeat(fmt.Sprintf("%x", random.Uint32()>>random.IntN(32)), random.IntN(1<<random.IntN(11)))
			switch random.IntN(8) {
			case 0:
				both(`DELETE FROM `+table+` WHERE id IN (SELECT id FROM `+table+` WHERE id > ? ORDER BY id LIMIT ?)`, id, random.Int64N(6))
			case 1:
				both(`UPDATE a SET v = ? WHERE id = (SELECT min(id) FROM a WHERE id > ?)`, value, id)
			case 2:
				both(`REPLACE INTO tiny VALUES(?)`, id%700)
			default:
				both(`REPLACE INTO `+table+` VALUES(?, ?)`, id, value)
			}
		}
		changes, _ := packed.Cut()
		for n, page := range changes.Pages {
			if isNode := page[0] != 0 && n != 0; isNode && page[1]|page[2]|page[7] != 0 {
				t.Fatalf("page %d still has free room among its cells", n)
			}
		}
		delta, after, err := new(pages.Encoder).Encode(state, 0, changes)
		check(err)
		decoded, sum, err := pages.Decode(state, 0, delta)
		if check(err); sum != after {
			t.Fatal("the delta gave other pages")
		}
		state.Changes.Absorb(decoded)
		if round%60 == 59 {
			packed.Close()
			packed = open(state)
			both(`PRAGMA integrity_check`)
			both(`SELECT * FROM a UNION ALL SELECT * FROM b UNION ALL SELECT id, 0 FROM tiny`)
		}
	}
}
