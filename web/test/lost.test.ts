import { test } from 'node:test'
import { eventually } from './rig.js'
import { startVillage, Wallet } from './village.js'

const links = await startVillage()

/** Does to the traces of dismissed writes what following a recovery that lacks them does, and counts them. */
async function loseDismissedWrites() {
  const result = <T>(request: IDBRequest<T>) => new Promise<T>(resolve => request.onsuccess = () => resolve(request.result))
  const db = await result(indexedDB.open('strandline default')), records = db.transaction('records', 'readwrite').objectStore('records')
  const keys = await result(records.getAllKeys()) as ArrayBuffer[]
  const traces = keys.filter(key => /^o.+d.{16}$/s.test(String.fromCharCode(...new Uint8Array(key))))
  const lostWith = [0x11, 1, 0, 0, 0, 0, 0, 0, 0]
  for (const key of traces) await result(records.put(new Uint8Array([...await result(records.get(key) as IDBRequest<Uint8Array>), ...lostWith]), key))
  await new Promise(resolve => records.transaction.oncomplete = resolve)
  db.close()
  return traces.length
}

void test('the wallet tells of a dismissed payment that a recovery has lost, until that is acknowledged', async t => {
  const ben = await Wallet.joined(t, links.ben)
  await ben.pay('Ada', 9, 'Jam')
  await ben.shows('#payments li:first-child', /Jam\s+You paid Ada/)
  await ben.shows('#lost', '')
  await eventually(() => ben.page.evaluate(loseDismissedWrites), 1)
  for (let loads = 0; loads < 2; loads++) {
    await ben.page.reload()
    await ben.shows('#lost li', /^9 to Ada, for Jam, on /)
  }
  await ben.photograph('lost')
  await ben.tap('I understand')
  await ben.shows('#lost', '')
})
