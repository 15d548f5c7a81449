/** Replaces a service worker's subscription with one that has a new VAPID key, and gives its address and that key's secret. */
export async function subscribeAnew({ pushManager }: ServiceWorkerRegistration) {
  const { publicKey, privateKey } = await crypto.subtle.generateKey({ name: 'ECDSA', namedCurve: 'P-256' }, true, ['sign'])
  await (await pushManager.getSubscription())?.unsubscribe() // a browser refuses a second key
  const { endpoint } = await pushManager.subscribe({ userVisibleOnly: true, applicationServerKey: await crypto.subtle.exportKey('raw', publicKey) })
  return { url: endpoint, key: (await crypto.subtle.exportKey('jwk', privateKey)).d }
}
