import assert from 'node:assert/strict'
import { test } from 'node:test'
import { Phone } from './phone.js'
import { eventually } from './rig.js'
import { startVillage, Wallet } from './village.js'

const links = await startVillage()
const home = (link: string) => link.split('#')[0]

void test('the village', async village => {
  const [ada, ben] = await Promise.all([links.ada, links.ben].map(link => Wallet.joined(village, link)))
  const newPhone = await Phone.start(village)
  let dara: Wallet

  await village.test('the payee sees a payment live', async () => {
    await ada.photograph('wallet')
    await ada.page.setViewportSize({ width: 1200, height: 1100 })
    await ada.page.locator('#listings img').waitFor()
    await ada.photograph('wide')
    await ada.page.setViewportSize({ width: 360, height: 720 })
    assert.equal(await ben.page.locator('#pay select').inputValue(), '')
    await ben.pay('Ada', 9, 'Jam')
    await ada.shows('#balance', '+70')
    await ben.shows('#payments li:first-child', /Jam\s+You paid Ada/)
  })

  await village.test('a link says what it is for, and only a tap with a name uses it', async t => {
    const preview = await Wallet.visit(await Phone.start(t), links.newcomer)
    await preview.shows('#join', /Join tallyfield\s+This link makes you a new member/)
    await preview.photograph('link')
    await preview.page.getByLabel('Your name').fill('   ')
    await preview.tap('Join')

    dara = await Wallet.visit(newPhone, home(links.newcomer))
    await dara.page.getByLabel('Link', { exact: true }).fill(`Hi Dara, here it is:\n> ${links.newcomer}\nAda`)
    await dara.tap('Next')
    await dara.page.getByLabel('Your name').fill('دارا')
    await dara.tap('Join')
    await dara.shows('#owner', 'دارا’s balance')

    await preview.page.getByLabel('Your name').fill('Eve')
    await preview.tap('Join')
    await preview.shows('#toast', /has been used/)
  })

  await village.test('a newcomer is declined in plain sight, and can spend once given credit', async () => {
    await dara.page.locator('#pay select').selectOption({ index: 1 })
    await dara.page.getByLabel('Amount').fill('5')
    await dara.tap('Pay')
    await dara.shows('#decline', /over your credit limit/)
    await dara.photograph('declined')
    await dara.page.getByRole('button', { name: 'OK' }).dblclick()
    await dara.shows('#decline', '')

    await ada.tap('Give credit')
    await ada.shows('#credit h2', /^دارا #\w{4}’s credit limit/)
    await ada.page.getByLabel('How far below zero').fill('1000000000')
    await ada.photograph('credit')
    await ada.tap('Save')
    await dara.shows('#spendable', /^1,000,000,000 to spend/)
    await dara.page.getByLabel('Amount').fill('999999000')
    await dara.tap('Pay')
    await dara.shows('#balance', '−999,999,000')
    assert.equal(await dara.page.evaluate(() => document.documentElement.scrollWidth), 360)
  })

  await village.test('posts arrive as text, and read in their own direction', async () => {
    await dara.post('   ')
    await dara.post('مرحبا بالجميع!')
    await ada.shows('#messages li:first-child', /مرحبا/)
    await ada.page.locator('#members button').first().focus()
    await ben.post('<img src=x onerror=alert(1)>')
    await ada.shows('#messages li:first-child', /<img src=x/)
    const directions = await ada.page.locator('#messages div > span').evaluateAll(posts => posts.map(post => getComputedStyle(post).direction))
    assert.deepEqual(directions, ['ltr', 'rtl', 'ltr', 'ltr'])
    assert.equal(await ada.text(':focus'), 'Limit 200')
    await dara.shows('#messages .declined', '')
    await ada.photograph('posts')
  })

  await village.test('a third member sees neither a direct message, nor a payment, nor a balance', async () => {
    await ben.tell('Ada', 'Between us')
    await ada.shows('#dms li:first-child', /Between us\s+From Ben/)
    await ben.shows('#dms li:first-child', /Between us\s+To Ada/)
    await ben.post('Afterwards')
    await dara.shows('#messages li:first-child', /Afterwards/)
    assert.doesNotMatch(await dara.text('#wallet'), /Between us|Jam|Bicycle/)
    assert.equal(await dara.text('#members .amount'), '')
    await ada.shows('#members li:has-text("Cleo") .amount', '−16')
  })

  await village.test('a listing’s photo is made small, and fetched once it is in view', async () => {
    const widths = ({ page }: Wallet) => page.locator('#listings li:first-child img').evaluateAll(all => all.map(img => (img as HTMLImageElement).naturalWidth))
    const list = async (buffer: Buffer) => {
      await ben.page.locator('#offer:not([aria-busy]) [type=file]').setInputFiles({ name: 'bike.png', mimeType: 'image/png', buffer })
      await ben.page.getByLabel('Item').fill('<b>Bike</b>')
      await ben.page.getByLabel('Price').fill('90')
      await ben.tap('List it')
    }
    await list(Buffer.from('no picture'))
    await ben.shows('#toast', /isn’t a photo/)
    await dara.page.evaluate(() => scrollTo(0, document.body.scrollHeight))
    await list(await ben.page.screenshot({ fullPage: true }))
    await dara.shows('#listings li:first-child', /^<b>Bike<\/b>\s+Ben #\w{4} · [^·]*90$/)
    await ben.page.locator('#listings li').first().scrollIntoViewIfNeeded()
    await eventually(async () => (await widths(ben))[0] > 0, true)
    assert.equal(await ben.page.locator('#listings img').first().evaluate(img => (img as HTMLImageElement).naturalHeight), 800)
    assert.deepEqual(await widths(dara), [])
    await dara.page.locator('#listings li').first().scrollIntoViewIfNeeded()
    await eventually(() => widths(dara), await widths(ben))

    for (const [by, next] of [[ben, /^A basket of plums/], [ada, /^Oak stool/]] as const) {
      await by.shows('#listings li:first-child', by === ben ? /Bike/ : /plums/)
      await by.page.locator('#listings li:first-child button').tap()
      await by.tap('Withdraw it')
      await dara.shows('#listings li:first-child', next)
    }
  })

  await village.test('it can be installed, and opens offline after a kill, where payments wait', async t => {
    let cleo = await Wallet.joined(t, links.cleo)
    const { phone } = cleo
    assert.equal(cleo.page.url(), home(links.cleo))
    await cleo.page.evaluate(() => navigator.serviceWorker.ready.then(() => null))
    assert.deepEqual(await (await phone.context.newCDPSession(cleo.page)).send('Page.getInstallabilityErrors'), { installabilityErrors: [] })
    await phone.context.close()
    phone.link.cut()
    await phone.launch()

    cleo = await Wallet.visit(phone, home(links.cleo))
    await cleo.shows('#account', /−16[^]*Offline, and may be out of date/)
    await cleo.pay('Ben', 100, 'First')
    await cleo.shows('#question', /could be lost/)
    await cleo.photograph('risk')
    await cleo.tap('Cancel')
    await cleo.pay('Ben', 100, 'First')
    await cleo.tap('Keep it anyway')
    await cleo.shows('.waiting', /may delete it/)
    await phone.persist(links.cleo)
    await cleo.pay('Ben', 100, 'Second')
    await cleo.shows('#spendable', '0 to spend, after 200 waiting to be sent')
    await phone.kill()

    cleo = await Wallet.visit(phone, home(links.cleo))
    await cleo.shows('.waiting', /Second[^]*Waiting for a connection[^]*First/)
    await cleo.photograph('offline')
    phone.link.mend()
    await cleo.shows('#decline', /100 to Ben was declined: over your credit limit/)
    await cleo.shows('#account', /−116[^]*Up to date/)
  })

  await village.test('ten tabs all pay and see, whichever is closed, and the history turns back to its start', async () => {
    const tabs = [ben]
    while (tabs.length < 10) tabs.push(await Wallet.visit(ben.phone, home(links.ben)))
    for (const [i, tab] of tabs.entries()) {
      await tab.pay('Cleo', 1)
      await tab.pay('Cleo', 1)
      await tabs[9].shows('#balance', `+${44 - 2 * i}`)
      if (i < 9) await tab.page.close()
    }
    await tabs[9].tap('Older payments')
    await tabs[9].shows('#payments li:last-child', /Bicycle repair/)
    await tabs[9].pay('Ada', 1, 'Latest')
    await tabs[9].shows('#payments li:first-child', /Latest\s+You paid/)
  })

  async function wipeAndOpen(link: string) {
    const control = await newPhone.context.newCDPSession(dara.page), { origin } = new URL(dara.page.url())
    await dara.page.goto('about:blank')
    await control.send('Storage.clearDataForOrigin', { origin, storageTypes: 'all' })
    await dara.page.goto(link)
    await dara.shows('#join', /adds this browser to an account/)
    await dara.tap('Join')
    await dara.shows('#balance', '−999,999,000')
  }

  await village.test('a wiped browser gets back in by its spare link, or by an admin’s', async () => {
    await dara.tap('Make a spare link')
    await wipeAndOpen(await dara.takeLink())
    await dara.page.locator('#devices li button').tap()
    await dara.page.locator('#question [value=yes]').tap()
    await dara.shows('#devices li', '')

    await ada.tap('Limit 1B')
    await ada.tap('They have lost their wallet')
    await ada.shows('#question', /Wallet on Linux, added/)
    await ada.tap('Cut them off')
    const link = await ada.takeLink()
    await dara.shows('#spendable', /removed from the circle/)
    await wipeAndOpen(link)
  })

  await village.test('a removed wallet says so, and can start again', async t => {
    await dara.tap('Make a spare link')
    const next = await Wallet.joined(t, await dara.takeLink()), others = next.page.locator('#devices li button')
    await others.tap()
    await next.page.locator('#question [value=yes]').tap()
    await eventually(() => others.count(), 0)
    await dara.shows('#spendable', /removed from the circle/)
    await dara.tap('Start again with a new link')
    await dara.page.getByText('Join a circle').waitFor()
  })
})
