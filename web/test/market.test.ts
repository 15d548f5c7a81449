// The wallet in a large market. The other members are rows of a view, since 2,000 devices would take minutes to admit.

import assert from 'node:assert/strict'
import { test } from 'node:test'
import { preview } from 'vite'
import { eventually, newFolder, run, startNetwork } from './rig.js'
import { Wallet } from './village.js'

const { cli, rows } = await startNetwork('CREATE TABLE crowd AS SELECT lower(hex(randomblob(8))) AS id, \'Trader \' || value AS name FROM generate_series(1, 2000)')

void test('in a market of 2,000, others’ payments cost a wallet next to nothing, and an admin finds any member', async t => {
  const outDir = newFolder()
  await run('tallyfield', ['--out', outDir], { cwd: process.env.CHECKOUT })
  const site = await preview({ logLevel: 'warn', build: { outDir }, preview: { host: '127.0.0.1', port: 0 } })
  t.after(() => site.close())
  await cli('role', 'member', 'insert:pay,insert:say,devices')
  await cli('migrate', `${process.env.CHECKOUT}/examples/tallyfield/migrations`)
  await rows(`DROP VIEW people; CREATE VIEW people AS SELECT id, name, 0 AS removed FROM strand_members UNION ALL SELECT id, name, 0 FROM crowd;
    INSERT INTO accounts(member, credit) SELECT id, 100 FROM people;
    INSERT INTO listings(id, seller, title, price, at) SELECT uuid7(), id, 'Eggs', 2, 0 FROM crowd;
    INSERT INTO payments(id, payer, payee, amount, memo, at) SELECT uuid7(), id, id, 0, 'Eggs', 0 FROM crowd, generate_series(1, 25)`)
  const join = async (name: string, ...flags: string[]) =>
    Wallet.joined(t, (await cli<{ link: string }>('invite', '--name', name, '--page', site.resolvedUrls!.local[0], ...flags)).link)
  const ada = await join('Ada', '--can', 'admin'), ben = await join('Ben')
  await ben.shows('#listings li:first-child', /Eggs/)
  await ben.page.evaluate(() => navigator.serviceWorker.ready.then(() => null))

  const before = ben.phone.link.received
  for (let n = 0; n < 20; n++) {
    await rows(`UPDATE accounts SET balance = balance + 1 WHERE member = (SELECT id FROM crowd WHERE name = 'Trader 1999');
      INSERT INTO payments(id, payer, payee, amount, memo, at) SELECT uuid7(), id, id, 0, 'Milk', 0 FROM crowd WHERE rowid = ${n + 1}`)
  }
  await rows("INSERT INTO pay SELECT uuid7(), id, 7, 'His' FROM people WHERE name = 'Ben'")
  await ben.shows('#balance', '+7')
  const bytes = ben.phone.link.received - before
  t.diagnostic(`${bytes} bytes`)
  assert(bytes < 30_000, `21 payments took ${bytes} bytes, where the list of members alone has 100,000`)

  // A listing that was refused can be sent again as it is, once there is room.
  await rows("INSERT INTO listings(id, seller, title, price, at) SELECT uuid7(), id, 'Plums', 2, 0 FROM people, generate_series(1, 50) WHERE name = 'Ben'")
  await ben.page.getByLabel('Item').fill('Bike')
  await ben.page.getByLabel('Price').fill('90')
  await ben.tap('List it')
  await ben.shows('#toast', /too many listings/)
  await rows("DELETE FROM listings WHERE title = 'Plums'")
  await ben.tap('List it')
  await ada.shows('#listings li:first-child', /^Bike/)

  // A file of a few kilobytes can hold a picture that takes gigabytes to draw, so one that is too large is never drawn.
  for (const [width, height] of [[1600, 1600], [1601, 1], [1, 1601]]) {
    const bytes = await ben.page.evaluate(async ([width, height]) => {
      const canvas = new OffscreenCanvas(width, height)
      canvas.getContext('2d')
      return [...new Uint8Array(await (await canvas.convertToBlob()).arrayBuffer())]
    }, [width, height])
    await rows(`INSERT INTO offer VALUES (uuid7(), '${width} by ${height}', 1, x'${Buffer.from(bytes).toString('hex')}')`)
  }
  await ben.shows('#listings li:first-child', /^1 by 1601/)
  await ben.page.locator('#listings li').nth(1).evaluate(row => row.scrollIntoView({ block: 'center' }))
  await ben.page.locator('#listings li:nth-child(3) img').waitFor() // photos are fetched one at a time, from the top
  assert.equal(await ben.page.locator('#listings img').count(), 1)

  await eventually(() => ada.page.locator('#members li').count(), 20)
  await ada.page.getByLabel('Find a member').fill('der 1999')
  await ada.shows('#members li', /^T\s+Trader 1999\s+Limit 100\s+\+20$/)
})
