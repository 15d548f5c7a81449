import { once } from 'node:events'
import { connect, createServer, type AddressInfo, type Socket } from 'node:net'
import { setTimeout as sleep } from 'node:timers/promises'

/** A phone's link, as a SOCKS proxy that leads only to loopback. A browser's own throttles don't reach a worker's sockets. */
export class Link {
  roundTripMs = 0
  bitsPerSecond = Infinity
  /** The bytes that have come down. */
  received = 0
  /** If set, only these ports can be reached. */
  ports?: number[]
  /** What the browser sends still arrives, but nothing comes back. */
  deaf = false
  #up = true
  #freeAt = 0
  readonly #sockets = new Set<Socket>()
  readonly #server = createServer({ noDelay: true }, socket => void this.#serve(this.#track(socket)).catch(() => socket.destroy()))

  async listen() {
    await once(this.#server.listen(0, '127.0.0.1').unref(), 'listening')
    return `socks5://127.0.0.1:${(this.#server.address() as AddressInfo).port}`
  }

  cut() {
    this.#up = false
    for (const socket of this.#sockets) socket.destroy()
  }

  mend() {
    if (this.deaf) this.cut() // those streams have lost bytes
    this.#up = true
    this.deaf = false
  }

  #track(socket: Socket) {
    this.#sockets.add(socket)
    return socket.unref().on('error', () => socket.destroy()).on('close', () => this.#sockets.delete(socket))
  }

  async #serve(browser: Socket) {
    await once(browser, 'data')
    browser.write(Uint8Array.of(5, 0))
    const [request] = await once(browser, 'data') as [Buffer]
    const host = request.subarray(5, -2).toString(), port = request.readUInt16BE(request.length - 2)
    if (!this.#up || !['127.0.0.1', 'localhost'].includes(host) || this.ports?.includes(port) === false) return browser.destroy()
    const server = this.#track(connect({ host: '127.0.0.1', port, noDelay: true }))
    this.#carry(browser, server, () => performance.now())
    this.#carry(server, browser, bytes => {
      if (this.deaf) return undefined
      this.received += bytes
      return this.#freeAt = Math.max(this.#freeAt, performance.now()) + 8000 * bytes / this.bitsPerSecond
    })
    await sleep(this.roundTripMs)
    browser.write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0))
  }

  /** leavesAt says when so many bytes have been sent, unless they are lost. */
  #carry(from: Socket, to: Socket, leavesAt: (bytes: number) => number | undefined) {
    let last: Promise<unknown> = Promise.resolve()
    from.on('data', data => {
      const left = leavesAt(data.length)
      if (left === undefined) return
      last = last.then(async () => {
        const wait = left + this.roundTripMs / 2 - performance.now()
        if (wait > 0) await sleep(wait)
        to.write(data)
      })
    })
    from.on('close', () => void last.then(() => to.end()))
  }
}
