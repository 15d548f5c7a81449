// Calls on all of a site's strands. Each has a device of its own.

import { Connection } from './connection.js'
import type { Cancellable } from './device.js'
import { StrandlineError } from './error.js'
import { sharedName } from './protocol.js'
import type { Code, Failure, KeyForAll, Membership, Return, StrandOutcome } from './types.js'

/** A device that this site has stored. `failure` says why it can't start. */
export interface StoredDevice { name: string, membership?: Membership, failure?: Failure }

/** Gives work a connection to each device that it names, until it ends. The device with no name serves what needs none. */
async function withDevices<T>(work: (device: (name?: string) => Connection) => Promise<T>): Promise<T> {
  const opened = new Map<string, Connection>()
  try {
    return await work((name = '') => opened.get(name) ?? opened.set(name, new Connection(name)).get(name)!)
  } finally {
    for (const connection of opened.values()) connection.close()
  }
}

function failureOf(error: unknown): Failure {
  if (!(error instanceof StrandlineError)) throw error
  return { code: error.code, message: error.message }
}

async function list(device: (name: string) => Connection, options: Cancellable): Promise<StoredDevice[]> {
  const prefix = sharedName('')
  const names = (await indexedDB.databases()).flatMap(({ name }) => name?.startsWith(prefix) ? [name.slice(prefix.length)] : []).sort()
  const stored = await Promise.all(names.map((name): Promise<StoredDevice> => device(name).call('membership', {}, options)
    .then(membership => ({ name, membership }), (error: unknown) => ({ name, failure: failureOf(error) }))))
  if (options.signal?.aborted) throw new StrandlineError({ code: 'cancelled', message: 'the call was cancelled' })
  return stored.filter(({ membership, failure }) => membership ?? failure)
}

const outcome = (of: Omit<StrandOutcome, 'done'>, call: Promise<unknown>): Promise<StrandOutcome> =>
  call.then(() => ({ ...of, done: true }), (error: unknown) => ({ ...of, done: false, reason: failureOf(error) }))

/** Lists the devices of this site that have joined a strand, with the names that `open` takes. It needs no network. */
export function devices(options: Cancellable = {}): Promise<StoredDevice[]> { return withDevices(device => list(device, options)) }

/** Gives a random key for `recoveryKeyForAll`, to show first, so that the member has it whatever becomes of that call. */
export function draftRecoveryKeyForAll(): Promise<string> { return withDevices(device => device().call('draftKeyForAll', {})) }

/**
 * Makes one key for all of this site's strands, and for those that it joins or creates later. It ends any earlier such key.
 * The browser doesn't keep the secret. It can be repeated with the same draft, to see which strands are still to do.
 */
export function recoveryKeyForAll(draft?: string, options: Cancellable = {}): Promise<KeyForAll> {
  return withDevices(async device => {
    const key = await device().call('keepKeyForAll', { key: draft ?? await device().call('draftKeyForAll', {}) }, options)
    const members = (await list(device, {})).filter(({ membership }) => !membership?.removed)
    const strands = await Promise.all(members.map(({ name, membership }) =>
      outcome({ name, strand: membership?.strand, strandId: membership?.strandId }, device(name).call('offerKey', {}, options))))
    return { key, strands }
  })
}

/** A repeat can't help after these. */
const refusals: Code[] = ['invite_invalid', 'invite_used', 'removed', 'invalid', 'too_large']

/**
 * Puts this browser in the place of the browser or device that made a key for all strands, in each of its strands on a pool.
 * Each gets a device that is named by the strand's id, unless the site has one there. It fails only if no strand was found.
 */
export function joinAll(pool: string, { recoveryKey: key, signal }: { recoveryKey: string } & Cancellable): Promise<Return> {
  return withDevices(async device => {
    const { strands: found, doubt } = await device().call('findStrands', { pool, key }, { signal })
    const stored = await list(device, { signal })
    function nameFor(id: string) {
      let name = stored.find(({ membership }) => membership?.strandId === id && !membership.removed)?.name
      for (let n = 0; name === undefined; n++) { // one that was removed keeps its outbox, which its user may not have seen
        const next = n ? `${id}-${n}` : id
        if (!stored.some(({ name, membership }) => name === next && membership)) name = next
      }
      return name
    }
    const strands = await Promise.all(found.map(f => {
      const name = nameFor(f.strandId)
      return outcome({ name, strand: f.strand, strandId: f.strandId }, device(name).call('return', { ...f, key }, { signal }))
    }))
    strands.sort((a, b) => a.strand!.localeCompare(b.strand!))
    return { strands, unfinished: doubt ?? strands.find(({ reason }) => reason && !refusals.includes(reason.code))?.reason }
  })
}
