// What the wallet costs a slow phone. Sizes are checked. Times are only reported, since they depend on the machine.

import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { run } from './rig.js'
import { startVillage } from './village.js'

const { ada: link } = await startVillage()
const share = 1 / 4
const status = (pid: number | 'self', field: string) => new RegExp(`${field}:\\s*(\\d+)`).exec(readFileSync(`/proc/${pid}/status`, 'utf8'))![1]

/** Runs in the page. It taps each button as soon as that is there, and gives the time at which the last payment shows as made. */
async function payPromptly({ memo, payments }: { memo: string, payments: number }) {
  const $ = <E extends HTMLElement>(selector: string) => document.querySelector<E>(selector)!
  const until = async (holds: () => unknown) => {
    while (!holds()) await new Promise(resolve => setTimeout(resolve, 20))
  }
  if (location.hash) {
    await until(() => !$('#welcome').hidden)
    $('#join button').click()
  }
  for (let n = 0; n < payments; n++) {
    await until(() => !$('#wallet').hidden && !$('#pay').ariaBusy)
    $<HTMLSelectElement>('#pay select').selectedIndex = 1
    $<HTMLInputElement>('#pay [name=amount]').value = '1'
    $<HTMLInputElement>('#pay [name=text]').value = `${memo} ${n}`
    $('#pay button').click()
    await until(() => $('#payments li').textContent.includes(`${memo} ${n}You paid`))
  }
  return Math.round(performance.now())
}

/** Only a trace tells which process a page has. */
async function processOf(page: Page) {
  const browser = page.context().browser()!
  await browser.startTracing(page, { categories: ['blink.user_timing'] })
  await page.evaluate(() => void performance.mark('here'))
  const { traceEvents } = JSON.parse((await browser.stopTracing()).toString()) as { traceEvents: { name: string, pid: number }[] }
  return traceEvents.find(event => event.name === 'here')!.pid
}

/** Opens a page whose process, with all its threads, has a share of one core. Chromium's own throttle spares workers. */
async function visitSlowly(phone: Phone, url: string, memo: string) {
  const page = await phone.visit(new URL('manifest.json', url).href)
  const pid = await processOf(page)
  await run('taskset', ['--all-tasks', '--pid', '--cpu-list', status('self', 'Cpus_allowed_list'), String(pid)])
  let megabytes = 0, ran = 0, done = false
  const began = performance.now()
  const throttling = (async () => {
    while (!done) {
      const woken = performance.now()
      await sleep(2)
      process.kill(pid, 'SIGSTOP')
      ran += performance.now() - woken
      megabytes = Math.max(megabytes, Math.round(Number(status(pid, 'RssAnon')) * 1024 / 1e6))
      await sleep(Math.max(0, began + ran / share - performance.now()))
      process.kill(pid, 'SIGCONT')
    }
  })()
  try {
    await page.goto(url, { waitUntil: 'domcontentloaded' })
    const ms = await page.evaluate(payPromptly, { memo, payments: 1 })
    await page.evaluate(payPromptly, { memo: `More, ${memo}`, payments: Number(process.env.PAYMENTS ?? 5) })
    assert.equal(await processOf(page), pid, 'the page ran in another process')
    return { ms, megabytes }
  } finally {
    done = true
    await throttling
  }
}

void test('the wallet fits a phone with a quarter of a core, 10 Mbit/s and a round trip of 60 ms', async t => {
  const phone = await Phone.start(t)
  Object.assign(phone.link, { bitsPerSecond: 10e6, roundTripMs: 60 })
  const first = await visitSlowly(phone, link, 'First')
  await phone.context.pages().at(-1)!.evaluate(() => navigator.serviceWorker.ready.then(() => null))
  await phone.context.close()
  await phone.launch()
  const later = await visitSlowly(phone, link.split('#')[0], 'Later')
  t.diagnostic(JSON.stringify({ downloadedBytes: phone.link.received, first, later }))
  assert(phone.link.received <= 5e6)
  assert(Math.max(first.megabytes, later.megabytes) <= 200)
})
