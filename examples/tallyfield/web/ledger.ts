// The wallet's SQL.

import { sql, type Statement, type Write } from 'strandline'

export interface Member { id: string, name: string, can: string, removed: number, balance: number, credit: number }
export interface Payment { seq: number, id: string, payer: string, payee: string, amount: number, memo: string, at: number }
export interface Message { seq: number, id: string, author: string, body: string, at: number }

export interface Ledger {
  me: string
  members: Member[]
  payments: Payment[]
  messages: Message[]
  /** This member's other devices, and the unused links that would add one. */
  devices: { id: string, storage: number, at: number }[]
  spares: { id: string, expires: number }[]
}

export type List = 'payments' | 'messages'
export const pageSize = 20

/**
 * Gives the Ledger as one JSON value. One query sees one snapshot, so balances and payments always agree. Each list has
 * a page from before a seq, so it costs the same anywhere in the history, and one more row if there are older ones.
 */
export const ledgerQuery = (paymentsBefore = Infinity, messagesBefore = Infinity) => sql`SELECT json_object(
  'me', strand_member(),
  'members', json((
    SELECT json_group_array(json_object(
      'id', m.id, 'name', m.name, 'can', m.can, 'removed', m.removed_at IS NOT NULL,
      'balance', coalesce(a.balance, 0), 'credit', coalesce(a.credit, 0)))
    FROM strand_members m LEFT JOIN accounts a ON a.member = m.id
    WHERE m.id NOT IN (SELECT member FROM strand_devices WHERE host))),
  'payments', json((
    SELECT json_group_array(json_object('seq', seq, 'id', id, 'payer', payer, 'payee', payee, 'amount', amount, 'memo', memo, 'at', at))
    FROM (SELECT * FROM payments WHERE seq < ${paymentsBefore} ORDER BY seq DESC LIMIT ${pageSize + 1}))),
  'messages', json((
    SELECT json_group_array(json_object('seq', seq, 'id', id, 'author', author, 'body', body, 'at', at))
    FROM (SELECT * FROM messages WHERE seq < ${messagesBefore} ORDER BY seq DESC LIMIT ${pageSize + 1}))),
  'devices', json((
    SELECT json_group_array(json_object('id', id, 'storage', storage, 'at', joined_at))
    FROM (SELECT * FROM strand_devices WHERE member = strand_member() AND id <> strand_device() AND removed_at IS NULL ORDER BY joined_at, id))),
  'spares', json((
    SELECT json_group_array(json_object('id', id, 'expires', expires_at))
    FROM strand_invitations WHERE kind = 'device' AND member = strand_member() AND issuer = member AND state = 'open' AND can NOT LIKE '%storage%'))) AS ledger`

// These name their columns, since they may wait in the outbox until after a view has gained another.
export const pay = (id: string, payee: string, amount: number, memo: string): Statement =>
  ({ sql: 'INSERT INTO pay(id, payee, amount, memo) VALUES (:id, :payee, :amount, :memo)', args: { id, payee, amount, memo } })
export const say = (id: string, body: string): Statement => ({ sql: 'INSERT INTO say(id, body) VALUES (:id, :body)', args: { id, body } })

/** Is refused unless the member is an admin. */
export const setCredit = (member: string, credit: number) =>
  sql`INSERT INTO accounts(member, credit) VALUES (${member}, ${credit}) ON CONFLICT DO UPDATE SET credit = excluded.credit`

export interface Unsettled<Row> { write: Write, row: Row }

/** Returns the outbox's writes to a view, newest first, but for those that the ledger already shows. */
export function unsettled<Row extends { id: string }>(outbox: Write[], view: 'pay' | 'say', shown: Row[]): Unsettled<Row>[] {
  return outbox
    .filter(write => write.statements[0]?.sql.startsWith(`INSERT INTO ${view}(`))
    .map(write => ({ write, row: write.statements[0]?.args as unknown as Row }))
    .filter(({ write, row }) => write.reason ?? !shown.some(({ id }) => id === row.id))
    .reverse()
}
