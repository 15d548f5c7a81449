-- strandline: grant select:me,select:people,select:account,select:my_payments,select:my_devices,select:my_spares to member
-- strandline: grant select:messages,select:my_dms,insert:tell to member

-- Those grants confine the members: each now reads only the noticeboard and these views, and keeps no copy.
-- Admins and hosts still read everything.

CREATE VIEW me AS SELECT id, can FROM strand_members WHERE id = strand_member();
CREATE VIEW people AS SELECT id, name, removed_at IS NOT NULL AS removed FROM strand_members
  WHERE id NOT IN (SELECT member FROM strand_devices WHERE host);
CREATE VIEW my_devices AS SELECT id, storage, joined_at FROM strand_devices WHERE member = strand_member() AND removed_at IS NULL;
CREATE VIEW my_spares AS SELECT id, expires_at FROM strand_invitations
  WHERE kind = 'device' AND member = strand_member() AND issuer = member AND state = 'open' AND can NOT LIKE '%storage%';

CREATE TABLE dms(
  seq       INTEGER PRIMARY KEY AUTOINCREMENT,
  id        TEXT NOT NULL UNIQUE,
  author    TEXT NOT NULL,
  recipient TEXT NOT NULL,
  body      TEXT NOT NULL,
  at        INT NOT NULL
) STRICT;

-- Each of these reads one table for its reader's id, so others' commits don't make a live query of it run again.
-- A view is computed whole, and others can add to these, so they have limits. The + keeps SQLite to the indexes.
CREATE VIEW account AS SELECT * FROM accounts WHERE member = strand_member();
CREATE VIEW my_payments AS SELECT * FROM payments WHERE payer = strand_member() OR payee = strand_member() ORDER BY +seq DESC LIMIT 10000;
CREATE VIEW my_dms AS SELECT * FROM dms WHERE author = strand_member() OR recipient = strand_member() ORDER BY +seq DESC LIMIT 1000;
CREATE INDEX payments_payer ON payments(payer);
CREATE INDEX payments_payee ON payments(payee);
CREATE INDEX dms_author ON dms(author, at);
CREATE INDEX dms_recipient ON dms(recipient);

CREATE VIEW tell AS SELECT id, recipient, body FROM dms;
CREATE TRIGGER tell INSTEAD OF INSERT ON tell BEGIN
  SELECT require(typeof(NEW.id) = 'text' AND length(CAST(NEW.id AS BLOB)) = 36, 'bad_id'),
         require(NOT EXISTS(SELECT 1 FROM dms WHERE id = NEW.id), 'duplicate'),
         require(typeof(NEW.body) = 'text' AND trim(NEW.body) <> '' AND length(CAST(NEW.body AS BLOB)) <= 4000, 'bad_body'),
         require(NEW.id || ' ' || NEW.body NOT REGEXP '[\uFFFD]' AND NOT instr(CAST(NEW.id || NEW.body AS BLOB), x'00'), 'bad_text'),
         require(EXISTS(SELECT 1 FROM strand_members
                        WHERE id = NEW.recipient AND id <> strand_member() AND removed_at IS NULL), 'bad_recipient');
  INSERT INTO dms(id, author, recipient, body, at) VALUES (NEW.id, strand_member(), NEW.recipient, NEW.body, unixepoch());
  SELECT strand_notify(NEW.recipient);
END;

-- A day's allowance, or one member could fill the circle in an hour, and push others' messages out of my_dms at once.
CREATE INDEX messages_author ON messages(author, at);
CREATE TRIGGER messages_allowance BEFORE INSERT ON messages BEGIN
  SELECT require(count(*) < 50, 'too_many_messages') FROM messages WHERE author = NEW.author AND at > NEW.at - 86400;
END;
CREATE TRIGGER dms_allowance BEFORE INSERT ON dms BEGIN
  SELECT require(count(*) < 200, 'too_many_messages') FROM dms WHERE author = NEW.author AND at > NEW.at - 86400;
END;
