// Drawing the wallet. Other members wrote the names, memos and messages here, so they only ever become text nodes.

import type { Failure, MemberDevice, Write } from 'strandline'
import { labelOf } from './devices.js'
import { $, h, isolated, setRows, setText } from './dom.js'
import { complain } from './forms.js'
import {
  allows, pageSize, unsettled, type Account, type DM, type Ledger, type List, type Listing, type Member, type Message, type Part, type Payment, type Unsettled,
} from './ledger.js'
import { urlOf } from './photos.js'

export interface State {
  parts: Partial<Ledger>
  /** The same, once enough of them have come. */
  ledger?: Ledger
  positions: Partial<Record<Part, number>>
  /** The parts that need a migration. */
  missing: Set<Part>
  outbox: Write[]
  link: 'connecting' | 'fresh' | 'offline'
  removed: boolean
  /** The browser has promised to keep the outbox. */
  persistent: boolean
  /** What is known of the member's devices beyond the ledger. */
  devices: MemberDevice[]
  /** For each list, the seq below which each of the pages that the member has turned to begins. */
  turned: Record<List, number[]>
}

export interface Actions {
  dismiss(write: string): Promise<void>
  manage(member: Member, account: Account): Promise<void>
  withdraw(listing: Listing): Promise<void>
  removeDevice(id: string): Promise<void>
  older(list: List, seq: number): void
  newer(list: List): void
}

// A format is costly to make, and toLocaleString makes one at each call.
const formats = { number: new Intl.NumberFormat(), time: new Intl.DateTimeFormat([], { timeStyle: 'short' }), day: new Intl.DateTimeFormat([], { dateStyle: 'medium' }) }
const number = (n: number) => formats.number.format(n)
const signed = (n: number) => (n < 0 ? '−' : n > 0 ? '+' : '') + number(Math.abs(n))
const amountOf = (text: string, kind = '') => h('span', { className: `amount ${kind}` }, text)
const button = (className: string, text: string, act: () => Promise<void>) => h('button', { className, onclick: () => act().catch(complain) }, text)

function when(seconds: number) {
  const date = new Date(seconds * 1000)
  return (date.toDateString() === new Date().toDateString() ? formats.time : formats.day).format(date)
}

// The schema's reasons, in words.
const reasons = {
  over_limit: 'over your credit limit', bad_payee: 'they are not a member', bad_recipient: 'they are not a member', duplicate: 'already paid',
  your_listings_full: 'you have too many listings, so withdraw one', your_photos_full: 'your photos have used up their room, so withdraw one',
  photos_full: 'the circle has no room for more photos', bad_photo: 'the photo is too large', too_many_messages: 'you have sent too many for one day',
}
export const explain = ({ message }: Failure) => Object.entries(reasons).find(([code]) => message.includes(code))?.[1] ?? message

/** A write whose commit may stand must not pass for one that was declined, or the member would make it again. */
const endings: Partial<Record<Write['state'], string>> = { spent: 'not sent again', undone: 'taken back', maybe_undone: 'perhaps taken back' }
const endingOf = (write: Write) => endings[write.state] ?? 'declined'

function row(id: string, { name }: Member, title: string, detail: (Node | string)[], end: Node | string = '', className = '') {
  const avatar = h('span', { className: 'avatar', ariaHidden: 'true' }, /\P{Cf}/u.exec(name)?.[0] ?? '')
  avatar.style.setProperty('--hue', String([...name].reduce((hue, c) => (hue * 31 + c.codePointAt(0)!) % 360, 0)))
  return h('li', { id, className }, avatar, h('div', {}, h('span', { dir: title.startsWith(name) ? 'ltr' : 'auto' }, title), h('small', {}, ...detail)), end)
}

/**
 * A name gets part of its id if it could pass for someone else's: if it is in other letters than the member's own, has
 * invisible ones, imitates such a suffix, or is another's but for its encoding, as names in an older strand may be.
 */
function tellApart({ members, me }: Ledger) {
  const letters = (name: string) => [/\p{sc=Latin}/u, /\p{sc=Cyrillic}/u, /\p{sc=Greek}/u, /\p{DI}/u].map(kind => kind.test(name)).join()
  const own = letters(members.find(({ id }) => id === me)?.name ?? '')
  const look = (name: string) => name.normalize('NFKC').replace(/[\p{DI}\s\u2800]/gu, '').replace(/[I1|]/g, 'l').replaceAll('0', 'O').toLowerCase()
  const counts = new Map<string, number>()
  for (const { name } of members) counts.set(look(name), (counts.get(look(name)) ?? 0) + 1)
  const isPlain = (name: string) => letters(name) === own && counts.get(look(name)) === 1 && !look(name).includes('#')
  return members.map(m => ({ ...m, name: isolated(m.name) + (isPlain(m.name) ? '' : ` #${m.id.slice(0, 4)}`) }))
}

const named = new WeakMap<Member[], Member[]>()

/** Gives the members as they are shown, in order. There may be thousands, so it does that once for each list. */
function membersOf(ledger: Ledger) {
  const { compare } = new Intl.Collator()
  if (!named.has(ledger.members)) named.set(ledger.members, tellApart(ledger).sort((a, b) => a.removed - b.removed || compare(a.name, b.name)))
  return named.get(ledger.members)!
}

/** Gives the first of those whose names have what was typed. */
export function membersFound(ledger: Ledger) {
  const typed = $<HTMLInputElement>('#find').value.trim().toLowerCase()
  return membersOf(ledger).filter(({ name }) => name.toLowerCase().includes(typed)).slice(0, pageSize)
}

/** Says what a write does, for when it is shown outside its list. */
export function describe(write: Write, ledger: Ledger) {
  const payment = unsettled<Payment>([write], 'pay')[0]?.row
  const message = (unsettled<Message>([write], 'say')[0] ?? unsettled<DM>([write], 'tell')[0])?.row
  if (!payment) return message && `The message “${isolated(message.body)}”`
  const payee = membersOf(ledger).find(({ id }) => id === payment.payee)?.name ?? 'someone'
  return `${number(payment.amount)} to ${payee}${payment.memo && `, for ${isolated(payment.memo)}`}`
}

export function unconfirmedPayments({ ledger, outbox }: State) {
  if (!ledger) return []
  return unsettled(outbox, 'pay', ledger.payments).filter(({ write }) => write.state === 'queued').map(({ write }) => describe(write, ledger)!)
}

/** Only a write that is known not to have left is said to be waiting to be sent. Any other may have been made. */
function progressOf(write: Write, { link, persistent }: State) {
  if (write.state === 'committed') return 'Confirmed'
  if (link !== 'offline') return 'Sending…'
  if (write.unsent) return `Waiting for a connection${persistent ? '' : '. The browser may delete it before then'}`
  return 'Waiting for a connection to confirm it. It may have gone through, so don’t repeat it'
}

export function draw(state: State, ledger: Ledger, actions: Actions) {
  const members = membersOf(ledger)
  const byID = new Map(members.map(m => [m.id, m]))
  const member = (id: string) => byID.get(id) ?? { id, name: 'Someone', removed: 1 }
  const me = member(ledger.me)
  const can = (capability: string) => !state.removed && allows(ledger, capability)
  const payments = unsettled(state.outbox, 'pay', ledger.payments), messages = unsettled(state.outbox, 'say', ledger.messages)

  $('#pay').hidden = $('#say').hidden = state.removed
  $('#tell').hidden = !can('insert:tell')
  $('#direct').hidden = !ledger.dms
  $('#market').hidden = !ledger.listings
  $('#offer').hidden = !can('insert:offer')
  $('#privacy').hidden = state.missing.has('payments')
  $('#update').hidden = !can('admin') || state.missing.size === 0
  $('#leave').hidden = !state.removed
  $('#invite').hidden = !can('invite')
  $('#devices').hidden = !can('devices')
  drawAccount(state, ledger, me, payments)
  drawDecline(payments, member, actions)
  for (const form of ['#pay', '#tell']) drawChoices(form, members.filter(m => !m.removed && m !== me))
  drawMembers(ledger, me, can('admin'), actions)
  drawDevices(ledger, state.devices, me, actions)

  function waitingRow(write: Write, who: Member, title: string, to = '', amount?: Node) {
    const detail = write.reason ? [`${endingOf(write).replace(/^./, c => c.toUpperCase())}: ${explain(write.reason)} · `, button('plain', 'Dismiss', () => actions.dismiss(write.id))] : [progressOf(write, state)]
    return row(`write-${write.id}`, who, title, [to, ...detail], amount, write.reason ? 'declined' : 'waiting')
  }
  drawHistory('payments', ledger.payments, state, actions, {
    waiting: payments.map(({ write, row: p }) => waitingRow(write, member(p.payee), p.memo || 'Payment', `To ${member(p.payee).name} · `, amountOf(signed(-p.amount)))),
    rowOf: p => paymentRow(p, member(p.payer), member(p.payee), me),
  })
  drawHistory('messages', ledger.messages ?? [], state, actions, {
    waiting: messages.map(({ write, row: m }) => waitingRow(write, me, m.body)),
    rowOf: m => row(`message-${m.seq}`, member(m.author), m.body, [`${member(m.author).name} · ${when(m.at)}`]),
  })
  drawHistory('dms', ledger.dms ?? [], state, actions, {
    waiting: unsettled(state.outbox, 'tell', ledger.dms).map(({ write, row: m }) => waitingRow(write, me, m.body, `To ${member(m.recipient).name} · `)),
    rowOf: m => row(`dm-${m.seq}`, member(m.author), m.body, [`${m.author === me.id ? `To ${member(m.recipient).name}` : `From ${member(m.author).name}`} · ${when(m.at)}`]),
  })
  drawHistory('listings', ledger.listings ?? [], state, actions, {
    waiting: [],
    rowOf: listing => listingRow(listing, member(listing.seller), can(listing.seller === me.id ? 'delete:offer' : 'admin'), actions),
  })
}

function drawAccount({ link, positions, removed }: State, { balance, credit }: Ledger, me: Member, payments: Unsettled<Payment>[]) {
  const waiting = payments.reduce((sum, { write, row }) => write.reason ? sum : sum + row.amount, 0)
  const left = `${number(Math.max(0, balance + credit - waiting))} to spend`
  setText('#owner', `${me.name}’s balance`)
  setText('#balance', signed(balance))
  $('#balance').style.setProperty('--length', String(signed(balance).length))
  const unsent = payments.every(({ write }) => write.reason ?? write.unsent)
  const spendable = waiting ? `${left}, after ${number(waiting)} ${unsent ? 'waiting to be sent' : 'that this balance doesn’t show yet'}` : `${left} · credit limit ${number(credit)}`
  setText('#spendable', removed ? 'This wallet has been removed from the circle' : spendable)
  setText('#freshness', removed ? 'No longer kept up to date' : { fresh: `Up to date at position ${number(positions.payments ?? 0)}`, connecting: 'May be out of date. Connecting…', offline: 'Offline, and may be out of date' }[link])
  $('#account').classList.toggle('stale', link !== 'fresh')
}

/** Only an admin sees balances. They sum to zero only with those that removed members have left. */
function drawMembers(ledger: Ledger, me: Member, admin: boolean, actions: Actions) {
  const found = membersFound(ledger).map(m => ({ m, account: admin ? ledger.accounts?.find(({ id }) => id === m.id) : undefined }))
  $('#find').hidden = ledger.members.length <= pageSize
  $('#no-credit').hidden = !found.some(({ m, account }) => !m.removed && account?.credit === 0)
  setRows($('#members'), found.filter(({ m, account }) => !m.removed || account?.balance).map(({ m, account }) => {
    const title = m === me ? `${m.name} (you)` : m.name
    if (!account) return row(`member-${m.id}`, m, title, [])
    const { balance, credit } = account, limit = `Limit ${credit < 1e6 ? number(credit) : credit.toLocaleString([], { notation: 'compact' })}`
    const detail = m.removed ? 'Removed' : button('outline', credit ? limit : 'Give credit', () => actions.manage(m, account))
    return row(`member-${m.id}`, m, title, [detail], amountOf(signed(balance), balance > 0 ? 'gain' : ''))
  }))
}

function drawDevices({ devices, spares }: Ledger, known: MemberDevice[], me: Member, actions: Actions) {
  const until = Math.max(...spares.map(spare => spare.expires))
  setText('#spare p', until * 1000 > Date.now()
    ? `You have a spare link, which lasts until ${when(until)}. A new one replaces it.`
    : 'If this browser is wiped or lost, a spare link gets you back in. Without one, you will need an admin’s help.')
  setRows($('#devices ul'), devices.map(({ id, storage, at }) => row(
    `device-${id}`, me, labelOf({ ...known.find(d => d.id === id), storage: !!storage }), [`Added ${when(at)}`],
    storage ? '' : button('outline', 'Remove', () => actions.removeDevice(id)),
  )))
}

/** On a phone the list of payments is off the screen, so the newest decline also floats above the page. */
function drawDecline(payments: Unsettled<Payment>[], member: (id: string) => Member, actions: Actions) {
  const [newest, ...others] = payments.filter(({ write }) => write.reason)
  $('#decline').hidden = !newest
  if (!newest) return
  const { write, row } = newest, more = others.length ? ` ${others.length} more declined.` : ''
  setText('#decline p', `${number(row.amount)} to ${member(row.payee).name} was ${endingOf(write)}: ${explain(write.reason!)}.${more}`)
  // It stays for a moment, so that a second tap lands on it and not on whatever is beneath. That one finds nothing to dismiss.
  $('#decline button').onclick = () => setTimeout(() => void actions.dismiss(write.id).catch(() => undefined), 400)
}

function drawHistory<Row extends { seq: number }>(
  list: List, rows: Row[], { turned, link }: State, actions: Actions, { waiting, rowOf }: { waiting: Element[], rowOf: (row: Row) => Element },
) {
  const page = rows.slice(0, pageSize)
  const hasNewer = turned[list].length > 0, hasOlder = rows.length > pageSize, canFetch = hasOlder && link !== 'offline'
  setRows($(`#${list}`), [...hasNewer ? [] : waiting, ...page.map(rowOf)])
  const pager = `#${list} + .pager`
  $(pager).hidden = !hasNewer && !hasOlder
  Object.assign($(`${pager} :first-child`), { ariaDisabled: String(!hasNewer), onclick: () => hasNewer && actions.newer(list) })
  Object.assign($(`${pager} :last-child`), { ariaDisabled: String(!canFetch), onclick: () => canFetch && actions.older(list, page.at(-1)!.seq) })
}

function listingRow(listing: Listing, seller: Member, canWithdraw: boolean, actions: Actions) {
  const { seq, title, price, photo, at } = listing, src = urlOf(photo), frame = h('span', { className: 'photo' }, src ? h('img', { src, alt: '' }) : '')
  if (photo) frame.dataset.hash = photo
  const detail = [`${seller.name} · ${when(at)}`, ...canWithdraw ? [' · ', button('plain', 'Withdraw', () => actions.withdraw(listing))] : []]
  const item = row(`listing-${seq}`, seller, title, detail, amountOf(price ? number(price) : 'Free'))
  item.firstChild!.replaceWith(frame)
  return item
}

function paymentRow({ seq, amount, memo, at }: Payment, payer: Member, payee: Member, me: Member) {
  const between = (other: Member, who: string, shown: Node) => row(`payment-${seq}`, other, memo || 'Payment', [`${who} · ${when(at)}`], shown)
  if (payer === me) return between(payee, `You paid ${payee.name}`, amountOf(signed(-amount)))
  if (payee === me) return between(payer, `${payer.name} paid you`, amountOf(signed(amount), 'gain'))
  return between(payer, `${payer.name} paid ${payee.name}`, amountOf(number(amount), 'others'))
}

/**
 * Redrawing the list would close it under the member's finger, so it changes only when the members do.
 * The page never picks a payee: if the chosen one has left, nobody is chosen.
 */
function drawChoices(form: string, payees: Member[]) {
  const select = $<HTMLSelectElement>(`${form} select`)
  if ([...select.options].slice(1).map(o => o.value).join() === payees.map(m => m.id).join()) return
  const chosen = select.value
  select.replaceChildren(select.options[0]!, ...payees.map(m => new Option(m.name, m.id, false, m.id === chosen)))
}
