// Requests to the wallet, and the writes whose requests got no answer.

// NoAnswer says that a request may or may not have been carried out.
export class NoAnswer extends Error {}

export async function post(action, fields = {}, patience = 65_000) {
  let response, text;
  try {
    response = await fetch(action, { method: "POST", body: JSON.stringify(fields), signal: AbortSignal.timeout(patience) });
    text = await response.text();
  } catch {
    throw new NoAnswer("The wallet didn’t answer, so that may or may not have been done.");
  }
  if (!response.ok) throw new (response.status === 503 ? NoAnswer : Error)(text);
  return text;
}

// An unconfirmed write is kept by the browser, through reloads too, and sent again under its id until the wallet answers.
// Telling the member to try again would make a new id, and could pay twice.
const prefix = `${location.pathname} unconfirmed `;

export const unconfirmed = () =>
  Object.keys(localStorage)
    .filter((key) => key.startsWith(prefix))
    .map((key) => JSON.parse(localStorage.getItem(key)));

// queue puts a write in the wallet's outbox, or else among the unconfirmed. It fails only if the write was refused.
export async function queue(action, fields) {
  try {
    await post(action, fields, 5000);
  } catch (error) {
    if (error instanceof NoAnswer) return localStorage.setItem(prefix + fields.id, JSON.stringify({ action, fields }));
    localStorage.removeItem(prefix + fields.id);
    throw error;
  }
  localStorage.removeItem(prefix + fields.id);
}
