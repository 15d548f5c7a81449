// Turso's serverless client, which drops its stream after any HTTP error.
import assert from "node:assert/strict";
import { test } from "node:test";
import { connect } from "@tursodatabase/serverless";
import { createClient } from "@tursodatabase/serverless/compat";
import { behindProxy, mishaps } from "./mishaps.js";
import { beneath, phone } from "./network.js";

const debit = "UPDATE tins SET coins = coins - 5 WHERE id = 1";
const credit = "UPDATE tins SET coins = coins + 5 WHERE id = 2";
const coins = async (db) => (await db.all("SELECT coins FROM tins")).map((row) => row.coins);

const forTransactions = (device) => connect(beneath("tx", device));

async function withTins(device) {
  const db = connect(device);
  await db.exec(`DROP TABLE IF EXISTS tins;
    CREATE TABLE tins(id INTEGER PRIMARY KEY, coins INT CHECK (coins >= 0)); INSERT INTO tins VALUES (1, 100), (2, 0)`);
  return db;
}

test("statements, batches and transactions of each mode", async () => {
  const db = await withTins(phone);
  const pay = forTransactions(phone).transactionAsync(async (tx) => {
    await (await tx.prepare(debit)).run();
    await tx.run(credit);
  });
  for (const mode of ["deferred", "immediate", "exclusive", "concurrent"]) {
    await pay[mode]();
    await db.batch([debit, credit], mode);
    await assert.rejects(db.batch([credit, "UPDATE tins SET coins = -1"], mode), { code: "SQLITE_CONSTRAINT", batchIndex: 1 });
  }
  assert.deepEqual(await coins(db), [60, 40]);
});

test("a request with a key commits once", async () => {
  const db = await withTins(phone);
  const under = (key) => ({ requestHeaders: { "Idempotency-Key": `serverless-${key}` } });
  for (let attempt = 0; attempt < 2; attempt++) {
    assert.equal((await db.get(`${debit} RETURNING coins`, under("statement"))).coins, 95);
    await db.exec(`${debit}; ${credit}`, under("script"));
    await assert.rejects(db.batch([credit, "UPDATE tins SET coins = -1", credit], undefined, under("steps")), { batchIndex: 1 });
  }
  assert.deepEqual(await coins(db), [90, 10]);
});

const refusals = {
  "a string is cut inside an emoji": ["SELECT ?", "thanks 😀".slice(0, -1)],
  "the stream has expired": [mishaps["the stream has expired"]],
  "its time has run out as it arrives": [mishaps["its time has run out as it arrives"]],
  "the answer is lost": [mishaps["the answer is lost"]],
  "the client gives up waiting": ["SELECT count(*) FROM generate_series(1, 1e7)", { queryTimeout: 20 }],
  "one request's token is refused": ["SELECT 1", { requestHeaders: { Authorization: "Bearer wrong" } }],
};

for (const [name, refused] of Object.entries(refusals)) {
  test(`a transaction commits nothing, and the next one works, when ${name}`, async () => {
    const [lone, db] = [await withTins(phone), forTransactions(await behindProxy(phone))];
    await assert.rejects(db.transaction(() => Promise.all([db.run(debit), db.run(...refused), db.run(credit)]))());
    assert.equal(db.inTransaction, false);
    assert.deepEqual(await coins(lone), [100, 0]);
    await db.transaction(() => Promise.all([db.run(debit), db.run(credit)]))();
    assert.deepEqual(await coins(lone), [95, 5]);
  });
}

for (const [name, refused] of Object.entries(refusals)) {
  test(`nothing commits alone after another connection's ROLLBACK, when ${name}`, async () => {
    const config = beneath("tx", await behindProxy(phone));
    const [lone, db] = [await withTins(phone), connect(config)];
    await db.exec("BEGIN");
    await db.run(debit);
    await assert.rejects(db.run(...refused));
    await connect(config).exec("ROLLBACK");
    await assert.rejects(db.batch([credit], "write"));
    await assert.rejects(db.run(credit));
    assert.equal(db.inTransaction, true);
    await assert.rejects(db.exec("COMMIT"));
    assert.deepEqual(await coins(lone), [100, 0]);
    await assert.rejects(db.transactionAsync((tx) => Promise.all([tx.run(debit), tx.run(...refused), tx.run(credit)]))());
    await db.transaction(() => Promise.all([db.run(debit), db.run(credit)]))();
    assert.deepEqual(await coins(lone), [95, 5]);
  });
}

test("new connections write beside transactions that go on", async () => {
  const db = await withTins(phone);
  const look = forTransactions(phone).transactionAsync(async (tx) => {
    for (let i = 0; i < 20; i++) await tx.get("SELECT 1");
  });
  await Promise.all([look(), look(), ...Array.from({ length: 10 }, () => connect(phone).batch([debit, credit], "write"))]);
  assert.deepEqual(await coins(db), [50, 50]);
});

test("at the strand's own URL it begins nothing, but statements and batches work", async () => {
  const [db, compat, advice] = [await withTins(phone), createClient(phone), /url \+ "tx\/".*mixed\//];
  for (const begin of [db.transaction(() => db.run(debit)), () => db.run("BEGIN"), () => db.batch(["BEGIN", debit])]) {
    const ends = await Promise.allSettled([begin(), db.run(debit), db.batch([credit], "write")]);
    for (const end of ends) assert.match(end.reason.message, advice);
    await db.exec("ROLLBACK");
  }
  await assert.rejects(db.exec(`${debit}; BEGIN; ${credit}; COMMIT`), advice);
  await assert.rejects(db.transactionAsync((tx) => tx.run(debit))(), advice);
  await assert.rejects(createClient(phone).transaction("write"), advice);
  assert.equal(db.inTransaction, false);
  await db.batch([debit, credit], "write");
  await compat.batch([debit, credit], "write");
  await db.run(debit);
  assert.deepEqual(await coins(db), [85, 10]);
});

test("a connection for transactions runs nothing outside one", async () => {
  const [lone, db] = [await withTins(phone), forTransactions(phone)];
  const prepared = await db.prepare(debit);
  for (let round = 0; round < 2; round++) {
    await assert.rejects(prepared.run(), /only for transactions/);
    await assert.rejects(db.batch([credit], "write"), /only for transactions/);
    await db.transaction(() => prepared.run())();
  }
  const tx = await createClient(beneath("tx", phone)).transaction("write");
  await tx.execute(credit);
  await tx.commit();
  assert.deepEqual(await coins(lone), [90, 5]);
});

test("what is lined up behind a BEGIN that never arrives commits nothing", async () => {
  const [lone, db] = [await withTins(phone), forTransactions(await behindProxy(phone))];
  await db.exec("BEGIN; COMMIT");
  const ends = await Promise.allSettled([db.exec("BEGIN -- mishap-dropped"), db.run(debit), db.batch([credit], "write"), db.exec("COMMIT")]);
  assert.deepEqual(ends.map((end) => end.status), ["rejected", "rejected", "rejected", "rejected"]);
  assert.deepEqual(await coins(lone), [100, 0]);
});

test("what is lined up behind a BEGIN that fails commits nothing", async () => {
  const db = await withTins(beneath("mixed", phone));
  const begun = db.exec("BEGIN", { requestHeaders: { "Strandline-Timeout": "soon" } });
  const ends = await Promise.allSettled([begun, db.run(debit), db.run(credit), db.exec("COMMIT")]);
  assert.deepEqual(ends.map((end) => end.status), ["fulfilled", "rejected", "rejected", "rejected"]);
  assert.equal(db.inTransaction, false);
  assert.deepEqual(await coins(db), [100, 0]);
});

test("a setting that a new stream would lack is refused", async () => {
  const db = await withTins(beneath("mixed", phone));
  await assert.rejects(db.exec("PRAGMA foreign_keys = OFF"), /silently lose/);
  await assert.rejects(db.pragma("legacy_alter_table = ON"), /silently lose/);
  await db.exec(`PRAGMA foreign_keys = OFF; ${debit}; PRAGMA foreign_keys = ON`);
  await db.transaction(() => db.exec(`PRAGMA foreign_keys = OFF; ${credit}`))();
  assert.deepEqual(await coins(db), [95, 5]);
});

test("a prepared ROLLBACK ends a lost transaction", async () => {
  const [lone, db] = [await withTins(phone), forTransactions(await behindProxy(phone))];
  for (const mishap of ["the stream has expired", "the answer is lost"]) {
    await db.exec(`BEGIN; ${debit}`);
    await assert.rejects(db.run(mishaps[mishap]));
    await (await db.prepare("ROLLBACK")).run().catch((error) => assert.equal(error.code, "STREAM_EXPIRED"));
    assert.deepEqual(await db.transaction(() => coins(db))(), [100, 0]);
    assert.deepEqual(await coins(lone), [100, 0]);
  }
});

test("a keyed repeat gets the rows that its query first gave", async () => {
  const db = await withTins(phone);
  const take = async (key) => (await db.batch([debit, "SELECT coins FROM tins"], undefined, { requestHeaders: { "Idempotency-Key": key } }))[1].rows[0].coins;
  assert.deepEqual([await take("take-1"), await take("take-2"), await take("take-1")], [95, 90, 95]);
});
