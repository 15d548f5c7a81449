/** What SQL gives. An integer is a number if that holds it exactly, and otherwise a bigint. */
export type Value = null | number | bigint | string | Uint8Array

/** What SQL takes. A whole number is an INTEGER, as is a boolean. */
export type Argument = Value | boolean | ArrayBuffer

/** One SQL statement. Its arguments go by position, or by name. */
export type Statement = string | BoundStatement

export interface BoundStatement {
  sql: string
  args?: readonly Argument[] | Readonly<Record<string, Argument>>
}

/** What one statement produced. */
export interface Result<Row = Record<string, Value>> {
  columns: string[]
  /** Each row by its columns' names. */
  rows: Row[]
  /** The same rows, in the order of `columns`. */
  values: Value[][]
  rowsAffected: number
  /** It is absent inside a transaction, where `RETURNING` gives it. */
  lastInsertRowid?: number | bigint
  /** That of the commit, or of the state that was read. */
  position: number
  /** It is a kept result, and the strand may have changed since. */
  stale: boolean
}

export type Code =
  | 'conflict' | 'rejected' | 'sql' | 'forbidden' | 'removed' | 'no_quorum' | 'unknown_outcome' | 'catching_up'
  | 'snapshot_expired' | 'undone' | 'maybe_undone' | 'spent' | 'invite_used' | 'invite_expired' | 'invite_invalid' | 'too_large'
  | 'overloaded' | 'disk_full' | 'upgrade_required' | 'frozen' | 'not_found' | 'invalid' | 'internal'
  | 'cancelled' | 'not_persistent' | 'unsupported'

export interface Failure {
  code: Code
  message: string
  /** After `unknown_outcome`, the id to ask `verdict` about. Without one, repeat the write under the same key. */
  id?: string
  /** SQLite's extended result code. */
  sqlite?: number
  /** The statement that failed, counted from 1. */
  statement?: number
  retryAfterMs?: number
  /** After `spent`, where a transaction committed under the key, if the strand knows of one. */
  committedAt?: number
}

/** A queued write, or a transaction whose outcome was unknown. */
export interface Write {
  id: string
  /** A write is `spent` if it was not run because its key was past its life. An earlier attempt may have committed. */
  state: 'queued' | 'committed' | 'rejected' | 'spent' | 'undone' | 'maybe_undone'
  /**
   * Neither it nor any attempt under its key has ever left this browser. Any other queued write may have committed already.
   * That says nothing of an attempt by another device.
   */
  unsent: boolean
  /** In a list, an argument of over 4 KiB is `{ omitted: bytes }`, which can't be queued again: `outboxEntry` has it. */
  statements: Required<BoundStatement>[]
  key?: string
  /** That of its commit. */
  position?: number
  /** Why it was rejected, spent or undone. */
  reason?: Failure
  queuedAt?: Date
  expires?: Date
}

export interface Membership {
  /** The strand's name. */
  strand: string
  strandId: string
  /** What `strand_member()` gives. */
  member: string
  /** What `strand_device()` gives. */
  device: string
  /** The device knows that it has been removed. */
  removed: boolean
  /** That is because an admin has deleted the strand. */
  deleted: boolean
  /** Its member reads only through `select:` capabilities, as far as the device has heard. */
  confined: boolean
  /** A recovery key could put another device in this one's place, as far as it has heard. */
  hasKey: boolean
}

export interface Member { id: string, name: string, can: string, removed: boolean, devices: MemberDevice[] }

/** Its name may be empty. A browser has `noCopy`, and `hasKey` says that a recovery key could replace it. */
export interface MemberDevice { id: string, name: string, joined: Date, storage: boolean, host: boolean, noCopy: boolean, removed: boolean, hasKey: boolean }

/** One of an application's numbered migrations, named as in `001_start.sql`. */
export interface Migration { name: string, sql: string }

export interface CreateOptions {
  /** The address that `strandline pool status` prints. */
  pool: string
  /** The founding member's name. The default is "founder". */
  as?: string
  migrations?: readonly Migration[]
  /** What the role `member` may do, which an invitation gives by default. The default is `write`. */
  defaultCan?: string
  /** The public key whose signed migrations any member may commit. */
  migrationKey?: string
}

/** What a call on all strands has done in one. */
export interface StrandOutcome {
  /** The name under which to `open` its device. */
  name: string
  /** These are absent only if that device can't start. */
  strand?: string
  strandId?: string
  done: boolean
  /** Why it is not done. */
  reason?: Failure
}

export interface KeyForAll {
  /** The secret to write down. Whoever has it can take this browser's place. */
  key: string
  /** Where one is not done, any earlier key still works in place of this, and its device keeps trying while it is open. */
  strands: StrandOutcome[]
}

export interface Return {
  strands: StrandOutcome[]
  /** It is set if some strand is still to do, or there may be others. Call `joinAll` again. */
  unfinished?: Failure
}

/** What a link says of itself. Whoever made it chose these words, and the strand's own record decides. */
export interface LinkDescription {
  strand: string
  strandId: string
  /** The capabilities that it grants, separated by commas. */
  can: string
  expires: Date
  /** It adds a device to a member, and no new member. */
  device: boolean
  /** That member's name, or the one that a new member must take. */
  member?: string
}

export interface InviteOptions {
  /** The default is `member`. */
  role?: string
  /** Grants these capabilities, in place of a role. */
  can?: string
  /** The default is a day, and the most is a year. */
  lifetimeMs?: number
  /** Fixes the new member's name. */
  name?: string
  /** Invites another device of this member. */
  device?: boolean
  /** Lets an admin invite a device for a member who has lost theirs. */
  for?: string
  /** The page that the link opens. The default is this one. */
  page?: string
}

export interface Invitation extends LinkDescription {
  /** What `revoke` takes. */
  id: string
  /** The secret to hand over. */
  link: string
}

/** A secret to keep on paper, and the strand's address, which goes with it and admits nobody. `revoke` takes the id. */
export interface RecoveryKey { id: string, key: string, address: string }

/** What a removed device has left behind it. */
export interface Removal {
  /** These can still bring its member back. */
  recoveryKeys: { id: string, device: string, made: Date }[]
  /** A device that such a key had already put in its place. That stays, so check that it is no thief's. */
  replacedBy?: string
}
