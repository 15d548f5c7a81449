import type { DrizzleConfig, Query } from 'drizzle-orm'
import { drizzle as overProxy, type SqliteRemoteDatabase } from 'drizzle-orm/sqlite-proxy'
import type { Argument, BoundStatement, Device, Result } from './index.js'

/** Turns a Drizzle query into what `queue`, `watch` and a keyed `run` take. */
export function statement(query: { toSQL(): Query }): BoundStatement {
  return bind(query.toSQL())
}

const bind = ({ sql, params }: Query): BoundStatement => ({ sql, args: params as Argument[] })

function shape({ values, rowsAffected, lastInsertRowid }: Result, method: string) {
  return { rows: (method === 'get' ? values[0] : values) as unknown[], rowsAffected, lastInsertRowid }
}

/** Returns a Drizzle database. Its transactions run again after a conflict, as those of `Device.transaction` do. */
export function drizzle<Schema extends Record<string, unknown> = Record<string, never>>(
  device: Device, config: DrizzleConfig<Schema> = {},
): SqliteRemoteDatabase<Schema> {
  const batch = async (queries: (Query & { method: string })[]) =>
    (await device.batch(queries.map(bind))).map((result, i) => shape(result, queries[i]!.method))
  const db = overProxy(async (sql, params, method) => shape(await device.run(bind({ sql, params })), method), batch, config)

  // Drizzle's proxy has one session, where any query that ran meanwhile would join a transaction. So each gets its own.
  db.transaction = work => device.transaction(tx => {
    // Drizzle's own `begin`, `commit` and `rollback` are not needed. The application's must be refused, and not ignored.
    let working = false
    const own = overProxy(async (sql, params, method) =>
      !working && ['begin', 'commit', 'rollback'].includes(sql) ? { rows: [] } : shape(await tx.run(bind({ sql, params })), method), batch, config)
    return own.transaction(async within => {
      working = true
      try {
        return await work(within)
      } finally {
        working = false
      }
    })
  })
  return db
}
