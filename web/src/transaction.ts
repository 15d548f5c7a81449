import { snapshot, type Connection } from './connection.js'
import { StrandlineError } from './error.js'
import { resultOf, type Progress, type Step } from './protocol.js'
import type { Failure, Result, Statement, Value } from './types.js'

/** A transaction on one snapshot. It commits only if all that it was shown still holds at its place in the strand's order. */
export interface Transaction {
  /** A statement that fails is undone and the transaction goes on, as in SQLite. */
  run<Row = Record<string, Value>>(statement: Statement): Promise<Result<Row>>
}

export interface TransactionOptions {
  /** All transactions of this member with one key are the same transaction. */
  key?: string
  readOnly?: boolean
  /** Fails with `conflict` or `snapshot_expired`, in place of running the function again. */
  once?: boolean
  signal?: AbortSignal
}

/** One run of the application's function. The worker takes its steps one at a time. */
class Attempt<T> implements Transaction {
  readonly outcome: Promise<T>
  /** The worker has been asked to commit. */
  committing = false
  /** The first is with the worker, or is about to be. */
  readonly #steps: { step: Step, settle?: (progress: Progress) => void }[] = []
  #wake?: () => void
  #ended?: Failure

  constructor(work: (tx: Transaction) => T | Promise<T>, earlier?: Attempt<T>) {
    this.outcome = Promise.allSettled([earlier?.outcome]).then(() => work(this))
    const end = (commit: boolean) => {
      this.#ended ??= { code: 'invalid', message: 'the transaction has ended' }
      this.#add({ commit })
    }
    this.outcome.then(() => end(true), () => end(false))
  }

  async run<Row>(statement: Statement) {
    if (this.#ended) throw new StrandlineError(this.#ended)
    const { result, failure } = await new Promise<Progress>(settle => this.#add({ statement: snapshot(statement) }, settle))
    if (failure) throw new StrandlineError(failure)
    return resultOf<Row>(result!)
  }

  #add(step: Step, settle?: (progress: Progress) => void) {
    this.#steps.push({ step, settle })
    this.#wake?.()
  }

  /** Takes what became of the last step, and gives the next. */
  async advance(progress: Progress): Promise<Step> {
    if (!progress.begun) this.#steps.shift()?.settle?.(progress)
    while (!this.#steps[0]) await new Promise<void>(resolve => this.#wake = resolve)
    const { step } = this.#steps[0]
    this.committing = 'commit' in step && step.commit
    return step
  }

  /** Fails every statement, from those that are waiting on. */
  abandon(failure: Failure) {
    this.#ended = failure
    this.#wake = undefined
    for (const { settle } of this.#steps.splice(0)) settle?.({ failure })
  }
}

const expired: Failure = { code: 'snapshot_expired', message: 'the tab that was running the transaction has gone: begin again' }

export async function transact<T>(connection: Connection, work: (tx: Transaction) => T | Promise<T>, options: TransactionOptions): Promise<T> {
  const { key, signal } = options, readOnly = !!options.readOnly, once = !!options.once
  let attempt = undefined as Attempt<T> | undefined
  try {
    await connection.call('transaction', { key, readOnly, once }, {
      signal,
      onEvent(progress) {
        if (progress.begun) {
          attempt?.abandon(expired)
          attempt = new Attempt(work, attempt)
        }
        return attempt?.advance(progress)
      },
      onLoss() {
        attempt?.abandon(expired)
        if (attempt?.committing && !readOnly) return { code: 'unknown_outcome', message: 'the tab that was committing the transaction has gone' }
        return attempt && once ? expired : undefined
      },
    })
  } catch (error) {
    attempt?.abandon(error as StrandlineError)
    throw error
  }
  return attempt!.outcome
}
