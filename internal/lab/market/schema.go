package market

// can is what a trader may do.
const can = "select:account,select:my_payments,select:people,select:listings,insert:pay"

const schema = `
CREATE TABLE accounts(member TEXT PRIMARY KEY, balance INT NOT NULL DEFAULT 0, credit INT NOT NULL) STRICT, WITHOUT ROWID;
CREATE TABLE payments(
  seq INTEGER PRIMARY KEY AUTOINCREMENT, id TEXT NOT NULL UNIQUE, payer TEXT NOT NULL, payee TEXT NOT NULL, amount INT NOT NULL, memo TEXT NOT NULL, at INT NOT NULL
) STRICT;
CREATE INDEX paid ON payments(payer);
CREATE INDEX got ON payments(payee);
CREATE TABLE listings(id TEXT PRIMARY KEY, title TEXT NOT NULL, price INT NOT NULL) STRICT;
INSERT INTO listings SELECT uuid7(), 'listing ' || hex(randomblob(30)), value FROM generate_series(1, 400);

CREATE VIEW account AS SELECT * FROM accounts WHERE member = strand_member();
CREATE VIEW my_payments AS SELECT * FROM payments WHERE payer = strand_member() OR payee = strand_member();
CREATE VIEW people AS SELECT id, name FROM strand_members;
CREATE VIEW pay AS SELECT id, payee, amount, memo FROM payments;
CREATE TRIGGER pay INSTEAD OF INSERT ON pay BEGIN
  SELECT require(NEW.amount > 0, 'bad_amount'), require(EXISTS(SELECT 1 FROM accounts WHERE member = NEW.payee), 'bad_payee'),
         require((SELECT balance + credit >= NEW.amount FROM account), 'over_limit');
  UPDATE accounts SET balance = balance - NEW.amount WHERE member = strand_member();
  UPDATE accounts SET balance = balance + NEW.amount WHERE member = NEW.payee;
  INSERT INTO payments(id, payer, payee, amount, memo, at) VALUES (NEW.id, strand_member(), NEW.payee, NEW.amount, NEW.memo, unixepoch());
  SELECT strand_notify(NEW.payee);
END`

// The traders have credit, and each has a past of 25 payments made and 25 received, which lie all over the table.
const (
	openAccounts = `INSERT INTO accounts(member, credit) SELECT id, 100000 FROM strand_members`
	addPast      = `WITH m AS MATERIALIZED (SELECT id, row_number() OVER () - 1 AS n FROM strand_members)
		INSERT INTO payments(id, payer, payee, amount, memo, at) SELECT uuid7(), a.id, b.id, 0, 'eggs', 0
		FROM generate_series(1, 25 * ?1) CROSS JOIN m a ON a.n = value * 7 % ?1 CROSS JOIN m b ON b.n = value * 13 % (?1 - 1)`
	addListing = `INSERT INTO listings(id, title, price) VALUES (uuid7(), 'bike', 90)`
)

// A wallet's live queries, by their places in watched.
const (
	lastPayments = iota
	balance
	people
	listings
)

var watched = [...]string{
	lastPayments: `SELECT * FROM my_payments ORDER BY seq DESC LIMIT 20`,
	balance:      `SELECT balance FROM account`,
	people:       `SELECT * FROM people`,
	listings:     `SELECT * FROM listings`,
}
