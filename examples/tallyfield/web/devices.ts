// The devices that can spend a member's balance, and cutting them off.

import type { Device, Member, MemberDevice } from 'strandline'
import { isolated } from './dom.js'
import { agreed, showLink } from './forms.js'

const day = new Intl.DateTimeFormat([], { dateStyle: 'medium', timeStyle: 'short' })

export const labelOf = ({ name, storage, noCopy }: Partial<MemberDevice>) =>
  storage ? 'A computer that keeps the ledger' : name ? isolated(name) : noCopy === false ? 'A computer or app with a copy of the ledger' : 'Another wallet'

const active = (members: Member[]) => members.flatMap(({ devices }) => devices).filter(({ removed }) => !removed)

export async function removeDevice(device: Device, id: string) {
  const members = await device.members(), admins = active(members.filter(({ can }) => can.split(',').includes('admin')))
  const doomed = active(members).find(d => d.id === id), computers = admins.filter(({ noCopy }) => !noCopy)
  const warning = computers.length === 1 && computers[0] === doomed
    ? ' It is the last admin’s device that isn’t a browser. Without it nobody can use the command line, or recover the circle if its hosts fail, and a wiped browser may leave it with no admin.'
    : ''
  const text = `${labelOf(doomed ?? {})} will no longer see the ledger or pay, and any link or paper key that it made will stop working here.${warning}`
  if (await agreed('Remove that device?', text, 'Remove')) await device.remove(id)
}

/** Cuts the lost wallets off first, or one would go on spending while the link was on its way. */
export async function letBackIn(device: Device, { id, name }: { id: string, name: string }) {
  const own = (await device.membership())?.device
  const wallets = active((await device.members()).filter(m => m.id === id)).filter(d => d.noCopy && d.id !== own)
  const list = wallets.map(d => `${labelOf(d)}, added ${day.format(d.joined)}`).join('; ')
  if (list && !await agreed(`Cut off ${name}’s wallets?`, `These will no longer pay, and their paper keys will stop working here: ${list}.`, 'Cut them off')) return
  for (const wallet of wallets) await device.remove(wallet.id)
  const { link } = await device.invite({ for: id })
  await showLink(`A way back for ${name}`, 'Whoever opens this link within a day can spend their balance. Make sure that it is them.', link)
}
