import { execFileSync } from 'node:child_process'
import { once, type EventEmitter } from 'node:events'
import type { TestContext } from 'node:test'
import { chromium, type BrowserContext, type CDPSession } from 'playwright-core'
import { Link } from './link.js'
import { newFolder, patience } from './rig.js'

const executablePath = process.env.CHROMIUM ?? execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim()

/** A browser with its own profile and link. */
export class Phone {
  readonly link = new Link()
  /** What its pages have thrown and not caught. */
  readonly errors: unknown[] = []
  context!: BrowserContext
  #control!: CDPSession
  readonly profile = newFolder()
  readonly #proxy = this.link.listen()

  /** Starts one that lasts as long as a test, and fails that if a page throws. */
  static async start(t: TestContext) {
    const phone = new Phone()
    t.after(async () => {
      await phone.context.close()
      if (phone.errors.length > 0) throw phone.errors[0]
    })
    await phone.launch()
    return phone
  }

  async launch(ignoreDefaultArgs: string[] = []) {
    this.context = await chromium.launchPersistentContext(this.profile, {
      executablePath, viewport: { width: 360, height: 720 }, hasTouch: true, ignoreDefaultArgs,
      args: ['--disable-gpu', '--disable-quic', '--ignore-certificate-errors', `--proxy-server=${await this.#proxy}`, '--proxy-bypass-list=<-loopback>'],
    })
    this.context.setDefaultTimeout(patience)
    this.context.on('weberror', error => this.errors.push(error.error()))
    if (process.env.VERBOSE) this.context.on('console', message => console.log(message.text()))
    this.#control = await this.context.browser()!.newBrowserCDPSession()
  }

  async visit(url: string) {
    const page = await this.context.newPage()
    await page.goto(url)
    return page
  }

  /** Has the browser promise to keep a site's data, as it does for an installed app. */
  async persist(url: string) {
    await this.#control.send('Browser.grantPermissions', { origin: new URL(url).origin, permissions: ['durableStorage'] })
  }

  async processes(type: 'browser' | 'renderer') {
    return (await this.#control.send('SystemInfo.getProcessInfo')).processInfo.filter(p => p.type === type)
  }

  /** Kills one of its processes, unless that has just ended. */
  end(pid: number) {
    try {
      process.kill(pid, 'SIGKILL')
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== 'ESRCH') throw error
    }
  }

  /** Kills all its processes at once, and starts it again. */
  async kill() {
    const [browser] = await this.processes('browser'), closed = once(this.context as unknown as EventEmitter, 'close')
    this.end(-browser.id)
    await closed
    await this.launch()
  }
}
