import assert from 'node:assert/strict'
import { execFile, spawn } from 'node:child_process'
import { once } from 'node:events'
import { mkdtempSync } from 'node:fs'
import { resolve } from 'node:path'
import { after } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { isDeepStrictEqual, promisify } from 'node:util'
import { preview } from 'vite'
import type { Phone } from './phone.js'

/** No test depends on how long anything takes, short of this. */
export const patience = 90_000

export const newFolder = () => mkdtempSync(resolve('data-'))
export const run = promisify(execFile)

/** Waits until look gives what is wanted. */
export async function eventually<T>(look: () => T | Promise<T>, wanted: T) {
  for (const end = Date.now() + patience; Date.now() < end; await sleep(50)) if (isDeepStrictEqual(await look(), wanted)) return
  assert.deepEqual(await look(), wanted)
}

/** Runs a program until the tests end, and returns its output once that matches. */
export async function serve(ready: RegExp, program: string, args: string[], cwd?: string) {
  const child = spawn(program, args, { cwd }), exited = once(child, 'exit')
  after(async () => {
    child.kill()
    await exited
  })
  let output = '', log = ''
  child.stdout.on('data', (data: Buffer) => output += data.toString())
  child.stderr.on('data', (data: Buffer) => log += data.toString())
  while (!ready.test(output)) {
    assert.equal(child.exitCode ?? child.signalCode, null, log)
    await sleep(50)
  }
  return output
}

async function servePage() {
  const site = await preview({ logLevel: 'warn', preview: { host: '127.0.0.1', port: 0 } })
  after(() => site.close())
  return site.resolvedUrls!.local[0]
}

/** Starts a pool, and a server for the page of app.ts. */
export async function startPool() {
  const output = await serve(/}\n$/, 'strandline', ['dev', '--json', '--dir', newFolder(), '--devices', '0', '--storage', '1', '--pool', '3', '--relayed'])
  return { pool: (JSON.parse(output) as { pool: string }).pool, url: await servePage() }
}

/** Starts `strandline dev`, and a server for the page of app.ts. */
export async function startNetwork(schema: string) {
  const dir = newFolder()
  await serve(/}\n$/, 'strandline', ['dev', '--json', '--dir', dir, '--devices', '0', '--relayed'])
  const url = await servePage()

  /** Runs a command as the admin. */
  async function cli<T>(command: string, ...args: string[]) {
    const { stdout } = await run('strandline', [command, 'dev', ...args, '--json', '--data', `${dir}/storage-1`], { maxBuffer: Infinity })
    return JSON.parse(stdout) as T
  }
  const rows = async (sql: string) => (await cli<{ rows: unknown[][] }>('sql', sql)).rows
  const invite = async (can = 'write') => (await cli<{ link: string }>('invite', '--can', can, '--page', url)).link
  await cli('sql', schema)
  return {
    url, cli, rows, invite,
    /** Opens a link in a new tab, and joins by it. */
    join: async (phone: Phone, can?: string) => {
      const page = await phone.visit(await invite(can))
      await page.evaluate(() => device.join(location.href))
      return page
    },
    /** Cuts a phone off from the relays, but not from the page. */
    isolate: (phone: Phone) => {
      phone.link.ports = [Number(new URL(url).port)]
      phone.link.cut()
      phone.link.mend()
    },
  }
}
