import { StrandlineError } from './error.js'
import type { Argument, BoundStatement } from './types.js'

/** Makes a statement of a template, whose values become its arguments. */
export function sql(text: TemplateStringsArray, ...args: Argument[]): BoundStatement {
  const mangled = text.raw.find((raw, i) => text[i] === undefined || raw.replace(meaningfulEscape, '').includes('\\'))
  if (mangled !== undefined) {
    throw new StrandlineError({ code: 'invalid', message: `the template has a backslash that begins no escape, so write it as \\\\: ${mangled.slice(0, 200)}` })
  }
  return { sql: text.join('?'), args }
}

/** JavaScript drops any other backslash, as in `\d`. If one of these is malformed, as in `\users`, it drops all the text around. */
const meaningfulEscape = /\\[\\`bfnrtv0xu\r\n]|\\\$\{|\$\\\{/g
