import { Device, type OpenOptions } from './device.js'

export { devices, draftRecoveryKeyForAll, joinAll, recoveryKeyForAll, type StoredDevice } from './all.js'
export type { Cancellable, Device, LiveOptions, OpenOptions, WatchOptions, WriteOptions } from './device.js'
export { StrandlineError } from './error.js'
export { sql } from './template.js'
export type { Transaction, TransactionOptions } from './transaction.js'
export type * from './types.js'

/** Returns this browser's device, and starts it unless another tab has. Calls wait until it runs. */
export function open(options?: OpenOptions): Device {
  return new Device(options)
}
