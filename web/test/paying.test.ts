// The wallet pays what was typed, and says truly what has become of it.

import assert from 'node:assert/strict'
import { test } from 'node:test'
import { eventually } from './rig.js'
import { startVillage, Wallet } from './village.js'

const links = await startVillage()

void test('the wallet', async village => {
  const [ada, ben] = await Promise.all([links.ada, links.ben].map(link => Wallet.joined(village, link)))
  async function type(label: string, text: string) {
    await ada.page.getByLabel(label).clear()
    await ada.page.getByLabel(label).pressSequentially(text)
  }

  await village.test('refuses an amount that could be misread, and takes digits of any script', async () => {
    await ada.page.locator('#pay select').selectOption({ label: '\u2068Ben\u2069' })
    for (const amount of ['1,50', '1.000', '1/2', '1e1', '1 5', '-5', '0', '²', '٥٫٠', '1000000001']) {
      await type('Amount', amount)
      await ada.tap('Pay')
      await eventually(async () => (await ada.text('#toast')).startsWith(`“${amount}” wasn’t accepted`), true)
    }
    for (const [amount, balance] of [[' 1 ', '+60'], ['١٢', '+48'], ['８', '+40']]) {
      await ada.page.locator('#pay:not([aria-busy])').waitFor()
      await type('Amount', amount)
      await ada.tap('Pay')
      await ada.shows('#balance', balance)
    }
    await ada.page.locator('#members button').first().tap()
    await type('How far below zero', '50,00')
    await ada.tap('Save')
    await ada.shows('#credit', /“50,00” wasn’t accepted/)
    assert.equal(await ada.page.getByLabel('How far below zero').inputValue(), '50,00')
    await ada.tap('Cancel')
  })

  await village.test('keeps its width whatever is posted', async () => {
    await ben.post('🙂\u200d'.repeat(60) + '🙂')
    await ben.post('a' + '\u20dd\u0489'.repeat(225))
    await ada.shows('#messages li:first-child', /\u20dd/)
    assert.equal(await ada.page.evaluate(() => document.documentElement.scrollWidth), 360)
  })

  await village.test('does not say of a payment that was made that it waits to be sent', async () => {
    for (let n = 0, made = false; !made; n++) { // the device sends a write only if it has just heard from the voters
      ben.phone.link.mend()
      await ben.shows('#freshness', /^Up to date/) // offline, it would ask before it queued
      await ben.pay('Ada', 1, `Warm ${n}`)
      await ben.shows('#payments li:first-child', new RegExp(`Warm ${n}\\s+You paid`))
      ben.phone.link.deaf = true
      await ben.pay('Ada', 1, `Unheard ${n}`)
      await ben.shows('#freshness', /Offline/)
      made = (await ada.text('#payments li:first-child')).includes(`Unheard ${n}`)
    }
    assert.match(await ben.text('.waiting'), /may have gone through/)
    assert.doesNotMatch(await ben.text('#spendable'), /to be sent/)
    ben.phone.link.mend()
    await ben.shows('.waiting', '')
  })

  await village.test('says what was lost when its data is cleared, and lets its member back in', async () => {
    await ben.tap('Make a spare link')
    const spare = await ben.takeLink(), { origin, port } = new URL(spare)
    ben.phone.link.ports = [Number(port)]
    ben.phone.link.cut()
    ben.phone.link.mend()
    await ben.shows('#freshness', /Offline/)
    await ben.pay('Ada', 7, 'Eggs')
    await ben.tap('Keep it anyway')
    await ben.shows('#spendable', /after 7 waiting to be sent/)

    await (await ben.phone.context.newCDPSession(ben.page)).send('Storage.clearDataForOrigin', { origin, storageTypes: 'all' })
    ben.phone.link.ports = undefined
    await ben.shows('#wiped', /balance is safe[^]*7 to Ada, for Eggs/)
    await ben.shows('#wallet', '')
    await ben.photograph('wiped')
    await ben.page.goto(spare)
    await ben.page.reload()
    await ben.shows('#join', /yet to send is lost/)
    await ben.tap('Join')
    await ben.shows('#freshness', /^Up to date/)
    await ben.shows('#wiped', /7 to Ada/)
    assert.doesNotMatch(await ben.text('#payments'), /Eggs/)
  })

  await village.test('says so even if its program can no longer be fetched', async () => {
    ada.phone.link.cut()
    await ada.shows('#freshness', /Offline/)
    await ada.pay('Ben', 2, 'Plums')
    await ada.tap('Keep it anyway')
    await ada.shows('#spendable', /after 2 /)
    const control = await ada.phone.context.newCDPSession(ada.page)
    await control.send('Network.clearBrowserCache')
    await control.send('Storage.clearDataForOrigin', { origin: new URL(links.ada).origin, storageTypes: 'all' })
    await ada.shows('#wiped', /2 to Ben, for Plums/)
  })
})
