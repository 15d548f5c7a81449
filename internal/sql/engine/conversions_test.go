package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestAConversionLeavesNoCopyOfItsValuesWrong(t *testing.T) {
	const (
		invoices = `CREATE TABLE invoices(id INTEGER PRIMARY KEY, number TEXT, payer TEXT, label AS ('no' || number));
			INSERT INTO invoices(number, payer) VALUES('41', 'ada'), ('0042', 'bob'), (NULL, 'cy'), (x'30303432', 'di');`
		convert = `ALTER TABLE invoices ALTER COLUMN number TO number INTEGER`
		index   = `CREATE VIRTUAL TABLE words USING fts5(number, content = '');`
	)
	for _, keeper := range []string{
		`CREATE VIRTUAL TABLE keeper USING fts5(number, content = 'Invoices', content_rowid = id)`,
		`CREATE VIRTUAL TABLE keeper USING fts5(label, content = invoices, content_rowid = id)`,
		`CREATE VIEW b(id, n) AS SELECT id, number FROM a; CREATE VIEW a AS SELECT * FROM invoices;
			CREATE VIRTUAL TABLE keeper USING fts5(n, content = b, content_rowid = id)`,
		index + `CREATE TRIGGER keeper AFTER INSERT ON invoices BEGIN INSERT INTO words(rowid, number) VALUES(new.id, new."NUMBER"); END`,
	} {
		s := newStrand(t, invoices+keeper)
		wantFailure(t, s.try(admin, convert), failure.Rejected, "keeper")
		s.want(`SELECT number FROM invoices WHERE id = 2`, "0042")
		s.exec(`UPDATE invoices SET number = 42 WHERE id = 2;` + convert)
		s.want(`SELECT typeof(number) FROM invoices`, "integer integer null blob")
	}
	s := newStrand(t, invoices+`CREATE VIRTUAL TABLE payers USING fts5(payer, content = invoices, content_rowid = id);
		CREATE TRIGGER numbered BEFORE UPDATE ON invoices BEGIN SELECT require(new.number, 'no number'); END`)
	s.exec(convert)
	s.want(`SELECT number FROM invoices WHERE id = 2`, "42")
}
