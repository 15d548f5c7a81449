import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient } from "@libsql/client";
import { count, desc, eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { sqliteTable, text } from "drizzle-orm/sqlite-core";
import { call, inStrand, laptop, phone } from "./network.js";

await call(laptop, "strands", { name: "letters", as: "Ada" });
await createClient(inStrand("letters", laptop)).executeMultiple(`
  CREATE TABLE dms(id TEXT PRIMARY KEY, sender TEXT, recipient TEXT, body TEXT);
  CREATE VIEW dm AS SELECT * FROM dms WHERE strand_member() IN (sender, recipient);
  CREATE TRIGGER send INSTEAD OF INSERT ON dm BEGIN INSERT INTO dms VALUES (NEW.id, strand_member(), NEW.recipient, NEW.body); END;
  CREATE TRIGGER edit INSTEAD OF UPDATE ON dm BEGIN UPDATE dms SET body = NEW.body WHERE id = OLD.id; END;
  CREATE TRIGGER unsend INSTEAD OF DELETE ON dm BEGIN DELETE FROM dms WHERE id = OLD.id; END;
  CREATE VIEW people AS SELECT id, name FROM strand_members;
  INSERT INTO dm(id, body) VALUES ('hidden', 'a secret')`);
const { link } = await call(laptop, "strands/letters/invitations", { can: "select:dm,select:people,insert:dm,update:dm,delete:dm" });
const joined = await call(phone, "join", { link });

const client = createClient(inStrand("letters", phone));
const db = drizzle(client);
const dm = sqliteTable("dm", { id: text(), sender: text(), recipient: text(), body: text() });
const people = sqliteTable("people", { id: text(), name: text() });

test("Drizzle writes, joins, batches and nests transactions for a confined member", async () => {
  assert.equal(joined.confined, true);
  const [ada] = await db.select().from(people).where(eq(people.name, "Ada"));
  assert.deepEqual(await db.insert(dm).values({ id: "a", recipient: ada.id, body: "one" }).returning({ id: dm.id }), [{ id: "a" }]);
  const [, counted] = await db.batch([db.insert(dm).values({ id: "b", recipient: ada.id, body: "two" }), db.select({ n: count() }).from(dm)]);
  assert.deepEqual(counted, [{ n: 2 }]);
  await db.transaction(async (tx) => {
    const [{ body }] = await tx.select().from(dm).where(eq(dm.id, "a"));
    await tx.update(dm).set({ body: `${body}!` }).where(eq(dm.id, "a"));
    await assert.rejects(tx.transaction(async (inner) => (await inner.delete(dm), inner.rollback())));
  });
  await db.delete(dm).where(eq(dm.id, "b"));
  const rows = await db.select({ to: people.name, body: dm.body }).from(dm).innerJoin(people, eq(people.id, dm.recipient)).orderBy(desc(dm.id));
  assert.deepEqual(rows, [{ to: "Ada", body: "one!" }]);
});

test("its scripts keep and undo their transactions, and a hidden table is refused by name", async () => {
  await client.executeMultiple(`PRAGMA foreign_keys = ON;
    BEGIN; INSERT INTO dm(id) VALUES ('kept'); COMMIT;
    BEGIN; INSERT INTO dm(id) VALUES ('undone'); ROLLBACK;
    SAVEPOINT s; INSERT INTO dm(id) VALUES ('released'); RELEASE s`);
  const { rows } = await client.execute("SELECT id FROM dm WHERE body IS NULL ORDER BY id");
  assert.deepEqual(rows.map(({ id }) => id), ["kept", "released"]);
  await assert.rejects(client.execute("SELECT * FROM dms"), /select:dms/);
});
