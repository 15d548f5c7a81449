// The libsql package, whose Rust core speaks Hrana 3: describe, cursors and get_autocommit.
import assert from "node:assert/strict";
import { test } from "node:test";
import Database from "libsql";
import { behindProxy, outage } from "./mishaps.js";
import { phone } from "./network.js";

const alone = (device = phone) => new Database(device.url, { authToken: device.authToken });
const forTransactions = (device = phone) => alone({ ...device, url: `${device.url}tx/` });

test("prepared statements, cursors and transactions", () => {
  const db = forTransactions();
  alone().exec("CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT UNIQUE, image BLOB)");
  // Run in a transaction, a statement that was prepared outside it makes this client close the stream.
  const insert = (body) => db.prepare("INSERT INTO notes(body, image) VALUES (?, ?)").run(body, Buffer.from([1]));
  const insertAll = db.transaction((bodies) => bodies.forEach(insert));

  insertAll(["a", "b"]);
  assert.throws(() => insertAll(["c", "a"]), /UNIQUE/);
  assert.equal(db.inTransaction, false);
  assert.deepEqual(alone().prepare("SELECT id, body, hex(image) FROM notes").raw().all(), [[1, "a", "01"], [2, "b", "01"]]);
  db.close();
});

test("a statement that was prepared outside its transaction commits nothing", () => {
  const db = forTransactions();
  alone().exec("CREATE TABLE tallies(n)");
  const insert = db.prepare("INSERT INTO tallies VALUES (?)");
  assert.throws(db.transaction(() => [1, 2, 3].forEach((n) => insert.run(n))), /prepare a transaction's statements inside it/);
  assert.deepEqual(alone().prepare("SELECT * FROM tallies").all(), []);
  db.close();
});

test("nor does one whose error is caught", () => {
  const db = forTransactions();
  alone().exec("CREATE TABLE skips(n)");
  const insert = db.prepare("INSERT INTO skips VALUES (?)");
  const insertUnlessItFails = (n) => {
    try {
      insert.run(n);
    } catch {
      // as for a duplicate
    }
  };
  assert.throws(db.transaction(() => [1, 2, 3].forEach(insertUnlessItFails)));
  assert.deepEqual(alone().prepare("SELECT * FROM skips").all(), []);
  db.transaction(() => db.exec("INSERT INTO skips VALUES (4)"))();
  assert.deepEqual(alone().prepare("SELECT * FROM skips").all(), [{ n: 4 }]);
});

test("a setting that a later call would lack is refused", () => {
  const db = forTransactions();
  const off = "PRAGMA foreign_keys = OFF";
  assert.throws(() => alone().exec(`${off}; CREATE TABLE drafts(n)`), /silently lose/);
  db.exec(`${off}; BEGIN; CREATE TABLE drafts(n)`);
  assert.throws(() => db.exec("COMMIT"), /silently lose/);
  alone().exec(`${off}; CREATE TABLE drafts(n); PRAGMA foreign_keys = ON`);
});

test("a transaction stays open after a call that fails before its COMMIT", () => {
  const db = forTransactions();
  alone().exec("CREATE TABLE halves(n NOT NULL)");
  db.exec("BEGIN; INSERT INTO halves VALUES (1)");
  assert.throws(() => db.exec("INSERT INTO halves VALUES (NULL); COMMIT"), /NOT NULL/);
  db.exec("INSERT INTO halves VALUES (2)");
  db.exec("COMMIT");
  assert.deepEqual(alone().prepare("SELECT n FROM halves").raw().all(), [[1], [2]]);
});

test("a call that holds a whole transaction is refused, and leaves none open", () => {
  const db = forTransactions();
  alone().exec("CREATE TABLE parts(n NOT NULL)");
  const insert = "INSERT INTO parts VALUES (1)";
  for (const call of ["BEGIN; INSERT INTO parts VALUES (NULL); COMMIT", `BEGIN; ${insert}; COMMIT`, `ROLLBACK; BEGIN; ${insert}`]) {
    assert.throws(() => db.exec(call), /nothing was run/);
    assert.equal(db.inTransaction, false);
  }
  assert.throws(db.transaction(() => db.exec(`${insert}; INSERT INTO parts VALUES (NULL)`)), /NOT NULL/);
  db.transaction(() => db.exec("INSERT INTO parts VALUES (2); INSERT INTO parts VALUES (3)"))();
  assert.deepEqual(alone().prepare("SELECT n FROM parts").raw().all(), [[2], [3]]);
});

test("a failed COMMIT has its code in its message", () => {
  const [db, rival] = [forTransactions(), alone()];
  alone().exec("CREATE TABLE rivals AS SELECT 0 AS n");
  const lose = db.transaction(() => {
    db.prepare("SELECT n FROM rivals").all();
    rival.exec("UPDATE rivals SET n = 1");
    db.exec("UPDATE rivals SET n = 2");
  });
  assert.throws(lose, /SQLITE_BUSY_SNAPSHOT/);
});

test("once a BEGIN shows that a transaction was left open, no write joins that", () => {
  const db = forTransactions();
  const insert = () => db.exec("INSERT INTO orphans VALUES (1)");
  alone().exec("CREATE TABLE orphans(n)");
  db.exec("BEGIN");
  assert.throws(db.transaction(insert), /the open one is undone/);
  assert.throws(insert, /send ROLLBACK/);
  db.exec("ROLLBACK");
  db.transaction(insert)();
  assert.equal(alone().prepare("SELECT n FROM orphans").all().length, 1);
});

test("after a lost ROLLBACK, every write that succeeds is stored", async () => {
  const proxied = await behindProxy(phone);
  const [single, db] = [alone(proxied), forTransactions(proxied)];
  const insert = (on, n) => on.prepare("INSERT INTO survivors VALUES (?)").run(n);
  single.exec("CREATE TABLE survivors(n)");
  assert.throws(single.transaction(() => insert(single, 0)), /a connection of their own/);
  assert.throws(() => single.prepare("BEGIN").run(), /a connection of their own/);
  assert.throws(() => insert(db, 0), /only for transactions/);

  assert.throws(db.transaction(() => insert(db, 0) && db.exec(outage)));
  assert.equal(db.inTransaction, true);
  insert(single, 1);
  assert.throws(db.transaction(() => insert(db, 0)), /Send ROLLBACK/);
  db.exec("ROLLBACK");
  db.transaction(() => insert(db, 2))();
  assert.deepEqual(single.prepare("SELECT n FROM survivors").raw().all(), [[1], [2]]);
});

test("named arguments, which this package drops, give an error and no NULL", () => {
  const db = alone();
  db.exec("CREATE TABLE named(a, b)");
  assert.throws(() => db.prepare("INSERT INTO named VALUES (:a, :b)").run({ a: 1, b: 2 }), /given 0 arguments/);
  db.prepare("INSERT INTO named VALUES (:a, :b)").run(1, 2);
  assert.deepEqual(db.prepare("SELECT * FROM named").all(), [{ a: 1, b: 2 }]);
});
