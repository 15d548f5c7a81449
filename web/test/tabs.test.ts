import assert from 'node:assert/strict'
import { test, type TestContext } from 'node:test'
import { Phone } from './phone.js'
import { eventually, startNetwork } from './rig.js'

const { isolate, join, rows, url } = await startNetwork('CREATE TABLE paid(id)')
const count = async (id: string) => (await rows(`SELECT count(*) FROM paid WHERE id = '${id}'`))[0][0]

/** The first tab runs the worker, and the second calls through it. */
async function twoTabs(t: TestContext) {
  const phone = await Phone.start(t), first = await join(phone), second = await phone.visit(url)
  await second.evaluate(() => device.query('SELECT 1'))
  return { phone, first, second }
}

void test('live queries and an open transaction go on when the hosting tab closes', async t => {
  const { first, second } = await twoTabs(t)
  assert.deepEqual(await second.evaluate(() => device.membership()), await first.evaluate(() => device.membership()))
  const attempts = second.evaluate(() => {
    let attempts = 0
    device.watch("SELECT count(*) FROM paid WHERE id = 'open'", result => app.seen[0] = result.values[0][0])
    return device.transaction(async tx => {
      await tx.run("INSERT INTO paid VALUES ('open')")
      for (app.seen[1] = ++attempts; attempts === 1;) await tx.run('SELECT 1')
      return attempts
    })
  })
  await eventually(() => second.evaluate(() => app.seen), [0, 1])
  await first.close()
  assert.equal(await attempts, 2)
  await eventually(() => second.evaluate(() => app.seen), [1, 2])
})

/** Has a write commit with no word of that reaching the browser. */
async function commitUnheard(t: TestContext, id: string) {
  const tabs = await twoTabs(t), { phone, second } = tabs
  for (;;) { // the device sends a write only if it has just heard from the voters
    await second.evaluate(() => device.run('INSERT INTO paid VALUES (NULL)'))
    phone.link.deaf = true
    await second.evaluate(id => {
      app.seen = []
      void app.codeOf(device.run(app.sql`INSERT INTO paid VALUES (${id})`)).then(code => app.seen.push(code))
    }, id)
    await eventually(async () => await count(id) === 1 || second.evaluate(() => app.seen.length > 0), true)
    if (await count(id) === 1) return tabs
    phone.link.mend()
    await eventually(() => second.evaluate(() => app.codeOf(device.query('SELECT 1'))), 'ok')
  }
}

void test('a write whose verdict went with the hosting tab commits once', async t => {
  const { phone, first, second } = await commitUnheard(t, 'unheard')
  await first.close()
  phone.link.mend()
  await eventually(() => second.evaluate(() => app.seen.length), 1)
  assert.match(await second.evaluate(() => String(app.seen[0])), /^(ok|unknown_outcome)$/) // the second, if the first tab was slow to close
  assert.equal(await count('unheard'), 1)
})

void test('and if the next tab is offline, it is not said to have failed', async t => {
  const { phone, first, second } = await commitUnheard(t, 'in doubt')
  isolate(phone)
  await first.close()
  await eventually(() => second.evaluate(() => app.seen), ['unknown_outcome'])
})

void test('nor is a migration that the hosting tab had begun', async t => {
  const { phone, first, second } = await twoTabs(t)
  phone.link.deaf = true
  await second.evaluate(async () => {
    app.seen = []
    void app.codeOf(device.migrate([{ name: '1.sql', sql: 'CREATE TABLE later(x)' }])).then(code => app.seen.push(code))
    await device.membership() // answered by the worker, which therefore has the migration
  })
  isolate(phone)
  await first.close()
  await eventually(() => second.evaluate(() => app.seen), ['unknown_outcome'])
})

void test('a frozen tab loses the device, and its worker can write no more', async t => {
  const { first, second } = await twoTabs(t), [worker] = first.workers()
  const thawed = first.evaluate(() => {
    for (document.cookie = 'frozen'; document.cookie === 'frozen';);
  })
  await eventually(() => second.evaluate(() => document.cookie), 'frozen')
  await second.evaluate(() => new Promise<void>(resolve => { // a call that stays open has it ping, and take over
    device.watchOutbox(() => null)
    new BroadcastChannel('strandline default').onmessage = ({ data }: MessageEvent<{ kind: string }>) => data.kind === 'started' && resolve()
  }))
  await second.evaluate(async () => device.verdict(await device.queue(["INSERT INTO paid VALUES ('frozen')"])))

  // The old worker is still running, and now tries to delete every record.
  assert.equal(await worker.evaluate(`new Promise(resolve => {
    self.postMessage = report => resolve(report.kind)
    strandlineHost.commit([{ from: Uint8Array.of(0), to: Uint8Array.of(255) }]).then(() => 'written', String).then(resolve)
  })`), 'lost')
  await second.evaluate(() => device.queue(["INSERT INTO paid VALUES ('frozen')"]))
  await second.evaluate(() => document.cookie = 'thawed')
  await thawed
  await second.close()
  await eventually(() => first.evaluate(async () => (await device.outbox()).map(write => write.state)), ['committed', 'committed'])
  assert.equal(await count('frozen'), 2)
})

void test('a call that is made as the page loads is never lost', async t => {
  const page = await join(await Phone.start(t))
  for (let n = 0; n < 25; n++) {
    await page.reload()
    await page.evaluate(() => void device.outbox().then(writes => app.seen.push(writes)))
    await eventually(() => page.evaluate(() => app.seen), [[]])
  }
})

void test('a call fails if the program can\'t be fetched, and a later one fetches it', async t => {
  const { phone, first, second } = await twoTabs(t)
  await phone.context.route('**/*.wasm', route => route.abort())
  await first.close()
  await eventually(() => second.evaluate(() => app.codeOf(device.membership())), 'internal')
  await phone.context.unrouteAll()
  await eventually(() => second.evaluate(() => app.codeOf(device.query('SELECT 1'))), 'ok')
})

void test('a repeat is not called unsent though its key went with the hosting tab', async t => {
  const { phone, first, second } = await twoTabs(t)
  await first.evaluate(() => device.run("INSERT INTO paid VALUES ('rent')", { key: 'rent' }))
  await second.evaluate(() => device.run("INSERT INTO paid VALUES ('fee')", { key: 'fee' }))
  isolate(phone)
  await first.close()
  await second.evaluate(async () => {
    await device.membership() // answered by the next worker
    for (const key of ['rent', 'fee', 'new']) await device.queue([`INSERT INTO paid VALUES ('${key}')`], { key, acceptEviction: true })
    device.watchOutbox(writes => app.seen = writes.map(write => write.unsent))
  })
  assert.deepEqual(await second.evaluate(async () => (await device.outbox()).map(write => write.unsent)), [false, false, true])
  await eventually(() => second.evaluate(() => app.seen), [false, false, true])
})

void test('a repeat is not called unsent though its first attempt was before the browser started', async t => {
  const phone = await Phone.start(t)
  let page = await join(phone)
  await page.evaluate(() => device.run("INSERT INTO paid VALUES ('toll')", { key: 'toll' }))
  await phone.kill()
  isolate(phone)
  page = await phone.visit(url)
  assert.deepEqual(await page.evaluate(async () => {
    for (const key of ['toll', 'fare']) await device.queue([`INSERT INTO paid VALUES ('${key}')`], { key, acceptEviction: true })
    return (await device.outbox()).map(write => write.unsent)
  }), [false, true])
})
