-- All that the page shows of the strand, as one JSON value. One query sees one snapshot, so balances and payments always agree.
SELECT json_object(
  'me', strand_member(),
  'members', json((
    SELECT json_group_array(json_object(
      'id', m.id, 'name', m.name, 'can', m.can, 'removed', m.removed_at IS NOT NULL,
      'balance', coalesce(a.balance, 0), 'credit', coalesce(a.credit, 0)))
    FROM strand_members m LEFT JOIN accounts a ON a.member = m.id)),
  'payments', json((
    SELECT json_group_array(json_object('id', id, 'payer', payer, 'payee', payee, 'amount', amount, 'memo', memo, 'at', at))
    FROM (SELECT * FROM payments ORDER BY seq DESC LIMIT 50))),
  'messages', json((
    SELECT json_group_array(json_object('id', id, 'author', author, 'body', body, 'at', at))
    FROM (SELECT * FROM messages ORDER BY seq DESC LIMIT 50))))
