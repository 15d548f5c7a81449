-- All that the page shows of the strand, as one JSON value. One query sees one snapshot, so balances and payments always agree.
-- It has up to ?3 payments from before seq ?1, and as many messages from before seq ?2, so it costs the same on any page of the history.
SELECT json_object(
  'me', strand_member(),
  'members', json((
    SELECT json_group_array(json_object(
      'id', m.id, 'name', m.name, 'can', m.can, 'removed', m.removed_at IS NOT NULL,
      'balance', coalesce(a.balance, 0), 'credit', coalesce(a.credit, 0)))
    FROM strand_members m LEFT JOIN accounts a ON a.member = m.id
    WHERE m.id NOT IN (SELECT member FROM strand_devices WHERE host))),
  'storage', json((
    SELECT json_group_array(json_object('member', member, 'host', host)) FROM strand_devices WHERE storage)),
  'payments', json((
    SELECT json_group_array(json_object('seq', seq, 'id', id, 'payer', payer, 'payee', payee, 'amount', amount, 'memo', memo, 'at', at))
    FROM (SELECT * FROM payments WHERE seq < ?1 ORDER BY seq DESC LIMIT ?3))),
  'messages', json((
    SELECT json_group_array(json_object('seq', seq, 'id', id, 'author', author, 'body', body, 'at', at))
    FROM (SELECT * FROM messages WHERE seq < ?2 ORDER BY seq DESC LIMIT ?3))))
