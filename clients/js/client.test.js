// @libsql/client, which speaks Hrana 2.
import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { createClient } from "@libsql/client";
import { at, laptop, phone } from "./network.js";

const db = createClient(phone);
const other = createClient(laptop);
const debit = (amount) => ({ sql: "UPDATE wallets SET balance = balance - ? WHERE id = 1", args: [amount] });
const credit = (amount) => ({ sql: "UPDATE wallets SET balance = balance + :amount WHERE id = 2", args: { amount } });
const balances = async (client = other) => (await client.execute("SELECT balance FROM wallets ORDER BY id")).rows.map((r) => r.balance);

beforeEach(() =>
  db.executeMultiple(`
    DROP TABLE IF EXISTS wallets;
    CREATE TABLE wallets(id INTEGER PRIMARY KEY, balance INT NOT NULL CHECK (balance >= 0)) STRICT;
    INSERT INTO wallets VALUES (1, 100), (2, 100);`),
);

test("values keep their types", async () => {
  const exact = createClient({ ...phone, intMode: "bigint" });
  const args = [null, -(2n ** 63n), 0.1, "naïve 😀", new Uint8Array([0, 255]).buffer, new ArrayBuffer(0)];
  const { rows } = await exact.execute({ sql: "SELECT ?, ?, ?, ?, ?, ?", args });
  assert.deepEqual(Array.from(rows[0]), args);
});

test("a write reports its counts, and another device reads it at once", async () => {
  const { rowsAffected, lastInsertRowid } = await db.execute("INSERT INTO wallets(balance) VALUES (5)");
  assert.deepEqual([rowsAffected, lastInsertRowid], [1, 3n]);
  assert.deepEqual(await balances(), [100, 100, 5]);
  assert.deepEqual(await balances(createClient(at("remote", laptop))), [100, 100, 5]);
  assert.deepEqual(await balances(createClient(at("stale", laptop))), [100, 100, 5]);
});

test("racing batches never conflict, and never overspend", async () => {
  const pay = (_, i) => [db, other][i % 2].batch([credit(3), debit(3)], "write");
  const failures = (await Promise.allSettled(Array.from({ length: 40 }, pay))).filter((r) => r.reason);
  assert.deepEqual(failures.map(({ reason }) => [reason.code, reason.statementIndex]), Array(7).fill(["SQLITE_CONSTRAINT", 1]));
  assert.deepEqual(await balances(), [1, 199]);
});

test("require gives its reason", () =>
  assert.rejects(db.batch(["SELECT require(0, 'shop closed')", debit(1)], "write"), { code: "SQLITE_CONSTRAINT", message: /shop closed/ }));

test("a transaction commits unless what it saw has changed", async () => {
  await balances(db);
  const [raw, guarded] = [await db.transaction("write"), await db.transaction("write")];
  await raw.execute("SELECT balance FROM wallets WHERE id = 1");
  await guarded.execute("SELECT balance >= 10 FROM wallets WHERE id = 1");
  await other.execute(debit(1));
  await raw.execute(debit(10));
  await guarded.batch([debit(10), credit(10)]);
  await assert.rejects(raw.commit(), { code: "SQLITE_BUSY_SNAPSHOT" });
  await guarded.commit();
  assert.deepEqual(await balances(), [89, 110]);
});

test("a read transaction keeps its snapshot and can't write", async () => {
  const tx = await db.transaction("read");
  assert.deepEqual(await balances(tx), [100, 100]);
  await other.execute(debit(1));
  assert.deepEqual(await balances(tx), [100, 100]);
  await assert.rejects(tx.execute(debit(1)));
  await tx.rollback();
});

test("a custom fetch sends a key and reads the position", async () => {
  const positions = [];
  const key = crypto.randomUUID();
  const keyed = createClient({
    ...phone,
    async fetch(request) {
      request.headers.set("Idempotency-Key", key);
      const response = await fetch(request);
      positions.push(Number(response.headers.get("Strandline-Position")));
      return response;
    },
  });
  await keyed.batch([debit(10), credit(10)], "write");
  await keyed.batch([debit(10), credit(10)], "write");
  assert.ok(positions[0] > 0 && positions[0] === positions[1], `${positions}`);
  assert.deepEqual(await balances(), [90, 110]);
});

test("mistakes in the URL or token are explained", async () => {
  await assert.rejects(balances(createClient({ ...phone, url: phone.url.slice(0, -1) })), /trailing slash/);
  await assert.rejects(balances(createClient({ ...phone, authToken: "wrong" })), /token/);
});
