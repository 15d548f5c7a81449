// One tab's fate, one lost record or a full store ends nothing else.

import assert from 'node:assert/strict'
import { readdirSync, readFileSync, rmSync, statSync, truncateSync, writeFileSync } from 'node:fs'
import { test } from 'node:test'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { eventually, startNetwork } from './rig.js'

const { isolate, join, rows, url } = await startNetwork('CREATE TABLE notes(body, filler)')
const count = async (body: string) => (await rows(`SELECT count(*) FROM notes WHERE body = '${body}'`))[0][0]
const queue = (page: Page, body: string, bytes = 0) => page.evaluate(({ body, bytes }) => {
  const filler = new Uint8Array(bytes).map(() => Math.random() * 256)
  return app.codeOf(device.queue([app.sql`INSERT INTO notes VALUES (${body}, ${filler})`]))
}, { body, bytes })
const states = (page: Page) => page.evaluate(async () => (await device.outbox()).map(write => write.state))
const seen = (page: Page) => page.evaluate(() => app.seen)

/** Notes whether a live query's result is stale, or why it has ended. */
const watch = (page: Page, query: string) => page.evaluate(query => {
  device.watch(query, ({ stale }) => app.seen[0] = stale ? 'stale' : 'fresh', { keep: 'it', onError: error => app.seen[1] = error.message })
}, query)

void test('a tab that once stalled takes over again, though it makes no call', async t => {
  const phone = await Phone.start(t), first = await join(phone), second = await phone.visit(url)
  isolate(phone)
  const thawed = first.evaluate(() => {
    for (document.cookie = 'frozen'; document.cookie === 'frozen';);
  })
  await eventually(() => second.evaluate(() => document.cookie), 'frozen')
  await second.evaluate(() => new Promise<void>(resolve => {
    device.watchOutbox(() => null)
    new BroadcastChannel('strandline default').onmessage = ({ data }: MessageEvent<{ kind: string }>) => data.kind === 'started' && resolve()
  }))
  assert.equal(await queue(second, 'stalled'), 'ok')
  await second.evaluate(() => document.cookie = 'thawed')
  await thawed
  await second.close()
  phone.link.ports = undefined
  await eventually(() => count('stalled'), 1)
})

void test('a page that comes back from the back/forward cache sends its outbox', async t => {
  const phone = await Phone.start(t)
  await phone.context.close()
  await phone.launch(['--disable-back-forward-cache'])
  const page = await join(phone), session = await phone.context.newCDPSession(page) // Playwright itself loses such a page
  const evaluate = async (expression: string) => (await session.send('Runtime.evaluate', { expression }).catch(() => undefined))?.result.value as unknown
  isolate(phone)
  assert.equal(await queue(page, 'back'), 'ok')
  await eventually(async () => { // the browser keeps no page whose socket is just opening
    await evaluate("onpageshow = event => window.cached = event.persisted; location.href = 'about:blank'")
    await eventually(() => evaluate('typeof device'), 'undefined')
    await evaluate('history.back()')
    await eventually(() => evaluate('typeof device'), 'object')
    return evaluate('window.cached')
  }, true)
  phone.link.ports = undefined
  await eventually(() => count('back'), 1)
})

void test('a tab whose release is no longer served leaves the device to the next', async t => {
  const phone = await Phone.start(t), first = await join(phone), old = await phone.visit(url)
  await old.evaluate(() => device.membership())
  await old.route('**/worker*', route => route.abort())
  const current = await phone.visit(url), refused = old.waitForEvent('requestfailed')
  await watch(current, 'SELECT 1')
  await eventually(() => seen(current), ['fresh'])
  await first.close()
  assert.equal(await old.evaluate(() => app.codeOf(device.query('SELECT 1'))), 'ok')
  await refused
  await current.evaluate(() => device.query('SELECT 1'))
  await eventually(() => seen(current), ['fresh'])
})

void test('such a tab ends no call of one that it took for frozen', async t => {
  const phone = await Phone.start(t), current = await join(phone), old = await phone.visit(url)
  await old.evaluate(() => device.membership())
  await old.route('**/worker*', route => route.abort())
  await watch(current, 'SELECT 1')
  await eventually(() => seen(current), ['fresh'])
  const thawed = current.evaluate(() => {
    for (document.cookie = 'frozen'; document.cookie === 'frozen';);
  })
  await eventually(() => old.evaluate(() => document.cookie), 'frozen')
  await watch(old, 'SELECT 2')
  await eventually(async () => String((await seen(old))[1]).includes('could not be loaded'), true)
  await old.evaluate(() => document.cookie = 'thawed')
  await thawed
  await current.evaluate(() => device.query('SELECT 1'))
  await eventually(() => seen(current), ['fresh'])
})

/** Lists the files in which Chromium keeps them. */
const largeValues = ({ profile }: Phone) => readdirSync(profile, { recursive: true, encoding: 'utf8' }).map(name => `${profile}/${name}`)
  .filter(path => path.includes('.indexeddb.blob/') && statSync(path).isFile())

const harms: Record<string, (path: string) => void> = {
  lost: rmSync,
  'cut short': path => truncateSync(path, 1000),
  damaged: path => writeFileSync(path, readFileSync(path).fill(0, 40_960, 45_056)),
}

for (const [fate, harm] of Object.entries(harms)) void test(`records whose files are ${fate} take nothing else with them`, async t => {
  const phone = await Phone.start(t), large = 'SELECT value * 2654435761 % 4294967291 FROM generate_series(1, 40000)'
  let page = await join(phone)
  await watch(page, large)
  await eventually(() => seen(page), ['fresh'])
  isolate(phone)
  for (const [body, bytes] of [['before', 0], ['lost', fate === 'damaged' ? 100_000 : 200_000], ['after', 0]] as const) assert.equal(await queue(page, body, bytes), 'ok')
  await phone.context.close()
  const files = largeValues(phone)
  assert.ok(files.length >= 2)
  files.forEach(path => harm(path))

  phone.link.ports = undefined
  await phone.launch()
  await watch(page = await phone.visit(url), large)
  await eventually(() => states(page), ['committed', 'rejected', 'committed'])
  assert.equal(await count('lost'), 0)
  await eventually(() => seen(page), ['fresh'])
})

void test('a device starts with no room, reads and writes online, and queues once it has room', async t => {
  const phone = await Phone.start(t), origin = new URL(url).origin, query = 'SELECT count(*) FROM notes'
  let page = await join(phone)
  await watch(page, query)
  await eventually(() => seen(page), ['fresh'])
  isolate(phone)
  assert.equal(await queue(page, 'cramped'), 'ok')
  await phone.context.close()
  await phone.launch()
  const control = await phone.context.newCDPSession(await phone.context.newPage())
  await control.send('Storage.overrideQuotaForOrigin', { origin, quotaSize: 1 })

  await watch(page = await phone.visit(url), query)
  assert.deepEqual(await states(page), ['queued'])
  await eventually(() => seen(page), ['stale'])
  assert.equal(await queue(page, 'cramped'), 'disk_full')
  phone.link.ports = undefined
  await eventually(() => seen(page), ['fresh'])
  await page.evaluate(() => device.run("INSERT INTO notes(body) VALUES ('cramped')"))
  await page.evaluate(() => device.query('SELECT 1'))

  await control.send('Storage.overrideQuotaForOrigin', { origin })
  await eventually(() => queue(page, 'cramped'), 'ok')
  await eventually(() => states(page), ['committed', 'committed'])
  assert.equal(await count('cramped'), 3)
})

void test('a device that has no room to mend its outbox reads and writes online, and has its verdict once there is room', async t => {
  const phone = await Phone.start(t), origin = new URL(url).origin
  let page = await join(phone)
  await watch(page, 'SELECT count(*) FROM notes')
  await eventually(() => seen(page), ['fresh'])
  isolate(phone)
  assert.equal(await queue(page, 'lost', 100_000), 'ok')
  await phone.context.close()
  largeValues(phone).forEach(path => rmSync(path))
  phone.link.ports = undefined
  for (const hasRoomAtLast of [false, true]) {
    await phone.launch()
    const control = await phone.context.newCDPSession(await phone.context.newPage())
    await control.send('Storage.overrideQuotaForOrigin', { origin, quotaSize: 1 })
    page = await phone.visit(url)
    assert.equal(await page.evaluate(async () => (await device.membership())?.strand), 'dev')
    await page.evaluate(() => device.run("INSERT INTO notes(body) VALUES ('unmended')"))
    await page.evaluate(() => device.query('SELECT 1'))
    assert.deepEqual(await states(page), ['queued'])
    if (hasRoomAtLast) {
      await control.send('Storage.overrideQuotaForOrigin', { origin })
      await eventually(() => states(page), ['rejected'])
    }
    await phone.context.close()
  }
  await phone.launch()
  isolate(phone)
  assert.deepEqual(await states(await phone.visit(url)), ['rejected'])
  assert.deepEqual([await count('unmended'), await count('lost')], [2, 0])
})

/** Opens a page whose worker first runs a script. */
async function visitWith(phone: Phone, script: string) {
  const page = await phone.context.newPage()
  await page.route('**/worker*', async route => {
    const response = await route.fetch()
    await route.fulfill({ response, body: script + await response.text() })
  })
  await page.goto(url)
  return page
}

void test('a store that hangs as it opens fails a call, and a later one opens it', async t => {
  const page = await visitWith(await Phone.start(t), 'indexedDB.open = () => ({});')
  let code: string | undefined
  void page.evaluate(() => app.codeOf(device.membership())).then(given => code = given, () => null)
  await eventually(() => code, 'overloaded')
  await page.unroute('**/worker*')
  assert.equal(await page.evaluate(() => app.codeOf(device.membership())), 'ok')
})

void test('a store that takes long to load is not taken for hung', async t => {
  const phone = await Phone.start(t), first = await join(phone), writes = 10
  isolate(phone)
  for (let i = 0; i < writes; i++) assert.equal(await queue(first, 'slow'), 'ok')
  await first.close()
  const page = await visitWith(phone, `{
    const { get } = IDBObjectStore.prototype
    IDBObjectStore.prototype.get = function (key) {
      const request = get.call(this, key)
      request.addEventListener('success', () => { for (const end = Date.now() + 800; Date.now() < end;); })
      return request
    }
  }`)
  assert.equal((await states(page)).length, writes)
})

void test('queueing on a hung store ends in doubt, and refuses the writes behind it', async t => {
  const page = await join(await Phone.start(t))
  await page.workers()[0].evaluate(`{
    const { commit } = strandlineHost, hangs = ({ value }) => value && new TextDecoder().decode(value).includes('notes')
    strandlineHost.commit = changes => changes.some(hangs) ? new Promise(() => null) : commit(changes)
  } null`)
  assert.deepEqual(await Promise.all([queue(page, 'hung'), queue(page, 'hung')]), ['unknown_outcome', 'overloaded'])
})

void test('a read is answered though its kept results meet a hung store', async t => {
  const page = await join(await Phone.start(t))
  await watch(page, 'SELECT count(*) FROM notes')
  await eventually(() => seen(page), ['fresh'])
  await page.workers()[0].evaluate('strandlineHost.commit = () => new Promise(() => null), null')
  await rows("INSERT INTO notes(body) VALUES ('unseen')")
  let code: string | undefined
  void page.evaluate(() => app.codeOf(device.query('SELECT 1'))).then(given => code = given, () => null)
  await eventually(() => code, 'overloaded')
})

void test('an admin\'s browser removes a device that votes', async t => {
  const page = await join(await Phone.start(t), 'admin'), voters = 'SELECT id FROM strand_devices WHERE storage AND removed_at IS NULL ORDER BY added_by IS NULL'
  await page.evaluate(who => device.remove(who), String((await rows(voters))[0][0]))
  assert.equal((await rows(voters)).length, 2)
})
