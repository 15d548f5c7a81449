// Joining. The page says what a link is for, and uses it only at a tap.

import { StrandlineError, type Device } from 'strandline'
import { $, isolated, setText } from './dom.js'
import { complain, onSubmit, toast } from './forms.js'

/** Takes the link out of the address bar. Until it is used it stays there, so that "open in browser" carries it along. */
export const dropLink = () => history.replaceState(null, '', location.pathname + location.search)

/** Says whether this tab has tried to join by the link in its address bar. A join outlasts a reload. */
export const triedLink = () => sessionStorage.getItem('tried') === location.href

function askForLink() {
  $('#join').hidden = true
  $('#paste').hidden = false
}

/** Returns once this browser has joined, in this tab or in another. */
export async function welcome(device: Device) {
  let link = ''
  async function present(text: string, typed = true) {
    const { strand, member, device: returning, can, expires } = await device.inspect(text)
    if (expires < new Date() && !typed) { // this clock may be wrong, so one that is pasted can still be tried
      askForLink()
      return toast('This link has expired. Ask for a new one.')
    }
    const as = member ? ` as ${isolated(member)}` : ''
    const grant = returning ? 'adds this browser to an account that exists already' : `makes you a new ${can.split(',').includes('admin') ? 'admin' : 'member'}`
    const warning = returning ? ' If it replaces a wallet that was lost or wiped, any payment which that had yet to send is lost. Remove it under “Your devices”.' : ''
    setText('#join h2', `${returning ? 'Open' : 'Join'} ${isolated(strand)}${as}`)
    setText('#join p', `This link ${grant}. It ${expires < new Date() ? 'expired on' : 'lasts until'} ${expires.toLocaleString([], { dateStyle: 'medium', timeStyle: 'short' })}.${warning}`)
    $('#join label').hidden = $<HTMLInputElement>('#join input').disabled = returning || !!member
    link = text
    $('#join').hidden = false
    $('#paste').hidden = true
  }
  async function join(as: string) {
    sessionStorage.setItem('tried', link)
    try {
      await device.join(link, { as })
    } catch (error) {
      if (await device.membership()) return // another tab was first
      if (error instanceof StrandlineError && ['invite_used', 'invite_expired'].includes(error.code)) askForLink()
      throw error
    }
  }
  const presentOwn = async () => location.hash && await present(location.href, false).catch(complain)

  askForLink()
  await presentOwn()
  $('#waiting').hidden = true
  $('#welcome').hidden = false
  await new Promise<unknown>(joined => {
    onhashchange = presentOwn
    onfocus = async () => await device.membership() && joined(true)
    onSubmit('#paste', field => present(field('link')))
    onSubmit('#join', field => join(field('name')).then(joined))
  })
  onhashchange = onfocus = null
  dropLink()
  $('#waiting').hidden = false
  $('#welcome').hidden = true
}
