// What a call says of itself is true, and it does what it was asked, once.

import assert from 'node:assert/strict'
import { test } from 'node:test'
import type { Page } from 'playwright-core'
import { Phone } from './phone.js'
import { startNetwork } from './rig.js'

const { invite, isolate, join, rows, url } = await startNetwork(`
  CREATE TABLE accounts(id INTEGER PRIMARY KEY, name TEXT NOT NULL, balance INT NOT NULL); CREATE TABLE notes(body);
  INSERT INTO accounts VALUES (1, 'cents', 5), (2, 'kept', 100)`)
const notes = async (body: string) => (await rows(`SELECT count(*) FROM notes WHERE body = '${body}'`))[0][0]

void test('an admin', async t => {
  const page = await join(await Phone.start(t), 'admin')

  await t.test('is refused a template that JavaScript would change', async () => {
    const made = (template: string) => page.evaluate(`try { app.sql\`${template}\`.sql } catch (error) { error.code }`)
    for (const text of [String.raw`'C:\users'`, String.raw`'C:\Users'`, String.raw`'\1'`, String.raw`'\d+'`, String.raw`'\'`, String.raw`'\xyz'`, String.raw`'\$'`]) {
      assert.equal(await made(`SELECT \${1}, ${text}`), 'invalid', text)
    }
    assert.equal(await made(`SELECT \${1}, ${String.raw`'\\d\u00e9\n'`}`), "SELECT ?, '\\dé\n'")
  })

  await t.test('is refused the statements that would end a Drizzle transaction', async () => {
    for (const ending of ['rollback', 'commit', 'begin']) {
      const code = await page.evaluate(ending => app.codeOf(app.drizzle.transaction(async tx => {
        await tx.run("INSERT INTO notes VALUES ('drizzle')")
        await tx.run(ending)
      })), ending)
      assert.notEqual(code, 'ok', ending)
    }
    assert.equal(await notes('drizzle'), 0)
  })

  await t.test('is refused Kysely\'s Migrator', async () => {
    const code = await page.evaluate(async () => {
      const up = async (db: typeof app.kysely) => void await db.updateTable('accounts').set(e => ({ balance: e('balance', '*', 100) })).execute()
      const migrator = new app.Migrator({ db: app.kysely, provider: { getMigrations: () => Promise.resolve({ cents: { up } }) } })
      return ((await migrator.migrateToLatest()).error as { code?: string })?.code
    })
    assert.equal(code, 'unsupported')
    assert.deepEqual(await rows('SELECT balance FROM accounts WHERE id = 1'), [[5]])
  })
})

/** Has the page send its next call of an operation twice, as it does when another tab takes over. It hears only the second answer. */
const repeatNext = (page: Page, op: string) => page.evaluate(op => {
  const post = BroadcastChannel.prototype.postMessage // eslint-disable-line @typescript-eslint/unbound-method
  BroadcastChannel.prototype.postMessage = function (message: { request?: { op: string } }) {
    if (message.request?.op !== op) return post.call(this, message)
    BroadcastChannel.prototype.postMessage = post
    const tab = crypto.randomUUID(), unheard = new BroadcastChannel(`strandline-tab ${tab}`)
    unheard.onmessage = () => post.call(this, { ...message, request: { ...message.request, again: true } })
    post.call(this, { ...message, tab, request: { ...message.request, id: tab } })
  }
}, op)

void test('a change of membership that a tab repeats is made once, and has its first outcome', async t => {
  const page = await join(await Phone.start(t), 'admin')
  const { member } = (await page.evaluate(() => device.membership()))!
  await repeatNext(page, 'invite')
  const { id, link } = await page.evaluate(() => device.invite())
  assert.deepEqual(await rows(`SELECT id FROM strand_invitations WHERE issuer = '${member}'`), [[id]])
  await (await (await Phone.start(t)).visit(link)).evaluate(() => device.join(location.href, { as: 'Guest' }))
  await repeatNext(page, 'remove')
  assert.equal(await page.evaluate(() => app.codeOf(device.remove('Guest'))), 'ok')
})

void test('a join that the next visit will finish is not said to have failed', async t => {
  const phone = await Phone.start(t), link = await invite(), first = await phone.visit(url)
  await first.evaluate(() => device.membership())
  const second = await phone.visit(link)
  isolate(phone)
  const recorded = first.workers()[0].evaluate(`new Promise(resolve => {
    const { commit } = strandlineHost
    strandlineHost.commit = changes => commit(changes).then(resolve).then(() => new Promise(() => null))
  })`)
  await first.workers()[0].evaluate('null')
  const code = second.evaluate(() => app.codeOf(device.join(location.href)))
  await recorded
  await first.close()
  assert.equal(await code, 'unknown_outcome')
})

for (const { revertFails, code, commits } of [{ revertFails: true, code: 'unknown_outcome', commits: 1 }, { revertFails: false, code: 'disk_full', commits: 0 }]) {
  void test(`a write whose sync fails gives ${code} if it ${revertFails ? 'can\'t' : 'can'} be taken back`, async t => {
    const page = await join(await Phone.start(t))
    await page.evaluate(() => device.query('SELECT 1'))
    await page.workers()[0].evaluate(`{
      const { commit } = strandlineHost, fail = () => Promise.reject(new DOMException('', 'QuotaExceededError'))
      strandlineHost.commit = changes => {
        if (!changes.some(({ value }) => value && new TextDecoder().decode(value).includes('notes'))) return commit(changes)
        strandlineHost.commit = fail
        return commit(changes).then(fail)
      }
      if (${revertFails}) strandlineHost.revert = fail
    }`)
    assert.equal(await page.evaluate(body => app.codeOf(device.queue([app.sql`INSERT INTO notes VALUES (${body})`])), code), code)
    await page.reload()
    await page.evaluate(async () => device.verdict(await device.queue(["INSERT INTO notes VALUES ('later')"])))
    assert.equal(await notes(code), commits)
  })
}

const keep = (page: Page, name: string) => page.evaluate(name => new Promise(resolve => {
  const stop = device.watch(`SELECT balance AS ${name} FROM accounts WHERE id = 2`, ({ values }) => {
    stop()
    resolve(values[0][0])
  }, { keep: name, onTrouble: () => setTimeout(resolve, 0, 'none') })
}), name)

void test('kept results are no older than the rows that a write has shown', async t => {
  const phone = await Phone.start(t), page = await join(phone)
  assert.equal(await keep(page, 'balance'), 100)
  await page.reload()
  await rows('UPDATE accounts SET balance = 7 WHERE id = 2')
  await page.evaluate(() => device.batch(["INSERT INTO notes VALUES ('batch')", 'SELECT balance FROM accounts']))
  isolate(phone)
  await page.reload()
  assert.equal(await keep(page, 'balance'), 7)
})

void test('a result that was forgotten offline stays forgotten', async t => {
  const phone = await Phone.start(t), page = await join(phone)
  const [, other] = [await keep(page, 'secret'), await keep(page, 'other')]
  isolate(phone)
  await page.evaluate(() => device.forget('secret'))
  await page.reload()
  assert.deepEqual([await keep(page, 'other'), await keep(page, 'secret')], [other, 'none'])
})

void test('a tab that leaves as one of its calls ends does not stop the device', async t => {
  const phone = await Phone.start(t), first = await join(phone), second = await phone.visit(url), [worker] = first.workers()
  await worker.evaluate(`{
    const { tell, finish } = strandlineHost, { close } = BroadcastChannel.prototype, open = []
    strandlineHost.tell = (id, event) => (open.push(id), tell(id, event))
    self.ended = new Promise(resolve => BroadcastChannel.prototype.close = function () {
      close.call(this)
      resolve(Promise.try(() => open.forEach(id => finish(id, null))).then(() => open.length, String))
    })
  }; null`)
  await second.evaluate(() => new Promise(resolve => device.watchOutbox(resolve)))
  await second.reload()
  assert.equal(await worker.evaluate('ended'), 1)
})

void test('a recovery key puts a new browser in the place of a lost one, even once that is removed', async t => {
  const admin = await join(await Phone.start(t), 'admin'), lost = await join(await Phone.start(t), 'write')
  const was = (await lost.evaluate(() => device.membership()))!, { id, key, address } = await lost.evaluate(() => device.recoveryKey())
  assert.deepEqual(await admin.evaluate(async who => (await device.remove(who, { revokeKeys: false })).recoveryKeys.map(key => key.id), was.device), [id])
  const next = await (await Phone.start(t)).visit(url)
  assert.equal(await next.evaluate(async ([address, recoveryKey]) => (await device.join(address, { recoveryKey })).member, [address, key]), was.member)
  assert.equal(await admin.evaluate(who => app.codeOf(device.remove(who)), was.device), 'invite_used')
})

void test('a member is renamed, and its name is erased once it has gone', async t => {
  const admin = await join(await Phone.start(t), 'admin'), page = await join(await Phone.start(t), 'write')
  const { member } = (await page.evaluate(() => device.membership()))!, name = () => rows(`SELECT name FROM strand_members WHERE id = '${member}'`)
  await page.evaluate(who => device.rename(who, 'Dana'), member)
  assert.deepEqual(await name(), [['Dana']])
  await admin.evaluate(async () => { await device.remove('Dana'); await device.eraseNames('Dana') })
  assert.deepEqual(await name(), [[`member-${member.slice(0, 6)}`]])
})
