// What all of a site's devices share. Each record is set in one step, so any worker may use them, with no fence.

import { succeeded } from './storage.js'

async function using<T>(mode: IDBTransactionMode, work: (records: IDBObjectStore) => Promise<T>): Promise<T> {
  const opening = indexedDB.open('strandline', 1)
  opening.onupgradeneeded = () => opening.result.createObjectStore('records')
  const db = await succeeded(opening)
  try {
    const transaction = db.transaction('records', mode, { durability: 'strict' })
    const durable = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve
      transaction.onabort = () => reject(transaction.error ?? new Error('aborted'))
    })
    return (await Promise.all([work(transaction.objectStore('records')), durable]))[0]
  } finally {
    db.close()
  }
}

const get = (records: IDBObjectStore, name: string) => succeeded(records.get(name) as IDBRequest<Uint8Array | undefined>)

export const site = {
  /** Gives the seed of the key against which a pool counts the strands that this browser creates. */
  creator: () => using('readwrite', async records => {
    const seed = await get(records, 'creator') ?? crypto.getRandomValues(new Uint8Array(32))
    records.put(seed, 'creator')
    return seed
  }),
  /** Gives the public half of the recovery key for all strands. */
  keyForAll: () => using('readonly', records => get(records, 'keyForAll')),
  keepKeyForAll: (key: Uint8Array) => using('readwrite', async records => void await succeeded(records.put(key, 'keyForAll'))),
}
