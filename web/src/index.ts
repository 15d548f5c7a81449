import { Device, type OpenOptions } from './device.js'
import type { Argument, BoundStatement } from './types.js'

export type { Cancellable, Device, LiveOptions, OpenOptions, WatchOptions, WriteOptions } from './device.js'
export { StrandlineError } from './error.js'
export type { Transaction, TransactionOptions } from './transaction.js'
export type * from './types.js'

/** Returns this browser's device, and starts it unless another tab has. Calls wait until it runs. */
export function open(options?: OpenOptions): Device {
  return new Device(options)
}

/** Makes a statement of a template, whose values become its arguments. */
export function sql(text: TemplateStringsArray, ...args: Argument[]): BoundStatement {
  return { sql: text.join('?'), args }
}
