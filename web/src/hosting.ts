import { sharedName, type Report, type Start } from './protocol.js'
import type { Failure } from './types.js'

/** One tab's claim to run the worker. The tab that holds the device's lock does, and the others wait in line. */
export class Hosting {
  /** It is set while this tab holds the lock. */
  held?: { run: string, serving: boolean }
  /** Aborting it leaves the line, or ends the worker and gives up the lock. */
  #claim?: AbortController

  constructor(private readonly name: string, private readonly failed: (failure: Failure) => void) {}

  /** Gets in line, unless this tab is. */
  volunteer() {
    if (!this.#claim) this.#request(false)
  }

  /** Takes the lock from a tab that has frozen. The fence in storage.ts stops that tab's worker. */
  seize() {
    this.resign()
    this.#request(true)
  }

  /** Notes that some worker has begun to serve. */
  heard(run: string) {
    if (this.held?.run === run) this.held.serving = true
    else if (this.held?.serving) this.resign() // once a site's data has been cleared, Chromium's newer tabs have locks of their own
  }

  resign() {
    this.#claim?.abort()
    this.#claim = this.held = undefined
  }

  #request(steal: boolean) {
    const { signal } = this.#claim = new AbortController()
    navigator.locks.request(sharedName(this.name), steal ? { steal } : { signal }, () => this.#host(signal)).catch((error: unknown) => {
      if (signal.aborted) return
      this.#end(error instanceof DOMException && error.name === 'AbortError' ? undefined : String(error))
    })
  }

  /** With no problem, the lock or the records were only taken away, so the tab gets in line again. */
  #end(problem?: string) {
    this.resign()
    if (problem === undefined) this.volunteer()
    else this.failed({ code: 'internal', message: `the device can't run: ${problem}` })
  }

  async #host(signal: AbortSignal) {
    if (signal.aborted) return
    const worker = new Worker(new URL('./worker.js', import.meta.url), { type: 'module' })
    const run = crypto.randomUUID()
    this.held = { run, serving: false }
    worker.onerror = event => this.#end(event.message || 'its worker could not be loaded')
    worker.onmessage = ({ data }: MessageEvent<Report>) => this.#end(data.kind === 'failed' ? data.message : undefined)
    worker.postMessage({ name: this.name, run } satisfies Start)
    await new Promise<void>(resolve => signal.addEventListener('abort', () => {
      worker.onerror = worker.onmessage = null
      worker.terminate()
      resolve()
    }))
  }
}
