// Package load is the payment workload that every scenario shares: its schema, its traffic, the ways to make a
// payment, and the audit of a ledger against what the payers were told.
package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

const (
	maxAmount = 100
	zipfSkew  = 0.99

	// FeeAccount is credited by every payment in an economy that has a fee.
	FeeAccount = 0

	tightLimit  = 2 * maxAmount
	sharedLimit = 50 * maxAmount
	ampleLimit  = 1 << 40
)

// Economy describes one strand's accounts, which are numbered from 1, the most popular payee first.
type Economy struct {
	Accounts int
	// Members pay at equal rates, each from the account of its own number. With none, payers are drawn as payees are.
	Members int
	// Fee is what each payment also moves from its payer to FeeAccount.
	Fee int64
	// Numbered declares the ledger's row id as a column, so that a transaction can read it back.
	Numbered bool
}

// Payment moves credit between two accounts.
type Payment struct {
	ID           ID
	Payer, Payee int
	Amount       int64
}

// ID is a payment's random key.
type ID [2]uint64

func (id ID) String() string { return fmt.Sprintf("%016x%016x", id[0], id[1]) }

// Limits returns how far below zero each account may go, indexed by account.
//
// Limits must bind all through a run of any length, yet decline only a few percent. Members who earn a little less
// than they spend do that: they live at their limit. Those who earn far less get ample credit.
func (e Economy) Limits() []int64 {
	limits := make([]int64, e.Accounts+1)
	popularity := NewZipf(e.Accounts)
	for account := 1; account <= e.Accounts; account++ {
		switch earnedPerSpent := popularity.Share(account) * float64(e.Members); {
		case e.Members == 0:
			limits[account] = sharedLimit
		case account <= e.Members && earnedPerSpent > 0.6 && earnedPerSpent < 1:
			limits[account] = tightLimit
		default:
			limits[account] = ampleLimit
		}
	}
	return limits
}

// Schema returns the statements that make the tables and accounts, in SQL that SQLite and PostgreSQL both take.
func (e Economy) Schema() []Statement {
	key := "id TEXT PRIMARY KEY"
	if e.Numbered {
		key = "number INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE"
	}
	var accounts []string
	for account, limit := range e.Limits() {
		accounts = append(accounts, fmt.Sprintf("(%d, 0, %d)", account, limit))
	}
	return []Statement{
		{SQL: "CREATE TABLE account(id INTEGER PRIMARY KEY, balance BIGINT NOT NULL, credit BIGINT NOT NULL, CHECK(balance >= -credit))"},
		{SQL: "CREATE TABLE ledger(" + key + ", payer INTEGER NOT NULL, payee INTEGER NOT NULL, amount BIGINT NOT NULL, at BIGINT NOT NULL)"},
		{SQL: "CREATE INDEX ledger_payer ON ledger(payer, at)"},
		{SQL: "CREATE INDEX ledger_payee ON ledger(payee, at)"},
		{SQL: "INSERT INTO account VALUES " + strings.Join(accounts, ", ")},
	}
}

// Payments draws an economy's payments. It is for one goroutine.
type Payments struct {
	members    int
	popularity Zipf
	random     *rand.Rand
}

// Payments returns a source that draws from random.
func (e Economy) Payments(random *rand.Rand) Payments {
	return Payments{e.Members, NewZipf(e.Accounts), random}
}

// Next draws a payment by anyone.
func (s Payments) Next() Payment {
	if s.members == 0 {
		return s.By(s.popularity.Draw(s.random))
	}
	return s.By(1 + s.random.IntN(s.members))
}

// By draws a payment from one account.
func (s Payments) By(payer int) Payment {
	p := Payment{ID: ID{s.random.Uint64(), s.random.Uint64()}, Payer: payer, Payee: payer, Amount: 1 + s.random.Int64N(maxAmount)}
	for p.Payee == payer {
		p.Payee = s.popularity.Draw(s.random)
	}
	return p
}

// Zipf is a skewed choice among the ranks 1 to n, held as running totals. The standard library's needs a skew above 1.
type Zipf []float64

var zipfs sync.Map // n → Zipf, since thousands of strands share a few sizes

// NewZipf returns the distribution over n ranks.
func NewZipf(n int) Zipf {
	if known, ok := zipfs.Load(n); ok {
		return known.(Zipf)
	}
	totals := skewedZipf(n, zipfSkew)
	zipfs.Store(n, totals)
	return totals
}

func skewedZipf(n int, skew float64) Zipf {
	totals := make(Zipf, n+1)
	for rank := 1; rank <= n; rank++ {
		totals[rank] = totals[rank-1] + math.Pow(float64(rank), -skew)
	}
	return totals
}

// Share is the probability of a rank.
func (z Zipf) Share(rank int) float64 { return (z[rank] - z[rank-1]) / z[len(z)-1] }

// Draw picks a rank.
func (z Zipf) Draw(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return max(rank, 1)
}
