// Listings' photos: making one small enough to post, and fetching those on the screen.

import type { Device } from 'strandline'
import { h } from './dom.js'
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

/** A member can post any bytes, and 50 kB can hold a picture that takes gigabytes to draw. Loading one only reads its size. */
const isDrawable = (src: string) => new Promise<boolean>(resolve => {
  const image = h('img', { src, onload: () => resolve(Math.max(image.naturalWidth, image.naturalHeight) <= 2 * longestSide), onerror: () => resolve(false) })
})

/** The photos that the page names, by their hashes in hex. One that is on its way, or can't be drawn, has no address. */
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
      const url = URL.createObjectURL(new Blob([file], { type: 'image/jpeg' })) // so that it can't pass for a page
      if (!await isDrawable(url) || fetching.signal.aborted) return URL.revokeObjectURL(url)
      photos.set(hash, { fetching, url })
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
