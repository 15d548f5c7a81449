// A wallet and a circle of the last release become today's.

import assert from 'node:assert/strict'
import { cpSync, readFileSync } from 'node:fs'
import { test } from 'node:test'
import { preview } from 'vite'
import { newFolder, run, startNetwork } from './rig.js'
import { Wallet } from './village.js'

// check.sh makes this folder.
const { cli, rows } = await startNetwork(`\n${readFileSync('a54737ec/examples/tallyfield/schema.sql', 'utf8')}`)

void test('a stored wallet opens offline and pays, before and after its admin makes the circle private', async t => {
  const outDir = newFolder()
  cpSync('a54737ec/site', outDir, { recursive: true })
  const site = await preview({ logLevel: 'warn', build: { outDir }, preview: { host: '127.0.0.1', port: 0 } })
  t.after(() => site.close())
  const url = site.resolvedUrls!.local[0]
  const join = async (name: string, ...flags: string[]) => Wallet.joined(t, (await cli<{ link: string }>('invite', '--name', name, '--page', url, ...flags)).link)
  await cli('role', 'member', 'insert:pay,insert:say,devices')
  let ben = await join('Ben')
  const { phone } = ben
  await rows(`INSERT INTO accounts(member, credit) SELECT id, 50 FROM strand_members;
    INSERT INTO payments(id, payer, payee, amount, memo, at) SELECT uuid7(), strand_member(), strand_member(), 0, 'Not his', 0`)
  await ben.page.evaluate(() => navigator.serviceWorker.ready.then(() => null))
  await run('tallyfield', ['--out', outDir], { cwd: process.env.CHECKOUT })
  const ada = await join('Ada', '--can', 'admin')
  await ben.pay('Ada', 1, 'Old page')
  await ben.shows('#balance', '−1')

  phone.link.ports = [Number(new URL(url).port)]
  phone.link.cut()
  phone.link.mend()
  await ben.shows('#freshness', /Offline/)
  await ben.pay('Ada', 2, 'Queued')
  await ben.tap('Keep it anyway')
  await ben.shows('.waiting', /Queued/)
  await ben.page.evaluate(async () => {
    const registration = await navigator.serviceWorker.ready
    await registration.update()
    const worker = registration.installing ?? registration.waiting
    while (worker?.state === 'installing') await new Promise(resolve => worker.onstatechange = resolve)
  })
  await phone.context.close()
  await phone.launch()
  ben = await Wallet.visit(phone, url)
  await ben.shows('#account', /−1\s[^]*after 2 [^]*Offline/)
  assert.equal(await ben.page.locator('#tell').count(), 1, 'it is the old page')

  phone.link.ports = undefined
  await ben.shows('#account', /−3\s[^]*Up to date/)
  await ben.shows('#payments', /Not his/)
  await ben.shows(':is(#privacy, #direct, #update)', '')

  await ada.tap('Update the circle')
  await ada.tap('Update it')
  await ada.tell('Ben', 'Now it is private')
  await ben.shows('#dms', /Now it is private/)
  await ben.shows('#payments', /Old page[^\n]*\n+You paid[^\n]*\n+−1$/)
  await ben.pay('Ada', 4)
  await ada.shows('#balance', '+7')
  await ada.shows('#update', '')
})
