import assert from 'node:assert/strict'
import { test } from 'node:test'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { eventually, startNetwork } from './rig.js'

const { cli, isolate, join, rows, url } = await startNetwork('CREATE TABLE paid(amount INT CHECK (amount > 0)); CREATE TABLE a(x); CREATE TABLE b(x)')

void test('a write is queued only in storage that lasts, unless the risk is accepted', async t => {
  const phone = await Phone.start(t), page = await join(phone)
  await page.goto(`${url}?strict`)
  const queue = (acceptEviction?: boolean) => page.evaluate(acceptEviction => app.codeOf(device.queue(['SELECT 1'], { acceptEviction })), acceptEviction)
  assert.equal(await queue(), 'not_persistent')
  assert.deepEqual(await page.evaluate(() => device.outbox()), [])
  assert.equal(await queue(true), 'ok')
  await phone.persist(url)
  assert.equal(await queue(), 'ok')
})

void test('writes that are queued offline outlast a kill, and each gets its verdict in order', async t => {
  const phone = await Phone.start(t)
  let page = await join(phone)
  isolate(phone)
  await page.evaluate(async () => {
    const ids = await Promise.all([1, -2, 3, 4, 2n ** 62n].map(amount => device.queue([app.sql`INSERT INTO paid VALUES (${amount})`])))
    await device.queue(['INSERT INTO paid VALUES (6)'], { expires: new Date(Date.now() - 60_000) })
    await device.cancel(ids[3])
  })
  await phone.kill()
  page = await phone.visit(url)
  assert.equal(await page.evaluate(() => app.codeOf(device.run('INSERT INTO paid VALUES (7)'))), 'no_quorum')
  assert.deepEqual(await page.evaluate(async () => (await device.outbox())[4].statements[0].args), [2n ** 62n])
  await page.evaluate(() => void device.watchOutbox(writes => app.seen = writes.map(write => write.state)))
  phone.link.ports = undefined
  await eventually(() => page.evaluate(() => app.seen), ['committed', 'rejected', 'committed', 'rejected', 'committed', 'rejected'])
  assert.deepEqual(await rows("SELECT amount || '' FROM paid"), [['1'], ['3'], [String(2n ** 62n)]])
})

void test('a full quota refuses a write, and loses none', async t => {
  const phone = await Phone.start(t), page = await join(phone), control = await phone.context.newCDPSession(page)
  const origin = new URL(url).origin
  const queue = (bytes: number) => page.evaluate(bytes => {
    const noise = new Uint8Array(bytes).map(() => Math.random() * 256)
    return app.codeOf(device.queue([app.sql`SELECT length(${noise})`]))
  }, bytes)
  isolate(phone)
  assert.equal(await queue(1), 'ok')
  await control.send('Storage.overrideQuotaForOrigin', { origin, quotaSize: 1 })
  let accepted = 1
  await eventually(async () => { // the browser goes by its last look at the quota for a while
    const code = await queue(2000)
    if (code === 'ok') accepted++
    return code
  }, 'disk_full')
  await control.send('Storage.overrideQuotaForOrigin', { origin })
  await eventually(() => queue(1), 'ok')
  await page.reload()
  phone.link.ports = undefined
  await eventually(() => page.evaluate(async () => (await device.outbox()).map(write => write.state)), Array(accepted + 1).fill('committed'))
})

const watchBoth = (page: Page) => page.evaluate(() => {
  ['a', 'b'].forEach((table, i) => device.watch(`SELECT count(*) FROM ${table}`, ({ values, stale, position }) => {
    app.seen[i] = stale ? { count: values[0][0], position } : values[0][0]
  }, { keep: table }))
})

void test('kept results are stale, of one position, and no older than any read', async t => {
  const phone = await Phone.start(t)
  let page = await join(phone)
  await watchBoth(page)
  await rows('INSERT INTO a VALUES (1)')
  await eventually(() => page.evaluate(() => app.seen), [1, 0])
  await page.reload()
  await rows('INSERT INTO b VALUES (1)')
  const { position } = await page.evaluate(() => device.query('SELECT 1'))
  isolate(phone)
  await phone.kill()
  await rows('INSERT INTO b VALUES (2)')

  page = await phone.visit(url)
  await watchBoth(page)
  await page.evaluate(() => void device.watch('SELECT count(*) FROM a', result => app.seen[2] = result.stale, { onTrouble: e => app.seen[2] ??= e?.code }))
  await eventually(() => page.evaluate(() => app.seen), [{ count: 1, position }, { count: 1, position }, 'no_quorum'])
  phone.link.ports = undefined
  await eventually(() => page.evaluate(() => app.seen), [1, 2, false])
})

void test('a browser that is wiped under a running page queues nothing, and gets back in as its member', async t => {
  const phone = await Phone.start(t), page = await join(phone, 'write,devices')
  const [before, { link }] = await page.evaluate(() => Promise.all([device.membership(), device.invite({ device: true })]))
  await (await phone.context.newCDPSession(page)).send('Storage.clearDataForOrigin', { origin: new URL(url).origin, storageTypes: 'all' })
  assert.notEqual(await page.evaluate(() => app.codeOf(device.queue(['SELECT 1']))), 'ok')
  await eventually(() => page.evaluate(() => device.membership()), undefined)
  const after = await page.evaluate(link => device.join(link), link)
  assert.equal(after.member, before!.member)
  assert.deepEqual(await (await phone.visit(url)).evaluate(() => device.membership()), after)
  await page.evaluate(lost => device.remove(lost), before!.device)
  assert.deepEqual(await rows(`SELECT id FROM strand_devices WHERE member = '${after.member}' AND removed_at IS NULL`), [[after.device]])
})

void test('a removed device is shown nothing more, and can be erased to join again', async t => {
  const phone = await Phone.start(t), page = await join(phone)
  await page.evaluate(() => void device.watch('SELECT count(*) FROM a', () => app.seen.push('result'), { onError: error => app.seen.push(error.code) }))
  await eventually(() => page.evaluate(() => app.seen), ['result'])
  assert.equal(await page.evaluate(() => app.codeOf(device.erase())), 'invalid')
  await cli('remove', (await page.evaluate(() => device.membership()))!.member)
  await rows('INSERT INTO a VALUES (1)')
  await eventually(() => page.evaluate(() => app.seen), ['result', 'removed'])
  await page.evaluate(() => device.erase())
  assert.equal(await (await join(phone)).evaluate(() => app.codeOf(device.query('SELECT 1'))), 'ok')
})

void test('an outbox that has filled the quota is sent', async t => {
  const phone = await Phone.start(t), control = await phone.context.newCDPSession(await phone.context.newPage())
  await control.send('Storage.overrideQuotaForOrigin', { origin: new URL(url).origin, quotaSize: 3_000_000 })
  const page = await join(phone)
  isolate(phone)
  const { queued, refusal } = await page.evaluate(async () => {
    for (let queued = 0; ; queued++) {
      const photo = new Uint8Array(100_000).map(() => Math.random() * 256)
      const refusal = await app.codeOf(device.queue([app.sql`SELECT length(${photo})`]))
      if (refusal !== 'ok' || queued > 100) return { queued, refusal }
    }
  })
  assert.equal(refusal, 'disk_full')
  assert.ok(queued > 10)
  phone.link.ports = undefined
  await eventually(() => page.evaluate(async () => (await device.outbox()).map(write => write.state)), Array(queued).fill('committed'))
})

void test('a record that could not be replaced for want of room stops no read and no dismissal', async t => {
  const phone = await Phone.start(t), page = await join(phone), control = await phone.context.newCDPSession(page)
  const settled = await page.evaluate(() => device.queue(['SELECT 1']))
  await eventually(() => page.evaluate(async () => (await device.outbox())[0].state), 'committed')
  isolate(phone)
  const waiting = await page.evaluate(() => device.queue([app.sql`SELECT length(${new Uint8Array(100_000).map(() => Math.random() * 256)})`]))
  await control.send('Storage.overrideQuotaForOrigin', { origin: new URL(url).origin, quotaSize: 1 })
  let refusal = 'ok'
  await eventually(async () => (refusal = await page.evaluate(id => app.codeOf(device.cancel(id)), waiting)) !== 'ok', true)
  assert.equal(refusal, 'disk_full')
  assert.equal(await page.evaluate(id => app.codeOf(device.dismiss(id)), settled), 'ok')
  phone.link.ports = undefined
  await eventually(() => page.evaluate(() => app.codeOf(device.query('SELECT 1'))), 'ok')
})
