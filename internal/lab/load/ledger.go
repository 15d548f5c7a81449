package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"
	"strconv"
	"time"
)

// pageRows keeps each of the audit's queries within any database's limit on results.
const pageRows = 20000

// Ledger is what one replica holds.
type Ledger struct {
	// Balances is indexed by account.
	Balances []int64
	Entries  []Entry
	// Ordered says that the entries are in commit order, as SQLite's row ids give it.
	Ordered bool
}

// Entry is a row of the ledger.
type Entry struct {
	Payment
	RowID int64
	// At is when its payer made it up, in Unix microseconds.
	At int64
}

// Digest is equal for equal ledgers.
func (l Ledger) Digest() uint64 {
	numbers := slices.Clone(l.Balances)
	for _, e := range l.Entries {
		numbers = append(numbers, e.RowID, int64(e.ID[0]), int64(e.ID[1]), int64(e.Payer), int64(e.Payee), e.Amount)
	}
	hash := fnv.New64a()
	_ = binary.Write(hash, binary.BigEndian, numbers) // a hash never fails
	return hash.Sum64()
}

// Since leaves out the entries that are ordered before every payment made from a moment on. It returns the last one's row id.
func (l Ledger) Since(moment time.Time) (rest Ledger, rowID int64) {
	for len(l.Entries) > 0 && l.Entries[0].At < moment.UnixMicro() {
		rowID, l.Entries = l.Entries[0].RowID, l.Entries[1:]
	}
	return l, rowID
}

// ReadLedger reads a SQLite replica. Nothing may commit meanwhile.
func ReadLedger(ctx context.Context, db DB) (Ledger, error) { return ReadLedgerAfter(ctx, db, 0) }

// ReadLedgerAfter is ReadLedger without the entries up to a row id.
func ReadLedgerAfter(ctx context.Context, db DB, rowID int64) (Ledger, error) {
	l := Ledger{Ordered: true}
	for last := rowID; ; last = l.Entries[len(l.Entries)-1].RowID {
		rows, err := db.Query(ctx, Statement{
			SQL:  "SELECT id, payer, payee, amount, rowid, at FROM ledger WHERE rowid > ? ORDER BY rowid LIMIT ?",
			Args: []any{last, int64(pageRows)},
		})
		if err != nil {
			return l, fmt.Errorf("read the ledger: %w", err)
		}
		if err := l.addEntries(rows); err != nil {
			return l, err
		}
		if len(rows) < pageRows {
			err := l.readBalances(ctx, db)
			return l, err
		}
	}
}

// ReadUnorderedLedger reads a replica that has no row ids.
func ReadUnorderedLedger(ctx context.Context, db DB) (l Ledger, err error) {
	rows, err := db.Query(ctx, Statement{SQL: "SELECT id, payer, payee, amount, 0, at FROM ledger"})
	if err != nil {
		return l, fmt.Errorf("read the ledger: %w", err)
	}
	if err = l.addEntries(rows); err == nil {
		err = l.readBalances(ctx, db)
	}
	return l, err
}

func (l *Ledger) addEntries(rows [][]any) error {
	for _, row := range rows {
		text, _ := row[0].(string)
		id, ok := parseID(text)
		numbers, whole := integers(row[1:])
		if !ok || !whole {
			return fmt.Errorf("the ledger holds a malformed row: %v", row)
		}
		l.Entries = append(l.Entries, Entry{Payment{id, int(numbers[0]), int(numbers[1]), numbers[2]}, numbers[3], numbers[4]})
	}
	return nil
}

func (l *Ledger) readBalances(ctx context.Context, db DB) error {
	rows, err := db.Query(ctx, Statement{SQL: "SELECT balance FROM account ORDER BY id"})
	if err != nil {
		return fmt.Errorf("read the balances: %w", err)
	}
	for _, row := range rows {
		balance, ok := row[0].(int64)
		if !ok {
			return fmt.Errorf("a balance is %v", row[0])
		}
		l.Balances = append(l.Balances, balance)
	}
	return nil
}

func parseID(text string) (id ID, ok bool) {
	if len(text) != 32 {
		return id, false
	}
	high, errHigh := strconv.ParseUint(text[:16], 16, 64)
	low, errLow := strconv.ParseUint(text[16:], 16, 64)
	return ID{high, low}, errHigh == nil && errLow == nil
}

func integers(values []any) ([]int64, bool) {
	numbers := make([]int64, len(values))
	for i, value := range values {
		n, ok := value.(int64)
		if !ok {
			return nil, false
		}
		numbers[i] = n
	}
	return numbers, true
}

// EmptyLedger removes every payment, and sets the balances back. If it breaks off, they are wrong until it is called again.
func EmptyLedger(ctx context.Context, db DB) error {
	const rowsAtOnce = 5000
	for {
		rows, err := db.Query(ctx, Statement{SQL: "SELECT count(*) FROM (SELECT 1 FROM ledger LIMIT ?)", Args: []any{int64(rowsAtOnce + 1)}})
		if err != nil {
			return err
		}
		left, err := Scalar(rows)
		switch {
		case err != nil || left == 0:
			return err
		case left <= rowsAtOnce:
			return db.Batch(ctx, []Statement{{SQL: "DELETE FROM ledger"}, {SQL: "UPDATE account SET balance = 0"}})
		}
		// The last row stays, even if this is repeated, and so shows that the balances have yet to be set back.
		const some = "DELETE FROM ledger WHERE rowid IN (SELECT rowid FROM ledger ORDER BY rowid LIMIT ?) AND rowid < (SELECT max(rowid) FROM ledger)"
		if err := db.Batch(ctx, []Statement{{SQL: some, Args: []any{int64(rowsAtOnce)}}}); err != nil {
			return err
		}
	}
}
