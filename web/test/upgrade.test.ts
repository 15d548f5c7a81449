import assert from 'node:assert/strict'
import { test } from 'node:test'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { eventually, startNetwork } from './rig.js'

const { cli, invite, isolate, rows, url } = await startNetwork('CREATE TABLE paid(amount INT CHECK (amount > 0), device DEFAULT (strand_device()))')

const watchTotal = (page: Page) => page.evaluate(() => {
  device.watch('SELECT total(amount) FROM paid', ({ values, stale }) => app.seen = [values[0][0], stale], { keep: 'total' })
})
/** Gives the worker's file, whose name has a hash of its text. */
const workerOf = (page: Page) => page.workers()[0].url().split('/').pop()
const outbox = (page: Page) => page.evaluate(async () => (await device.outbox()).map(({ id, state }) => ({ id, state })))
const states = async (page: Page) => (await outbox(page)).map(write => write.state)

for (const release of process.env.WEB_RELEASES!.split(' ')) {
  void test(`the key, the outbox and the kept results of ${release} open whole`, async t => {
    await cli('sql', 'DELETE FROM paid')
    const phone = await Phone.start(t)
    let page = await phone.visit(`${url}${release}/`)
    await page.evaluate(link => device.join(link), await invite())
    const released = workerOf(page)
    await watchTotal(page)
    await page.evaluate(async () => {
      await device.queue(['INSERT INTO paid(amount) VALUES (1)'], { key: 'first' })
      await device.queue(['INSERT INTO paid(amount) VALUES (-1)'])
    })
    await eventually(() => states(page), ['committed', 'rejected'])
    await eventually(() => page.evaluate(() => app.seen), [1, false])
    isolate(phone)
    await page.evaluate(async () => {
      await device.queue(['INSERT INTO paid(amount) VALUES (20)'], { key: 'second' })
      await device.queue([app.sql`INSERT INTO paid(amount) VALUES (length(${new Uint8Array(300_000)}))`])
    })
    const stored = await outbox(page)
    await phone.kill()

    page = await phone.visit(url)
    assert.deepEqual(await outbox(page), stored)
    assert.notEqual(workerOf(page), released)
    await watchTotal(page)
    await eventually(() => page.evaluate(() => app.seen), [1, true])
    await page.evaluate(() => device.queue(['INSERT INTO paid(amount) VALUES (1)'], { key: 'first' }))
    assert.equal(await page.evaluate(async () => (await device.outbox()).some(write => write.unsent)), false)
    phone.link.ports = undefined
    await eventually(() => states(page), ['committed', 'rejected', 'committed', 'committed', 'committed'])
    await page.evaluate(() => device.queue(['INSERT INTO paid(amount) VALUES (1)'], { key: 'first' }))
    await page.evaluate(() => device.run('INSERT INTO paid(amount) VALUES (20)', { key: 'second' }))
    await page.evaluate(() => device.run('INSERT INTO paid(amount) VALUES (4000)'))
    await eventually(async () => (await states(page)).includes('queued'), false)
    assert.deepEqual(await rows('SELECT sum(amount), count(DISTINCT device) FROM paid'), [[304_021, 1]])
  })
}
