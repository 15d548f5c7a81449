// Listings' photos: making one small enough to post, and fetching those on the screen.

import type { Device } from 'strandline'
import { photoQuery } from './ledger.js'

const longestSide = 800

/** Drawing it anew also leaves out where it was taken. */
export async function shrink(file: File) {
  const image = await createImageBitmap(file).catch(() => { throw new RangeError('That file isn’t a photo that this browser can read.') })
  const scale = Math.min(1, longestSide / Math.max(image.width, image.height))
  const side = (pixels: number) => Math.max(1, Math.round(pixels * scale))
  const canvas = new OffscreenCanvas(side(image.width), side(image.height)), context = canvas.getContext('2d')!
  context.fillStyle = 'white' // JPEG would make what is clear black
  context.fillRect(0, 0, canvas.width, canvas.height)
  context.drawImage(image, 0, 0, canvas.width, canvas.height)
  image.close()
  return new Uint8Array(await (await canvas.convertToBlob({ type: 'image/jpeg', quality: .75 })).arrayBuffer())
}

/** The photos that the page names, by their hashes in hex. One that is on its way has no address yet. */
const photos = new Map<string, { url?: string, fetching: AbortController }>()
let observer: IntersectionObserver | undefined

export const urlOf = (hash: string) => photos.get(hash)?.url

/** Has the list's photos fetched as they come into view, and lets go of those that it no longer names. */
export function followPhotos(device: Device, list: Element, redraw: () => void) {
  async function load(hash: string) {
    if (photos.has(hash)) return
    const fetching = new AbortController(), bytes = Uint8Array.from(hash.match(/../g)!, pair => parseInt(pair, 16))
    photos.set(hash, { fetching })
    try {
      const file = await device.file(photoQuery(bytes), bytes, { signal: fetching.signal })
      if (fetching.signal.aborted) return
      photos.set(hash, { fetching, url: URL.createObjectURL(new Blob([file], { type: 'image/jpeg' })) }) // a member can post any bytes
      redraw()
    } catch {
      if (!fetching.signal.aborted) photos.delete(hash) // so that the next drawing tries again
    }
  }
  const frames = [...list.querySelectorAll<HTMLElement>('[data-hash]')]
  for (const [hash, { url, fetching }] of photos) {
    if (frames.some(({ dataset }) => dataset.hash === hash)) continue
    fetching.abort()
    if (url) URL.revokeObjectURL(url)
    photos.delete(hash)
  }
  observer?.disconnect()
  observer = new IntersectionObserver(seen => seen.forEach(({ isIntersecting, target }) => isIntersecting && void load((target as HTMLElement).dataset.hash!)))
  for (const frame of frames) observer.observe(frame)
}
