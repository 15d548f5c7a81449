package engine

import (
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestARestoreIsOvertakenByARename(t *testing.T) {
	pool := NewPool("")
	defer pool.Close()
	w, err := pool.NewWriter(pages.Empty{})
	must(t, err)
	defer w.Close()
	const schema = `CREATE TABLE "sales_v1"(a)`
	change := func(sql string) { must(t, w.System(func(s programs.System) error { return s.Exec(sql) })) }
	change(schema)
	var program []byte
	must(t, withFile(t.Context(), databaseOf(t, schema), "ro", func(f *plainFile) (err error) {
		r := &restore{file: f}
		must(t, f.exec(`ATTACH `+sqlite3.Quote(databaseOf(t, schema))+` AS held`))
		must(t, r.listObjects())
		program, err = r.rebuild()
		return err
	}))
	admin := programs.Env{Caps: caps.MustParse("admin")}
	must(t, w.Run(admin, program, Budget{}).Err)
	change(`ALTER TABLE sales_v1 RENAME TO sales_v2`)
	if err := w.Run(admin, program, Budget{}).Err; !IsOvertaken(err) {
		t.Error("the restore gave", err)
	}
}
