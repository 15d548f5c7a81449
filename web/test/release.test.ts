import assert from 'node:assert/strict'
import { readFileSync, writeFileSync } from 'node:fs'
import { test } from 'node:test'
import { preview } from 'vite'
import { Phone } from './phone.js'
import { newFolder, run } from './rig.js'

/** Runs in the page, and gives the state that the service worker ends in. */
async function install() {
  const worker = (await navigator.serviceWorker.register('offline.js')).installing!
  while (!['activated', 'redundant'].includes(worker.state)) await new Promise(resolve => worker.onstatechange = resolve)
  return worker.state
}

void test('the wallet keeps no release whose program is altered or cut short', async t => {
  const outDir = newFolder(), path = `${outDir}/strandline.wasm`
  await run('tallyfield', ['--out', outDir], { cwd: process.env.CHECKOUT })
  const site = await preview({ logLevel: 'warn', build: { outDir }, preview: { host: '127.0.0.1', port: 0 } })
  t.after(() => site.close())
  const program = readFileSync(path), altered = Buffer.from(program)
  altered[altered.length - 1]++
  for (const [served, state] of [[altered, 'redundant'], [program.subarray(0, 8 << 20), 'redundant'], [program, 'activated']] as const) {
    writeFileSync(path, served)
    const page = await (await Phone.start(t)).visit(`${site.resolvedUrls!.local[0]}manifest.json`)
    assert.equal(await page.evaluate(install), state)
  }
})
