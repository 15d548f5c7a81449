-- A mutual-credit ledger. Members may only insert into the view "pay", whose trigger holds the rules.
CREATE TABLE accounts(
  member  TEXT PRIMARY KEY,
  balance INT NOT NULL DEFAULT 0,
  credit  INT NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE payments(
  seq    INTEGER PRIMARY KEY AUTOINCREMENT,
  id     TEXT NOT NULL UNIQUE,
  payer  TEXT NOT NULL REFERENCES accounts,
  payee  TEXT NOT NULL REFERENCES accounts,
  amount INT NOT NULL CHECK (amount > 0)
) STRICT;

CREATE VIEW pay AS SELECT id, payee, amount FROM payments;

CREATE TRIGGER pay INSTEAD OF INSERT ON pay BEGIN
  SELECT require((SELECT balance + credit >= NEW.amount FROM accounts WHERE member = strand_member()), 'over the credit limit');
  INSERT INTO payments(id, payer, payee, amount) VALUES (NEW.id, strand_member(), NEW.payee, NEW.amount);
  UPDATE accounts SET balance = balance - NEW.amount WHERE member = strand_member();
  UPDATE accounts SET balance = balance + NEW.amount WHERE member = NEW.payee;
END;
