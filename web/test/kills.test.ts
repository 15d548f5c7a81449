import assert from 'node:assert/strict'
import { test, type TestContext } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { eventually, startNetwork } from './rig.js'

const kills = Number(process.env.KILLS ?? 12), phones = kills < 100 ? 2 : 10
// No constraint would hide a second commit.
const { isolate, join, rows, url } = await startNetwork('CREATE TABLE paid(phone, tab, n)')

/** Two tabs queue numbered writes without a pause, and are killed while they do. */
async function torment(t: TestContext, id: number) {
  const phone = await Phone.start(t)
  await (await join(phone)).close()
  /** How many of each tab's writes were confirmed as queued. */
  const confirmed: number[] = []
  let open: Page[] = []

  async function openTab() {
    const page = await phone.visit(url), tab = confirmed.push(0) - 1
    page.on('console', message => confirmed[tab] = Number(/^queued (\d+)$/.exec(message.text())?.[1] ?? confirmed[tab]))
    await page.evaluate(([id, tab]) => void (async () => {
      for (let n = 1; ; n++) {
        await device.queue([app.sql`INSERT INTO paid VALUES (${id}, ${tab}, ${n})`])
        console.log(`queued ${n}`)
      }
    })(), [id, tab])
    await page.evaluate(() => void device.watchOutbox(async writes => {
      for (const write of writes) if (write.state === 'committed') await app.codeOf(device.dismiss(write.id))
    }))
    await eventually(() => confirmed[tab] > 0, true)
    return page
  }

  for (let kill = 0; kill < kills / phones; kill++) {
    while (open.length < 2) open.push(await openTab())
    if (Math.random() < 0.3) isolate(phone)
    else phone.link.ports = undefined
    await sleep(Math.random() * 300)
    if (kill % 3 === 0) {
      await open.shift()!.close() // the older one has the worker
    } else if (kill % 3 === 1) {
      for (const renderer of await phone.processes('renderer')) phone.end(renderer.id)
      await Promise.all(open.splice(0).map(page => page.close()))
    } else {
      await phone.kill()
      open = []
    }
  }

  await Promise.all(open.map(page => page.close()))
  phone.link.ports = undefined
  const page = await phone.visit(url)
  await eventually(() => page.evaluate(async () => (await device.outbox()).filter(write => write.state !== 'committed').length), 0)
  const paid = await rows(`SELECT tab, n FROM paid WHERE phone = ${id} ORDER BY rowid`)
  confirmed.forEach((least, tab) => {
    const numbers = paid.filter(row => row[0] === tab).map(row => row[1])
    assert.deepEqual(numbers, Array.from({ length: Math.max(least, numbers.length) }, (_, i) => i + 1), `tab ${tab} of phone ${id}`)
  })
  return confirmed.reduce((sum, n) => sum + n)
}

void test(`no queued write is lost, doubled or reordered in ${kills} kills`, async t => {
  const writes = await Promise.all(Array.from({ length: phones }, (_, id) => torment(t, id)))
  t.diagnostic(`${writes.reduce((sum, n) => sum + n)} writes were confirmed as queued`)
})
