// MikroORM, which takes one URL, and sends both lone statements and transactions through the libsql package.
import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { EntitySchema, LibSqlKnexDialect, MikroORM } from "@mikro-orm/libsql";
import { beneath, call, inStrand, phone } from "./network.js";

const Keeper = new EntitySchema({
  name: "Keeper",
  properties: { id: { type: "number", primary: true }, name: { type: "string", unique: true }, jars: { type: "number" } },
});
const Hive = new EntitySchema({
  name: "Hive",
  properties: { id: { type: "number", primary: true }, keeper: { kind: "m:1", entity: "Keeper" } },
});

// It takes the URL for a path, and makes its folders.
const folder = mkdtempSync(join(tmpdir(), "mikroorm-"));
process.chdir(folder);
after(() => rmSync(folder, { recursive: true }));

await call(phone, "strands", { name: "apiary" });
const apiary = inStrand("apiary", phone);

async function open(t, { url, authToken }) {
  const orm = await MikroORM.init({ entities: [Keeper, Hive], dbName: url, password: authToken });
  t.after(() => orm.close());
  return orm;
}

const jars = async (orm) => (await orm.em.fork().findAll(Keeper, { orderBy: { name: "asc" } })).map((keeper) => keeper.jars);

test("at mixed/ it makes its schema, flushes new rows and writes alone", async (t) => {
  const orm = await open(t, beneath("mixed", apiary));
  await orm.schema.createSchema({ wrap: false });
  assert.equal(await orm.schema.getUpdateSchemaSQL({ wrap: false }), "");
  const em = orm.em.fork();
  const ada = em.create(Keeper, { name: "ada", jars: 10 });
  em.create(Keeper, { name: "ben", jars: 0 });
  em.create(Hive, { keeper: ada });
  await em.flush();
  await em.nativeUpdate(Keeper, { name: "ben" }, { jars: 1 });
  assert.deepEqual(await jars(orm), [10, 1]);
});

test("a flush saves nothing if the package is unaware of its transaction, and closes the stream", async (t) => {
  const orm = await open(t, beneath("mixed", apiary));
  const em = orm.em.fork();
  (await em.findOneOrFail(Keeper, { name: "ada" })).jars = 0;
  em.create(Keeper, { name: "cy", jars: 1 });
  await assert.rejects(em.flush(), /MikroORM/);
  assert.deepEqual(await jars(orm), [10, 1]);
});

test("with the manual's lines it updates, deletes and rolls back", async (t) => {
  const { getCallMethod } = LibSqlKnexDialect.prototype;
  LibSqlKnexDialect.prototype.getCallMethod = function (query) {
    return /^(BEGIN|COMMIT|ROLLBACK);/.test(query.sql) ? "run" : getCallMethod.call(this, query);
  };
  t.after(() => Object.assign(LibSqlKnexDialect.prototype, { getCallMethod }));

  const orm = await open(t, beneath("mixed", apiary));
  const em = orm.em.fork();
  const [ada, ben] = await em.findAll(Keeper, { orderBy: { name: "asc" } });
  const cy = em.create(Keeper, { name: "cy", jars: 1 });
  ada.jars = 7;
  await em.flush();
  ben.jars = 4;
  await em.remove(cy).flush();
  assert.deepEqual(await jars(orm), [7, 4]);

  const clash = orm.em.fork().transactional(async (em) => {
    await em.nativeUpdate(Keeper, { name: "ada" }, { jars: 0 });
    em.create(Keeper, { name: "ben", jars: 7 });
  });
  await assert.rejects(clash, /UNIQUE/);
  await orm.em.fork().transactional(async (em) => {
    await em.nativeUpdate(Keeper, { name: "ada" }, { jars: 6 });
    const inner = em.transactional(async (em) => {
      await em.nativeUpdate(Keeper, { name: "ben" }, { jars: 0 });
      throw new Error("second thoughts");
    });
    await assert.rejects(inner, /second thoughts/);
  });
  assert.deepEqual(await jars(orm), [6, 4]);
  assert.equal((await orm.em.fork().findOneOrFail(Hive, { keeper: { name: "ada" } }, { populate: ["keeper"] })).keeper.jars, 6);
});

test("at the strand's own URL a flush saves nothing", async (t) => {
  const orm = await open(t, apiary);
  const em = orm.em.fork();
  em.create(Keeper, { name: "cy", jars: 1 });
  await assert.rejects(em.flush(), /Transaction query already complete|mixed\//);
  assert.deepEqual(await jars(orm), [6, 4]);
});
