// Telling the member what went with the browser's data.

import { $, h, setText } from './dom.js'

/** A wipe takes this too, which shows it even while the device can't start again. */
export const noteJoined = () => localStorage.setItem('joined', 'yes')
export const wasWiped = () => !localStorage.getItem('joined')

/** The notice stays, over reloads too and once the member is back in, until they put it away. */
export function showWiped(unconfirmed: string[]) {
  const lost = 'These payments had not been confirmed, and this browser will no longer send them. Once you are back in, make again any that Payments doesn’t list:'
  setText('#wiped p', `The wallet’s key is gone, but your balance is safe. ${unconfirmed.length > 0 ? lost : ''}`)
  $('#wiped ul').replaceChildren(...unconfirmed.map(payment => h('li', {}, payment)))
  $('#wiped button').onclick = () => {
    $('#wiped').hidden = true
    localStorage.removeItem('wiped')
  }
  $('#wiped').hidden = false
  localStorage.setItem('wiped', JSON.stringify(unconfirmed))
}

const unacknowledged = localStorage.getItem('wiped')
if (unacknowledged) showWiped(JSON.parse(unacknowledged) as string[])
