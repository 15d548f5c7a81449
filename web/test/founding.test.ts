// The wallet, on a pool.

import assert from 'node:assert/strict'
import { after, test } from 'node:test'
import { preview } from 'vite'
import { Phone } from './phone.js'
import { newFolder, run, serve, startPool } from './rig.js'
import { Wallet } from './village.js'

const { pool } = await startPool(), outDir = newFolder()
await run('tallyfield', ['--out', outDir, '--pool', pool], { cwd: process.env.CHECKOUT })
const site = await preview({ logLevel: 'warn', build: { outDir }, preview: { host: '127.0.0.1', port: 0 } })
after(() => site.close())
const url = site.resolvedUrls!.local[0]

async function start(wallet: Wallet, name: string) {
  await wallet.tap('New circle')
  await wallet.page.getByLabel('The circle’s name').fill(name)
  await wallet.page.getByLabel('What members will call you').fill('Ada')
  await wallet.tap('Start it')
  await wallet.page.waitForURL(new RegExp(name.replace(' ', '-')))
  await wallet.shows('#freshness', /^Up to date/)
}

void test('a member starts two circles, invites another to both, and comes back by a paper key', async t => {
  const ada = await Wallet.visit(await Phone.start(t), url)
  await start(ada, 'Garden club')
  await ada.tap('Make a paper key')
  await ada.tap('Make it')
  const key = await ada.takeLink()
  await ada.shows('#toast', 'Your paper key works.')
  await ada.tap('Invite')
  const ben = await Wallet.joined(t, await ada.takeLink(), 'Ben')
  await start(ada, 'Choir')
  await ada.tap('Invite')
  await ben.page.goto(await ada.takeLink())
  await ben.page.getByLabel('Your name').fill('Ben')
  await ben.tap('Join')
  await ben.shows('#circles a', /^(Choir\nGarden-club|Garden-club\nChoir)$/)

  const next = await Wallet.visit(await Phone.start(t), url)
  await next.page.getByLabel('Paper key').fill(key.toLowerCase())
  await next.tap('Come back')
  await next.shows('#question', /back in Choir, Garden-club/)
  await next.tap('Go on')
  await ada.shows('#spendable', /removed from the circle/)
  await next.page.locator('#members li', { hasText: '(you)' }).getByRole('button').tap()
  await next.page.getByLabel('How far below zero').fill('10')
  await next.tap('Save')
  await next.shows('#spendable', /^10 to spend/)
  await next.pay('Ben', 4)
  await ben.shows('#balance', '+4')
  const choir = next.page.url()
  await next.page.getByRole('link', { name: /Garden-club/ }).tap()
  await next.page.waitForURL(address => address.href !== choir)
  await next.shows('#spendable', /^0 to spend/)

  // Ben is confined. He too starts a circle, and comes back to all three.
  await ben.shows('#members .amount', '')
  await start(ben, 'Darts')
  await ben.tap('Make a paper key')
  await ben.tap('Make it')
  const his = await ben.takeLink(), back = await Wallet.visit(await Phone.start(t), url)
  await ben.shows('#toast', 'Your paper key works.')
  await back.page.getByLabel('Paper key').fill(his)
  await back.tap('Come back')
  await back.shows('#question', /back in Choir, Darts, Garden-club/)
  await Promise.all([back.page.waitForURL(/circle=/), back.tap('Go on')])
  await back.shows('#balance', '+4')
  await back.pay('Ada', 1)
  await back.shows('#balance', '+3')
  await back.shows('#members .amount', '')
  await Promise.all([ben.page.waitForEvent('load'), ben.page.getByRole('link', { name: /Choir/ }).tap()])
  await ben.shows('#spendable', /removed from the circle/)
})

void test('a founder is warned before she removes her computer, and a spare link leaves its invitations alone', async t => {
  const data = newFolder(), migrations = `${process.env.CHECKOUT}/examples/tallyfield/migrations`
  await serve(/\n/, 'strandline', ['node', '--data', data, '--json'])
  const cli = async <T>(...args: string[]) => JSON.parse((await run('strandline', [...args, '--json', '--data', data])).stdout) as T
  await cli('create', 'club', '--as', 'Ada', '--pool', pool)
  await cli('migrate', 'club', migrations)
  const { link } = await cli<{ link: string }>('invite', 'club', '--device', '--page', url)
  const ada = await Wallet.joined(t, link)
  await cli('invite', 'club', '--device', '--can', 'storage')
  await ada.tap('Make a spare link')
  await ada.takeLink()
  await ada.shows('#spare p', /You have a spare link/)
  assert.deepEqual((await cli<{ rows: unknown }>('sql', 'club', "SELECT count(*) FROM strand_invitations WHERE state = 'open' AND kind = 'device'")).rows, [[2]])
  await ada.shows('#devices li', /A computer or app with a copy/)
  await ada.tap('Remove')
  await ada.shows('#question', /last admin’s device that isn’t a browser/)
  await ada.tap('Cancel')

  const again = await Wallet.visit(ada.phone, link)
  await again.shows('#toast', /in that circle already/)
})

void test('a tab that closes halfway loses neither a new circle, nor a paper key, nor the way back', async t => {
  const phone = await Phone.start(t)
  // A schema that fails, at the first visit, leaves the circle as a tab does that closes just before its migration.
  await phone.context.addInitScript(pool => {
    if (location.protocol !== 'http:' || localStorage.getItem('visited')) return
    localStorage.setItem('visited', 'yes')
    const real = fetch, settings = { pool, can: 'insert:pay', migrations: [{ name: '001_ledger.sql', sql: 'DELETE FROM nowhere' }] }
    window.fetch = (what, how) => what === 'circles.json' ? Promise.resolve(Response.json(settings)) : real(what, how)
  }, pool)
  const ada = await Wallet.visit(phone, url)
  await ada.tap('New circle')
  await ada.page.getByLabel('The circle’s name').fill('Band')
  await ada.page.getByLabel('What members will call you').fill('Ada')
  await ada.tap('Start it')
  await ada.shows('#toast', /may or may not/)
  await ada.page.reload()
  await ada.page.waitForURL(/Band/)
  await ada.shows('#freshness', /^Up to date/)

  await ada.tap('Make a paper key')
  await ada.tap('Make it')
  await ada.shows('#invitation', /Your paper key works/)
  const key = await ada.page.locator('#invitation textarea').inputValue()
  await ada.page.close()

  const next = await Wallet.visit(await Phone.start(t), url)
  async function comeBack() {
    await next.page.getByLabel('Paper key', { exact: true }).fill(key)
    await next.tap('Come back')
    await next.shows('#question', /back in Band/)
  }
  await comeBack()
  await next.page.reload()
  await next.page.waitForURL(/circle=/)
  await next.shows('#return h2', 'Finish coming back')
  await comeBack()
  await Promise.all([next.page.waitForEvent('load'), next.tap('Go on')])
  await next.shows('#freshness', /^Up to date/)
  await next.shows('#return', '')
})
