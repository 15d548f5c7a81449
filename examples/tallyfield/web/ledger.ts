// The wallet's SQL.

import { sql, type Statement, type Write } from 'strandline'

export interface Member { id: string, name: string, removed: number }
export interface Account { id: string, balance: number, credit: number }
export interface Payment { seq: number, id: string, payer: string, payee: string, amount: number, memo: string, at: number }
export interface Message { seq: number, id: string, author: string, body: string, at: number }
export interface DM extends Message { recipient: string }
/** Its photo is a hash in hex, or empty. */
export interface Listing { seq: number, id: string, seller: string, title: string, price: number, photo: string, at: number }

export interface Ledger {
  me: string
  can: string
  balance: number
  credit: number
  payments: Payment[]
  /** This member's other devices, and the unused links that would add one. */
  devices: { id: string, storage: number, at: number }[]
  spares: { id: string, expires: number }[]
  members: Member[]
  messages?: Message[]
  dms?: DM[]
  listings?: Listing[]
  /** Those of the members on the screen, for an admin. */
  accounts?: Account[]
}

export type List = 'payments' | 'messages' | 'dms' | 'listings'
export const pageSize = 20

const rows = (from: string, ...columns: string[]) =>
  `json((SELECT json_group_array(json_object(${columns.map(name => `'${name}', ${name}`).join(', ')})) FROM (${from})))`

/** A page starts before a seq, so it is as small anywhere in the history. It has one more row if there are older ones. */
const page = (from: string, ...columns: string[]) =>
  rows(`SELECT * FROM ${from} WHERE seq < :before ORDER BY seq DESC LIMIT ${pageSize + 1}`, 'seq', 'id', 'at', ...columns)

const part = (fields: string, args = {}): Statement => ({ sql: `SELECT json_object(${fields}) AS ledger`, args })

/**
 * Each gives a part of the Ledger as one JSON value. They are apart so that a commit runs few of them again: a payment only
 * its two members' `payments`. A voter runs those that don't ask who is reading once for all the members.
 */
export const queries = {
  /** One query sees one snapshot, so the balance and the payments always agree. */
  payments: (before: number) => part(`
    'me', strand_member(), 'can', (SELECT can FROM me),
    'balance', coalesce((SELECT balance FROM account), 0), 'credit', coalesce((SELECT credit FROM account), 0),
    'payments', ${page('my_payments', 'payer', 'payee', 'amount', 'memo')},
    'devices', ${rows('SELECT id, storage, joined_at AS at FROM my_devices WHERE id <> strand_device() ORDER BY at, id', 'id', 'storage', 'at')},
    'spares', ${rows('SELECT id, expires_at AS expires FROM my_spares', 'id', 'expires')}`, { before }),
  members: () => part(`'members', ${rows('SELECT * FROM people', 'id', 'name', 'removed')}`),
  messages: (before: number) => part(`'messages', ${page('messages', 'author', 'body')}`, { before }),
  dms: (before: number) => part(`'dms', ${page('my_dms', 'author', 'recipient', 'body')}`, { before }),
  listings: (before: number) => part(`'listings', ${page('(SELECT seq, id, at, seller, title, price, hex(photo) AS photo FROM listings)', 'seller', 'title', 'price', 'photo')}`, { before }),
  accounts: (members: string[]) => part(`'accounts', ${rows(`
    SELECT value AS id, coalesce(balance, 0) AS balance, coalesce(credit, 0) AS credit
    FROM json_each(:members) LEFT JOIN accounts ON member = value`, 'id', 'balance', 'credit')}`, { members: JSON.stringify(members) }),
}

/** `public` stands in for the others until the circle has had its migrations. */
export type Part = keyof typeof queries | 'public'

export const allows = ({ can }: Ledger, capability: string) =>
  can.split(',').some(held => held === capability || held === 'admin' || held === 'write' && capability.includes(':'))

// These name their columns, since they may wait in the outbox until after a view has gained another.
export const pay = (id: string, payee: string, amount: number, memo: string): Statement =>
  ({ sql: 'INSERT INTO pay(id, payee, amount, memo) VALUES (:id, :payee, :amount, :memo)', args: { id, payee, amount, memo } })
export const say = (id: string, body: string): Statement => ({ sql: 'INSERT INTO say(id, body) VALUES (:id, :body)', args: { id, body } })
export const tell = (id: string, recipient: string, body: string): Statement =>
  ({ sql: 'INSERT INTO tell(id, recipient, body) VALUES (:id, :recipient, :body)', args: { id, recipient, body } })

export const offer = (id: string, title: string, price: number, photo: Uint8Array | null) =>
  sql`INSERT INTO offer(id, title, price, bytes) VALUES (${id}, ${title}, ${price}, ${photo})`
/** Only an admin can withdraw another member's. */
export const withdraw = (id: string, isOwn: boolean) => isOwn ? sql`DELETE FROM offer WHERE id = ${id}` : sql`DELETE FROM listings WHERE id = ${id}`
export const photoQuery = (hash: Uint8Array) => sql`SELECT bytes FROM photo WHERE hash = ${hash}`

const views = { pay: 'payments', say: 'messages', tell: 'dms' } as const
const isTo = (view: string, write: Write) => write.statements[0]?.sql.startsWith(`INSERT INTO ${view}(`)

/** Gives the list that will show a write. */
export const listOf = (write: Write): List => Object.entries(views).find(([view]) => isTo(view, write))?.[1] ?? 'payments'

/** Is refused unless the member is an admin. */
export const setCredit = (member: string, credit: number) =>
  sql`INSERT INTO accounts(member, credit) VALUES (${member}, ${credit}) ON CONFLICT DO UPDATE SET credit = excluded.credit`

export interface Unsettled<Row> { write: Write, row: Row }

/** Returns the outbox's writes to a view, newest first, but for those that the ledger already shows. */
export function unsettled<Row extends { id: string }>(outbox: Write[], view: keyof typeof views, shown: Row[] = []): Unsettled<Row>[] {
  return outbox
    .filter(write => isTo(view, write))
    .map(write => ({ write, row: write.statements[0]?.args as unknown as Row }))
    .filter(({ write, row }) => write.reason ?? !shown.some(({ id }) => id === row.id))
    .reverse()
}
