// The wallet: it watches the ledger and the outbox, and does what the member asks for.

import { open, StrandlineError, type Device, type Statement, type Write } from 'strandline'
import { offerAlerts } from './alerts.js'
import { parseAmount } from './amount.js'
import { circle, finishCircle, followLink, goTo, migrate, nameThisBrowser, offerCircles } from './circles.js'
import { letBackIn, removeDevice } from './devices.js'
import { $, setText } from './dom.js'
import { agreed, ask, complain, onSubmit, showLink, toast, wordsFor } from './forms.js'
import { allows, listOf, offer, pay, queries, say, setCredit, tell, withdraw, type Ledger, type List, type Part } from './ledger.js'
import { forgetAll, remember, showLost } from './lost.js'
import { followPhotos, shrink } from './photos.js'
import { fromPublic, publicQuery } from './public.js'
import { keepWhile, takeUnqueued } from './unqueued.js'
import { describe, draw, explain, membersFound, unconfirmedPayments, type Actions, type State } from './view.js'
import { dropLink, triedLink, welcome } from './welcome.js'
import { noteJoined, showWiped, wasWiped } from './wiped.js'

let device: Device, joined = false
const blank = (): State => ({
  parts: {}, positions: {}, missing: new Set(), outbox: [], link: 'connecting', removed: false, persistent: false, devices: [], turned: { payments: [], messages: [], dms: [], listings: [] },
})
let state = blank()

function update() {
  if (!state.ledger) return
  // A committed write needs no more attention once the ledger on the page shows it.
  const shown = (write: Write) => write.state === 'committed' && (write.position ?? 0) <= (state.positions[listOf(write)] ?? 0)
  const dismiss = (id: string) => void device.dismiss(id).catch(() => undefined) // another tab may be first
  for (const write of state.outbox.filter(shown)) {
    const words = describe(write, state.ledger)
    if (words) remember(write.id, words)
    dismiss(write.id)
  }
  showLost(state.outbox, dismiss)
  state.outbox = state.outbox.filter(write => !shown(write))
  draw(state, state.ledger, actions)
  followAccounts(state.ledger)
  followPhotos(device, $('#listings'), update)
  $('#waiting').hidden = true
  $('#wallet').hidden = false
}

let devicesAsked = ''

/** Devices' names are in no table, so they are asked for when the list changes. */
async function learnDevices({ me, devices }: Ledger) {
  const listed = JSON.stringify(devices)
  if (listed === devicesAsked) return
  devicesAsked = listed
  state.devices = devices.length ? (await device.members()).find(({ id }) => id === me)?.devices ?? [] : []
  update()
}

/** What ends each part's live query, or its wait to try again. */
const watching = new Map<Part, () => void>()
let stopWatchingOutbox: (() => void) | undefined, accountsAsked: string[] = []

function unwatch(part: Part) {
  watching.get(part)?.()
  watching.delete(part)
}

/** Gives a part's query, for the page that the member has turned to. Only the newest are kept for when there is no network. */
function queryOf(part: Part): [Statement, keep?: string] {
  const before = (list: List) => state.turned[list].at(-1) ?? Infinity
  if (part === 'accounts') return [queries.accounts(accountsAsked)]
  if (part === 'members') return [queries.members(), part]
  if (part !== 'public') return [queries[part](before(part)), before(part) === Infinity ? part : undefined]
  return [publicQuery(before('payments'), before('messages')), Math.min(before('payments'), before('messages')) === Infinity ? 'ledger' : undefined]
}

function watch(part: Part) {
  unwatch(part)
  const [query, keep] = queryOf(part), hasBalance = part === 'payments' || part === 'public'
  let troubled = false
  watching.set(part, device.watch<{ ledger: string }>(query, ({ rows, position, stale }) => {
    Object.assign(state.parts, part === 'public' ? fromPublic(rows[0]!.ledger) : JSON.parse(rows[0]!.ledger))
    if (state.parts.me && state.parts.members) state.ledger = state.parts as Ledger
    for (const shown of part === 'public' ? ['payments', 'messages'] as const : [part]) state.positions[shown] = position
    state.missing.delete(part)
    if (hasBalance) {
      state.link = !stale ? 'fresh' : troubled ? 'offline' : 'connecting'
      refuseLink()
      if (!stale) learnDevices(state.parts as Ledger).catch(() => devicesAsked = '')
    }
    if (part === 'payments' && !stale) leavePublic()
    update()
  }, {
    keep,
    onTrouble(trouble) {
      troubled = !!trouble
      if (!trouble || !hasBalance) return
      if (!state.parts.me && !watching.has('public')) watch('public') // an earlier release may have kept that
      lose('The circle can’t be reached. The wallet keeps trying.')
    },
    onError: error => fail(part, error),
  }))
}

function fail(part: Part, error: StrandlineError) {
  if (error.code === 'not_found' || wasWiped()) return startOver()
  if (error.code === 'removed') {
    state.removed = true
    if (!state.ledger) $('#waiting').after(Object.assign($('#leave'), { hidden: false }))
    return lose(wordsFor(error))
  }
  if (part === 'public' && error.code === 'forbidden') { // the migration has confined this member, and the other parts will find that
    unwatch(part)
    state.link = 'connecting'
    return update()
  }
  const retry = setTimeout(watch, 5000, part)
  watching.set(part, () => clearTimeout(retry))
  if (error.code !== 'sql' || part === 'public') return ['payments', 'members', 'public'].includes(part) ? lose(wordsFor(error)) : console.warn(error)
  if (state.missing.size === 0) finishCircle(device).then(did => did && watchLedger(), console.warn)
  state.missing.add(part)
  if (part === 'payments' && !watching.has('public')) watch('public')
  update()
}

let leftPublic = false

/** What was kept of the public ledger has other members' payments, and would go on being refreshed. */
function leavePublic() {
  if (leftPublic && !watching.has('public')) return
  leftPublic = true
  unwatch('public')
  device.forget('ledger').catch(console.warn)
}

function watchLedger() {
  for (const part of ['payments', 'members', 'messages', 'dms', 'listings'] as const) watch(part)
}

function turn(list: List) {
  watch(list)
  if (watching.has('public')) watch('public')
}

/** An admin watches only the accounts on the screen, since in a market one or another changes all the time. */
function followAccounts(ledger: Ledger) {
  const wanted = allows(ledger, 'admin') && !state.removed ? membersFound(ledger).map(({ id }) => id) : []
  if (wanted.join() === accountsAsked.join()) return
  accountsAsked = wanted
  if (wanted.length > 0) watch('accounts')
  else unwatch('accounts')
}

/** The browser no longer has the device that the page shows. */
function startOver() {
  if (!joined) return
  joined = false
  for (const part of watching.keys()) unwatch(part)
  accountsAsked = []
  stopWatchingOutbox?.()
  if (!state.removed) showWiped(unconfirmedPayments(state))
  state = blank()
  $('#wallet').hidden = true
  for (const dialog of document.querySelectorAll('dialog')) dialog.close()
  start().catch(halt)
}

function lose(why: string) {
  state.link = 'offline'
  setText('#waiting', why)
  update()
}

function watchOutbox() {
  stopWatchingOutbox?.()
  stopWatchingOutbox = device.watchOutbox(writes => {
    state.outbox = writes
    update()
  }, { onError: ({ code }) => code === 'not_found' || wasWiped() ? startOver() : setTimeout(watchOutbox, 5000) })
}

const queue = (key: string, statement: Statement, acceptEviction: boolean) => keepWhile(key, statement, () => device.queue([statement], { key, acceptEviction }))

/**
 * Goes through the outbox whether or not there is a network, so there is one way to pay and one way to learn the outcome.
 * Online, a write leaves at once, so it hardly matters whether the browser would keep it. Offline, the member decides.
 */
async function write(list: List, key: string, statement: Statement) {
  try {
    await queue(key, statement, state.link !== 'offline' && navigator.onLine)
  } catch (error) {
    if (!(error instanceof StrandlineError) || error.code !== 'not_persistent') throw error
    const risk = 'You are offline, and this browser may delete the wallet’s data before it is sent. It is safer once you have installed the wallet, from the browser’s menu.'
    if (!await agreed('This could be lost', risk, 'Keep it anyway')) return false
    await queue(key, statement, true)
  }
  state.persistent = await navigator.storage.persisted()
  if (state.turned[list].splice(0).length) turn(list)
  update()
}

const actions: Actions = {
  dismiss: id => device.dismiss(id),
  async manage(member, account) {
    const credit = $<HTMLInputElement>('#credit input')
    credit.value = String(account.credit)
    let limit = 0
    setText('#credit [role=alert]', '')
    $('#credit form').onsubmit = event => {
      try {
        if ((event.submitter as HTMLButtonElement).value === 'save') limit = parseAmount(credit.value, 0)
      } catch (error) {
        event.preventDefault() // which keeps the dialog, and what was typed
        setText('#credit [role=alert]', wordsFor(error))
      }
    }
    const choice = await ask('#credit', `${member.name}’s credit limit`)
    if (choice === 'save') await device.run(setCredit(member.id, limit))
    if (choice === 'lost') await letBackIn(device, member)
  },
  async withdraw({ id, seller, title }) {
    if (await agreed('Withdraw that listing?', title, 'Withdraw it')) await device.run(withdraw(id, seller === state.ledger?.me))
  },
  removeDevice: id => removeDevice(device, id),
  older(list, seq) {
    if (state.turned[list].at(-1) !== seq) state.turned[list].push(seq) // a second tap may beat the new page
    turn(list)
  },
  newer(list) {
    state.turned[list].pop()
    if (state.link === 'offline') state.turned[list] = [] // only the newest are kept
    turn(list)
  },
}

/** A listing skips the outbox, where its photo would hold up the payments behind it. */
async function sell(field: (name: string) => string, key: string) {
  const price = parseAmount(field('price'), 0), [file] = $<HTMLInputElement>('#offer [type=file]').files!
  await device.run(offer(key, field('text'), price, file ? await shrink(file) : null), { key }).catch((error: StrandlineError) => {
    if (error.code !== 'rejected') throw error
    $('#offer').dispatchEvent(new Event('input')) // for a new key, since this one would get the same answer once there is room
    throw new Error(`That wasn’t listed: ${explain(error)}.`)
  })
  if (state.turned.listings.splice(0).length) turn('listings')
}

async function invite() {
  await showLink('Invitation', 'This link admits one person within a day. Send it privately.', (await device.invite()).link)
}

async function updateCircle() {
  const text = 'Members will see only their own payments, and their computers will delete their copies of the ledger, so back it up. This can’t be undone here.'
  if (await agreed('Update the circle?', text, 'Update it')) await migrate(device).then(watchLedger)
}

async function makeSpare() {
  const earlier = state.ledger?.spares ?? [], year = 365 * 24 * 3600_000
  for (const { id } of earlier) await device.revoke(id)
  const { link } = await device.invite({ device: true, lifetimeMs: year })
  await showLink('Your spare link', 'Keep it outside this browser, as you would a password. Whoever opens it can spend your balance. It works once, within a year.', link)
}

/** Only a fresh ledger shows that the device hasn't been removed, in which case the link is its way back. */
function refuseLink() {
  if (!location.hash || state.link !== 'fresh') return
  followLink(device).then(isForAnother => {
    if (!isForAnother && !triedLink()) toast('This wallet is in that circle already, so it has no use for the link.')
    if (!isForAnother) dropLink()
  }, dropLink)
}

function halt(error: unknown) {
  console.warn(error)
  const isPassing = !(error instanceof StrandlineError) || error.code === 'internal'
  setText('#waiting', isPassing ? 'The wallet couldn’t be opened. Check your connection, and try again.' : wordsFor(error))
  $('#waiting').hidden = $('#retry').hidden = false
}

async function start() {
  device ??= open({ name: circle })
  const membership = await device.membership()
  // Only now, or it would download the program a second time. A private window may refuse.
  navigator.serviceWorker?.register('offline.js').catch(console.warn)
  for (const { key, statement } of takeUnqueued()) if (membership) queue(key, statement, true).catch(complain)
  const circles = offerCircles()
  circles.catch(console.warn)
  if (!membership) {
    const [first] = await circles
    if (first && !location.hash && !location.search && $('#create').hidden) return goTo(first.name) // or it is still being started
    await welcome(device)
    void nameThisBrowser(device)
    offerCircles().catch(console.warn)
    void device.persist()
  }
  joined = true
  noteJoined()
  state.removed = !!membership?.removed
  state.persistent = await navigator.storage.persisted()
  onhashchange = refuseLink
  watchLedger()
  watchOutbox()
  offerAlerts(device).catch(console.warn)
}

onSubmit('#pay', (field, id) => write('payments', id, pay(id, field('member'), parseAmount(field('amount'), 1), field('text'))))
onSubmit('#say', (field, id) => write('messages', id, say(id, field('text'))))
onSubmit('#tell', (field, id) => write('dms', id, tell(id, field('member'), field('text'))))
onSubmit('#offer', sell)
onSubmit('#update', updateCircle)
$('#find').oninput = update
onSubmit('#spare', makeSpare)
onSubmit('#rename', field => device.nameDevice(field('name')).then(() => toast('Your other devices will show this one by that name.')))
$('#retry').onclick = () => location.reload()
onSubmit('#leave', () => device.erase().then(forgetAll).then(() => location.reload()))
$('#pay').addEventListener('input', () => device.expect())
let inviting: Promise<unknown> | undefined // a double tap makes one invitation
$('#invite').onclick = () => inviting ??= invite().catch(complain).finally(() => inviting = undefined)
start().catch(halt)
