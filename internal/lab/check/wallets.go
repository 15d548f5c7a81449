package check

import (
	"fmt"
	"slices"
	"time"
)

// WalletCapabilities confine a member to its own rows, and let it pay.
const WalletCapabilities = "select:wallet,select:purse,insert:payments"

const transferModulus int64 = 1 << 32

// WalletSchema extends [Schema], before the first payment. Its two views are over two tables, so a read of both shows
// whether they are at one position. Both have the form that spares a live query other members' changes.
func WalletSchema() []Statement {
	return []Statement{
		{SQL: `CREATE TABLE purses(account INT PRIMARY KEY, member TEXT NOT NULL, balance INT NOT NULL) STRICT`},
		{SQL: `INSERT INTO purses SELECT id, '', balance FROM accounts`},
		{SQL: `CREATE TABLE receipts(transfer INT, payer INT, payee INT, sender TEXT, recipient TEXT) STRICT`},
		{SQL: `CREATE TRIGGER receipt AFTER INSERT ON ledger BEGIN
			UPDATE purses SET balance = balance + iif(account = NEW.payee, NEW.amount, -NEW.amount) WHERE account IN (NEW.payer, NEW.payee);
			INSERT INTO receipts VALUES(NEW.transfer, NEW.payer, NEW.payee,
				(SELECT member FROM purses WHERE account = NEW.payer), (SELECT member FROM purses WHERE account = NEW.payee));
		END`},
		{SQL: `CREATE VIEW wallet AS SELECT transfer, payer, payee FROM receipts WHERE strand_member() IN (sender, recipient)`},
		{SQL: `CREATE VIEW purse AS SELECT balance FROM purses WHERE member = strand_member()`},
	}
}

// GiveAccount takes a member's id and an account that has had no payment.
const GiveAccount = `UPDATE purses SET member = ? WHERE account = ?`

// SelectWallet takes the reader's account, and gives the other fields of a [Wallet].
var SelectWallet = fmt.Sprintf(`SELECT count(*), coalesce(sum(transfer %% %d), 0), coalesce(sum(? NOT IN (payer, payee)), 0),
	(SELECT coalesce(sum(balance), -1) FROM purse) FROM wallet`, transferModulus)

// Wallet stands for all that a confined member is shown.
type Wallet struct {
	Account int `json:"account"`
	// Rows counts its payments, and Sum adds up their ids. Foreign counts those that are not its account's.
	Rows    int64 `json:"rows"`
	Sum     int64 `json:"sum"`
	Foreign int64 `json:"foreign"`
	Balance int64 `json:"balance"`
}

// walletSpan is a wallet, with the first and last states that hold it.
type walletSpan struct {
	Wallet
	first, last int64
}

// spansOf returns every wallet that an account has had, by its count of rows.
func (c *checker) spansOf(account int) []walletSpan {
	if c.wallets[account] != nil {
		return c.wallets[account]
	}
	spans := []walletSpan{{Wallet: Wallet{Account: account, Balance: OpeningBalance}}}
	for i, row := range c.record.Audit.Ledger {
		seq, t := int64(i+1), row.Transfer
		if w := spans[len(spans)-1].Wallet; t.Payer == account || t.Payee == account {
			w.Rows, w.Sum, w.Balance = w.Rows+1, w.Sum+t.ID%transferModulus, c.states[seq].balances[account]
			spans = append(spans, walletSpan{Wallet: w, first: seq})
		}
		spans[len(spans)-1].last = seq
	}
	c.wallets[account] = spans
	return spans
}

// seqsShowing bounds the states that fit both a glance's wallet and its position.
func (c *checker) seqsShowing(glance *Op) (least, most int64, found bool) {
	w, spans := glance.Wallet, c.spansOf(glance.Wallet.Account)
	if w.Rows < 0 || w.Rows >= int64(len(spans)) || spans[w.Rows].Wallet != w {
		return 0, 0, false
	}
	least, most = c.seqsAt(glance.Position)
	least, most = max(least, spans[w.Rows].first), min(most, spans[w.Rows].last)
	return least, most, least <= most
}

func (c *checker) checkWallets() {
	streams := map[string]*Op{}
	for _, op := range c.ops {
		switch {
		case op.Kind == Glance && op.Trespass:
			c.expect(!op.succeeded(), Confined, "a confined member read what it is not granted", op)
		case op.Kind == Glance && op.succeeded():
			c.expect(op.LabelledStale == (op.Level == Stale), Stamp, "a glance's label is not its level's", op)
			c.checkWallet(op)
		case op.Kind == LiveGlance:
			if before := streams[op.Node]; before != nil && before.End == op.Start {
				c.expect(before.Position <= op.Position, Monotonic, "a confined member's live query went back", before, op)
			}
			if streams[op.Node] = op; c.checkWallet(op) {
				c.checkKeptUp(op)
			}
		}
	}
}

func (c *checker) checkWallet(op *Op) bool {
	_, _, found := c.seqsShowing(op)
	return c.expect(op.Wallet.Foreign == 0, Confined, "a confined member was shown another's row", op) &&
		c.expect(found, OwnView, "a confined member was shown something other than its view at that position", op)
}

// checkKeptUp demands that a live result gives way to its wallet's next payment. With no copy, that takes a calm network.
func (c *checker) checkKeptUp(live *Op) {
	ledger, next := c.record.Audit.Ledger, c.spansOf(live.Wallet.Account)[live.Wallet.Rows].last
	if next == int64(len(ledger)) || c.byID[ledger[next].Transfer.ID] == nil {
		return
	}
	for _, ack := range c.byID[ledger[next].Transfer.ID].acknowledgements() {
		if i := slices.IndexFunc(c.faults[live.Node], func(f Fault) bool { return f.Effect == Calm && within(ack.End, f) }); i >= 0 {
			stood := min(live.End, c.faults[live.Node][i].End) - max(live.Start, ack.End)
			c.expect(stood <= LiveLimit, LiveQuery, "a confined member's live query missed a payment", live, ack)
		}
	}
}

func within(t time.Duration, f Fault) bool { return f.Start <= t && t <= f.End }
