import { Connection, snapshot } from './connection.js'
import { StrandlineError } from './error.js'
import { Files } from './files.js'
import { resultOf, type EventOf, type Operations, type RawResult } from './protocol.js'
import { subscribeAnew } from './push.js'
import { transact, type Transaction, type TransactionOptions } from './transaction.js'
import type { CreateOptions, Invitation, InviteOptions, LinkDescription, Member, Membership, Migration, RecoveryKey, Removal, Result, Statement, Value, Write } from './types.js'

export interface OpenOptions {
  /** A device belongs to one strand, so a site that uses several gives each a name. */
  name?: string
  /** Lets `queue` work though the browser may delete this site's data, and with it any write that has yet to be sent. */
  acceptEviction?: boolean
}

export interface Cancellable { signal?: AbortSignal }

export interface WriteOptions extends Cancellable {
  /** All writes of this member with one key are the same write, so it is safe to repeat. */
  key?: string
}

export interface WatchOptions extends Cancellable {
  /** Is told why the watch has ended. The default reports an uncaught error. */
  onError?: (error: StrandlineError) => void
}

export interface LiveOptions extends WatchOptions {
  /** Keeps the last result under this name, and shows it as stale whenever the strand has yet to confirm it. */
  keep?: string
  /** Is told why the strand can't be reached, and `undefined` when it can again. The watch goes on. */
  onTrouble?: (trouble: StrandlineError | undefined) => void
}

type AnyRow = Record<string, Value>

/** This browser's device. All the tabs of a site share it. */
export class Device {
  /** What `open` was given. */
  readonly name: string
  readonly #connection: Connection
  readonly #acceptEviction: boolean
  readonly #files: Files
  #queueing: Promise<unknown> = Promise.resolve()

  constructor({ name = 'default', acceptEviction = false }: OpenOptions = {}) {
    this.name = name
    this.#connection = new Connection(name)
    this.#acceptEviction = acceptEviction
    this.#files = new Files(name)
    // A phone closes a hidden page's sockets without a word.
    const signal = this.#connection.closed, sleptAfterMs = 10_000
    const wake = () => this.#hint('networkChanged')
    let hiddenAt = Infinity
    addEventListener('online', wake, { signal })
    addEventListener('visibilitychange', () => {
      if (document.hidden) hiddenAt = Date.now()
      else if (Date.now() - hiddenAt > sleptAfterMs) wake()
    }, { signal })
  }

  /** Says which strand this browser has joined, if any. It needs no network. */
  membership(): Promise<Membership | undefined> { return this.#connection.call('membership', {}) }

  /** Says what a link is for, without using it or the network. The text may be a page's address, or a whole message. */
  inspect(link: string): Promise<LinkDescription> { return this.#connection.call('inspect', { link }) }

  /**
   * Redeems a link. Call it only when the user asks: apps and mail filters open links by themselves, in browsers of
   * their own. After `unknown_outcome`, repeat it with the same link.
   *
   * With a `recoveryKey`, this browser takes the place of the device that made that. The link is then the strand's address, or any link to it.
   */
  join(link: string, { as, recoveryKey, signal }: { as?: string, recoveryKey?: string } & Cancellable = {}): Promise<Membership> {
    return this.#connection.call('join', { link, as, recoveryKey }, { signal })
  }

  /**
   * Has a pool found a strand, with this device as its admin, and commits the migrations. A device belongs to one strand, so
   * open one of a new name for each. It is safe to repeat with the same name, and after `unknown_outcome` that finishes it.
   */
  create(name: string, { pool, as, migrations = [], defaultCan, migrationKey, signal }: CreateOptions & Cancellable): Promise<Membership> {
    return this.#connection.call('create', { name, pool, as, defaultCan, migrationKey, files: plain(migrations) }, { signal })
  }

  /** Looks for this device's strand where a link or address says that it is, and follows any recovery that it comes from. */
  async follow(link: string, options: Cancellable = {}) { await this.#connection.call('follow', { link }, options) }

  /** Reads fresh: the result has every commit that was acknowledged before the call. */
  async query<Row = AnyRow>(statement: Statement, options: Cancellable = {}): Promise<Result<Row>> {
    return only(await this.#connection.call('read', { statements: [statement] }, options))
  }

  /**
   * Gives the blob that is a query's first value, once that proves to have a SHA-256 hash. It is cached under that, so the
   * next call needs no network. With no row it fails with `not_found`, and with another value with `invalid`.
   */
  file(statement: Statement, hash: Uint8Array, options: Cancellable = {}): Promise<Uint8Array<ArrayBuffer>> {
    const asked = snapshot(statement)
    return this.#files.get(hash, async () => (await this.query(asked, options)).values.at(0)?.[0], options.signal)
  }

  /** Is `batch` for one statement. */
  async run<Row = AnyRow>(statement: Statement, { key, signal }: WriteOptions = {}): Promise<Result<Row>> {
    return only(await this.#connection.call('run', { statements: [statement], key }, { signal }))
  }

  /** Runs statements as one transaction, which can't conflict. Any failure undoes them all. If none writes, it is a fresh read. */
  async batch(statements: readonly Statement[], { key, signal }: WriteOptions = {}): Promise<Result[]> {
    return (await this.#connection.call('run', { statements, key }, { signal })).map(resultOf<AnyRow>)
  }

  /** Says that a write is coming within 30 s, as when a form gets the focus, so that it will take one round trip less. */
  expect() { this.#hint('expect') }

  /** Commits those of an application's numbered migrations that the strand lacks. It is safe to repeat after any error. */
  migrate(files: readonly Migration[], options: Cancellable = {}): Promise<{ version: number, applied: string[] }> {
    return this.#connection.call('migrate', { files: plain(files) }, options)
  }

  /** Commits what a function does, unless it throws. It runs again after a conflict, so it must have no other effect. */
  transaction<T>(work: (tx: Transaction) => T | Promise<T>, options: TransactionOptions = {}): Promise<T> {
    return transact(this.#connection, work, options)
  }

  /** Shows a query's result, and again whenever it changes. It returns the function that ends that. */
  watch<Row = AnyRow>(statement: Statement, show: (result: Result<Row>) => unknown, options: LiveOptions = {}): () => void {
    let troubled = false
    return this.#listen('watch', { statement, keep: options.keep }, options, ({ result, trouble }) => {
      if (trouble || troubled) options.onTrouble?.(trouble && new StrandlineError(trouble))
      troubled = !!trouble
      return result && show(resultOf(result))
    })
  }

  /** Stops keeping the result that has a name. */
  async forget(name: string) { await this.#connection.call('forget', { name }) }

  /**
   * Puts a batch in the outbox, and returns its id once it is on disk. It commits exactly once, or is rejected with a
   * reason. It fails with `not_persistent` unless the browser promises to keep this site's data, or the risk is accepted.
   */
  async queue(statements: readonly Statement[], options: { key?: string, expires?: Date, acceptEviction?: boolean } = {}): Promise<string> {
    const { key, expires, acceptEviction = this.#acceptEviction } = options
    const args = snapshot({ statements, key, expires })
    const queued = this.#queueing.then(async () => { // one at a time, so that they commit in the order of the calls
      if (!acceptEviction && !await this.persist()) {
        throw new StrandlineError({
          code: 'not_persistent',
          message: "the write was not queued, since the browser may delete this site's data: install the site as an app, or set acceptEviction",
        })
      }
      return this.#connection.call('queue', args)
    })
    this.#queueing = Promise.allSettled([queued])
    return queued
  }

  /** Asks the browser to keep this site's data until its user clears it, and says whether it will. It may ask the user. */
  async persist(): Promise<boolean> { return await navigator.storage.persisted() || navigator.storage.persist() }

  /** Lists the writes that have not been dismissed, oldest first. */
  outbox(): Promise<Write[]> { return this.#connection.call('outbox', {}) }

  /** Gives one write, with the large arguments that a list leaves out. */
  outboxEntry(id: string): Promise<Write> { return this.#connection.call('outboxEntry', { id }) }

  /** Shows the outbox, and again whenever it changes. It returns the function that ends that. */
  watchOutbox(show: (writes: Write[]) => unknown, options: WatchOptions = {}): () => void {
    return this.#listen('watchOutbox', {}, options, show)
  }

  /** Waits until a write has been committed or rejected. */
  verdict(id: string, options: Cancellable = {}): Promise<Write> { return this.#connection.call('verdict', { id }, options) }

  /** Asks that a queued write be rejected. It may be too late: its verdict tells. */
  async cancel(id: string) { await this.#connection.call('cancel', { id }) }

  /** Drops a write that has its verdict from the outbox. */
  async dismiss(id: string) { await this.#connection.call('dismiss', { id }) }

  /** Commits an invitation that admits one device. */
  invite(options: InviteOptions = {}): Promise<Invitation> {
    return this.#connection.call('invite', { ...options, page: options.page ?? location.origin + location.pathname })
  }

  /** Cancels an unused invitation. */
  async revoke(id: string) { await this.#connection.call('revoke', { id }) }

  /**
   * Removes a member or a device, and ends its recovery keys, since a thief may have made them. If `revokeKeys` is false,
   * a device's outlast it, and are given so that you can offer to revoke them.
   */
  async remove(who: string, { revokeKeys }: { revokeKeys?: boolean } = {}): Promise<Removal> {
    const left = await this.#connection.call('remove', { who, revokeKeys })
    return typeof left === 'number' ? { recoveryKeys: [] } : left // an earlier release's worker gives a position, and leaves none
  }

  /** Lists everyone who is or was a member, with their devices. A confined member gets only itself, the admins and the storage. */
  members(options: Cancellable = {}): Promise<Member[]> { return this.#connection.call('members', {}, options) }

  /** Removes this device's member, with all its devices. The last admin can't. */
  async leave() {
    await this.#connection.call('leave', {})
    await this.#files.clear()
  }

  /** Has an admin end the strand for good, for all its members. Its hosts erase it. Ask the user first. It is safe to repeat. */
  async delete() {
    await this.#connection.call('delete', {})
    await this.#files.clear()
  }

  /** Has an admin replace a member's capabilities with these, separated by commas. */
  async grant(who: string, can: string) { await this.#connection.call('grant', { who, can }) }

  /** Names a device, or else this one. Only an admin may name another member's. */
  async nameDevice(name: string, who?: string) { await this.#connection.call('nameDevice', { who, name }) }

  /** Changes a member's name. Only an admin may rename another member, or a confined one. */
  async rename(who: string, name: string) { await this.#connection.call('rename', { who, name }) }

  /** Has an admin erase the names of a former member and its devices. */
  async eraseNames(who: string) { await this.#connection.call('eraseNames', { who }) }

  /** Gives a random key for `recoveryKey`, to show first, so that the member has it whatever becomes of that call. */
  draftRecoveryKey(): Promise<string> { return this.#connection.call('draftRecoveryKey', {}) }

  /** Commits a key with which `join` puts another device in this browser's place, and ends any earlier one. It can be repeated with the same draft. */
  async recoveryKey(draft?: string): Promise<RecoveryKey> {
    return this.#connection.call('recoveryKey', { key: draft ?? await this.draftRecoveryKey() })
  }

  /**
   * Has a service worker get an empty `push` event after a commit calls `strand_notify()` with this member, and gives the
   * subscription's endpoint. It replaces any earlier one. Call it at a tap. If the browser refuses, its own error is thrown.
   */
  async subscribe(worker: ServiceWorkerRegistration): Promise<string> {
    const address = await subscribeAnew(worker)
    await this.#connection.call('setPushAddress', address)
    return address.url
  }

  /** Ends that. If it fails for want of the strand, the events have stopped all the same. */
  async unsubscribe({ pushManager }: ServiceWorkerRegistration) {
    await (await pushManager.getSubscription())?.unsubscribe()
    await this.#connection.call('setPushAddress', { url: '' })
  }

  /** Deletes the key, the outbox, the kept results and the files of a device that has been removed, so that the browser can join again. */
  async erase() {
    await this.#connection.call('erase', {})
    await this.#files.clear()
  }

  /** Ends this tab's calls. The device goes on in any other. */
  close() { this.#connection.close() }

  #hint(op: 'expect' | 'networkChanged') {
    this.#connection.call(op, {}).catch(() => undefined) // a device that hasn't joined has no use for it
  }

  #listen<Op extends 'watch' | 'watchOutbox'>(op: Op, args: Operations[Op]['args'], options: WatchOptions, take: (event: EventOf<Op>) => unknown) {
    const ending = new AbortController(), { signal } = ending, end = () => ending.abort()
    options.signal?.addEventListener('abort', end, { signal })
    if (options.signal?.aborted) end()
    const onEvent = async (event: EventOf<Op>) => {
      try {
        if (!signal.aborted) await take(event)
      } catch (error) {
        reportError(error)
      }
    }
    this.#connection.call(op, args, { signal, onEvent }).catch((error: unknown) => {
      if (!signal.aborted && !this.#connection.closed.aborted) (options.onError ?? reportError)(error as StrandlineError)
    })
    return end
  }
}

const plain = (files: readonly Migration[]) => files.map(({ name, sql }) => ({ name, sql }))

function only<Row>([result]: RawResult[]): Result<Row> {
  if (!result) throw new StrandlineError({ code: 'sql', message: 'the statement is empty' })
  return resultOf(result)
}
