// What the wallet costs a slow phone. Sizes are checked. Times are only reported, since they depend on the machine.

import assert from 'node:assert/strict'
import { readdirSync, readFileSync } from 'node:fs'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { startVillage } from './village.js'

const { ada: link } = await startVillage()
const share = 1 / 4
const status = (pid: number, field: string) => new RegExp(`${field}:\\s*(\\d+)`).exec(readFileSync(`/proc/${pid}/status`, 'utf8'))![1]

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

/**
 * Holds a process, with all its threads, to a share of one core, until done says so. It gives the most memory that it had.
 * Chromium's own throttle spares workers. This goes by the time that was used, since a busy process is slow to stop.
 */
async function throttle(pid: number, done: () => boolean) {
  const usedBy = new Map<string, number>()
  function usedMs() {
    for (const thread of readdirSync(`/proc/${pid}/task`)) {
      try {
        usedBy.set(thread, parseInt(readFileSync(`/proc/${pid}/task/${thread}/schedstat`, 'utf8')) / 1e6)
      } catch { /* it has just ended */ }
    }
    return [...usedBy.values()].reduce((sum, ms) => sum + ms)
  }
  // Each stop costs every thread some time, so it runs in bursts, as under the kernel's own quotas.
  const burstMs = 25
  let megabytes = 0, used = usedMs(), at = performance.now(), credit = 0
  while (!done()) {
    await sleep(4)
    const before = { used, at }
    used = usedMs()
    at = performance.now()
    credit = Math.min(burstMs, credit + (at - before.at) * share - (used - before.used))
    megabytes = Math.max(megabytes, Math.round(Number(status(pid, 'RssAnon')) * 1024 / 1e6))
    if (credit >= 0) continue
    process.kill(pid, 'SIGSTOP')
    await sleep((burstMs - credit) / share)
    process.kill(pid, 'SIGCONT')
  }
  return megabytes
}

async function visitSlowly(phone: Phone, url: string, memo: string) {
  const page = await phone.visit(new URL('manifest.json', url).href), pid = await processOf(page)
  let done = false, ms
  const megabytes = throttle(pid, () => done)
  try {
    await page.goto(url, { waitUntil: 'domcontentloaded' })
    ms = await page.evaluate(payPromptly, { memo, payments: 1 })
    await page.evaluate(payPromptly, { memo: `More, ${memo}`, payments: Number(process.env.PAYMENTS ?? 5) })
    await page.evaluate(() => navigator.serviceWorker.ready.then(() => null))
  } finally {
    done = true
    await megabytes
  }
  assert.equal(await processOf(page), pid, 'the page ran in another process')
  return { ms, megabytes: await megabytes }
}

void test('the wallet fits a phone with a quarter of a core, 10 Mbit/s and a round trip of 60 ms', async t => {
  const phone = await Phone.start(t)
  Object.assign(phone.link, { bitsPerSecond: 10e6, roundTripMs: 60 })
  const visits = []
  for (const url of [link, link.split('#')[0]]) {
    visits.push(await visitSlowly(phone, url, `Visit ${visits.length}`))
    await phone.context.close()
    await phone.launch()
  }
  t.diagnostic(JSON.stringify({ downloadedBytes: phone.link.received, visits }))
  assert(phone.link.received <= 5e6, `it downloaded ${phone.link.received} bytes`)
  for (const { megabytes } of visits) assert(megabytes <= 200, `it took ${megabytes} MB of memory`)
})
