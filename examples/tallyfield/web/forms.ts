// Forms, dialogs and notices.

import { StrandlineError, type Code } from 'strandline'
import { $, setText } from './dom.js'

let toastTimer: number | undefined

/** Shows a notice for a while, or with no text takes it away. */
export function toast(text = '') {
  Object.assign($('#toast'), { textContent: text, hidden: !text })
  clearTimeout(toastTimer)
  toastTimer = text ? setTimeout(toast, 8000) : undefined
}

const wordings: Partial<Record<Code, string>> = {
  no_quorum: 'That wasn’t done, as the circle can’t be reached. Try again when you are online.',
  unknown_outcome: 'That may or may not have been done, as no answer came. It is safe to try again.',
  invite_used: 'This link has been used. Ask for a new one.',
  invite_expired: 'This link has expired. Ask for a new one.',
}

export const wordsFor = (error: unknown) => error instanceof StrandlineError && wordings[error.code] ||
  (error instanceof Error ? error.message : String(error)).replace(/\bstrand\b/g, 'circle').replace(/^./, first => first.toUpperCase())
export const complain = (error: unknown) => toast(wordsFor(error))

/**
 * Sends a form, and empties it unless that fails or gives false.
 * Each filling of the form has one id, which serves as the write's key.
 */
export function onSubmit(selector: string, send: (field: (name: string) => string, id: string) => Promise<unknown>) {
  const form = $<HTMLFormElement>(selector)
  let id = crypto.randomUUID(), sent = '', emptiedAt = -Infinity
  // A second tap that comes just after the form was emptied is not a mistake worth pointing out.
  form.addEventListener('invalid', event => performance.now() - emptiedAt < 1000 && event.preventDefault(), true)
  form.oninput = () => id = crypto.randomUUID()
  form.onsubmit = async event => {
    event.preventDefault()
    if (form.ariaBusy) { // disabling the button would take the focus from it
      if (id !== sent) toast('That wasn’t sent, as the one before it is still on its way.')
      return
    }
    toast() // an earlier try's notice would seem to be about this one
    form.ariaBusy = 'true'
    try {
      const fields = new FormData(form)
      const done = await send(name => (fields.get(name) as string | null)?.trim() ?? '', sent = id)
      if (done !== false && id === sent) { // or the member has begun another
        for (const input of form.querySelectorAll<HTMLInputElement>('input, textarea')) input.value = '' // reset() would change the payee too
        id = crypto.randomUUID()
        emptiedAt = performance.now()
      }
    } catch (error) {
      complain(error)
    }
    form.ariaBusy = null
  }
}

/** Shows a dialog, and gives the value of the button that closes it. */
export function ask(selector: string, title: string, text?: string) {
  const dialog = $<HTMLDialogElement>(selector)
  setText(`${selector} h2`, title)
  if (text) setText(`${selector} p`, text)
  dialog.returnValue = ''
  dialog.showModal()
  return new Promise<string>(resolve => dialog.onclose = () => resolve(dialog.returnValue))
}

export async function agreed(title: string, text: string, yes: string) {
  setText('#question [value=yes]', yes)
  return await ask('#question', title, text) === 'yes'
}

export async function showLink(title: string, text: string, link: string) {
  const copy = '#invitation [type=button]'
  $<HTMLTextAreaElement>('#invitation textarea').value = link
  setText(copy, 'Copy')
  $(copy).onclick = () => navigator.clipboard.writeText(link).then(() => setText(copy, 'Copied'), complain)
  await ask('#invitation', title, text)
}
