// A device's records, in IndexedDB.
//
// Only one worker may write them, and the lock can't ensure that, since it is taken from a tab that has frozen. So each
// worker has a number, and leaves a fence with its predecessor's in the transaction that reads the records. Every later
// transaction ends by adding a fence with the writer's own number, which aborts it if that is there. This needs no
// callback, so a worker that freezes leaves no transaction open.

export type Change = { key: Bytes, value: Bytes } | { from: Bytes, to: Bytes }
export type Entry = [key: ArrayBuffer, value: Bytes]
type Bytes = Uint8Array<ArrayBuffer>

/** No tab stays frozen while so many others start. */
const fencesKept = 10_000

export interface Storage {
  /** The records as they were when it opened. */
  entries: Entry[]
  /** Resolves once the changes are durable. If it rejects, they may all be there at the next start: a failed sync leaves them in the browser's log. */
  commit(changes: Change[]): Promise<void>
  /** Is `commit` for changes that take back a failed one. If they only delete, they need no room. */
  revert(changes: Change[]): Promise<void>
}

/** Takes the records over. It calls lost, and settles nothing more, once they have been cleared or taken over again. */
export async function openStorage(name: string, lost: () => void): Promise<Storage> {
  const opening = indexedDB.open(name, 1)
  opening.onupgradeneeded = () => {
    opening.result.createObjectStore('records')
    opening.result.createObjectStore('fences')
  }
  const db = await succeeded(opening)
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

  const first = begin()
  const [last, keys, values] = await Promise.all([
    succeeded(first.fences.openKeyCursor(null, 'prev')), succeeded(first.records.getAllKeys()), succeeded(first.records.getAll() as IDBRequest<Bytes[]>),
  ])
  const own = Number(last?.key ?? 0) + 2
  first.fences.put(true, own - 1)
  first.fences.delete(IDBKeyRange.upperBound(own - fencesKept))
  first.transaction.commit()
  await first.durable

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

  return {
    entries: values.map((value, i) => [keys[i] as ArrayBuffer, value]),
    commit: changes => write(changes, (transaction, fences) => {
      fences.add(true, own)
      fences.delete(own)
      transaction.commit()
    }),
    // Adding a fence takes room, so this looks for one.
    revert: changes => write(changes, (transaction, fences) => {
      const count = fences.count(own)
      count.onsuccess = () => count.result > 0 && transaction.abort()
    }),
  }
}

function succeeded<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result)
    request.onerror = () => reject(request.error ?? new Error('failed'))
  })
}
