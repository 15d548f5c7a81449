import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { createClient } from "@libsql/client";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { call, inStrand, laptop, phone } from "./network.js";

// The schema must sit beneath this folder, to find drizzle-orm.
const folder = await mkdtemp("pushed-");
after(() => rm(folder, { recursive: true }));

await call(laptop, "strands", { name: "pushed" });
const pushed = inStrand("pushed", laptop);
const column = async (sql) => (await createClient(pushed).execute(sql)).rows.map((row) => row[0]);

async function push(dialect, { key = "", body = "" }) {
  await writeFile(`${folder}/schema.ts`, `import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
    export const notes = sqliteTable("notes", { id: integer().primaryKey(${key}), body: text()${body} });
    export const tags = sqliteTable("tags", { note: integer().references(() => notes.id, { onDelete: "cascade" }) });`);
  const dbCredentials = dialect === "turso" ? pushed : { url: `${pushed.url}?authToken=${pushed.authToken}` };
  await writeFile(`${folder}/config.json`, JSON.stringify({ dialect, schema: `${folder}/schema.ts`, dbCredentials }));
  return (await promisify(execFile)("node_modules/.bin/drizzle-kit", ["push", "--config", `${folder}/config.json`])).stdout;
}

test("drizzle-kit pushes with no table filter, and keeps child rows", async () => {
  assert.match(await push("turso", {}), /Changes applied/);
  await createClient(pushed).executeMultiple("INSERT INTO notes VALUES (1, 'plums'); INSERT INTO tags VALUES (1)");

  const body = '.notNull().default("")';
  await push("turso", { body });
  assert.deepEqual(await column(`SELECT "notnull" FROM pragma_table_info('notes') WHERE name = 'body'`), [1]);
  assert.match(await push("turso", { body }), /No changes detected/);

  const rebuilt = { body, key: "{ autoIncrement: true }" };
  await assert.rejects(push("sqlite", rebuilt), /would have no effect/);
  assert.match(await push("turso", rebuilt), /Changes applied/);
  assert.deepEqual(await column("SELECT note FROM tags"), [1]);
});

test("a member who can only read runs migrate() when there is nothing to migrate", async () => {
  const migrationsFolder = new URL("migrations", import.meta.url).pathname;
  await call(laptop, "strands", { name: "migrated" });
  const { link } = await call(laptop, "strands/migrated/invitations", { can: "read" });
  await call(phone, "join", { link });
  const member = drizzle({ connection: inStrand("migrated", phone) });
  await assert.rejects(migrate(member, { migrationsFolder }), ({ cause }) => cause.code === "STRANDLINE_FORBIDDEN");
  await migrate(drizzle({ connection: inStrand("migrated", laptop) }), { migrationsFolder });
  await migrate(member, { migrationsFolder });
});
