import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer, type IncomingMessage } from 'node:http'
import type { AddressInfo } from 'node:net'
import { text } from 'node:stream/consumers'
import type { Page } from 'playwright-core'

/**
 * A push service on loopback. Chromium can subscribe only at its maker's, so this also stands in for that half of a
 * page's PushManager. It takes a message only if that is empty, and signed with the subscription's key.
 */
export class PushService {
  /** The numbers of the subscriptions whose messages it has taken, and why it has refused any. */
  readonly taken: unknown[] = []
  readonly #keys: Uint8Array<ArrayBuffer>[] = []
  readonly #server = createServer((request, response) => {
    void this.#check(request).catch(String).then(outcome => this.taken.push(outcome) && response.writeHead(201).end())
  })

  get origin() { return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}` }

  async listen() { await once(this.#server.listen(0, '127.0.0.1').unref(), 'listening') }

  async serve(page: Page) {
    await page.exposeFunction('endpointFor', (key: number[]) => `${this.origin}/${this.#keys.push(Uint8Array.from(key))}`)
    await page.evaluate(() => {
      const { endpointFor } = globalThis as unknown as { endpointFor: (key: number[]) => Promise<string> }
      let current: object | null = null
      Object.assign(PushManager.prototype, {
        getSubscription: () => Promise.resolve(current),
        async subscribe({ applicationServerKey }: { applicationServerKey: ArrayBuffer }) {
          if (current) throw new DOMException('there is one with another key', 'InvalidStateError')
          return current = { endpoint: await endpointFor([...new Uint8Array(applicationServerKey)]), unsubscribe: () => current = null }
        },
      })
    })
  }

  async #check(request: IncomingMessage) {
    const number = Number(request.url!.slice(1)), [, signed, claims, signature] = /^vapid t=([^.]+\.([^.]+))\.([^,]+),/.exec(request.headers.authorization!)!
    const algorithm = { name: 'ECDSA', namedCurve: 'P-256', hash: 'SHA-256' }
    const key = await crypto.subtle.importKey('raw', this.#keys[number - 1], algorithm, false, ['verify'])
    assert(await crypto.subtle.verify(algorithm, key, Buffer.from(signature, 'base64url'), Buffer.from(signed)))
    assert.equal((JSON.parse(Buffer.from(claims, 'base64url').toString()) as { aud: string }).aud, this.origin)
    assert.equal(await text(request), '')
    return number
  }
}
