import assert from 'node:assert/strict'
import { test } from 'node:test'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { eventually, startPool } from './rig.js'

const { pool, url } = await startPool()
const migrations = [{ name: '001_start.sql', sql: 'CREATE TABLE paid(amount INT CHECK (amount > 0), payer DEFAULT (strand_member()))' }]

const create = (page: Page, name: string) => page.evaluate(([name, options]) => app.named(name).create(name, options), [name, { pool, as: 'Ada', migrations }] as const)
const pay = (page: Page, name: string) => page.evaluate(name => app.codeOf(app.named(name).run('INSERT INTO paid(amount) VALUES (1)')), name)
const read = (page: Page, name: string, sql: string) => page.evaluate(async ([name, sql]) => (await app.named(name).query(sql)).values, [name, sql])
const joinAll = (page: Page, recoveryKey: string) => page.evaluate(([pool, recoveryKey]) => app.joinAll(pool, { recoveryKey }), [pool, recoveryKey])

void test('a member creates two circles, invites another, and returns to both in a new browser with one key', async t => {
  const [ada, ben, next] = await Promise.all([1, 2, 3].map(async () => (await Phone.start(t)).visit(url)))
  const garden = await create(ada, 'garden')
  assert.equal(garden.hasKey, false)
  const { key, strands } = await ada.evaluate(() => app.recoveryKeyForAll())
  assert.deepEqual(strands, [{ name: 'garden', strand: 'garden', strandId: garden.strandId, done: true }])
  const choir = await create(ada, 'choir')
  assert.equal(choir.hasKey, true)
  assert.deepEqual(await create(ada, 'choir'), choir)
  assert.deepEqual((await ada.evaluate(() => app.devices())).map(d => d.name), ['choir', 'garden'])

  const { link } = await ada.evaluate(() => app.named('garden').invite())
  await ben.evaluate(link => device.join(link, { as: 'Ben' }), link)
  assert.deepEqual([await pay(ada, 'garden'), await pay(ada, 'choir'), await pay(ben, 'default')], ['ok', 'ok', 'ok'])

  const returned = [choir, garden].map(({ strand, strandId }) => ({ name: strandId, strand, strandId, done: true }))
  for (let tries = 0; tries < 2; tries++) assert.deepEqual(await joinAll(next, key), { strands: returned, unfinished: undefined })
  for (const { strand, strandId, member } of [garden, choir]) {
    assert.equal(await pay(ada, strand), 'removed')
    assert.equal(await pay(next, strandId), 'ok')
    assert.deepEqual(await read(next, strandId, `SELECT count(*) FROM paid WHERE payer = '${member}'`), [[2]])
  }
  const again = await joinAll(ada, key)
  assert.deepEqual([again.unfinished, ...again.strands.map(s => s.reason?.code)], [undefined, 'invite_used', 'invite_used'])

  // The new browser is the admin, and can hand over and go.
  assert.equal(await next.evaluate(id => app.codeOf(app.named(id).leave()), garden.strandId), 'forbidden')
  assert.equal(await ben.evaluate(() => app.codeOf(device.grant('Ben', 'admin'))), 'forbidden')
  await next.evaluate(async id => {
    await app.named(id).grant('Ben', 'admin')
    await app.named(id).leave()
  }, garden.strandId)
  assert.equal(await pay(next, garden.strandId), 'removed')
  await ben.evaluate(() => device.nameDevice('tablet'))
  assert.deepEqual(await read(ben, 'default', "SELECT name, can FROM strand_members WHERE removed_at IS NULL AND name NOT GLOB 'host-*'"), [['Ben', 'admin']])
  assert.equal(await ben.evaluate(() => app.codeOf(device.grant('Ben/tablet', 'admin'))), 'ok')
})

void test('what is wrong with a creation or a return is said, and a creation can be finished', async t => {
  const page = await (await Phone.start(t)).visit(url)
  assert.deepEqual(await page.evaluate(async ([pool, migrations]) => [
    await app.codeOf(device.create('club', { pool: 'nonsense' })),
    await app.codeOf(device.create('no spaces', { pool })),
    await app.codeOf(device.create('club', { pool, migrations: [{ name: 'unnumbered', sql: '' }] })),
    await app.codeOf(app.joinAll(pool, { recoveryKey: 'ABCD' })),
    await app.codeOf(app.joinAll(pool, { recoveryKey: await app.draftRecoveryKeyForAll() })),
    await app.codeOf(app.recoveryKeyForAll('ABCD')),
    (await app.devices()).length,
    await app.codeOf(device.create('club', { pool, migrations: [{ name: '001_start.sql', sql: 'CREATE NONSENSE' }] })),
    await app.codeOf(device.create('club', { pool, migrations })),
    await app.codeOf(device.create('other', { pool })),
  ], [pool, migrations] as const), ['invalid', 'invalid', 'invalid', 'invite_invalid', 'not_found', 'invite_invalid', 0, 'unknown_outcome', 'ok', 'invalid'])
  assert.equal(await pay(page, 'default'), 'ok')
})

void test('an admin deletes a circle, and a browser that was away is told', async t => {
  const phone = await Phone.start(t), ada = await (await Phone.start(t)).visit(url)
  await create(ada, 'garden')
  let ben = await phone.visit(url)
  await ben.evaluate(link => device.join(link), (await ada.evaluate(() => app.named('garden').invite({ can: 'select:paid,insert:paid' }))).link)
  assert.equal(await ben.evaluate(() => app.codeOf(device.delete())), 'forbidden')
  phone.link.ports = [Number(new URL(url).port)]
  phone.link.cut()
  phone.link.mend()
  const id = await ben.evaluate(() => device.queue(['INSERT INTO paid(amount) VALUES (1)'], { key: 'jam' }))
  await phone.kill()

  await ada.evaluate(() => void app.named('garden').watch('SELECT count(*) FROM paid', () => app.seen[0] = 'shown', { onError: error => app.seen[0] = error.code }))
  await eventually(() => ada.evaluate(() => app.seen[0]), 'shown')
  await ada.evaluate(() => app.named('garden').delete())
  await eventually(() => ada.evaluate(() => app.seen[0]), 'removed')
  assert.equal(await pay(ada, 'garden'), 'removed')
  phone.link.ports = undefined
  ben = await phone.visit(url)
  const { state, reason } = await ben.evaluate(id => device.verdict(id), id)
  assert.deepEqual([state, reason?.code, reason?.message], ['rejected', 'removed', 'an admin has deleted the strand'])
  assert.equal((await ben.evaluate(() => device.membership()))?.deleted, true)
  await ben.evaluate(() => device.erase())
  assert.deepEqual(await ben.evaluate(() => app.devices()), [])
})

void test("a tab's devices share one worker, and each can move to another tab by itself", async t => {
  const phone = await Phone.start(t), first = await phone.visit(url), names = ['a', 'b', 'c', 'd', 'e']
  await Promise.all(names.map(name => create(first, name)))
  const second = await phone.visit(url)
  for (const name of names) assert.equal(await pay(second, name), 'ok')
  assert.deepEqual([first.workers().length, second.workers().length], [1, 0])

  await first.evaluate(() => app.named('a').close())
  assert.deepEqual([await pay(second, 'a'), await pay(first, 'b')], ['ok', 'ok'])
  assert.deepEqual([first.workers().length, second.workers().length], [1, 1])
  await first.evaluate(names => [device, ...names.map(app.named)].forEach(d => d.close()), names)
  await eventually(() => first.workers().length, 0)
  for (const name of names) assert.deepEqual(await read(second, name, 'SELECT count(*) FROM paid'), [['a', 'b'].includes(name) ? [2] : [1]])
})
