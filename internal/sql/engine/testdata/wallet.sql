-- A ledger that a dishonest member cannot cheat. Members hold read,insert:pay,insert:say.
CREATE TABLE accounts(member TEXT PRIMARY KEY,
  balance INT NOT NULL DEFAULT 0, credit INT NOT NULL DEFAULT 0) STRICT, WITHOUT ROWID;
CREATE TABLE payments(seq INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE,
  payer TEXT NOT NULL, payee TEXT NOT NULL, amount INT NOT NULL, at INT NOT NULL) STRICT;
CREATE TABLE messages(seq INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE,
  author TEXT NOT NULL, body TEXT NOT NULL, at INT NOT NULL) STRICT;
CREATE VIEW pay AS SELECT id,payee,amount FROM payments;
CREATE VIEW say AS SELECT id,body FROM messages;
CREATE TRIGGER pay INSTEAD OF INSERT ON pay BEGIN
  SELECT require(typeof(NEW.id)='text' AND length(CAST(NEW.id AS BLOB))=36,'bad_id'),
    require(NOT EXISTS(SELECT 1 FROM payments WHERE id=NEW.id),'duplicate'),
    require(typeof(NEW.amount)='integer' AND NEW.amount BETWEEN 1 AND 1e9,'bad_amount'),
    require(EXISTS(SELECT 1 FROM strand_members WHERE id=NEW.payee),'bad_payee');
  INSERT INTO accounts(member) SELECT id FROM strand_members
    WHERE id IN(strand_member(),NEW.payee) AND id NOT IN(SELECT member FROM accounts);
  SELECT require(EXISTS(SELECT 1 FROM accounts
    WHERE member=strand_member() AND balance+credit>=NEW.amount),'over_limit');
  UPDATE accounts SET balance=balance-NEW.amount WHERE member=strand_member();
  UPDATE accounts SET balance=balance+NEW.amount WHERE member=NEW.payee;
  INSERT INTO payments VALUES(NULL,NEW.id,strand_member(),NEW.payee,NEW.amount,unixepoch());
END;
CREATE TRIGGER say INSTEAD OF INSERT ON say BEGIN
  SELECT require(typeof(NEW.id)='text' AND length(CAST(NEW.id AS BLOB))=36,'bad_id'),
    require(NOT EXISTS(SELECT 1 FROM messages WHERE id=NEW.id),'duplicate'),
    require(typeof(NEW.body)='text' AND length(CAST(NEW.body AS BLOB))<=4000,'bad_body');
  INSERT INTO messages VALUES(NULL,NEW.id,strand_member(),NEW.body,unixepoch());
END;
