import { StrandlineError } from './error.js'
import { Hosting } from './hosting.js'
import { sharedName, tabName, type Addressed, type EventOf, type Operation, type Operations, type Request, type Shared } from './protocol.js'
import type { Failure } from './types.js'

/** A tab pings the hosting one, and takes over after so many have gone unanswered. */
const pingEveryMs = 500, pingsToSeize = 4
/** One with no call pings too, though less often, since some tab must send the outbox. */
const idleSlowdown = 4

export interface CallOptions<Op extends Operation> {
  signal?: AbortSignal
  /** Takes each event, and gives the response. It must not reject. */
  onEvent?: (event: EventOf<Op>) => unknown
  /** Is told that the worker has gone. The call is sent again to the next, unless this returns why it must fail. */
  onLoss?: () => Failure | undefined
}

interface Call extends Omit<CallOptions<Operation>, 'onEvent'> {
  request: Request
  /** The run that it was last sent to. */
  run?: string
  onEvent?: (event: never) => unknown
  settle(value: unknown, failure?: Failure): void
}

/** One tab's way to the device, wherever that runs. Calls outlast the tab that was serving them. */
export class Connection {
  readonly #tab = newTabID()
  readonly #own = new BroadcastChannel(tabName(this.#tab))
  readonly #shared: BroadcastChannel
  readonly #hosting: Hosting
  readonly #calls = new Set<Call>()
  readonly #closing = new AbortController()
  readonly #timer = setInterval(() => (this.#calls.size > 0 || ++this.#idleTicks % idleSlowdown === 0) && this.#ping(), pingEveryMs)
  #idleTicks = 0
  #run?: string
  #serial = 0
  /** Pings are counted and not timed, so that a tab which was itself frozen blames nobody. */
  #pings = { sent: 0, unanswered: 0 }

  constructor(name: string) {
    this.#shared = new BroadcastChannel(sharedName(name))
    this.#shared.onmessage = ({ data }: MessageEvent<Shared>) => this.#overhear(data)
    this.#own.onmessage = ({ data }: MessageEvent<Addressed>) => void this.#receive(data)
    this.#hosting = new Hosting(name, failure => this.#fail(failure))
    this.#hosting.volunteer()
    this.#ping()
    addEventListener('pagehide', () => this.#leave(), { signal: this.closed })
  }

  get closed() { return this.#closing.signal }

  call<Op extends Operation>(op: Op, args: Operations[Op]['args'], options: CallOptions<Op> = {}) {
    return new Promise<Operations[Op]['result']>((resolve, reject) => {
      if (this.closed.aborted || options.signal?.aborted) throw new StrandlineError(cancelled)
      const cancel = () => call.run ? this.#post({ kind: 'cancel', run: call.run, id: call.request.id }) : call.settle(undefined, cancelled)
      const call: Call = {
        ...options,
        request: { id: '', key: crypto.randomUUID(), op, args: snapshot(args), again: false },
        settle: (value, failure) => {
          this.#calls.delete(call)
          options.signal?.removeEventListener('abort', cancel)
          if (failure) reject(new StrandlineError(failure))
          else resolve(value as Operations[Op]['result'])
        },
      }
      options.signal?.addEventListener('abort', cancel)
      this.#calls.add(call)
      if (this.#run) this.#send(call, this.#run)
      else if (this.#calls.size === 1) this.#hosting.volunteer() // or tabs that can't host would pass the lock around for ever
    })
  }

  close() {
    if (this.closed.aborted) return
    this.#fail({ code: 'cancelled', message: 'the device was closed in this tab' })
    this.#closing.abort()
    this.#leave()
    clearInterval(this.#timer)
    this.#shared.close()
    this.#own.close()
  }

  /** A page that the browser brings back afterwards finds the device by its pings. */
  #leave() {
    this.#post({ kind: 'leaving', tab: this.#tab })
    this.#hosting.resign()
  }

  #post(message: Shared) { this.#shared.postMessage(message) }

  #send(call: Call, run: string) {
    call.request = { ...call.request, id: `${this.#tab} ${++this.#serial}`, again: call.run !== undefined }
    call.run = run
    this.#post({ kind: 'request', run, tab: this.#tab, request: call.request })
    if (call.signal?.aborted) this.#post({ kind: 'cancel', run, id: call.request.id })
  }

  #ping() {
    this.#post({ kind: 'ping', tab: this.#tab, serial: ++this.#pings.sent })
    if (!this.#hosting.held && this.#pings.unanswered++ < pingsToSeize) return
    this.#pings.unanswered = 0
    if (!this.#hosting.held) this.#hosting.seize()
  }

  #overhear(message: Shared) {
    if (message.kind === 'started') {
      this.#hosting.heard(message.run)
      this.#adopt(message.run)
    } else if (message.kind === 'ping' && this.#hosting.held) {
      const asker = new BroadcastChannel(tabName(message.tab)), { run, serving } = this.#hosting.held
      asker.postMessage({ kind: 'pong', run: serving ? run : undefined, serial: message.serial } satisfies Addressed)
      asker.close()
    }
  }

  async #receive(message: Addressed) {
    if (message.kind === 'pong') {
      this.#pings.unanswered = 0
      // A tab that has thawed answers old pings before it learns that it has lost the lock.
      const current = !this.#run || message.serial === this.#pings.sent && !this.#hosting.held
      if (current && message.run && message.run !== this.#run) this.#adopt(message.run)
      return
    }
    if (message.kind === 'forgotten') return message.run === this.#run ? this.#adopt(message.run) : undefined
    const isAwaited = (call: Call) => call.request.id === message.id && this.#calls.has(call)
    const call = [...this.#calls].find(isAwaited)
    if (!call) return
    if (message.kind === 'result') return call.settle(message.value, message.failure)
    const response = await call.onEvent?.(message.event as never)
    if (isAwaited(call)) this.#post({ kind: 'response', run: message.run, id: message.id, response })
  }

  /** Sends every call to a worker. The last one may still be running, so each call must be one that can safely run twice. */
  #adopt(run: string) {
    this.#run = run
    for (const call of [...this.#calls]) {
      const failure = this.#withdraw(call)
      if (failure) call.settle(undefined, failure)
      else this.#send(call, run)
    }
  }

  #withdraw(call: Call) {
    if (!call.run) return
    this.#post({ kind: 'cancel', run: call.run, id: call.request.id })
    return call.onLoss?.()
  }

  /** Ends every call, with no worker to ask what became of it. The next one starts another. */
  #fail(failure: Failure) {
    this.#run = undefined
    for (const call of [...this.#calls]) {
      const doubt = call.run && changes.has(call.request.op) || this.#withdraw(call)?.code === 'unknown_outcome'
      call.settle(undefined, doubt ? { code: 'unknown_outcome', message: `the change may have been made, but ${failure.message}` } : failure)
    }
  }
}

/** It is the first that a connection asks of the browser. */
function newTabID() {
  if (!globalThis.isSecureContext || !('locks' in navigator)) {
    throw new StrandlineError({ code: 'unsupported', message: 'Strandline needs a page that has https or is on localhost, in a browser with Web Locks' })
  }
  return crypto.randomUUID()
}

const changes = new Set<Operation>(['run', 'queue', 'join', 'remove', 'revoke', 'cancel', 'migrate', 'invite', 'setPushAddress', 'create', 'return', 'leave', 'delete', 'grant'])
const cancelled: Failure = { code: 'cancelled', message: 'the call was cancelled before it began' }

/** Copies arguments, so that a repeat sends what the first attempt did. */
export function snapshot<T>(args: T): T {
  try {
    return structuredClone(args)
  } catch (error) {
    throw new StrandlineError({ code: 'invalid', message: `an argument is no plain value: ${String(error)}` })
  }
}
