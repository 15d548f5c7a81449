// The page is drawn again at each change. These leave alone whatever hasn't changed, so that the focus,
// a selection and a screen reader all keep their place.

export const $ = <E extends HTMLElement = HTMLElement>(selector: string) => document.querySelector<E>(selector)!

export function h<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, properties: Partial<HTMLElementTagNameMap[Tag]>, ...children: (Node | string)[]) {
  const element = Object.assign(document.createElement(tag), properties)
  element.append(...children)
  return element
}

export function setText(selector: string, text: string) {
  if ($(selector).textContent !== text) $(selector).textContent = text
}

/** Keeps a name that reads from right to left from reordering the words around it. */
export const isolated = (name: string) => `\u2068${name.replace(/\p{Bidi_Control}/gu, '')}\u2069`

/** Makes a list show these rows. Each has an id that stays the same for as long as it is shown. */
export function setRows(list: HTMLElement, rows: Element[]) {
  const focused = list.contains(document.activeElement) && document.activeElement?.closest('li')
  const old = new Map([...list.children].map(row => [row.id, row]))
  const wanted = rows.map(row => old.get(row.id)?.isEqualNode(row) ? old.get(row.id)! : row)
  for (const row of old.values()) if (!wanted.includes(row)) row.remove()
  wanted.forEach((row, i) => row === list.children[i] || list.insertBefore(row, list.children[i] ?? null))
  if (focused && !list.contains(document.activeElement)) {
    (wanted.find(row => row.id === focused.id)?.querySelector('button') ?? list).focus({ preventScroll: true })
  }
}
