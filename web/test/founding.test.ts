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
})

void test('a founder is warned before she removes her computer, and a spare link leaves its invitations alone', async t => {
  const data = newFolder(), schema = `${process.env.CHECKOUT}/examples/tallyfield/schema.sql`
  await serve(/\n/, 'strandline', ['node', '--data', data, '--json'])
  const cli = async <T>(...args: string[]) => JSON.parse((await run('strandline', [...args, '--json', '--data', data])).stdout) as T
  await cli('create', 'club', '--as', 'Ada', '--from', schema, '--pool', pool)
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
