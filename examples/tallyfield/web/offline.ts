// The service worker. It keeps the wallet's files, so that it opens with no network, and shows its notifications.
// A new release takes over once every tab of the old one has closed.

export {}

declare const self: ServiceWorkerGlobalScope
/** site.go adds these: the hash of each piece of each file, and a piece's size. */
declare const release: Record<string, string[]>, pieceBytes: number

const prefix = `tallyfield ${self.registration.scope} `, cacheName = prefix + Object.values(release).join()

async function hashesOf(file: Blob) {
  const hashes = []
  for (let from = 0; from < file.size; from += pieceBytes) {
    const hash = await crypto.subtle.digest('SHA-256', await file.slice(from, from + pieceBytes).arrayBuffer())
    hashes.push(btoa(String.fromCharCode(...new Uint8Array(hash))))
  }
  return hashes
}

/** A request's `integrity` would do this check, but Chromium then holds the program in memory four times over. */
async function keepRelease() {
  const cache = await caches.open(cacheName)
  await Promise.all(Object.entries(release).map(async ([name, hashes]) => {
    const url = name === 'index.html' ? '.' : name, response = await fetch(url, { cache: 'no-cache' }), file = await response.blob()
    if ((await hashesOf(file)).join() !== hashes.join()) throw new Error(`${name} is not of this release`)
    await cache.put(url, new Response(file, { headers: response.headers }))
  }))
}

async function dropOthers() {
  for (const name of await caches.keys()) if (name.startsWith(prefix) && name !== cacheName) await caches.delete(name)
}

async function answer(request: Request) {
  return await caches.match(request.url.replace(/\/index\.html\b/, '/'), { cacheName, ignoreSearch: true, ignoreVary: true }) ?? fetch(request)
}

/** A wake-up has no content, and any member could send one, so this must not say that a payment has been made. */
const notify = () => self.registration.showNotification('Tallyfield', {
  body: 'Open the wallet to check for a new payment or message.', icon: 'tally.png', tag: 'payment', renotify: true,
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
