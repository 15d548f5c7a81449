import type { TestContext } from 'node:test'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { eventually, serve } from './rig.js'

/** Starts the example, and returns the links that it prints. */
export async function startVillage(...flags: string[]) {
  const [ada, ben, cleo, newcomer] = (await serve(/Ctrl-C/, 'tallyfield', flags, process.env.CHECKOUT)).match(/^http\S+/gm)!
  return { ada, ben, cleo, newcomer }
}

/** One tab of the wallet. */
export class Wallet {
  constructor(readonly phone: Phone, readonly page: Page) {}

  static async visit(phone: Phone, url: string) { return new Wallet(phone, await phone.visit(url)) }

  static async joined(t: TestContext, link: string, name?: string) {
    const wallet = await Wallet.visit(await Phone.start(t), link)
    if (name) await wallet.page.getByLabel('Your name').fill(name)
    await wallet.tap('Join')
    await wallet.shows('#freshness', /^Up to date/)
    return wallet
  }

  tap(name: string) { return this.page.getByRole('button', { name, exact: true }).tap() }

  async pay(payee: string, amount: number, memo = '') {
    await this.page.bringToFront()
    await this.page.locator('#pay:not([aria-busy]) select').selectOption({ label: `\u2068${payee}\u2069` })
    await this.page.getByLabel('Amount').fill(String(amount))
    await this.page.getByLabel('For', { exact: true }).fill(memo)
    await this.tap('Pay')
  }

  async post(text: string) {
    await this.page.locator('#say:not([aria-busy]) input').fill(text)
    await this.tap('Post')
  }

  async tell(recipient: string, text: string) {
    await this.page.locator('#tell:not([aria-busy]) select').selectOption({ label: `\u2068${recipient}\u2069` })
    await this.page.getByLabel('Direct message').fill(text)
    await this.tap('Send')
  }

  /** The text that can be seen in some elements, without the marks that isolate names. */
  async text(selector: string) {
    return (await this.page.locator(`${selector}:visible`).allInnerTexts()).join('\n').replace(/[\u2068\u2069]/g, '')
  }

  async shows(selector: string, wanted: string | RegExp) {
    await eventually(async () => {
      const text = await this.text(selector)
      return wanted instanceof RegExp && wanted.test(text) ? wanted : text
    }, wanted)
  }

  /** Takes the link from the dialog that shows it. */
  async takeLink() {
    const link = await this.page.locator('#invitation[open] textarea').inputValue()
    await this.tap('Done')
    return link
  }

  /** Saves a picture, if SCREENSHOTS names a folder. */
  async photograph(name: string) {
    if (process.env.SCREENSHOTS) await this.page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, fullPage: true })
  }
}
