-- A ledger that a dishonest member can't cheat. Members may insert only into pay and say, so every change
-- to a table goes through a trigger below, which runs on the leader with the schema's authority.
-- A circle that was created from this as a script keeps what it has, its own changes to the rules included.

-- An admin sets credit, which starts at 0 so that invented members gain nothing. Balances always sum to 0.
CREATE TABLE IF NOT EXISTS accounts(
  member  TEXT PRIMARY KEY,
  balance INT NOT NULL DEFAULT 0,
  credit  INT NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;

-- AUTOINCREMENT gives no seq twice, even after a restore, so a reader may keep its place by one.
CREATE TABLE IF NOT EXISTS payments(
  seq    INTEGER PRIMARY KEY AUTOINCREMENT,
  id     TEXT NOT NULL UNIQUE,
  payer  TEXT NOT NULL,
  payee  TEXT NOT NULL,
  amount INT NOT NULL,
  memo   TEXT NOT NULL,
  at     INT NOT NULL
) STRICT;

CREATE TABLE IF NOT EXISTS messages(
  seq    INTEGER PRIMARY KEY AUTOINCREMENT,
  id     TEXT NOT NULL UNIQUE,
  author TEXT NOT NULL,
  body   TEXT NOT NULL,
  at     INT NOT NULL
) STRICT;

-- The views leave out the payer, the author and the time, so that nobody can choose them.
CREATE VIEW IF NOT EXISTS pay AS SELECT id, payee, amount, memo FROM payments;
CREATE VIEW IF NOT EXISTS say AS SELECT id, body FROM messages;

CREATE TRIGGER IF NOT EXISTS pay INSTEAD OF INSERT ON pay BEGIN
  SELECT require(typeof(NEW.id) = 'text' AND length(CAST(NEW.id AS BLOB)) = 36, 'bad_id'),
         require(NOT EXISTS(SELECT 1 FROM payments WHERE id = NEW.id), 'duplicate'),
         require(typeof(NEW.amount) IN ('integer', 'real') -- some clients send every number as a real
                 AND NEW.amount = round(NEW.amount) AND NEW.amount BETWEEN 1 AND 1e9, 'bad_amount'),
         require(typeof(NEW.memo) = 'text' AND length(CAST(NEW.memo AS BLOB)) <= 400, 'bad_memo'),
         -- Text that isn't UTF-8 would have everybody's queries refused. REGEXP takes it for U+FFFD, and stops at a NUL.
         require(NEW.id || ' ' || NEW.memo NOT REGEXP '[\uFFFD]' AND NOT instr(CAST(NEW.id || NEW.memo AS BLOB), x'00'), 'bad_text'),
         require(EXISTS(SELECT 1 FROM strand_members
                        WHERE id = NEW.payee AND id <> strand_member() AND removed_at IS NULL), 'bad_payee');
  INSERT INTO accounts(member)
    SELECT id FROM strand_members
    WHERE id IN (strand_member(), NEW.payee) AND id NOT IN (SELECT member FROM accounts);
  SELECT require(EXISTS(SELECT 1 FROM accounts
                        WHERE member = strand_member() AND balance + credit >= NEW.amount), 'over_limit');
  UPDATE accounts SET balance = balance - NEW.amount WHERE member = strand_member();
  UPDATE accounts SET balance = balance + NEW.amount WHERE member = NEW.payee;
  INSERT INTO payments(id, payer, payee, amount, memo, at) VALUES (NEW.id, strand_member(), NEW.payee, NEW.amount, NEW.memo, unixepoch());
  SELECT strand_notify(NEW.payee);
END;

CREATE TRIGGER IF NOT EXISTS say INSTEAD OF INSERT ON say BEGIN
  SELECT require(typeof(NEW.id) = 'text' AND length(CAST(NEW.id AS BLOB)) = 36, 'bad_id'),
         require(NOT EXISTS(SELECT 1 FROM messages WHERE id = NEW.id), 'duplicate'),
         require(typeof(NEW.body) = 'text' AND trim(NEW.body) <> '' AND length(CAST(NEW.body AS BLOB)) <= 4000, 'bad_body'),
         require(NEW.id || ' ' || NEW.body NOT REGEXP '[\uFFFD]' AND NOT instr(CAST(NEW.id || NEW.body AS BLOB), x'00'), 'bad_text');
  INSERT INTO messages(id, author, body, at) VALUES (NEW.id, strand_member(), NEW.body, unixepoch());
END;
