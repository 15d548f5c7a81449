// The wallet: it watches the ledger and the outbox, and does what the member asks for.

import { open, StrandlineError, type Device, type Statement, type Write } from 'strandline'
import { offerAlerts } from './alerts.js'
import { parseAmount } from './amount.js'
import { circle, finishCircle, followLink, goTo, nameThisBrowser, offerCircles } from './circles.js'
import { letBackIn, removeDevice } from './devices.js'
import { $, setText } from './dom.js'
import { agreed, ask, complain, onSubmit, showLink, toast, wordsFor } from './forms.js'
import { ledgerQuery, pay, say, setCredit, type Ledger, type List } from './ledger.js'
import { forgetAll, remember, showLost } from './lost.js'
import { keepWhile, takeUnqueued } from './unqueued.js'
import { describe, draw, unconfirmedPayments, type Actions, type State } from './view.js'
import { dropLink, triedLink, welcome } from './welcome.js'
import { noteJoined, showWiped, wasWiped } from './wiped.js'

let device: Device, joined = false
const blank = (): State => ({ position: 0, outbox: [], link: 'connecting', removed: false, persistent: false, devices: [], turned: { payments: [], messages: [] } })
let state = blank()

function update() {
  if (!state.ledger) return
  // A committed write needs no more attention once the ledger on the page shows it.
  const shown = (write: Write) => write.state === 'committed' && (write.position ?? 0) <= state.position
  const dismiss = (id: string) => void device.dismiss(id).catch(() => undefined) // another tab may be first
  for (const write of state.outbox.filter(shown)) {
    const words = describe(write, state.ledger)
    if (words) remember(write.id, words)
    dismiss(write.id)
  }
  showLost(state.outbox, dismiss)
  state.outbox = state.outbox.filter(write => !shown(write))
  draw(state, state.ledger, actions)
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

let stopWatching: (() => void) | undefined, stopWatchingOutbox: typeof stopWatching

/** Watches the pages that the member has turned to. Only the newest are kept for when there is no network. */
function watchLedger() {
  const [payments, messages] = [state.turned.payments.at(-1), state.turned.messages.at(-1)]
  stopWatching?.()
  let troubled = false
  stopWatching = device.watch<{ ledger: string }>(ledgerQuery(payments, messages), ({ rows, position, stale }) => {
    state.ledger = JSON.parse(rows[0]!.ledger) as Ledger
    state.position = position
    state.link = !stale ? 'fresh' : troubled ? 'offline' : 'connecting'
    refuseLink()
    if (!stale) learnDevices(state.ledger).catch(() => devicesAsked = '')
    update()
  }, {
    keep: payments ?? messages ? undefined : 'ledger',
    onTrouble(trouble) {
      troubled = !!trouble
      if (trouble) lose('The circle can’t be reached. The wallet keeps trying.')
    },
    onError(error) {
      if (error.code === 'not_found' || wasWiped()) return startOver()
      state.removed = error.code === 'removed'
      lose(wordsFor(error))
      if (error.code === 'sql') finishCircle(device).catch(console.warn)
      if (!state.removed) setTimeout(watchLedger, 5000)
      else if (!state.ledger) $('#waiting').after(Object.assign($('#leave'), { hidden: false }))
    },
  })
}

/** The browser no longer has the device that the page shows. */
function startOver() {
  if (!joined) return
  joined = false
  stopWatching?.()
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
  if (state.turned[list].splice(0).length) watchLedger()
  update()
}

const actions: Actions = {
  dismiss: id => device.dismiss(id),
  async manage(member) {
    const credit = $<HTMLInputElement>('#credit input')
    credit.value = String(member.credit)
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
  removeDevice: id => removeDevice(device, id),
  older(list, seq) {
    if (state.turned[list].at(-1) !== seq) state.turned[list].push(seq) // a second tap may beat the new page
    watchLedger()
  },
  newer(list) {
    state.turned[list].pop()
    if (state.link === 'offline') state.turned = blank().turned // only the newest are kept
    watchLedger()
  },
}

async function invite() {
  await showLink('Invitation', 'This link admits one person within a day. Send it privately.', (await device.invite()).link)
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
onSubmit('#spare', makeSpare)
onSubmit('#rename', field => device.nameDevice(field('name')).then(() => toast('Your other devices will show this one by that name.')))
$('#retry').onclick = () => location.reload()
onSubmit('#leave', () => device.erase().then(forgetAll).then(() => location.reload()))
$('#pay').addEventListener('input', () => device.expect())
let inviting: Promise<unknown> | undefined // a double tap makes one invitation
$('#invite').onclick = () => inviting ??= invite().catch(complain).finally(() => inviting = undefined)
start().catch(halt)
