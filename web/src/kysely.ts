import {
  SqliteAdapter, SqliteIntrospector, SqliteQueryCompiler,
  type Compilable, type CompiledQuery, type DatabaseConnection, type Dialect, type Driver, type QueryResult,
} from 'kysely'
import { StrandlineError } from './error.js'
import type { Argument, BoundStatement, Device, Transaction } from './index.js'

/** Turns a Kysely query into what `queue`, `watch` and a keyed `run` take. */
export function statement(query: Compilable): BoundStatement {
  return bind(query.compile())
}

const bind = ({ sql, parameters }: CompiledQuery): BoundStatement => ({ sql, args: parameters as Argument[] })

const rollback = new Error('rolled back')

class Connection implements DatabaseConnection {
  #open?: { tx: Transaction, decide: (commit: boolean) => void, ended: Promise<void> }

  constructor(private readonly device: Device) {}

  begin(readOnly: boolean) {
    return new Promise<void>((begun, failed) => {
      const ended: Promise<void> = this.device.transaction(async tx => {
        const commit = new Promise<boolean>(decide => this.#open = { tx, decide, ended })
        begun()
        if (!await commit) throw rollback
      }, { readOnly, once: true })
      ended.catch(failed)
    })
  }

  /**
   * A transaction whose commit has failed stays until its rollback, so that nothing more succeeds in its name.
   * That rollback gives no error, which would hide the first.
   */
  async end(commit: boolean) {
    const open = this.#open
    open?.decide(commit)
    await (commit ? open?.ended : Promise.allSettled([open?.ended]))
    if (this.#open === open) this.#open = undefined
  }

  async savepoint(verb: string, name: string) {
    await this.#open?.tx.run(`${verb} "${name.replaceAll('"', '""')}"`)
  }

  async executeQuery<Row>(query: CompiledQuery): Promise<QueryResult<Row>> {
    const { rows, rowsAffected, lastInsertRowid } = await (this.#open?.tx ?? this.device).run<Row>(bind(query))
    return { rows, numAffectedRows: BigInt(rowsAffected), insertId: lastInsertRowid === undefined ? undefined : BigInt(lastInsertRowid) }
  }

  async *streamQuery<Row>(query: CompiledQuery) {
    yield await this.executeQuery<Row>(query)
  }
}

/** The stock adapter takes it that no other connection exists. A real lock would outlive a tab that closes in mid-migration. */
class Adapter extends SqliteAdapter {
  override acquireMigrationLock() {
    return Promise.reject(new StrandlineError({ code: 'unsupported', message: "two devices could both run a migration of Kysely's Migrator: use device.migrate" }))
  }
}

/** Returns a Kysely dialect. Kysely can't run a transaction again, so one may fail with `conflict` or `snapshot_expired`. */
export function dialect(device: Device): Dialect {
  const nothing = () => Promise.resolve()
  const driver: Driver = {
    init: nothing, destroy: nothing, releaseConnection: nothing,
    acquireConnection: () => Promise.resolve(new Connection(device)),
    beginTransaction: (c: Connection, settings) => c.begin(settings.accessMode === 'read only'),
    commitTransaction: (c: Connection) => c.end(true),
    rollbackTransaction: (c: Connection) => c.end(false),
    savepoint: (c: Connection, name) => c.savepoint('SAVEPOINT', name),
    rollbackToSavepoint: (c: Connection, name) => c.savepoint('ROLLBACK TO', name),
    releaseSavepoint: (c: Connection, name) => c.savepoint('RELEASE', name),
  }
  return {
    createDriver: () => driver,
    createAdapter: () => new Adapter(),
    createQueryCompiler: () => new SqliteQueryCompiler(),
    createIntrospector: db => new SqliteIntrospector(db),
  }
}
