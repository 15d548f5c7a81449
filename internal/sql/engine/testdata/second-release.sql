-- second-release.db.gz is the export of a strand on which the second release, with SQLite 3.54.1, ran each paragraph as one transaction.
CREATE TABLE days(at, note); CREATE INDEX by_next_day ON days(date(at, '+24:00')); INSERT INTO days VALUES('2026-01-01', 'stale');

CREATE TABLE sound(at); CREATE INDEX by_day ON sound(date(at)); INSERT INTO sound VALUES('2026-01-01');

CREATE TABLE twice(a); CREATE UNIQUE INDEX by_round ON twice(round(a)); INSERT INTO twice VALUES(0.49999999999999994), (0.0);

CREATE TABLE keyed(a, b AS (round(a)) UNIQUE); INSERT INTO keyed VALUES(0.49999999999999994), (0.0);

CREATE TABLE prices(a TEXT COLLATE decimal PRIMARY KEY) WITHOUT ROWID; INSERT INTO prices VALUES('0.5'), ('1e-2');

CREATE TABLE same_prices(a TEXT COLLATE decimal PRIMARY KEY) WITHOUT ROWID; INSERT INTO same_prices VALUES('0.01'), ('0.5'), ('1e-2');

CREATE TABLE fees(id INTEGER PRIMARY KEY); INSERT INTO fees VALUES(1); ALTER TABLE fees ADD fee TEXT NOT NULL DEFAULT (CAST(1.50 AS TEXT));
INSERT INTO fees VALUES(2, '9'); CREATE INDEX by_fee ON fees(fee); CREATE TRIGGER kept BEFORE UPDATE ON fees BEGIN SELECT RAISE(ABORT, 'append only'); END;
CREATE VIEW all_fees AS SELECT * FROM fees; CREATE VIRTUAL TABLE fee_words USING fts5(fee, content = all_fees, content_rowid = id);

CREATE TABLE whole(id INTEGER PRIMARY KEY, fee TEXT DEFAULT (CAST(1.50 AS TEXT))); INSERT INTO whole VALUES(1, '9');

CREATE TABLE docs(id INTEGER PRIMARY KEY, body);
CREATE VIRTUAL TABLE own USING fts5(body);
CREATE VIRTUAL TABLE outside USING fts5(body, content = docs, content_rowid = id, prefix = 2);
CREATE VIRTUAL TABLE partial USING fts5(body, content = docs, content_rowid = id);
CREATE VIRTUAL TABLE bare USING fts5(body, content = '');
CREATE VIRTUAL TABLE sizeless USING fts5(body, content = '', columnsize = 0);
CREATE VIRTUAL TABLE coarse USING fts5(body, content = '', detail = column);
CREATE VIRTUAL TABLE short USING fts5(body, content = '');
CREATE VIRTUAL TABLE bare_words USING fts5vocab(bare, row);
INSERT INTO docs VALUES(9, 'private');
INSERT INTO outside(outside) VALUES('rebuild');
CREATE TRIGGER added AFTER INSERT ON docs BEGIN
  INSERT INTO own(rowid, body) VALUES(new.id, new.body);
  INSERT INTO outside(rowid, body) VALUES(new.id, new.body);
  INSERT INTO partial(rowid, body) VALUES(new.id, new.body);
  INSERT INTO bare(rowid, body) VALUES(new.id, new.body);
  INSERT INTO sizeless(rowid, body) VALUES(new.id, new.body);
  INSERT INTO coarse(rowid, body) VALUES(new.id, new.body);
  INSERT INTO short(rowid, body) VALUES(new.id, substr(new.body, 1, 8));
END;
CREATE TRIGGER deleted AFTER DELETE ON docs BEGIN
  DELETE FROM own WHERE rowid = old.id;
  INSERT INTO outside(outside, rowid, body) VALUES('delete', old.id, old.body);
  INSERT INTO partial(partial, rowid, body) VALUES('delete', old.id, old.body);
  INSERT INTO bare(bare, rowid, body) VALUES('delete', old.id, old.body);
  INSERT INTO sizeless(sizeless, rowid, body) VALUES('delete', old.id, old.body);
  INSERT INTO coarse(coarse, rowid, body) VALUES('delete', old.id, old.body);
  INSERT INTO short(short, rowid, body) VALUES('delete', old.id, substr(old.body, 1, 8));
END;
CREATE TRIGGER edited AFTER UPDATE ON docs BEGIN
  UPDATE own SET body = new.body WHERE rowid = old.id;
  INSERT INTO outside(outside, rowid, body) VALUES('delete', old.id, old.body), (NULL, new.id, new.body);
  INSERT INTO partial(partial, rowid, body) VALUES('delete', old.id, old.body), (NULL, new.id, new.body);
  INSERT INTO bare(bare, rowid, body) VALUES('delete', old.id, old.body), (NULL, new.id, new.body);
  INSERT INTO sizeless(sizeless, rowid, body) VALUES('delete', old.id, old.body), (NULL, new.id, new.body);
  INSERT INTO coarse(coarse, rowid, body) VALUES('delete', old.id, old.body), (NULL, new.id, new.body);
  INSERT INTO short(short, rowid, body) VALUES('delete', old.id, substr(old.body, 1, 8)), (NULL, new.id, substr(new.body, 1, 8));
END;

INSERT INTO docs VALUES(1, 'the end'); INSERT INTO docs SELECT value, replace(hex(zeroblob(140)), '00', 'the rent ') FROM generate_series(2, 3);

UPDATE docs SET body = body || 'again' WHERE id IN (2, 3);

DELETE FROM docs WHERE id = 2;

INSERT INTO docs VALUES(2, 'milk');
