// Telling the member what went with the browser's data.

import { $, h, setText } from './dom.js'

/** The notice stays, also once the member is back in, until they put it away. */
export function showWiped(unconfirmed: string[]) {
  const lost = 'These payments had not been confirmed, and this browser will no longer send them. Once you are back in, make again any that Payments doesn’t list:'
  setText('#wiped p', `The wallet’s key is gone, but your balance is safe. ${unconfirmed.length > 0 ? lost : ''}`)
  $('#wiped ul').replaceChildren(...unconfirmed.map(payment => h('li', {}, payment)))
  $('#wiped button').onclick = () => $('#wiped').hidden = true
  $('#wiped').hidden = false
}
