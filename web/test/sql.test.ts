import assert from 'node:assert/strict'
import { test } from 'node:test'
import { Phone } from './phone.js'
import { eventually, newFolder, run, serve, startNetwork } from './rig.js'

const { cli, invite, join, rows, url } = await startNetwork(`
  CREATE TABLE accounts(id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, balance INT NOT NULL CHECK (balance >= 0));
  CREATE TABLE things(value)`)

void test('a link is used only by join, and only once', async t => {
  const link = await invite('read,insert:things'), page = await (await Phone.start(t)).visit(link)
  const { strand, can } = await page.evaluate(() => device.inspect(location.href))
  assert.deepEqual([strand, can], ['dev', 'read,insert:things'])
  assert.equal(await page.evaluate(() => device.membership()), undefined)
  assert.equal(await page.evaluate(() => app.codeOf(device.query('SELECT 1'))), 'not_found')
  assert.equal(await page.evaluate(() => app.codeOf(device.join(location.href.slice(0, -9)))), 'invite_invalid')

  const joined = await page.evaluate(() => device.join(location.href, { as: 'Ada' }))
  assert.deepEqual(await rows("SELECT id FROM strand_members WHERE name = 'Ada'"), [[joined.member]])
  await page.reload()
  assert.deepEqual(await page.evaluate(() => device.membership()), joined)
  await page.goto(link.replace('127.0.0.1', 'localhost')) // another site, and so another device
  assert.equal(await page.evaluate(() => app.codeOf(device.join(location.href))), 'invite_used')
})

void test('a member', async t => {
  const page = await join(await Phone.start(t), 'write,schema')

  await t.test('gets every value back as it was sent', async () => {
    const values = [null, 5, -0.5, Infinity, 2 ** 53 - 1, 2n ** 53n, 2n ** 63n - 1n, -(2n ** 63n), '', '\uFEFFa\0é😀', Uint8Array.of(), Uint8Array.of(0, 255)]
    const read = await page.evaluate(async values => {
      await device.batch(values.map(value => app.sql`INSERT INTO things VALUES (${value})`))
      return (await device.query('SELECT value, typeof(value) AS type FROM things')).rows
    }, values)
    assert.deepEqual(read.map(row => row.value), values)
    assert.equal(read.map(row => row.type).join(), 'null,integer,real,real,integer,integer,integer,integer,text,text,blob,blob')
    assert.deepEqual(await rows("SELECT hex(value) FROM things WHERE typeof(value) = 'text'"), [[''], ['EFBBBF6100C3A9F09F9880']])
  })

  await t.test('is never given or sends altered text', async () => {
    const got = await page.evaluate(async () => {
      const latin = "CAST(x'5A6FEB' AS TEXT)", half = '😀'.slice(0, 1)
      return [
        await app.codeOf(device.query(`SELECT ${latin}`)),
        await app.codeOf(device.transaction(tx => tx.run(`SELECT ${latin}`))),
        await app.codeOf(device.query(app.sql`SELECT ${half}`)),
        await app.codeOf(device.query(`SELECT '${half}'`)),
        (await device.query(app.sql`SELECT ${'\uFFFD😀'} AS v`)).rows[0]?.v,
        (await device.batch([`INSERT INTO things VALUES (${latin}) RETURNING value`, 'DELETE FROM things WHERE rowid = last_insert_rowid()']))[0]?.rows[0]?.value,
      ]
    })
    assert.deepEqual(got, ['invalid', 'invalid', 'invalid', 'invalid', '\uFFFD😀', Uint8Array.of(0x5a, 0x6f, 0xeb)])
  })

  await t.test('is refused arguments that SQL lacks, and goes on', async () => {
    const codes = await page.evaluate(() => Promise.all([
      ...[undefined, NaN, 2n ** 63n, new Date(), {}, [1], () => 1].map(value => device.run({ sql: 'SELECT ?', args: [value as never] })),
      ...[null, 1n, {}, { sql: 1n }, { sql: 'SELECT ?', args: 1 }].map(statement => device.run(statement as never)),
      device.run('DELETE FROM things', { key: 1 as never }), device.queue(['SELECT 1'], { expires: new Date(NaN) }), device.remove(undefined as never),
    ].map(app.codeOf)))
    assert.deepEqual(new Set(codes), new Set(['invalid']))
    assert.notEqual(await page.evaluate(() => app.codeOf(device.query('DELETE FROM things'))), 'ok')
    assert.deepEqual(await page.evaluate(async () => (await device.query({ sql: 'SELECT :a + :b', args: { a: 1, b: true } })).values), [[2]])
  })

  await t.test('commits once under a key', async () => {
    const [first, second] = await page.evaluate(async () => {
      device.expect()
      const write = () => device.run("INSERT INTO accounts(name, balance) VALUES ('keyed', 1) RETURNING id", { key: 'k' })
      return [await write(), await write()]
    })
    assert.deepEqual(second, first)
    assert.deepEqual([first.rowsAffected, first.values], [1, [[first.lastInsertRowid]]])
  })

  await t.test('loses no update among transactions that conflict', async () => {
    const attempts = await page.evaluate(async () => {
      await device.run("INSERT INTO accounts(name, balance) VALUES ('shared', 0)")
      let attempts = 0
      await Promise.all([1, 2, 3, 4].map(() => device.transaction(async tx => {
        const { rows: [{ balance }] } = await tx.run<{ balance: number }>("SELECT balance FROM accounts WHERE name = 'shared'")
        for (attempts++; attempts < 4;) await new Promise(resolve => setTimeout(resolve, 10))
        await tx.run(app.sql`UPDATE accounts SET balance = ${balance + 1} WHERE name = 'shared'`)
      })))
      return attempts
    })
    assert(attempts >= 7)
    assert.deepEqual(await rows("SELECT balance FROM accounts WHERE name = 'shared'"), [[4]])
  })

  await t.test('commits past a failed statement, but nothing of a function that throws or is cancelled', async () => {
    const codes = await page.evaluate(async () => {
      const insert = (name: string, balance: number) => app.sql`INSERT INTO accounts(name, balance) VALUES (${name}, ${balance})`
      const cancelling = new AbortController()
      return [
        await device.transaction(tx => Promise.all([tx.run(insert('tx 1', -1)), tx.run(insert('tx 2', 1))].map(app.codeOf))),
        await app.codeOf(device.transaction(async tx => {
          await tx.run(insert('tx 3', 1))
          throw new Error('no')
        })),
        await app.codeOf(device.transaction(async tx => {
          await tx.run(insert('tx 4', 1))
          cancelling.abort()
        }, { signal: cancelling.signal })),
        await app.codeOf((await device.transaction(tx => tx)).run(insert('tx 5', 1))),
      ]
    })
    assert.deepEqual(codes, [['rejected', 'ok'], 'Error: no', 'cancelled', 'invalid'])
    assert.deepEqual(await rows("SELECT name FROM accounts WHERE name LIKE 'tx %'"), [['tx 2']])
  })

  await t.test('uses Drizzle', async () => {
    const found = await page.evaluate(async () => {
      const { drizzle: db, accounts, eq } = app
      await db.batch([db.insert(accounts).values({ name: 'd1', balance: 10 }), db.insert(accounts).values({ name: 'd2', balance: 0 })])
      await db.transaction(async tx => {
        const payer = await tx.select().from(accounts).where(eq(accounts.name, 'd1')).get()
        await tx.update(accounts).set({ balance: payer!.balance - 3 }).where(eq(accounts.name, 'd1'))
        await app.codeOf(tx.transaction(async inner => {
          await inner.delete(accounts).where(eq(accounts.name, 'd2'))
          inner.rollback()
        }))
      })
      await app.codeOf(db.transaction(async tx => {
        await tx.delete(accounts).where(eq(accounts.name, 'd1'))
        await db.insert(accounts).values({ name: 'd3', balance: 3 }) // which is no part of the transaction
        tx.rollback()
      }))
      await device.verdict(await device.queue([app.forDrizzle.statement(db.insert(accounts).values({ name: 'd4', balance: 4 }))]))
      return Promise.all(['d1', 'nobody'].map(name => db.query.accounts.findFirst({ columns: { balance: true }, where: eq(accounts.name, name) })))
    })
    assert.deepEqual(found, [{ balance: 7 }, undefined])
    assert.deepEqual(await rows("SELECT balance FROM accounts WHERE name LIKE 'd_' ORDER BY name"), [[7], [0], [3], [4]])
  })

  await t.test('uses Kysely', async () => {
    const seen = await page.evaluate(async () => {
      const db = app.kysely
      const { insertId } = await db.insertInto('accounts').values({ name: 'k1', balance: 10 }).executeTakeFirstOrThrow()
      const set = (on: typeof db, balance: number) => on.updateTable('accounts').set({ balance }).where('id', '=', Number(insertId))
      const spend = (meanwhile: () => unknown) => db.transaction().execute(async tx => {
        const { balance } = await tx.selectFrom('accounts').select('balance').where('name', '=', 'k1').executeTakeFirstOrThrow()
        await meanwhile()
        return (await set(tx, balance - 1).executeTakeFirst()).numUpdatedRows
      })
      const conflict = await app.codeOf(spend(() => device.run(app.forKysely.statement(set(db, 5)))))
      return [conflict, await spend(() => null), (await db.introspection.getTables()).some(table => table.name === 'accounts')]
    })
    assert.deepEqual(seen, ['conflict', 1n, true])
    assert.deepEqual(await rows("SELECT balance FROM accounts WHERE name = 'k1'"), [[4]])
  })

  await t.test('lets nothing succeed in a Kysely transaction whose commit has failed', async () => {
    const codes = await page.evaluate(async () => {
      // Kysely's own guards are left out.
      const driver = app.forKysely.dialect(device).createDriver(), connection = await driver.acquireConnection()
      const set = (balance: number) => app.kysely.updateTable('accounts').set({ balance }).where('name', '=', 'k1').compile()
      await driver.beginTransaction(connection, {})
      await connection.executeQuery(app.kysely.selectFrom('accounts').select('balance').compile())
      await connection.executeQuery(set(1))
      await app.kysely.executeQuery(set(2))
      const commit = () => app.codeOf(driver.commitTransaction(connection))
      return [await commit(), await app.codeOf(connection.executeQuery(set(3))), await commit(), await app.codeOf(driver.rollbackTransaction(connection))]
    })
    assert.deepEqual(codes, ['conflict', 'conflict', 'conflict', 'ok'])
    assert.deepEqual(await rows("SELECT balance FROM accounts WHERE name = 'k1'"), [[2]])
  })

  await t.test('runs no statement that comes after Kysely has rolled its transaction back', async () => {
    await page.evaluate(async () => {
      const { tx } = await app.kysely.transaction().execute(tx => Promise.reject(Object.assign(new Error('failed'), { tx }))).catch((error: unknown) => error) as { tx: typeof app.kysely }
      await app.codeOf((async () => tx.updateTable('accounts').set({ balance: 9 }).where('name', '=', 'k1').execute())())
    })
    assert.deepEqual(await rows("SELECT balance FROM accounts WHERE name = 'k1'"), [[2]])
  })

  await t.test('applies each migration once', async () => {
    const migrate = () => page.evaluate(() => device.migrate([{ name: '0001_notes.sql', sql: 'CREATE TABLE notes(body)' }]))
    assert.deepEqual([await migrate(), await migrate()], [{ version: 1, applied: ['0001_notes.sql'] }, { version: 1, applied: [] }])
  })

  await t.test('follows a live query, whatever becomes of another', async () => {
    await page.evaluate(() => {
      device.watch('SELECT count(*) FROM notes', result => app.seen[0] = result.values[0][0])
      device.watch('SELECT nonsense', () => null, { onError: error => app.seen[1] = error.code })
    })
    await eventually(() => page.evaluate(() => app.seen), [0, 'sql'])
    await rows('INSERT INTO notes VALUES (1)')
    await eventually(() => page.evaluate(() => app.seen), [1, 'sql'])
  })
})

void test('a browser needs only one relay, and reaches it by TLS', async t => {
  const dir = newFolder(), pem = `${dir}/certificate.pem`
  await run('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-subj', '/CN=127.0.0.1', '-keyout', `${pem}.key`, '-out', pem])
  const address = (await serve(/\n/, 'strandline', [
    'relay', '--data', dir, '--drain', '0s', '--listen', '127.0.0.1:0', '--web', '127.0.0.1:0', '--web-cert', pem, '--web-key', `${pem}.key`,
  ])).trim()
  await cli('relays', 'add', address)
  const phone = await Phone.start(t)
  phone.link.ports = [Number(new URL(url).port), Number(address.split('/wss:')[1])]
  const page = await join(phone)
  assert.equal(await page.evaluate(async () => (await device.verdict(await device.queue(['INSERT INTO things VALUES (1)']))).state), 'committed')
})
