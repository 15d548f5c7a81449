import assert from 'node:assert/strict'
import { test } from 'node:test'
import { Phone } from './phone.js'
import { eventually, startNetwork } from './rig.js'

const { cli, isolate, join, rows } = await startNetwork('CREATE TABLE paid(what)')

void test('a keyed write that waits through a forgetting is spent, and no other is', async t => {
  const phone = await Phone.start(t), page = await join(phone)
  const queue = (what: string, key?: string) => page.evaluate(({ what, key }) => device.queue([app.sql`INSERT INTO paid VALUES (${what})`], { key, acceptEviction: true }), { what, key })
  const endings = () => page.evaluate(async () => (await device.outbox()).map(({ state, reason }) => `${state} ${reason?.code}`))
  isolate(phone)
  await queue('rent', 'rent')
  await queue('keyless')
  await cli('forget-keys', 'once')
  phone.link.ports = undefined
  await eventually(endings, ['spent spent', 'committed undefined'])
  await queue('eggs', 'eggs')
  await eventually(async () => (await endings())[2], 'committed undefined')
  assert.deepEqual(await rows('SELECT what FROM paid'), [['keyless'], ['eggs']])
})
