package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline"
)

// dumpOf writes an export's tables as a script, without its header's settings, as sqlite3's .dump does.
func dumpOf(export string) string {
	db := must(sqlite3.Open(export))
	defer db.Close()
	column := func(query string) (texts []string) {
		stmt, _, err := db.Prepare(query)
		defer must(stmt, err).Close()
		for stmt.Step() {
			texts = append(texts, stmt.ColumnText(0))
		}
		return must(texts, stmt.Err())
	}
	script := column(`SELECT sql FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE 'sqlite%'`)
	for _, table := range column(`SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE 'sqlite%'`) {
		values := strings.Join(column(`SELECT 'quote("' || name || '")' FROM pragma_table_info('`+table+`')`), ", ")
		script = append(script, column(`SELECT 'INSERT INTO `+table+` VALUES (' || concat_ws(', ', `+values+`) || ')' FROM `+table)...)
	}
	return strings.Join(script, ";\n") + ";\n"
}

func TestADumpKeepsTheCountOfMigrationsOrIsRefused(t *testing.T) {
	onIslands(t, func(w *islands) {
		ctx, n, export, script := w.Context(), w.open(nil), filepath.Join(w.TempDir(), "export.db"), filepath.Join(w.TempDir(), "dump.sql")
		write := func(text string) string {
			w.succeeds(os.WriteFile(script, []byte(text), 0o600))
			return script
		}
		const settings = "SELECT * FROM pragma_user_version, pragma_application_id"
		club := must(n.Create(ctx, "club", strandline.CreateOptions{From: write("CREATE TABLE sales(price); PRAGMA user_version = 2; PRAGMA application_id = 7;")}))
		must(club.Export(ctx, export))
		must(club.Exec(ctx, "PRAGMA user_version = 3"))
		dump := dumpOf(export)

		must(club.Restore(ctx, write(dump)))
		w.shows(club, settings, "[[2 7]]")
		w.shows(must(n.Create(ctx, "copy", strandline.CreateOptions{From: script})), settings, "[[2 7]]")

		older := dump + "ALTER TABLE strand_export DROP COLUMN user_version;"
		for _, silent := range []string{older, "CREATE TABLE sales(price);"} {
			if _, err := club.Restore(ctx, write(silent)); !errors.Is(err, strandline.ErrInvalid) || !strings.Contains(err.Error(), "PRAGMA user_version") {
				w.Fatal("a script with no count gave", err)
			}
		}
		if _, err := n.Create(ctx, "older", strandline.CreateOptions{From: write(older)}); !errors.Is(err, strandline.ErrInvalid) {
			w.Fatal("a new strand from a dump with no count gave", err)
		}
		must(club.Restore(ctx, write(older+"PRAGMA user_version = 1;")))
		w.shows(must(n.Create(ctx, "older", strandline.CreateOptions{From: script})), settings, "[[1 7]]")
		w.shows(club, settings, "[[1 7]]")
		must(club.Restore(ctx, write("PRAGMA USER_VERSION = 0;"+dump)))
		w.shows(club, settings, "[[0 7]]")
	})
}

func (w *islands) shows(s *strandline.Strand, query, want string) {
	w.Helper()
	if got := fmt.Sprint(must(s.Query(w.Context(), strandline.SQL(query))).Rows); got != want {
		w.Fatalf("%s gave %s, want %s", query, got, want)
	}
}
