import type { Request } from './protocol.js'
import type { Write } from './types.js'

/** Past so many, any key may have been sent. */
const maxKeys = 1 << 16

/** The application's keys that any tab has given to a worker. A worker knows only what it has sent itself. */
export class Attempts {
  /** Has the run that first got each key. */
  readonly #runs = new Map<string, string>()

  note(run: string, { args }: Request) {
    const { key } = args as { key?: string }
    if (key && !this.#runs.has(key) && this.#runs.size < maxKeys) this.#runs.set(key, run)
  }

  /** Takes back a run's word that a write is unsent, if another run has had its key. */
  amend(write: Write, run?: string): Write {
    if (!write.unsent || !write.key) return write
    const first = this.#runs.get(write.key)
    return { ...write, unsent: first === undefined ? this.#runs.size < maxKeys : first === run }
  }
}
