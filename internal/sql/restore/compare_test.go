package restore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
)

func TestRowsOnlyInCountsRowsByTheirExactValues(t *testing.T) {
	build := func(script string) string {
		path := filepath.Join(t.TempDir(), "it's.db")
		if err := engine.WithFile(t.Context(), path, "rwc", func(f *engine.PlainFile) error { return f.Exec(script) }); err != nil {
			t.Fatal(err)
		}
		return path
	}
	const shared = `CREATE TABLE "a ""b"(v COLLATE NOCASE, twice AS (v || v)); CREATE VIRTUAL TABLE f USING fts5(body);
		INSERT INTO "a ""b" VALUES ('both'), (NULL); INSERT INTO f VALUES ('both');`
	held := build(shared + `INSERT INTO "a ""b" VALUES ('both'), ('Case'), (x'00'); INSERT INTO f VALUES ('it''s lost');
		CREATE TABLE gone(x, y); INSERT INTO gone VALUES (1, 2.5)`)
	other := build(shared + `INSERT INTO "a ""b" VALUES ('case'), ('new'); ALTER TABLE "a ""b" ADD COLUMN later`)
	var got []string
	err := RowsOnlyIn(t.Context(), held, other, func(insert string) error { got = append(got, insert); return nil })
	want := []string{
		`CREATE TABLE "a ""b"(v COLLATE NOCASE, twice AS (v || v));`, `CREATE TABLE gone(x, y);`,
		`INSERT INTO "a ""b"("v") VALUES ('both');`, `INSERT INTO "a ""b"("v") VALUES ('Case');`, `INSERT INTO "a ""b"("v") VALUES (X'00');`,
		`INSERT INTO "f"("body") VALUES ('it''s lost');`, `INSERT INTO "gone"("x", "y") VALUES (1, 2.5);`,
	}
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestRowsAreComparedThoughAViewSaysMain(t *testing.T) {
	const both = `CREATE VIEW v AS SELECT * FROM main.a; CREATE TABLE a(v); INSERT INTO a VALUES ('kept');`
	var got []string
	must(t, RowsOnlyIn(t.Context(), databaseOf(t, both+`INSERT INTO a VALUES ('lost')`), databaseOf(t, both), func(insert string) error {
		got = append(got, insert)
		return nil
	}))
	if !slices.Equal(got, []string{`INSERT INTO "a"("v") VALUES ('lost');`}) {
		t.Errorf("got %q", got)
	}
}

func onlyIn(t *testing.T, path, other string) (got []string) {
	t.Helper()
	must(t, RowsOnlyIn(t.Context(), path, other, func(statement string) error { got = append(got, statement); return nil }))
	return got
}

func TestDefinitionsAreComparedToo(t *testing.T) {
	const both, trigger = `CREATE TABLE a(v UNIQUE); CREATE VIEW v AS SELECT * FROM main.a;`, `CREATE TRIGGER cap BEFORE INSERT ON a BEGIN SELECT 1; END;`
	if got := onlyIn(t, databaseOf(t, both+trigger), databaseOf(t, both)); !slices.Equal(got, []string{trigger}) {
		t.Errorf("got %q", got)
	}
}

func TestTextsThatDifferAfterANULAreToldApart(t *testing.T) {
	with := func(end string) string {
		return databaseOf(t, `CREATE TABLE a(v); INSERT INTO a VALUES ('x' || char(0) || '`+end+`')`)
	}
	if got := onlyIn(t, with("a"), with("b")); !slices.Equal(got, []string{`INSERT INTO "a"("v") VALUES (CAST(X'780061' AS TEXT));`}) {
		t.Errorf("got %q", got)
	}
}

func TestTheWidestTableIsCompared(t *testing.T) {
	create := "CREATE TABLE a(c0"
	for i := 1; i < 2000; i++ {
		create += fmt.Sprint(", c", i)
	}
	create += ");"
	if got := onlyIn(t, databaseOf(t, create+"INSERT INTO a(c1999) VALUES (7)"), databaseOf(t, create)); len(got) != 1 || !strings.HasSuffix(got[0], "NULL, 7);") {
		t.Errorf("got %.200q", got)
	}
}

func TestADamagedTableIsComparedFromBothEnds(t *testing.T) {
	for _, create := range []string{"CREATE TABLE a(n, v);", "CREATE TABLE a(n, v, PRIMARY KEY (v COLLATE NOCASE DESC, n)) WITHOUT ROWID;"} {
		shared := create + `WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 100) INSERT INTO a SELECT n, printf('%.200c%03d.', 'm', n) FROM s;`
		path := databaseOf(t, shared+`INSERT INTO a VALUES (0, 'a'), (0, 'z')`)
		contents, err := os.ReadFile(path)
		must(t, err)
		for page := range slices.Chunk(contents, pages.Size) {
			if isLeaf := page[0]&8 != 0; isLeaf && bytes.Contains(page, []byte("m052.")) {
				clear(page)
			}
		}
		must(t, os.WriteFile(path, contents, 0o600))
		got := onlyIn(t, path, databaseOf(t, shared))
		if slices.Sort(got); len(got) != 3 || !strings.Contains(got[0], "damaged") || !strings.Contains(got[1], "(0, 'a')") || !strings.Contains(got[2], "(0, 'z')") {
			t.Errorf("%s gave %.300q", create, got)
		}
	}
}

func TestRowsOnlyInCopesWithLargeRows(t *testing.T) {
	const large = `CREATE TABLE a(v); INSERT INTO a VALUES (zeroblob(12e6)), (zeroblob(12e6)), (zeroblob(12e6)), (zeroblob(12e6));`
	var got []string
	must(t, RowsOnlyIn(t.Context(), databaseOf(t, large+`INSERT INTO a VALUES ('lost')`), databaseOf(t, large), func(insert string) error {
		got = append(got, insert)
		return nil
	}))
	if !slices.Equal(got, []string{`INSERT INTO "a"("v") VALUES ('lost');`}) {
		t.Errorf("got %.100q", got)
	}
}
