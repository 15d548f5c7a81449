import assert from "node:assert/strict";
import { test } from "node:test";
import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { laptop, phone } from "./network.js";

const growers = sqliteTable("growers", {
  id: integer().primaryKey({ autoIncrement: true }),
  name: text().notNull(),
  village: text().notNull().default("Ashby"),
});
const crops = sqliteTable("crops", { name: text().primaryKey(), grower: integer().notNull(), kilos: integer().notNull() });

const db = drizzle({ connection: phone });
const other = drizzle({ connection: laptop });
const migrationsFolder = new URL("migrations", import.meta.url).pathname;

test("migrations rebuild a parent table without cascading, and run once", async () => {
  await migrate(db, { migrationsFolder });
  await migrate(other, { migrationsFolder });
  const rows = await other.select({ crop: crops.name, village: growers.village }).from(crops).innerJoin(growers, eq(crops.grower, growers.id));
  assert.deepEqual(rows, [{ crop: "plums", village: "Ashby" }]);
});

test("foreign keys are on again afterwards", () =>
  assert.rejects(db.insert(crops).values({ name: "figs", grower: 99, kilos: 1 }), ({ cause }) => cause.code === "SQLITE_CONSTRAINT"));

test("batches, upserts and returning", async () => {
  const [[ben], [plums]] = await db.batch([
    db.insert(growers).values({ name: "Ben" }).returning(),
    db.insert(crops).values({ name: "plums", grower: 1, kilos: 2 })
      .onConflictDoUpdate({ target: crops.name, set: { kilos: sql`kilos + excluded.kilos` } }).returning(),
  ]);
  assert.deepEqual([ben, plums.kilos], [{ id: 2, name: "Ben", village: "Ashby" }, 12]);
});

test("nested transactions", async () => {
  await db.transaction(async (tx) => {
    await tx.insert(crops).values({ name: "pears", grower: 2, kilos: 3 });
    await assert.rejects(
      tx.transaction(async (inner) => {
        await inner.delete(crops);
        inner.rollback();
      }),
    );
  });
  assert.equal(await other.$count(crops), 2);
});

test("read-modify-write from two devices loses no update", async () => {
  const pick = async (client) => {
    for (;;) {
      try {
        return await client.transaction(async (tx) => {
          const [{ kilos }] = await tx.select().from(crops).where(eq(crops.name, "plums"));
          await tx.update(crops).set({ kilos: kilos - 1 }).where(eq(crops.name, "plums"));
        });
      } catch (error) {
        if (error.code !== "SQLITE_BUSY_SNAPSHOT") throw error;
      }
    }
  };
  await Promise.all(Array.from({ length: 10 }, (_, i) => pick([db, other][i % 2])));
  assert.deepEqual(await db.select({ kilos: crops.kilos }).from(crops).where(eq(crops.name, "plums")), [{ kilos: 2 }]);
});
