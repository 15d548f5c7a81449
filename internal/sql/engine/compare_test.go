package engine

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestRowsOnlyInCountsRowsByTheirExactValues(t *testing.T) {
	build := func(script string) string {
		path := filepath.Join(t.TempDir(), "it's.db")
		if err := withFile(t.Context(), path, "rwc", func(f *plainFile) error { return f.exec(script) }); err != nil {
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
