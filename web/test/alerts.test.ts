import assert from 'node:assert/strict'
import { test } from 'node:test'
import { PushService } from './push.js'
import { eventually } from './rig.js'
import { startVillage, Wallet } from './village.js'

const service = new PushService()
await service.listen()
const links = await startVillage('-push-origin', service.origin)

void test('a payee whose wallet is closed is notified, by its latest subscription', async t => {
  const [ada, ben] = await Promise.all([links.ada, links.ben].map(link => Wallet.joined(t, link)))
  const { context } = ada.phone, { origin } = new URL(links.ada)
  await service.serve(ada.page)
  await context.grantPermissions([], { origin })
  await ada.tap('Notify me of payments')
  await ada.shows('#toast', /blocks the wallet’s notifications/)

  await context.grantPermissions(['notifications'], { origin })
  for (const then of ['Stop notifying me', 'Notify me of payments', 'Stop notifying me']) {
    await ada.page.locator('#alerts button').tap()
    await ada.shows('#alerts:not([aria-busy]) button', then)
  }
  await ada.page.goto(`${origin}/manifest.json`)
  await ben.pay('Ada', 3)
  await eventually(() => service.taken, [2])

  const control = await context.newCDPSession(ada.page)
  const registrationId = new Promise<string>(found => control.on('ServiceWorker.workerRegistrationUpdated', ({ registrations }) => {
    for (const { scopeURL, registrationId } of registrations) if (scopeURL.startsWith(origin)) found(registrationId)
  }))
  await control.send('ServiceWorker.enable')
  // Chromium forgets a notification if it is asked for the list while it is showing that, so this waits until it has.
  const [worker] = context.serviceWorkers()
  await worker.evaluate(() => {
    const { registration } = globalThis as unknown as { registration: ServiceWorkerRegistration }, show = registration.showNotification.bind(registration)
    registration.showNotification = (...args) => show(...args).then(() => void Object.assign(globalThis, { shown: true }))
  })
  await control.send('ServiceWorker.deliverPushMessage', { origin, registrationId: await registrationId, data: '' })
  await eventually(() => worker.evaluate(() => 'shown' in globalThis), true)
  const shown = await ada.page.evaluate(async () => (await (await navigator.serviceWorker.ready).getNotifications()).map(({ body }) => body))
  assert.deepEqual(shown, ['Open the wallet to check for a new payment or message.'])
})
