import type { Code, Failure } from './types.js'

/** Every call fails with this. After any code but `unknown_outcome`, the call has committed nothing and never will. */
export class StrandlineError extends Error implements Failure {
  override name = 'StrandlineError'
  declare readonly code: Code
  declare readonly id?: string
  declare readonly sqlite?: number
  declare readonly statement?: number
  declare readonly retryAfterMs?: number
  declare readonly committedAt?: number

  constructor({ message, ...details }: Failure) {
    super(message)
    Object.assign(this, details)
  }
}
