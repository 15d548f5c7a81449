// Until the outbox has a write, only this tab knows of it, and that can take seconds while another tab is stalled.

import type { Statement } from 'strandline'
import { circle } from './circles.js'

const prefix = circle === 'default' ? 'unqueued ' : `unqueued:${encodeURIComponent(circle)} `
const names = () => Object.keys(sessionStorage).filter(name => name.startsWith(prefix))

/** Keeps a write over a reload, until queue has ended. */
export async function keepWhile<T>(key: string, statement: Statement, queue: () => Promise<T>) {
  sessionStorage.setItem(prefix + key, JSON.stringify(statement))
  return queue().finally(() => sessionStorage.removeItem(prefix + key))
}

/** Takes the writes that a reload cut short. Their keys make them safe to repeat. */
export function takeUnqueued() {
  return names().map(name => {
    const statement = JSON.parse(sessionStorage.getItem(name)!) as Statement
    sessionStorage.removeItem(name)
    return { key: name.slice(prefix.length), statement }
  })
}

addEventListener('beforeunload', event => names().length > 0 && event.preventDefault()) // closing the tab would lose them
