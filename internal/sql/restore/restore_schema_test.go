package restore

import (
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestARestoreIsOvertakenByARename(t *testing.T) {
	pool := engine.NewPool("")
	defer pool.Close()
	w, err := pool.NewWriter(pages.Empty{})
	must(t, err)
	defer w.Close()
	const schema = `CREATE TABLE "sales_v1"(a)`
	change := func(sql string) { must(t, w.System(func(s programs.System) error { return s.Exec(sql) })) }
	change(schema)
	var program []byte
	must(t, engine.WithFile(t.Context(), databaseOf(t, schema), "ro", func(f *engine.PlainFile) (err error) {
		r := &plan{file: tables{f}}
		must(t, f.Exec(`ATTACH `+sqlite3.Quote(databaseOf(t, schema))+` AS held`))
		must(t, r.listObjects())
		program, err = r.rebuild()
		return err
	}))
	must(t, w.Run(admin, program, engine.Budget{}).Err)
	change(`ALTER TABLE sales_v1 RENAME TO sales_v2`)
	if err := w.Run(admin, program, engine.Budget{}).Err; !engine.IsOvertaken(err) {
		t.Error("the restore gave", err)
	}
}
