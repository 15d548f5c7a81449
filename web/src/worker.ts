// The devices that one tab runs, for all the tabs. They share a program, which is most of what a device costs.

/*! Includes wasm_exec.js. Copyright The Go Authors, under the BSD licence at https://go.dev/LICENSE */
import 'wasm_exec'
import { sharedName, tabName, type Addressed, type Order, type Report, type Request, type Shared } from './protocol.js'
import { site } from './site.js'
import { openStorage, type Change, type Entry } from './storage.js'
import type { Failure } from './types.js'

/** What package wasm calls, for one device. */
interface Host {
  started(begin: (request: Request) => void, cancel: (id: string) => void): void
  tell(id: string, event: unknown): Promise<unknown>
  finish(id: string, value: unknown, failure?: Failure): void
  takeRecords(): Entry[]
  commit(changes: Change[], onlyAdds: boolean): Promise<void>
  revert(changes: Change[]): Promise<void>
  socket(url: string): Promise<WebSocket>
  site: typeof site
  /** Resolves once the device can neither write, send nor answer. */
  stopped: Promise<unknown>
}

declare const strandlineStart: (host: Host) => void

/** A hidden tab's timers, and so its pings, may come only once a minute. */
const maxSilentMinutes = 3

/** A call's time for a disk. */
const maxStillSeconds = 15

/** Fails once the store has stood still for that long. Seconds are counted and not timed, so a worker that was busy or frozen blames nobody. */
function unlessHung<T>(open: (progress: () => void) => Promise<T>) {
  return new Promise<T>((resolve, reject) => {
    let still = 0
    const timer = setInterval(() => ++still >= maxStillSeconds && reject(new DOMException("the browser's storage is not answering", 'TimeoutError')), 1000)
    void open(() => still = 0).then(resolve, reject).finally(() => clearInterval(timer))
  })
}

interface Tab { channel: BroadcastChannel, silentMinutes: number }
interface Call { tab: Tab, respond?: (response: unknown) => void }

const codes: Record<string, Failure['code']> = { QuotaExceededError: 'disk_full', TimeoutError: 'overloaded' }

const report = (message: Report) => postMessage(message)

const runs = new Map<string, AbortController>()

function fail(run: string, error: unknown) {
  report({ kind: 'failed', run, message: String(error), code: codes[(error as Error).name] })
}

/** Compiling it as it streams in is hardly quicker, and Chromium then keeps 19 MB more. See journal/browser-circles.md. */
async function download() {
  const response = await fetch(new URL('./strandline.wasm', import.meta.url))
  if (!response.ok) throw new Error(`${response.url} could not be fetched: status ${response.status}`)
  return response.arrayBuffer()
}

const go = new Go()
const program = download().then(bytes => WebAssembly.instantiate(bytes, go.importObject)).then(({ instance }) => {
  void go.run(instance).then(() => new Error('the device has stopped, and the console says why'), (error: unknown) => error).then(crash)
})
program.catch(crash)

function crash(error: unknown) { report({ kind: 'failed', message: String(error) }) }

onmessage = ({ data: { run, name } }: MessageEvent<Order>) => {
  if (name === undefined) {
    runs.get(run)?.abort()
    runs.delete(run)
    return
  }
  const stopping = new AbortController()
  runs.set(run, stopping)
  serve(name, run, stopping.signal).catch((error: unknown) => fail(run, error))
}

async function serve(name: string, run: string, stop: AbortSignal) {
  const stopped = new Promise(resolve => stop.addEventListener('abort', resolve))
  const [storage] = await Promise.all([
    unlessHung(progress => openStorage(sharedName(name), progress, () => report({ kind: 'lost', run }), stop)),
    program,
  ])
  if (stop.aborted) return
  /** Ends a write that would never settle, so that the program can free the device. */
  const unlessStopped = (write: () => Promise<void>) => new Promise<void>((resolve, reject) => {
    const refuse = () => reject(new Error('the device has been stopped'))
    if (stop.aborted) return refuse()
    stop.addEventListener('abort', refuse)
    void write().then(resolve, reject).finally(() => stop.removeEventListener('abort', refuse))
  })
  const calls = new Map<string, Call>()
  const tabs = new Map<string, Tab>()
  const send = (call: Call | undefined, message: Addressed) => call?.tab.channel.postMessage(message)

  const host: Host = {
    started(begin, cancel) {
      if (stop.aborted) return
      /** Ends a tab's calls. If it was only asleep, it sends them again. */
      function forget(id: string) {
        const tab = tabs.get(id)
        tabs.delete(id)
        // Cancelling one call lets others finish, and none may then find the closed channel.
        const ended = [...calls].filter(([id, call]) => call.tab === tab && calls.delete(id))
        tab?.channel.postMessage({ kind: 'forgotten', run } satisfies Addressed)
        tab?.channel.close()
        for (const [id] of ended) cancel(id)
      }
      const timer = setInterval(() => tabs.forEach((tab, id) => ++tab.silentMinutes > maxSilentMinutes && forget(id)), 60_000)

      const shared = new BroadcastChannel(sharedName(name))
      stop.addEventListener('abort', () => {
        clearInterval(timer)
        calls.clear()
        for (const { channel } of [...tabs.values(), { channel: shared }]) channel.close()
      })
      shared.onmessage = ({ data }: MessageEvent<Shared>) => {
        if ('run' in data && data.run !== run) return
        if (data.kind === 'request' || data.kind === 'ping') {
          const tab = tabs.get(data.tab) ?? { channel: new BroadcastChannel(tabName(data.tab)), silentMinutes: 0 }
          tabs.set(data.tab, Object.assign(tab, { silentMinutes: 0 }))
          if (data.kind === 'ping') return
          calls.set(data.request.id, { tab })
          begin(data.request)
        } else if (data.kind === 'response') calls.get(data.id)?.respond?.(data.response)
        else if (data.kind === 'cancel') cancel(data.id)
        else if (data.kind === 'leaving') forget(data.tab)
      }
      // A new channel misses what is sent before it has connected, and only a message through it shows that it has.
      shared.postMessage({ kind: 'started', run } satisfies Shared)
    },
    tell: (id, event) => new Promise(respond => {
      const call = calls.get(id)
      if (call) call.respond = respond
      send(call, { kind: 'event', run, id, event })
    }),
    finish(id, value, failure) {
      send(calls.get(id), { kind: 'result', run, id, value, failure })
      calls.delete(id)
    },
    takeRecords: () => storage.entries.splice(0),
    commit: (changes, onlyAdds) => unlessStopped(() => storage.commit(changes, onlyAdds)),
    revert: changes => unlessStopped(() => storage.revert(changes)),
    socket: url => new Promise(resolve => {
      stop.throwIfAborted()
      const socket = Object.assign(new WebSocket(url), { binaryType: 'arraybuffer' }), close = () => socket.close()
      stop.addEventListener('abort', close)
      socket.addEventListener('close', () => stop.removeEventListener('abort', close))
      resolve(socket)
    }),
    site, stopped,
  }
  Object.assign(globalThis, { strandlineHost: host }) // the latest, for a debugger or a test
  strandlineStart(host)
}
