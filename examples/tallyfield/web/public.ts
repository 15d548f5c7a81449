// A circle whose admin has yet to migrate it, where every member reads the tables.

import { sql } from 'strandline'
import { pageSize, type Account, type Ledger, type Member } from './ledger.js'

/** Earlier releases kept this query's result as `ledger`. Its text must stay as it is, for that to show with no network. */
export const publicQuery = (paymentsBefore = Infinity, messagesBefore = Infinity) => sql`SELECT json_object(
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
    FROM strand_devices WHERE member = strand_member() AND id <> strand_device() AND removed_at IS NULL)),
  'spares', json((
    SELECT json_group_array(json_object('id', id, 'expires', expires_at))
    FROM strand_invitations WHERE kind = 'device' AND member = strand_member() AND issuer = member AND state = 'open'))) AS ledger`

export function fromPublic(text: string): Partial<Ledger> {
  const all = JSON.parse(text) as Omit<Ledger, 'members'> & { members: (Member & Account & { can: string })[] }
  const { can, balance, credit } = all.members.find(({ id }) => id === all.me)!
  return { ...all, can, balance, credit, accounts: all.members, members: all.members.filter(({ name }) => !name.startsWith('host-')) }
}
