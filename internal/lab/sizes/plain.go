package sizes

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/lab/load"
)

// The database is old payments and messages. These are their sizes on disk, indexes included.
const paymentBytes, messageBytes = 146, 432

// plain is the database in an ordinary file. It founds the strand, gives the right answers, and sets the pace for reads.
type plain struct {
	db                 *sqlite3.Conn
	statements         map[string]*sqlite3.Stmt
	payments, messages int64
}

// oldPaymentID spreads the old payments' keys evenly, so that new ones land all over the index.
func (p *plain) oldPaymentID(i int64) string {
	const stir = 0x9e3779b97f4a7c15
	return load.ID{uint64(i) * ((1<<64 - 1) / uint64(p.payments)), uint64(i) * stir}.String()
}

func makePlain(ctx context.Context, path string, bytes, messagesPercent int64, random *rand.Rand) (*plain, error) {
	db, err := sqlite3.Open(path)
	if err != nil {
		return nil, err
	}
	inMessages := bytes * messagesPercent / 100
	p := &plain{db: db, statements: map[string]*sqlite3.Stmt{}, payments: (bytes - inMessages) / paymentBytes, messages: inMessages / messageBytes}
	db.SetInterrupt(ctx)
	tables, indexes := "PRAGMA synchronous=OFF; BEGIN; CREATE TABLE message(id INTEGER PRIMARY KEY, author INTEGER, body TEXT);", ""
	for _, s := range economy.Schema() {
		if strings.HasPrefix(s.SQL, "CREATE INDEX") {
			indexes += s.SQL + ";"
		} else {
			tables += s.SQL + ";"
		}
	}
	if err = db.Exec(tables); err == nil {
		err = p.fill(random)
	}
	if err == nil {
		err = db.Exec(indexes + "COMMIT")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make the database: %w", err), p.close())
	}
	return p, nil
}

func (p *plain) fill(random *rand.Rand) error {
	const longAgo = 1_700_000_000_000_000
	history, words := economy.Payments(random), newVocabulary(random)
	for i := range p.payments {
		old := history.Next()
		// Their row ids end at zero, where the audit begins.
		if _, err := p.query(`INSERT INTO ledger(rowid, id, payer, payee, amount, at) VALUES (?, ?, ?, ?, ?, ?)`,
			i+1-p.payments, p.oldPaymentID(i), int64(old.Payer), int64(old.Payee), old.Amount, longAgo+i); err != nil {
			return err
		}
	}
	for i := range p.messages {
		if _, err := p.query(`INSERT INTO message VALUES (?, ?, ?)`, i, random.Int64N(60), words.text(random, 400)); err != nil {
			return err
		}
	}
	return nil
}

func (p *plain) query(sql string, args ...any) (rows [][]any, err error) {
	stmt := p.statements[sql]
	if stmt == nil {
		if stmt, _, err = p.db.Prepare(sql); err != nil {
			return nil, err
		}
		p.statements[sql] = stmt
	}
	for i, arg := range args {
		switch arg := arg.(type) {
		case int64:
			err = errors.Join(err, stmt.BindInt64(i+1, arg))
		case string:
			err = errors.Join(err, stmt.BindText(i+1, arg))
		}
	}
	for err == nil && stmt.Step() {
		row := make([]any, stmt.ColumnCount())
		rows, err = append(rows, row), stmt.Columns(row...)
	}
	return rows, errors.Join(err, stmt.Reset())
}

func (p *plain) close() (err error) {
	for _, stmt := range p.statements {
		err = errors.Join(err, stmt.Close())
	}
	return errors.Join(err, p.db.Close())
}

// vocabulary makes text that compresses about as prose does.
type vocabulary []string

func newVocabulary(random *rand.Rand) vocabulary {
	words := make(vocabulary, 4096)
	for i := range words {
		word := make([]byte, 2+random.IntN(8))
		for j := range word {
			word[j] = 'a' + byte(random.IntN(26))
		}
		words[i] = string(word) + " "
	}
	return words
}

func (v vocabulary) text(random *rand.Rand, length int) string {
	text := make([]byte, 0, length+16)
	for len(text) < length {
		text = append(text, v[random.IntN(1+random.IntN(len(v)))]...)
	}
	return string(text[:length])
}
