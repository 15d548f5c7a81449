// An application's page, which hands what it has imported to the tests.

import { eq } from 'drizzle-orm'
import { integer, sqliteTable, text } from 'drizzle-orm/sqlite-core'
import { Kysely, Migrator, type Generated } from 'kysely'
import { devices, draftRecoveryKeyForAll, joinAll, open, recoveryKeyForAll, sql, StrandlineError, type Device } from 'strandline'
import * as forDrizzle from 'strandline/drizzle'
import * as forKysely from 'strandline/kysely'

const accounts = sqliteTable('accounts', { id: integer().primaryKey(), name: text().notNull(), balance: integer().notNull() })
interface Tables { accounts: { id: Generated<number>, name: string, balance: number } }

const own = open({ acceptEviction: !location.search.includes('strict') })
const others = new Map([['default', own]])
const imported = {
  devices, draftRecoveryKeyForAll, joinAll, recoveryKeyForAll,
  /** Gives the page's device of a name. */
  named: (name: string) => others.get(name) ?? others.set(name, open({ name, acceptEviction: true })).get(name)!,
  sql, eq, accounts, forDrizzle, forKysely, Migrator,
  drizzle: forDrizzle.drizzle(own, { schema: { accounts } }),
  kysely: new Kysely<Tables>({ dialect: forKysely.dialect(own) }),
  /** Gives the code with which a call fails. */
  codeOf: (call: Promise<unknown>) => call.then(() => 'ok', (error: unknown) => error instanceof StrandlineError ? error.code : String(error)),
  /** Is for a test to note what it has seen. */
  seen: [] as unknown[],
}

declare global {
  const device: Device
  const app: typeof imported
}
Object.assign(globalThis, { device: own, app: imported })
