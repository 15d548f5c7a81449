// The service worker. It keeps the wallet's files, so that it opens with no network.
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

self.addEventListener('install', event => event.waitUntil(keepRelease()))
self.addEventListener('activate', event => event.waitUntil(dropOthers()))
self.addEventListener('fetch', event => event.respondWith(answer(event.request)))
