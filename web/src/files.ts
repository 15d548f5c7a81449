// Files are rows that are fetched by their SHA-256. That hash never changes its meaning, so a cached one needs no round trip.

import { StrandlineError } from './error.js'
import { sharedName } from './protocol.js'
import type { Value } from './types.js'

type Bytes = Uint8Array<ArrayBuffer>

const cacheBytes = 64 << 20, cacheFiles = 1000
/** The cache shares the site's quota with the outbox, whose writes can't be fetched again. */
const shareOfQuota = 1 / 4

/** One tab's view of its device's files. The cache is shared by all tabs, and nothing fails for want of it. */
export class Files {
  readonly #name: string
  /** Counts the clearings, so that a fetch which one has overtaken stores nothing. */
  #cleared = 0
  #fetching: Promise<unknown> = Promise.resolve()

  constructor(device: string) { this.#name = `${sharedName(device)} files` }

  /** Gives the cached file with a hash, or else the one that read finds. */
  async get(hash: Uint8Array, read: () => Promise<Value | undefined>, signal?: AbortSignal): Promise<Bytes> {
    if (!(hash instanceof Uint8Array) || hash.length !== 32) {
      throw new StrandlineError({ code: 'invalid', message: "a file's hash is the 32 bytes that sha256() gives" })
    }
    const wanted = hex(hash)
    const fetchOnce = async () => await this.#find(wanted) ?? this.#fetch(wanted, read) // it may have come during the wait
    const cached = await this.#find(wanted)
    if (cached) return cached
    // One at a time, so that a page of photos leaves the app's other reads their turns at the storage device.
    const earlier = this.#fetching
    const fetched = unlessAborted(earlier, signal).then(fetchOnce)
    this.#fetching = Promise.allSettled([earlier, fetched]).then(() => undefined) // which keeps no file in memory
    return fetched
  }

  async clear() {
    this.#cleared++
    await caches.delete(this.#name).catch(() => undefined)
  }

  async #find(wanted: string): Promise<Bytes | undefined> {
    try {
      const found = await caches.match(addressOf(wanted), { cacheName: this.#name })
      const bytes = found && new Uint8Array(await found.arrayBuffer())
      return bytes && await hashOf(bytes) === wanted ? bytes : undefined
    } catch {
      return undefined
    }
  }

  async #fetch(wanted: string, read: () => Promise<Value | undefined>): Promise<Bytes> {
    const cleared = this.#cleared
    const bytes = await read().catch(async (error: unknown) => {
      if (error instanceof StrandlineError && (error.code === 'forbidden' || error.code === 'removed')) await this.clear()
      throw error
    })
    if (bytes === undefined || bytes === null) throw new StrandlineError({ code: 'not_found', message: 'the strand has no such file, or none that this member may see' })
    if (!(bytes instanceof Uint8Array) || await hashOf(bytes as Bytes) !== wanted) {
      throw new StrandlineError({ code: 'invalid', message: "the query's first value is not a blob with that hash" })
    }
    if (cleared === this.#cleared) await this.#store(wanted, bytes as Bytes).catch(() => undefined)
    return bytes as Bytes
  }

  /** The oldest give way. */
  async #store(wanted: string, bytes: Bytes) {
    const { quota = Infinity } = await navigator.storage.estimate()
    let room = Math.min(cacheBytes, quota * shareOfQuota) - bytes.length
    if (room < 0) return
    const cache = await caches.open(this.#name)
    for (const [i, older] of [...await cache.keys()].reverse().entries()) {
      room -= Number(older.headers.get('size'))
      if (!(room >= 0) || i + 1 >= cacheFiles) await cache.delete(older)
    }
    await cache.put(new Request(addressOf(wanted), { headers: { size: String(bytes.length) } }), new Response(bytes))
  }
}

/** Ends a wait early. The read that follows then reports the cancellation. */
const unlessAborted = (wait: Promise<unknown>, signal?: AbortSignal) => new Promise<void>(resolve => {
  const end = () => {
    signal?.removeEventListener('abort', end)
    resolve()
  }
  signal?.addEventListener('abort', end)
  if (signal?.aborted) end()
  void wait.then(end)
})

/** Is only a key, and never requested. */
const addressOf = (hash: string) => `${location.origin}/.strandline/${hash}`
const hex = (bytes: Uint8Array) => Array.from(bytes, byte => byte.toString(16).padStart(2, '0')).join('')
const hashOf = async (bytes: Bytes) => hex(new Uint8Array(await crypto.subtle.digest('SHA-256', bytes)))
