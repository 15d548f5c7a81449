// Reloads, double taps and second tabs lose nothing, and are told the truth.

import assert from 'node:assert/strict'
import { test } from 'node:test'
import { Phone } from './phone.js'
import { eventually } from './rig.js'
import { startVillage, Wallet } from './village.js'

const links = await startVillage()

/** Has the page note its calls of one kind, and hold them back as a stalled host would, or else let them go. */
const intercept = ({ page }: Wallet, op: string, hold: boolean) => page.evaluate(`{
  const { postMessage } = BroadcastChannel.prototype
  window.asked = 0
  BroadcastChannel.prototype.postMessage = function (message) {
    if (message.request?.op !== '${op}' || ++asked && !${hold}) postMessage.call(this, message)
  }
} null`)

void test('the wallet', async village => {
  const [ada, ben] = await Promise.all([links.ada, links.ben].map(link => Wallet.joined(village, link)))

  await village.test('makes a payment whose tab was reloaded before the outbox had it', async () => {
    ben.page.on('dialog', dialog => void dialog.accept())
    await intercept(ben, 'queue', true)
    await ben.pay('Ada', 1, 'Reloaded')
    await eventually(() => ben.page.evaluate('asked'), 1)
    await ben.page.reload()
    await ben.shows('#payments li:first-child', /Reloaded\s+You paid/)
  })

  await village.test('says in plain words that it could not be fetched, and tries again', async t => {
    const phone = await Phone.start(t)
    await phone.context.route('**/strandline.wasm', route => route.abort())
    const wallet = await Wallet.visit(phone, links.newcomer)
    await wallet.shows('#waiting', /couldn’t be opened/)
    await phone.context.unrouteAll()
    await wallet.tap('Try again')
    await wallet.page.locator('#join').waitFor()

    await wallet.page.clock.setFixedTime(Date.now() + 2 * 24 * 3600_000)
    await wallet.page.reload()
    await wallet.page.locator('#paste').waitFor()
    assert.deepEqual([await wallet.page.locator('#join').isVisible(), await wallet.page.locator('#toast').textContent()], [false, 'This link has expired. Ask for a new one.'])
  })

  await village.test('lets no double tap make two invitations, or answer a dialog', async () => {
    await intercept(ada, 'invite', false)
    const atOpening = await ada.page.evaluate(() => new Promise(resolve => {
      const dialog = document.querySelector('#invitation')!, button = document.querySelector<HTMLElement>('#invite')!
      new MutationObserver(() => resolve(getComputedStyle(dialog.querySelector('button')!).pointerEvents)).observe(dialog, { attributes: true })
      button.click()
      button.click()
    }))
    await ada.takeLink()
    assert.deepEqual([atOpening, await ada.page.evaluate('asked')], ['none', 1])
  })

  await village.test('opens in every tab that was joining, and asks for another link after a used one', async t => {
    const phone = await Phone.start(t), [first, second] = [await Wallet.visit(phone, links.cleo), await Wallet.visit(phone, links.cleo)]
    await second.page.locator('#join').waitFor()
    await second.page.evaluate(() => onfocus = null)
    await first.page.evaluate(() => void (history.replaceState = () => null)) // as if the reload had come first
    await first.tap('Join')
    await first.shows('#freshness', /^Up to date/)
    await first.page.reload()
    await first.shows('#freshness', /^Up to date/)
    assert.equal(await first.text('#toast'), '')
    await second.tap('Join')
    await second.shows('#freshness', /^Up to date/)

    const late = await Wallet.visit(await Phone.start(t), links.cleo)
    await late.tap('Join')
    await late.shows('#paste h2', 'Join a circle')
  })

  await village.test('keeps the way back of a device that was removed while it was closed', async t => {
    await ben.tap('Make a spare link')
    const other = await Wallet.joined(t, await ben.takeLink())
    await ben.page.goto('about:blank')
    const left = other.page.locator('#devices li button')
    for (let n = await left.count(); n > 0; n--) {
      await left.first().tap()
      await other.page.locator('#question [value=yes]').tap()
      await eventually(() => left.count(), n - 1)
    }
    await other.tap('Make a spare link')
    await ben.page.goto(await other.takeLink())
    await ben.shows('#spendable', /removed from the circle/)
    assert.deepEqual([await ben.text('#toast'), await ben.text('#freshness')], ['', 'No longer kept up to date'])
    await ben.tap('Start again with a new link')
    await ben.tap('Join')
    await ben.shows('#freshness', /^Up to date/)
  })
})
