// The page is drawn again every few seconds. These leave alone whatever hasn't changed, so that the focus,
// a selection and a screen reader all keep their place.

export const $ = (selector) => document.querySelector(selector);

export function h(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function setText(selector, text) {
  if ($(selector).textContent !== text) $(selector).textContent = text;
}

// setRows makes a list show these rows. Each has an id that stays the same for as long as it is shown.
export function setRows(list, rows) {
  const focused = list.contains(document.activeElement) && document.activeElement.closest("li");
  const old = new Map([...list.children].map((row) => [row.id, row]));
  const wanted = rows.map((row) => (old.get(row.id)?.isEqualNode(row) ? old.get(row.id) : row));
  for (const row of old.values()) if (!wanted.includes(row)) row.remove();
  wanted.forEach((row, i) => row === list.children[i] || list.insertBefore(row, list.children[i] ?? null));
  if (focused && !list.contains(document.activeElement)) {
    (wanted.find((row) => row.id === focused.id)?.querySelector("button") ?? list).focus({ preventScroll: true });
  }
}
