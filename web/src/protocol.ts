// What tabs and the worker say to one another. Tabs of different releases may meet, so these only ever gain fields.

import type { Failure, Invitation, InviteOptions, LinkDescription, Member, Membership, Migration, RecoveryKey, Removal, Result, Statement, Value, Write } from './types.js'

export type RawResult = Omit<Result, 'rows' | 'values'> & { rows: Value[][] }

export function resultOf<Row>({ rows: values, ...rest }: RawResult): Result<Row> {
  const rows = values.map(row => Object.fromEntries(rest.columns.map((name, i) => [name, row[i]])) as Row)
  return { ...rest, rows, values }
}

export interface Progress { begun?: true, result?: RawResult, failure?: Failure }
export type Step = { statement: Statement } | { commit: boolean }

export interface Found { strand: string, strandId: string, disputed: boolean, record: Uint8Array }

/** What package wasm serves. Before its result, an operation may send events, and waits for a response to each. */
export interface Operations {
  inspect: { args: { link: string }, result: LinkDescription }
  membership: { args: object, result: Membership | undefined }
  join: { args: { link: string, as?: string, recoveryKey?: string }, result: Membership }
  create: { args: { name: string, pool: string, as?: string, defaultCan?: string, migrationKey?: string, files: Migration[] }, result: Membership }
  draftKeyForAll: { args: object, result: string }
  keepKeyForAll: { args: { key: string }, result: string }
  offerKey: { args: object, result: null }
  findStrands: { args: { pool: string, key: string }, result: { strands: Found[], doubt?: Failure } }
  return: { args: Found & { key: string }, result: Membership }
  members: { args: object, result: Member[] }
  leave: { args: object, result: null }
  delete: { args: object, result: null }
  grant: { args: { who: string, can: string }, result: number }
  nameDevice: { args: { who?: string, name: string }, result: number }
  follow: { args: { link: string }, result: null }
  erase: { args: object, result: null }
  invite: { args: InviteOptions, result: Invitation }
  revoke: { args: { id: string }, result: number }
  remove: { args: { who: string, revokeKeys?: boolean }, result: Removal | number }
  rename: { args: { who: string, name: string }, result: number }
  eraseNames: { args: { who: string }, result: number }
  draftRecoveryKey: { args: object, result: string }
  recoveryKey: { args: { key: string }, result: RecoveryKey }
  setPushAddress: { args: { url: string, key?: string }, result: number }
  read: { args: { statements: readonly Statement[] }, result: RawResult[] }
  run: { args: { statements: readonly Statement[], key?: string }, result: RawResult[] }
  transaction: { args: { key?: string, readOnly: boolean, once: boolean }, event: Progress, result: number | undefined }
  watch: { args: { statement: Statement, keep?: string }, event: { result?: RawResult, trouble?: Failure }, result: null }
  forget: { args: { name: string }, result: null }
  queue: { args: { statements: readonly Statement[], key?: string, expires?: Date }, result: string }
  outbox: { args: object, result: Write[] }
  outboxEntry: { args: { id: string }, result: Write }
  watchOutbox: { args: object, event: Write[], result: null }
  verdict: { args: { id: string }, result: Write }
  cancel: { args: { id: string }, result: null }
  dismiss: { args: { id: string }, result: null }
  migrate: { args: { files: Migration[] }, result: { version: number, applied: string[] } }
  expect: { args: object, result: null }
  networkChanged: { args: object, result: null }
}

export type Operation = keyof Operations
export type EventOf<Op extends Operation> = Operations[Op] extends { event: infer Event } ? Event : never

/** If a call is sent `again`, to another worker, it has a new id and the same key. */
export interface Request { id: string, key: string, op: Operation, args: object, again: boolean }

/** On the channel that all share. A run is one life of a device in a worker, and each message for a worker names its run. */
export type Shared =
  | { kind: 'request', run: string, tab: string, request: Request }
  | { kind: 'response', run: string, id: string, response: unknown }
  | { kind: 'cancel', run: string, id: string }
  | { kind: 'ping', tab: string, serial: number }
  | { kind: 'leaving', tab: string }
  | { kind: 'started', run: string }

/** On one tab's own channel. A pong has no run while the worker is starting. */
export type Addressed =
  | { kind: 'pong', run?: string, serial: number }
  | { kind: 'forgotten', run: string }
  | { kind: 'event', run: string, id: string, event: unknown }
  | { kind: 'result', run: string, id: string, value: unknown, failure?: Failure }

/** From the hosting tab to its worker, to start a run of the device with that name. With no name, it stops the run. */
export interface Order { run: string, name?: string }

/** From the worker to the hosting tab. `lost` says that a run can no longer write, and must be replaced. A failure with no run is the worker's. */
export type Report = { kind: 'lost', run: string } | { kind: 'failed', run?: string } & Problem
export interface Problem { message: string, code?: Failure['code'] }

/** Names a device's database, its lock and its shared channel. */
export const sharedName = (name: string) => `strandline ${name}`

/** Names a tab's channel. */
export const tabName = (tab: string) => `strandline-tab ${tab}`
