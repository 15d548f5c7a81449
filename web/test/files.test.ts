import assert from 'node:assert/strict'
import { test } from 'node:test'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { startNetwork } from './rig.js'

const { cli, join, isolate } = await startNetwork(`
  CREATE TABLE files(id INTEGER PRIMARY KEY, hash BLOB UNIQUE, bytes BLOB, shown INT DEFAULT 1);
  CREATE VIEW photo AS SELECT hash, bytes FROM files WHERE shown;
  CREATE VIEW album AS SELECT id, hash FROM files;
  INSERT INTO files(id, bytes) SELECT value, randomblob(iif(value < 3, 2000000, 1000)) FROM generate_series(1, 100);
  UPDATE files SET hash = sha256(bytes);
  UPDATE files SET bytes = x'00' WHERE id = 4;
  UPDATE files SET shown = 0 WHERE id = 5`)
const can = 'select:album,select:photo/hash'

/** Joins, and notes each file's hash under its id. */
async function browse(phone: Phone) {
  const page = await join(phone, can)
  await page.evaluate(async () => {
    for (const [id, hash] of (await device.query('SELECT * FROM album')).values) app.seen[Number(id)] = hash
  })
  return page
}

/** Asks for files all at once, and gives the size of each or the code of its failure. */
const sizes = (page: Page, ...ids: number[]) => page.evaluate(ids => Promise.all(ids.map(async id => {
  const hash = app.seen[id] as Uint8Array, file = device.file(app.sql`SELECT bytes FROM photo WHERE hash = ${hash}`, hash)
  return file.then(bytes => bytes.length, () => app.codeOf(file))
})), ids)

const cached = (page: Page) => page.evaluate(async () => (await (await caches.open('strandline default files')).keys()).length)

void test('a file is checked, and then needs no network', async t => {
  const phone = await Phone.start(t), page = await browse(phone)
  assert.deepEqual(await sizes(page, 1, 3, 3, 4, 5, 0), [2000000, 1000, 1000, 'invalid', 'not_found', 'invalid'])
  assert.equal(await cached(page), 2)
  const many = Array.from({ length: 90 }, (_, i) => 10 + i)
  assert.deepEqual(await sizes(page, ...many), many.map(() => 1000))
  isolate(phone)
  assert.deepEqual(await sizes(page, 1, 3), [2000000, 1000])

  const cancelled = await page.evaluate(() => {
    void app.codeOf(device.file('SELECT 1', new Uint8Array(32))) // the next waits behind it
    return app.codeOf(device.file('SELECT 1', new Uint8Array(32), { signal: AbortSignal.timeout(10) }))
  })
  assert.equal(cancelled, 'cancelled')
})

void test('a damaged file is fetched again', async t => {
  const page = await browse(await Phone.start(t))
  await sizes(page, 3)
  await page.evaluate(async () => {
    const cache = await caches.open('strandline default files')
    for (const key of await cache.keys()) await cache.put(key, new Response('damage'))
  })
  assert.deepEqual(await sizes(page, 3), [1000])
})

void test("files leave most of the site's quota to the outbox", async t => {
  const page = await browse(await Phone.start(t))
  await page.evaluate(() => { navigator.storage.estimate = () => Promise.resolve({ quota: 12e6 }) })
  assert.deepEqual(await sizes(page, 3, 1, 6, 2), [1000, 2000000, 1000, 2000000])
  assert.equal(await cached(page), 2)
})

void test('files go with the grant, and with the device', async t => {
  const page = await browse(await Phone.start(t)), { member } = (await page.evaluate(() => device.membership()))!
  await sizes(page, 3)
  await cli('grant', member, 'select:album')
  assert.deepEqual([...await sizes(page, 6), ...await sizes(page, 3)], ['forbidden', 'forbidden'])

  await cli('grant', member, can)
  assert.deepEqual(await sizes(page, 3), [1000])
  await cli('remove', member)
  assert.equal(await page.evaluate(() => app.codeOf(device.query('SELECT 1'))), 'removed')
  await page.evaluate(() => device.erase())
  assert.equal(await cached(page), 0)
})
