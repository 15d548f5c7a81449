// The service worker. It keeps the wallet's files, so that it opens with no network, and shows its notifications.
// A new release takes over once every tab of the old one has closed.

export {}

declare const self: ServiceWorkerGlobalScope
/** Each file's hash, which site.go adds. */
declare const release: Record<string, string>

const prefix = `tallyfield ${self.registration.scope} `, cacheName = prefix + Object.values(release).join()

async function keepRelease() {
  const requests = Object.entries(release).map(([name, integrity]) => new Request(name === 'index.html' ? '.' : name, { integrity, cache: 'no-cache' }))
  await (await caches.open(cacheName)).addAll(requests)
}

async function dropOthers() {
  for (const name of await caches.keys()) if (name.startsWith(prefix) && name !== cacheName) await caches.delete(name)
}

async function answer(request: Request) {
  return await caches.match(request.url.replace(/\/index\.html\b/, '/'), { cacheName, ignoreSearch: true, ignoreVary: true }) ?? fetch(request)
}

/** A wake-up has no content, and any member could send one, so this must not say that a payment has been made. */
const notify = () => self.registration.showNotification('Tallyfield', {
  body: 'Open the wallet to check for a new payment.', icon: 'tally.png', tag: 'payment', renotify: true,
} as NotificationOptions)

async function openWallet(notification: Notification) {
  notification.close()
  const { scope } = self.registration, tabs = await self.clients.matchAll({ type: 'window', includeUncontrolled: true })
  await (tabs.find(tab => tab.url.startsWith(scope))?.focus() ?? self.clients.openWindow(scope))
}

self.addEventListener('push', event => event.waitUntil(notify()))
self.addEventListener('notificationclick', event => event.waitUntil(openWallet(event.notification)))
self.addEventListener('install', event => event.waitUntil(keepRelease()))
self.addEventListener('activate', event => event.waitUntil(dropOthers()))
self.addEventListener('fetch', event => event.respondWith(answer(event.request)))
