// A recovery can lose a payment that the wallet has long dismissed. The outbox then lists it again, but without its statement.

import type { Write } from 'strandline'
import { circle } from './circles.js'
import { $, h } from './dom.js'

const name = circle === 'default' ? 'dismissed' : `dismissed ${circle}`
/** As many as the outbox lists again one by one. */
const kept = 256

const load = () => new Map(JSON.parse(localStorage.getItem(name) ?? '[]') as [id: string, words: string][])

/** Keeps the words for a write that is about to be dismissed. With no room for them, it is shown by its date alone. */
export function remember(id: string, words: string) {
  try {
    localStorage.setItem(name, JSON.stringify([...load().set(id, words)].slice(-kept)))
  } catch (error) {
    console.warn(error)
  }
}

export const forgetAll = () => localStorage.removeItem(name)

/** The notice stays, over reloads too, until the member puts it away. */
export function showLost(outbox: Write[], dismiss: (id: string) => void) {
  const lost = outbox.filter(write => write.state === 'maybe_undone' && write.statements.length === 0)
  $('#lost').hidden = lost.length === 0
  if (lost.length === 0) return
  const known = load()
  $('#lost ul').replaceChildren(...lost.map(({ id, queuedAt }) => h('li', {}, `${known.get(id) ?? 'A payment or message'}, on ${queuedAt?.toLocaleString()}`)))
  $('#lost small').hidden = lost.length < kept
  $('#lost button').onclick = () => lost.forEach(({ id }) => dismiss(id))
}
