// A device's records, in IndexedDB.
//
// Only one worker may write them, and the lock can't ensure that, since it is taken from a tab that has frozen. So each
// worker has a number, and leaves a fence with its predecessor's in the transaction that reads the records. Every later
// transaction ends by adding a fence with the writer's own number, which aborts it if that is there. This needs no
// callback, so a worker that freezes leaves no transaction open.
//
// A fence takes room. With none, a worker goes on under its predecessor's number and only deletes, until it finds room
// and is replaced.
//
// Only a verdict lets a queued write be dismissed, and a verdict takes room too. So new records are stored only beside a
// ballast, which gives way to a change of old ones.

export type Change = { key: Bytes, value: Bytes } | { from: Bytes, to: Bytes }
export type Entry = [key: ArrayBuffer, value: Bytes]
type Bytes = Uint8Array<ArrayBuffer>

/** No tab stays frozen while so many others start. */
const fencesKept = 10_000
/** The ballast's key, below every fence's. */
const ballast = 0
/** Twice what the outbox sends, and so rewrites, at a time. */
const ballastBytes = 1 << 20

export interface Storage {
  /** The records as they were when it opened. */
  entries: Entry[]
  /** Resolves once the changes are durable. If it rejects, they may all be there at the next start: a failed sync leaves them in the browser's log. */
  commit(changes: Change[], onlyAdds: boolean): Promise<void>
  /** Is `commit` for changes that take back a failed one. They need no room if that stored nothing. */
  revert(changes: Change[]): Promise<void>
}

/**
 * Takes the records over, and calls progress as each is read.
 * It calls lost, and settles nothing more, once they have been cleared or taken over again. It begins nothing once stopped.
 */
export async function openStorage(name: string, progress: () => void, lost: () => void, stop: AbortSignal): Promise<Storage> {
  const opening = indexedDB.open(name, 1)
  opening.onupgradeneeded = () => {
    opening.result.createObjectStore('records')
    opening.result.createObjectStore('fences')
  }
  const db = await succeeded(opening)
  if (stop.aborted) db.close()
  stop.addEventListener('abort', () => db.close())
  db.onclose = db.onversionchange = () => {
    db.close()
    lost()
  }
  const begin = () => {
    const transaction = db.transaction(['records', 'fences'], 'readwrite', { durability: 'strict' })
    const durable = new Promise<void>((resolve, reject) => {
      transaction.oncomplete = () => resolve()
      transaction.onabort = () => transaction.error?.name === 'ConstraintError' ? lost() : reject(transaction.error ?? new Error('aborted'))
    })
    return { transaction, durable, records: transaction.objectStore('records'), fences: transaction.objectStore('fences') }
  }

  /** Chromium keeps a large value in a file of its own, which can be lost. If it fails twice, that record is dropped, and the device mends the damage. */
  async function load(unreadable: IDBValidKey[], suspect: IDBValidKey[]) {
    const first = begin(), { records, fences, transaction, durable } = first
    for (const key of unreadable) records.delete(key)
    const [last, ballasts, keys] = await Promise.all([succeeded(fences.openKeyCursor(null, 'prev')), succeeded(fences.count(ballast)), succeeded(records.getAllKeys())])
    const values = await Promise.all(keys.map(key => unlessLost(records.get(key) as IDBRequest<Bytes>).finally(progress)))
    if (values.every(Boolean)) return { first, last, ballasts, entries: keys.map((key, i) => [key, values[i]] as Entry) }
    transaction.abort() // Chromium would not commit it now
    await Promise.allSettled([durable])
    const failed = keys.filter((_, i) => !values[i])
    return load([...unreadable, ...failed.filter(key => suspect.some(other => indexedDB.cmp(key, other) === 0))], [...suspect, ...failed])
  }
  const { first, last, ballasts, entries } = await load([], [])
  let hasBallast = ballasts > 0
  const predecessor = Number(last?.key ?? 0) + 1
  const shutOutPredecessor = ({ fences, transaction, durable }: typeof first) => {
    fences.put(true, predecessor)
    if (predecessor > fencesKept) fences.delete(IDBKeyRange.bound(ballast, predecessor - fencesKept, true))
    transaction.commit()
    return durable
  }
  const alone = await shutOutPredecessor(first).then(() => true, withoutRoom(() => false)), own = predecessor + Number(alone)

  async function write(changes: Change[], fenced: (transaction: IDBTransaction, fences: IDBObjectStore) => void) {
    const { transaction, durable, records, fences } = begin()
    try {
      for (const change of changes) {
        if ('key' in change) records.put(change.value, change.key)
        else records.delete(IDBKeyRange.bound(change.from, change.to, false, true))
      }
      fenced(transaction, fences)
    } catch {
      transaction.abort() // or it would commit the changes so far
    }
    await durable
  }

  const store = (changes: Change[], first?: (fences: IDBObjectStore) => void) => !alone ? shutOutPredecessor(begin()).then(() => new Promise<void>(lost)) : write(changes, (transaction, fences) => {
    first?.(fences)
    fences.add(true, own)
    fences.delete(own)
    transaction.commit()
  })
  const storeWithoutFence = (changes: Change[], first?: (fences: IDBObjectStore) => void) => write(changes, (transaction, fences) => {
    first?.(fences)
    const count = fences.count(own)
    count.onsuccess = () => count.result > 0 && transaction.abort()
  })
  const dropBallast = (fences: IDBObjectStore) => {
    hasBallast = false
    fences.delete(ballast)
  }

  async function add(changes: Change[]) {
    await store(changes, hasBallast ? undefined : fences => fences.put(noise(ballastBytes), ballast))
    hasBallast = true
  }

  const replace = (changes: Change[]) => store(changes).catch(withoutRoom(async refusal => {
    if (!hasBallast) throw refusal
    await storeWithoutFence([], dropBallast)
    await store(changes)
  }))

  /** Leaves out the values that are there already. What remains still writes, so it fails if a failed sync is pending. */
  async function revertWithoutRoom(changes: Change[]) {
    const records = db.transaction('records').objectStore('records')
    const isThere = await Promise.all(changes.map(async change => {
      if (!('key' in change)) return false
      const value = await unlessLost(records.get(change.key) as IDBRequest<Bytes | undefined>)
      return !!value && indexedDB.cmp(value, change.value) === 0
    }))
    await storeWithoutFence(changes.filter((_, i) => !isThere[i]), fences => fences.delete(ballast - 1))
  }

  return {
    entries,
    commit(changes, onlyAdds) {
      if (!changes.some(change => 'key' in change)) return store(changes).catch(withoutRoom(() => storeWithoutFence(changes)))
      return onlyAdds ? add(changes) : replace(changes)
    },
    revert: changes => alone ? storeWithoutFence(changes).catch(withoutRoom(() => revertWithoutRoom(changes))) : Promise.resolve(),
  }
}

/** Gives bytes that the browser can't compress. */
const noise = (length: number) => new Uint8Array(length).map(() => Math.random() * 256)

/** Handles a refusal for want of room, and no other. */
const withoutRoom = <T>(instead: (refusal: DOMException) => T) => (error: unknown) => {
  if (!(error instanceof DOMException) || error.name !== 'QuotaExceededError') throw error
  return instead(error)
}

function unlessLost<T>(request: IDBRequest<T>): Promise<T | undefined> {
  // A file that is cut short gives an UnknownError, as does a fault of the whole database, for which nothing may be dropped.
  const isLost = () => request.error?.name === 'NotReadableError' || !!request.error?.message.includes('large IndexedDB value')
  request.addEventListener('error', event => isLost() && event.preventDefault()) // or the other reads would fail with it
  return succeeded(request).catch((error: unknown) => {
    if (!isLost()) throw error
    return undefined
  })
}

export function succeeded<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result)
    request.onerror = () => reject(request.error ?? new Error('failed'))
  })
}
