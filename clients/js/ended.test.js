// Once the node has ended a transaction, no later statement of it commits alone, even if its caller ignores every error.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import Database from "libsql";
import { behindProxy, mishaps } from "./mishaps.js";
import { beneath, phone } from "./network.js";

const direct = createClient(phone);
const proxied = await behindProxy(phone);
const debit = "UPDATE purses SET coins = coins - 5 WHERE id = 1";
const credit = "UPDATE purses SET coins = coins + 5 WHERE id = 2";

const native = (run) => () => {
  const db = new Database(`${proxied.url}tx/`, { authToken: proxied.authToken });
  db.exec("BEGIN");
  return { run: (sql) => run(db, sql), commit: () => db.exec("COMMIT") };
};

const clients = {
  "@libsql/client": async () => {
    const tx = await createClient(proxied).transaction("write");
    return { run: (sql) => tx.execute(sql), commit: () => tx.commit() };
  },
  serverless: async () => {
    const db = connect(beneath("tx", proxied));
    await db.exec("BEGIN");
    return { run: (sql) => db.run(sql), commit: () => db.exec("COMMIT") };
  },
  "libsql's exec": native((db, sql) => db.exec(sql)),
  "libsql's run": native((db, sql) => db.prepare(sql).run()),
  "libsql's all": native((db, sql) => db.prepare(sql).all()),
};

for (const [client, begin] of Object.entries(clients)) {
  for (const [name, mishap] of Object.entries(mishaps)) {
    test(`${client}, when ${name}`, async () => {
      await direct.executeMultiple(`DROP TABLE IF EXISTS purses;
        CREATE TABLE purses(id INTEGER PRIMARY KEY, coins INT CHECK (coins >= 0)); INSERT INTO purses VALUES (1, 100), (2, 0)`);
      const tx = await begin();
      await tx.run(debit);
      const ignored = [];
      for (const step of [() => tx.run(mishap), () => tx.run(credit), () => tx.run("SELECT 1"), () => tx.run("UPDATE purses SET coins = 5 WHERE id = 2"), tx.commit]) {
        try {
          await step();
        } catch (error) {
          ignored.push(error.message);
        }
      }
      assert.equal((await direct.execute("SELECT sum(coins) FROM purses")).rows[0][0], 100, ignored.join("\n"));
    });
  }
}
