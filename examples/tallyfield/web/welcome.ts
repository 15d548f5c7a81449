// Joining. The page says what a link is for, and uses it only at a tap.

import type { Device } from 'strandline'
import { $, isolated, setText } from './dom.js'
import { complain, onSubmit } from './forms.js'

/** Takes the link out of the address bar. Until it is used it stays there, so that "open in browser" carries it along. */
export const dropLink = () => history.replaceState(null, '', location.pathname)

/** Returns once this browser has joined, in this tab or in another. */
export async function welcome(device: Device) {
  let link = ''
  async function present(text: string) {
    const { strand, member, device: returning, can, expires } = await device.inspect(text)
    const as = member ? ` as ${isolated(member)}` : ''
    const grant = returning ? 'adds this browser to an account that exists already' : `makes you a new ${can.split(',').includes('admin') ? 'admin' : 'member'}`
    setText('#join h2', `${returning ? 'Open' : 'Join'} ${isolated(strand)}${as}`)
    setText('#join p', `This link ${grant}. It lasts until ${expires.toLocaleString([], { dateStyle: 'medium', timeStyle: 'short' })}.`)
    $('#join label').hidden = $<HTMLInputElement>('#join input').disabled = returning || !!member
    link = text
    $('#join').hidden = false
    $('#paste').hidden = true
  }
  const presentOwn = async () => location.hash && await present(location.href).catch(complain)

  $('#join').hidden = true
  $('#paste').hidden = false
  await presentOwn()
  $('#waiting').hidden = true
  $('#welcome').hidden = false
  await new Promise<unknown>(joined => {
    onhashchange = presentOwn
    onfocus = async () => await device.membership() && joined(true)
    onSubmit('#paste', field => present(field('link')))
    onSubmit('#join', async field => joined(await device.join(link, { as: field('name') })))
  })
  onhashchange = onfocus = null
  dropLink()
  $('#waiting').hidden = false
  $('#welcome').hidden = true
}
