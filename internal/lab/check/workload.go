package check

import (
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"
)

// The ledger is small and poor on purpose: transactions collide, and limits bind.
const (
	Accounts       = 16
	OpeningBalance = 1000
)

// Each row's chain folds in every transfer up to it, so a read of the last row vouches for the whole prefix.
const (
	chainFactor  = 1_000_003
	chainModulus = int64(1<<40 - 87)
	idBits       = 48
)

// Statement is SQL with its arguments.
type Statement struct {
	SQL  string
	Args []any
}

// Schema returns the statements that set the workload up. Nothing in it is unique but seq: a transfer that commits twice
// must show, not be stopped by a constraint.
func Schema() []Statement {
	return []Statement{
		{SQL: `CREATE TABLE accounts(id INT PRIMARY KEY, balance INT NOT NULL CHECK(balance >= 0)) STRICT, WITHOUT ROWID`},
		{SQL: `CREATE TABLE ledger(seq INT PRIMARY KEY, chain INT NOT NULL, transfer INT NOT NULL,
			payer INT NOT NULL, payee INT NOT NULL, amount INT NOT NULL,
			device TEXT NOT NULL CHECK(seq = 0 OR device = strand_device())) STRICT, WITHOUT ROWID`},
		{SQL: `CREATE INDEX ledger_transfer ON ledger(transfer)`},
		{SQL: `INSERT INTO ledger VALUES(0, 0, 0, 0, 0, 0, '')`},
		{
			SQL: `WITH RECURSIVE n(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM n WHERE id + 1 < ?)
				INSERT INTO accounts SELECT id, ? FROM n`,
			Args: []any{int64(Accounts), int64(OpeningBalance)},
		},
		{SQL: `CREATE VIEW payments AS SELECT transfer, payer, payee, amount FROM ledger`},
		{SQL: CreateTrigger},
	}
}

// CreateTrigger makes an insert into the view a whole transfer. It refuses some itself, and leaves others to the CHECK.
var CreateTrigger = `CREATE TRIGGER pay INSTEAD OF INSERT ON payments BEGIN ` +
	strings.NewReplacer("?1", "NEW.transfer", "?2", "NEW.payer", "?3", "NEW.payee", "?4", "NEW.amount").Replace(insertRow+`;
	UPDATE accounts SET balance = balance + ?4 WHERE id = ?3;
	SELECT RAISE(ABORT, 'the balance is too low') FROM accounts WHERE id = ?2 AND balance < ?4 AND ?1 % 2;
	UPDATE accounts SET balance = balance - ?4 WHERE id = ?2;
END`)

// Transfer moves an amount between two different accounts.
type Transfer struct {
	ID     int64 `json:"id"`
	Payer  int   `json:"payer"`
	Payee  int   `json:"payee"`
	Amount int64 `json:"amount"`
}

// TransferID returns the id of a run's nth transfer, counting from 1. Ids are distinct, and scattered over the index.
func TransferID(n int64) int64 { return n * 0x9E3779B97F4B & (1<<idBits - 1) }

// Relative returns the transfer as updates that read nothing. The CHECK rejects it if the payer has too little.
func (t Transfer) Relative() []Statement {
	const add = `UPDATE accounts SET balance = balance + ? WHERE id = ?`
	// The credit comes first, so that a rejection has something to undo.
	return []Statement{t.row(), {add, []any{t.Amount, int64(t.Payee)}}, {add, []any{-t.Amount, int64(t.Payer)}}}
}

// Required returns the transfer behind a guard that comes before any write.
func (t Transfer) Required() []Statement {
	guard := Statement{`SELECT require(balance >= ?, 'the balance is too low') FROM accounts WHERE id = ?`, []any{t.Amount, int64(t.Payer)}}
	return append([]Statement{guard}, t.Relative()...)
}

// Triggered returns the transfer as one insert into the view, which takes only the capability insert:payments.
func (t Transfer) Triggered() []Statement {
	return []Statement{{`INSERT INTO payments VALUES(?, ?, ?, ?)`, t.row().Args}}
}

// Counted returns a debit whose row count says whether the payer had enough, and the rest of the transfer.
// The CHECK never sees an overdraft, so only the validation of that count keeps the ledger whole.
func (t Transfer) Counted() (debit Statement, rest []Statement) {
	debit = Statement{`UPDATE accounts SET balance = balance - ?1 WHERE id = ?2 AND balance >= ?1`, []any{t.Amount, int64(t.Payer)}}
	return debit, t.Relative()[:2]
}

// Absolute returns the transfer as an application writes it that has read both balances.
func (t Transfer) Absolute(payer, payee int64) []Statement {
	const set = `UPDATE accounts SET balance = ? WHERE id = ?`
	return []Statement{t.row(), {set, []any{payee + t.Amount, int64(t.Payee)}}, {set, []any{payer - t.Amount, int64(t.Payer)}}}
}

var insertRow = fmt.Sprintf(`INSERT INTO ledger VALUES((SELECT max(seq) + 1 FROM ledger),
	(SELECT (chain * %d + ?1) %% %d FROM ledger ORDER BY seq DESC LIMIT 1), ?1, ?2, ?3, ?4, strand_device())`, chainFactor, chainModulus)

func (t Transfer) row() Statement {
	return Statement{insertRow, []any{t.ID, int64(t.Payer), int64(t.Payee), t.Amount}}
}

// The queries. Run in one transaction, SelectHead and SelectBalances give the arguments of [NewState].
const (
	SelectHead     = `SELECT seq, chain FROM ledger ORDER BY seq DESC LIMIT 1`
	SelectBalances = `SELECT group_concat(balance, ',' ORDER BY id) FROM accounts`
	// SelectState is both in one statement.
	SelectState = `SELECT seq, chain, (` + SelectBalances + `) FROM ledger ORDER BY seq DESC LIMIT 1`
	// SelectBalance takes an account, and SelectCovered an amount and an account.
	SelectBalance = `SELECT balance FROM accounts WHERE id = ?`
	SelectCovered = `SELECT balance >= ? FROM accounts WHERE id = ?`
	// SelectTail gives the transfers at the ledger's end that are the reading device's own.
	SelectTail = `SELECT transfer FROM ledger WHERE seq >
		(SELECT seq FROM ledger WHERE device != strand_device() ORDER BY seq DESC LIMIT 1) ORDER BY seq`
	// SelectRows takes the last seq already read and a limit, and gives the arguments of [NewRow].
	SelectRows = `SELECT seq, transfer, payer, payee, amount, device FROM ledger WHERE seq > ? ORDER BY seq LIMIT ?`
)

// State stands for all that a snapshot holds.
type State struct {
	Seq      int64  `json:"seq"`
	Chain    int64  `json:"chain"`
	Balances uint64 `json:"balances"`
}

// NewState returns the state with the given last row and comma-separated balances.
func NewState(seq, chain int64, balances string) State {
	h := fnv.New64a()
	_, _ = h.Write([]byte(balances))
	return State{Seq: seq, Chain: chain, Balances: h.Sum64()}
}

// Row is one row of the ledger.
type Row struct {
	Seq      int64    `json:"seq"`
	Transfer Transfer `json:"transfer"`
	Device   string   `json:"device"`
}

// NewRow converts a row of SelectRows.
func NewRow(values []any) (Row, error) {
	var n [5]int64
	if len(values) != len(n)+1 {
		return Row{}, fmt.Errorf("not a ledger row: %v", values)
	}
	device, ok := values[len(n)].(string)
	for i := 0; i < len(n) && ok; i++ {
		n[i], ok = values[i].(int64)
	}
	if !ok {
		return Row{}, fmt.Errorf("not a ledger row: %v", values)
	}
	return Row{Seq: n[0], Transfer: Transfer{ID: n[1], Payer: int(n[2]), Payee: int(n[3]), Amount: n[4]}, Device: device}, nil
}

// Digest summarises a ledger, so that replicas can be compared without keeping each one's rows.
func Digest(ledger []Row) uint64 {
	h := fnv.New64a()
	for _, row := range ledger {
		_, _ = fmt.Fprintln(h, row)
	}
	return h.Sum64()
}

// model is the workload run without SQL: the state after some prefix of the ledger.
type model struct {
	seq, chain int64
	balances   [Accounts]int64
}

func opening() (m model) {
	for i := range m.balances {
		m.balances[i] = OpeningBalance
	}
	return m
}

func (m model) after(t Transfer) model {
	m.seq++
	m.chain = (m.chain*chainFactor + t.ID) % chainModulus
	m.balances[t.Payer] -= t.Amount
	m.balances[t.Payee] += t.Amount
	return m
}

func (m model) state() State {
	var text [Accounts]string
	for i, b := range m.balances {
		text[i] = strconv.FormatInt(b, 10)
	}
	return NewState(m.seq, m.chain, strings.Join(text[:], ","))
}

func (m *model) shows(saw []Balance) bool {
	for _, b := range saw {
		if have := m.balances[b.Account]; have < b.Min || have > b.Max {
			return false
		}
	}
	return true
}
