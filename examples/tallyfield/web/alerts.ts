// Being told of a payment while the wallet is closed. offline.ts shows the notification.

import type { Device } from 'strandline'
import { $, setText } from './dom.js'
import { onSubmit, toast } from './forms.js'

export async function offerAlerts(device: Device) {
  if (!('PushManager' in window)) return // as on an iPhone, until the wallet is on the Home Screen
  const worker = await navigator.serviceWorker.ready
  // A subscription alone doesn't show that the circle knows of it, and the browser may end it at any time.
  const known = `push address of ${(await device.membership())?.device}`
  let on = false
  async function show() {
    const address = localStorage.getItem(known)
    on = !!address && address === (await worker.pushManager.getSubscription())?.endpoint
    setText('#alerts button', on ? 'Stop notifying me' : 'Notify me of payments')
    $('#alerts').hidden = false
  }
  async function toggle() {
    localStorage.removeItem(known)
    if (on) await device.unsubscribe(worker)
    else if (await Notification.requestPermission() === 'granted') localStorage.setItem(known, await device.subscribe(worker))
    else toast('This browser blocks the wallet’s notifications. You can allow them in its settings for this site.')
  }
  onSubmit('#alerts', () => toggle().finally(show))
  await show()
}
