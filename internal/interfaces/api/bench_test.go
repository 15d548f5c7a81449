package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// BenchmarkBesidePayments times reads and bulk writes through each interface, on a strand with one voter.
func BenchmarkBesidePayments(b *testing.B) {
	d := startBank(b)
	ctx, strand := b.Context(), must(d.node.Strand("bank"))
	must(d.Strand("bank").Run(ctx, client.Transaction{SQL: `CREATE TABLE t(id INTEGER PRIMARY KEY, name TEXT, n INT, x REAL);
		CREATE TABLE bulk(name TEXT, n INT);
		INSERT INTO t SELECT value, hex(randomblob(16)), value * 7919, value / 7.0 FROM generate_series(1, 200000)`}))
	var inserts, literals []strandline.Statement
	for i := range 10_000 {
		inserts = append(inserts, strandline.Statement{SQL: "INSERT INTO bulk VALUES(?, ?)", Args: []any{fmt.Sprint("name ", i), i}})
		literals = append(literals, strandline.Statement{SQL: fmt.Sprintf("INSERT INTO bulk VALUES('name %d', %d)", i, i)})
	}
	one := func(sql string) []strandline.Statement { return []strandline.Statement{{SQL: sql}} }
	for _, job := range []struct {
		name       string
		level      client.Level
		statements []strandline.Statement
	}{
		{"stale", client.Stale, one("SELECT * FROM t WHERE id = 7")},
		{"fresh", client.Fresh, one("SELECT * FROM t WHERE id = 7")},
		{"scan", client.Stale, one("SELECT sum(n) FROM t")},
		{"100k rows", client.Stale, one("SELECT * FROM t LIMIT 100000")},
		{"10k inserts", client.Fresh, inserts},
		{"10k literals", client.Fresh, literals},
	} {
		var options []strandline.Option
		if job.level == client.Stale {
			options = append(options, strandline.Stale())
		}
		var steps []client.Stmt
		transaction := client.Transaction{Read: job.level}
		for _, s := range job.statements {
			steps = append(steps, client.SQL(s.SQL, s.Args...))
			transaction.Statements = append(transaction.Statements, jsonapi.Statement{SQL: s.SQL, Args: s.Args})
		}
		db := d.DB("bank", job.level)
		overHrana := func() error { return errOf(db.Batch(ctx, "", steps...)) }
		if sql := job.statements[0].SQL; strings.HasPrefix(sql, "SELECT") {
			overHrana = func() error { return errOf(db.Exec(ctx, sql)) }
			transaction.SQL, transaction.Statements = sql, nil
		}
		measure := func(via string, run func() error) {
			b.Run(job.name+"/"+via, func(b *testing.B) {
				for b.ReportAllocs(); b.Loop(); {
					if err := run(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		measure("go", func() error { return errOf(strand.Run(ctx, job.statements, options...)) })
		measure("hrana", overHrana)
		measure("json", func() error { return errOf(d.Strand("bank").Run(ctx, transaction)) })
	}
}
