import { sharedName, type Order, type Problem, type Report } from './protocol.js'
import type { Failure } from './types.js'

/** This tab's worker, while it runs any device, and what is told when each of its runs ends. */
let current: { worker: Worker, runs: Map<string, (problem?: Problem) => void> } | undefined

function startWorker() {
  const worker = new Worker(new URL('./worker.js', import.meta.url), { type: 'module' })
  const started: NonNullable<typeof current> = { worker, runs: new Map() }
  function fail(problem: Problem) {
    if (current === started) current = undefined
    for (const ended of [...started.runs.values()]) ended(problem)
  }
  worker.onerror = event => fail({ message: event.message || 'its worker could not be loaded' })
  worker.onmessage = ({ data }: MessageEvent<Report>) => {
    if (data.run) started.runs.get(data.run)?.(data.kind === 'failed' ? data : undefined)
    else if (data.kind === 'failed') fail(data)
  }
  return started
}

/** Runs a device in this tab's worker, and gives the function that stops it. */
function runDevice(name: string, run: string, ended: (problem?: Problem) => void) {
  const used = current ??= startWorker(), { worker, runs } = used
  runs.set(run, ended)
  worker.postMessage({ run, name } satisfies Order)
  return () => {
    runs.delete(run)
    if (runs.size > 0) return worker.postMessage({ run } satisfies Order)
    if (current === used) current = undefined
    worker.terminate()
  }
}

/** One tab's claim to run a device. The tab that holds the device's lock does, and the others wait in line. */
export class Hosting {
  /** It is set while this tab holds the lock. */
  held?: { run: string, serving: boolean }
  /** Aborting it leaves the line, or stops the device and gives up the lock. */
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
    const run = crypto.randomUUID()
    this.held = { run, serving: false }
    const stop = runDevice(this.name, run, problem => void this.#end(problem))
    await new Promise<void>(resolve => signal.addEventListener('abort', () => {
      stop()
      resolve()
    }))
  }
}
