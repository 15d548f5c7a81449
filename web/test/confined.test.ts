import assert from 'node:assert/strict'
import { test } from 'node:test'
import { Phone } from './phone.js'
import { eventually, startNetwork } from './rig.js'

const { cli, join, rows } = await startNetwork(`
  CREATE TABLE dms(sender TEXT, recipient TEXT, body TEXT);
  CREATE VIEW dm AS SELECT * FROM dms WHERE strand_member() IN (sender, recipient);
  CREATE TRIGGER send INSTEAD OF INSERT ON dm BEGIN INSERT INTO dms VALUES (strand_member(), NEW.recipient, NEW.body); END;
  INSERT INTO dms VALUES ('ann', 'bob', 'secret')`)

void test('a confined member writes, queues and watches, and sees only its view', async t => {
  const page = await join(await Phone.start(t), 'select:dm,insert:dm')
  const { member, confined } = (await page.evaluate(() => device.membership()))!
  assert.equal(confined, true)
  assert.equal(await page.evaluate(() => app.codeOf(device.query('SELECT * FROM dms'))), 'forbidden')

  await page.evaluate(async () => {
    device.watch('SELECT body FROM dm', ({ values }) => app.seen[0] = values.join(), { keep: 'inbox', onError: error => app.seen[1] = error.code })
    await device.batch(["INSERT INTO dm(body) VALUES ('batch')"])
    await device.transaction(tx => tx.run('INSERT INTO dm(body) SELECT upper(body) FROM dm'))
    await device.queue(["INSERT INTO dm(body) VALUES ('queued')"])
  })
  await eventually(() => page.evaluate(() => app.seen[0]), 'batch,BATCH,queued')
  await rows(`INSERT INTO dms VALUES ('ann', '${member}', 'hello')`)
  await eventually(() => page.evaluate(() => app.seen[0]), 'batch,BATCH,queued,hello')

  await cli('grant', member, 'select,insert:dm')
  await eventually(() => page.evaluate(() => app.seen[1]), 'forbidden')
})
