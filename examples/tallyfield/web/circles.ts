// A member's circles. Each has a device of its own, and the page's address says which one it shows.

import { devices, draftRecoveryKeyForAll, joinAll, open, recoveryKeyForAll, type Device, type Migration, type StrandOutcome } from 'strandline'
import { $, h, isolated, setText } from './dom.js'
import { agreed, onSubmit, showLink, toast, wordsFor } from './forms.js'

export const circle = new URLSearchParams(location.search).get('circle') ?? 'default'

export const goTo = (name: string, hash = '') => location.assign(`${location.pathname}?circle=${encodeURIComponent(name)}${hash}`)

/** site.go writes it. */
const settings = fetch('circles.json').then(response => response.json() as Promise<{ pool: string, migrations: Migration[], can: string }>)
settings.then(({ pool }) => document.querySelectorAll<HTMLElement>('.pooled').forEach(part => part.hidden = !pool), console.warn)

const others = new Map<string, Device>()

/** Lists the circles in the header. The others are opened too, so that their payments are sent. */
export async function offerCircles() {
  const all = (await devices()).filter(({ membership }) => membership)
  for (const { name } of all) if (name !== circle && !others.has(name)) others.set(name, open({ name }))
  $('#circles').hidden = others.size === 0
  $('#circles').replaceChildren(...all.map(({ name, membership }) => h('a', {
    href: `?circle=${encodeURIComponent(name)}`, ariaCurrent: name === circle ? 'page' : null,
  }, isolated(membership!.strand))))
  return all
}

/** Goes to the circle that a link is for, unless that is this one. */
export async function followLink(device: Device) {
  const [{ strandId }, all] = await Promise.all([device.inspect(location.href), devices()])
  const name = all.find(({ membership }) => membership?.strandId === strandId)?.name ?? strandId
  if (name !== circle) goTo(name, location.hash)
  return name !== circle
}

/** Tells this browser from its member's other devices, until they give it a better name. */
export function nameThisBrowser(device: Device) {
  const system = /Android|iPhone|iPad|Windows|Mac|Linux/.exec(navigator.userAgent.replace(/Linux; /, ''))?.[0] ?? 'a browser'
  return device.nameDevice(`Wallet on ${system}`).catch(console.warn)
}

export const migrate = async (device: Device) => device.migrate((await settings).migrations)

/** Gives a circle its tables, if the tab that was starting it closed first. */
export const finishCircle = async (device: Device) => circle.startsWith('own ') && migrate(device)

/** A name stays with its device, so that a second try finishes the same circle. */
async function create(name: string, as: string) {
  const { pool, can, migrations } = await settings, device = open({ name: `own ${name}` })
  try {
    await device.create(name, { pool, as, defaultCan: can, migrations })
    await nameThisBrowser(device)
  } finally {
    device.close()
  }
  goTo(device.name)
}

const namesOf = (strands: StrandOutcome[]) => strands.map(({ strand, name }) => isolated(strand ?? name)).join(', ')

async function makePaperKey() {
  if (!await agreed('Make a paper key?', 'It brings you back to your circles if this browser is lost, even to those that you join later. Any earlier key stops working.', 'Make it')) return
  const draft = await draftRecoveryKeyForAll() // shown first, so that the member has it whatever becomes of the rest
  const advice = 'Write it down, and keep it away from this device. Whoever has it can spend your balances. It works once.'
  const shown = showLink('Your paper key', `${advice} Keep this open until it is ready.`, draft)
  // This doesn't wait for the dialog, since a member who has written the key down may just close the tab.
  const outcome = await recoveryKeyForAll(draft).then(({ strands }) => {
    const lacking = strands.filter(({ done }) => !done)
    return lacking.length ? `The key doesn’t work yet in ${namesOf(lacking)}. Keep any earlier one too: the wallet keeps trying while it is open.` : 'Your paper key works.'
  }, (error: unknown) => `The key may not work, so keep any earlier one, and make another. ${wordsFor(error)}`)
  if ($<HTMLTextAreaElement>('#invitation textarea').value === draft) setText('#invitation p', `${advice} ${outcome}`)
  await shown
  toast(outcome)
}

// A return that is cut short may have reached only some circles, and the lost wallet can still pay in the rest.
if (localStorage.getItem('returning')) {
  setText('#return h2', 'Finish coming back')
  $('#create').after($('#return'))
}

async function comeBack(recoveryKey: string) {
  const isFirstTry = !localStorage.getItem('returning')
  localStorage.setItem('returning', 'yes')
  const { strands, unfinished } = await joinAll((await settings).pool, { recoveryKey }).catch((error: unknown) => {
    if (isFirstTry) localStorage.removeItem('returning') // it has found no circle
    throw error
  })
  const back = strands.filter(({ done }) => done), refused = strands.filter(({ done }) => !done)
  if (unfinished) {
    toast(`${back.length ? `You are back in ${namesOf(back)}, but some` : 'Your'} circles can’t be reached just now. Try again with the same key.`)
    return false
  }
  const ended = refused.length ? ` The key has been used or has ended in ${namesOf(refused)}: ask an admin there for a link.` : ''
  if (!back[0]) {
    localStorage.removeItem('returning')
    return toast(ended.trim())
  }
  await Promise.all(back.map(({ name }) => open({ name })).map(device => nameThisBrowser(device).finally(() => device.close())))
  await agreed('Welcome back', `You are back in ${namesOf(back)}, and the lost wallet can no longer pay there. Any payment that it had yet to send is lost. Now make a new paper key.${ended}`, 'Go on')
  localStorage.removeItem('returning')
  goTo(back[0].name)
}

$('#new').onclick = () => $('#create').hidden = !$('#create').hidden
onSubmit('#create', field => create(field('circle').replace(/\s+/g, '-'), field('name')))
onSubmit('#paper', makePaperKey)
onSubmit('#return', field => comeBack(field('key')))
