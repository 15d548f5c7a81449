-- strandline: grant select:listings,select:photo/hash,select:offer,insert:offer,delete:offer to member

-- A listing names its photo by a hash, so that the list is small, and a wallet fetches only the photos that it shows.
CREATE TABLE listings(
  seq    INTEGER PRIMARY KEY AUTOINCREMENT,
  id     TEXT NOT NULL UNIQUE,
  seller TEXT NOT NULL,
  title  TEXT NOT NULL,
  price  INT NOT NULL,
  photo  BLOB,
  at     INT NOT NULL
) STRICT;
CREATE INDEX listings_seller ON listings(seller, photo);

-- The size includes a page for the row's own cost.
CREATE TABLE files(hash BLOB NOT NULL, owner TEXT NOT NULL, size INT NOT NULL, bytes BLOB NOT NULL, UNIQUE (hash, owner)) STRICT;
CREATE INDEX files_owner ON files(owner, size);
CREATE VIEW photo AS SELECT hash, bytes FROM files GROUP BY hash;

CREATE VIEW offer AS SELECT id, title, price, NULL AS bytes FROM listings WHERE seller = strand_member();
CREATE TRIGGER offer INSTEAD OF INSERT ON offer BEGIN
  SELECT require(typeof(NEW.id) = 'text' AND length(CAST(NEW.id AS BLOB)) = 36, 'bad_id'),
         require(NOT EXISTS(SELECT 1 FROM listings WHERE id = NEW.id), 'duplicate'),
         require(typeof(NEW.title) = 'text' AND trim(NEW.title) <> '' AND length(CAST(NEW.title AS BLOB)) <= 400, 'bad_title'),
         require(NEW.id || ' ' || NEW.title NOT REGEXP '[\uFFFD]' AND NOT instr(CAST(NEW.id || NEW.title AS BLOB), x'00'), 'bad_text'),
         require(typeof(NEW.price) IN ('integer', 'real') AND NEW.price = round(NEW.price) AND NEW.price BETWEEN 0 AND 1e9, 'bad_price'),
         require(NEW.bytes IS NULL OR typeof(NEW.bytes) = 'blob' AND length(NEW.bytes) <= 500e3, 'bad_photo'),
         require((SELECT count(*) FROM listings WHERE seller = strand_member()) < 50, 'your_listings_full');
  INSERT INTO files SELECT sha256(NEW.bytes), strand_member(), length(NEW.bytes) + 4096, NEW.bytes WHERE NEW.bytes IS NOT NULL
    AND NOT EXISTS(SELECT 1 FROM files WHERE hash = sha256(NEW.bytes) AND owner = strand_member());
  INSERT INTO listings(id, seller, title, price, photo, at) VALUES (NEW.id, strand_member(), NEW.title, NEW.price, sha256(NEW.bytes), unixepoch());
END;
CREATE TRIGGER withdraw INSTEAD OF DELETE ON offer BEGIN DELETE FROM listings WHERE id = OLD.id; END;

-- Keep the second well under what the hosts allow the circle, so that photos can't take the room that payments need.
CREATE TRIGGER quotas BEFORE INSERT ON files BEGIN
  SELECT require(total(size) + NEW.size <= 4e6, 'your_photos_full') FROM files WHERE owner = NEW.owner;
  SELECT require(total(size) + NEW.size <= 500e6, 'photos_full') FROM files;
END;

-- A file goes with the last of its owner's listings that names it.
CREATE TRIGGER unnamed AFTER DELETE ON listings BEGIN
  DELETE FROM files WHERE hash = OLD.photo AND owner = OLD.seller
    AND NOT EXISTS(SELECT 1 FROM listings WHERE seller = OLD.seller AND photo = OLD.photo);
END;
