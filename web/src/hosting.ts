import { sharedName, type Problem, type Report, type Start } from './protocol.js'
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
      void this.#end(error instanceof DOMException && error.name === 'AbortError' ? undefined : { message: String(error) })
    })
  }

  /**
   * With no problem, the lock or the records were only taken away, so the tab gets in line again. A problem may be this
   * tab's alone, as when its release is no longer served, so it ends only this tab's calls, and only if none is in line.
   */
  async #end(problem?: Problem) {
    if (!problem) {
      this.resign()
      return this.volunteer()
    }
    const claim = this.#claim, line = this.held && (await navigator.locks.query()).pending
    if (claim !== this.#claim) return
    this.resign()
    if (line?.some(({ name }) => name === sharedName(this.name))) return
    this.failed({ code: problem.code ?? 'internal', message: `the device can't run: ${problem.message}` })
  }

  async #host(signal: AbortSignal) {
    if (signal.aborted) return
    const worker = new Worker(new URL('./worker.js', import.meta.url), { type: 'module' })
    const run = crypto.randomUUID()
    this.held = { run, serving: false }
    worker.onerror = event => void this.#end({ message: event.message || 'its worker could not be loaded' })
    worker.onmessage = ({ data }: MessageEvent<Report>) => void this.#end(data.kind === 'failed' ? data : undefined)
    worker.postMessage({ name: this.name, run } satisfies Start)
    await new Promise<void>(resolve => signal.addEventListener('abort', () => {
      worker.onerror = worker.onmessage = null
      worker.terminate()
      resolve()
    }))
  }
}
