// Amounts as people type them. A number field won't do: it drops what it doesn't expect, and makes 150 of `1,50`.

const most = 1_000_000_000
const isDigit = (codePoint: number) => /\p{Nd}/u.test(String.fromCodePoint(codePoint))

/** Unicode gives each script's digits in a row, from 0 to 9, and some such rows adjoin. */
function valueOf(digit: string) {
  let before = 0
  while (isDigit(digit.codePointAt(0)! - before - 1)) before++
  return before % 10
}

/** Takes digits of any script, and nothing else: `1.000` is one credit to some people, and a thousand to others. */
export function parseAmount(typed: string, least: number) {
  const text = typed.replace(/\p{Bidi_Control}/gu, '').trim()
  if (!/^\p{Nd}+$/u.test(text)) throw new RangeError(`“${text}” wasn’t accepted. Give a whole number in digits alone, with no comma, point or space.`)
  const amount = [...text].reduce((sum, digit) => sum * 10 + valueOf(digit), 0)
  if (amount < least || amount > most) throw new RangeError(`“${text}” wasn’t accepted. Give a number from ${least} to ${most}.`)
  return amount
}
