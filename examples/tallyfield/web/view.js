// Other members wrote the names, memos and messages here, so they only ever become text nodes.
import { $, h, setRows, setText } from "./dom.js";

const number = (n) => n.toLocaleString();
const signed = (n) => (n < 0 ? "−" : n > 0 ? "+" : "") + number(Math.abs(n));
const clock = (date) => date.toLocaleTimeString([], { timeStyle: "short" });
const link = (text, onclick) => h("button", { className: "plain", onclick }, text);

function when(seconds) {
  const date = new Date(seconds * 1000);
  return date.toDateString() === new Date().toDateString() ? clock(date) : date.toLocaleDateString([], { dateStyle: "medium" });
}

// The schema's reasons, in words.
const reasons = { over_limit: "over your credit limit", bad_payee: "they are not a member", duplicate: "already paid" };
const explain = (reason) => Object.entries(reasons).find(([code]) => reason.includes(code))?.[1] ?? reason;

function row(id, member, title, detail, { amount = "", className = "" } = {}) {
  const avatar = h("span", { className: "avatar", ariaHidden: "true" }, [...member.name][0]);
  avatar.style.setProperty("--hue", [...member.name].reduce((hue, c) => (hue * 31 + c.codePointAt(0)) % 360, 0));
  return h("li", { id, className }, avatar, h("div", {}, h("span", {}, title), h("small", {}, ...detail)), amount);
}

const amountOf = (text, kind = "") => h("span", { className: `amount ${kind}` }, text);

// queued returns the outbox's writes to one view, newest first, with their arguments. The first of those is the row's id.
function queued(outbox, view) {
  const inserts = new RegExp(`^INSERT INTO ${view}\\b`);
  return outbox
    .filter(({ statements: [s] }) => inserts.test(s?.sql))
    .map((write) => ({ ...write, args: write.statements[0].args }))
    .reverse();
}

// unanswered gives the same form to the writes that the wallet has not confirmed, and that its outbox doesn't show.
function unanswered({ unconfirmed, outbox }, view) {
  return unconfirmed
    .filter(({ action, fields }) => action === view && !queued(outbox, view).some(({ args }) => args[0] === fields.id))
    .map(({ fields: { id, member, amount, text } }) => ({ id, state: "unconfirmed", args: view === "pay" ? [id, member, amount, text] : [id, text] }));
}

// A name in other letters than the member's own, or with invisible ones, can pass for someone else's. It gets part of its id.
function tellApart(members, me) {
  const letters = (name) => [/\p{sc=Latin}/u, /\p{sc=Cyrillic}/u, /\p{sc=Greek}/u, /\p{DI}/u].map((kind) => kind.test(name)).join();
  const own = letters(members.find(({ id }) => id === me)?.name ?? "");
  return members.map((m) => (letters(m.name) === own ? m : { ...m, name: `${m.name} #${m.id.slice(0, 4)}` }));
}

export function draw(state, actions) {
  const { ledger, outbox } = state;
  const members = tellApart(ledger.members, ledger.me).sort((a, b) => a.name.localeCompare(b.name));
  const byID = new Map(members.map((m) => [m.id, m]));
  const member = (id) => byID.get(id) ?? { id, name: "Someone" };
  const me = member(ledger.me);
  const removed = state.removed || me.removed;
  const can = (capability) => !removed && me.can.split(",").some((held) => held === capability || held === "admin");
  const unsettled = (view, settled) =>
    [...unanswered(state, view), ...queued(outbox, view)].filter((write) => write.state === "rejected" || !settled.some(({ id }) => id === write.args[0]));
  const [payments, messages] = [unsettled("pay", ledger.payments), unsettled("say", ledger.messages)];

  drawAccount({ ...state, removed }, me, payments);
  drawStorage(ledger.storage, state.voters ?? ledger.storage.length, member, can("admin"));
  drawDecline(payments, member, actions);
  drawPayees(members.filter((m) => !m.removed && m !== me));
  $("#pay").hidden = $("#say").hidden = Boolean(removed);
  $("#invite").hidden = !can("invite");
  setRows(
    $("#members"),
    // Balances sum to zero only with those that removed members have left.
    members.filter((m) => !m.removed || m.balance !== 0).map((m) => {
      const limit = `Limit ${number(m.credit)}`;
      const amount = amountOf(signed(m.balance), m.balance > 0 ? "gain" : "");
      const detail = [m.removed ? "Removed" : can("admin") ? link(limit, () => actions.editCredit(m)) : limit];
      return row(`member-${m.id}`, m, m === me ? `${m.name} (you)` : m.name, detail, { amount });
    }),
  );

  function waitingRow(write, who, title, amount, to = "") {
    const waiting = write.state === "unconfirmed" ? "Unconfirmed. It will be sent once the wallet answers" : state.fresh ? "Sending…" : "Waiting for a connection";
    const [className, ...detail] =
      write.state === "rejected"
        ? ["declined", `Declined: ${explain(write.reason)} · `, link("Dismiss", () => actions.dismiss(write.id))]
        : ["waiting", waiting];
    return row(`write-${write.id}`, who, title, [to, ...detail], { className, amount });
  }
  drawHistory("payments", state, actions, {
    waiting: payments.map((write) => {
      const [, payee, amount, memo] = write.args;
      return waitingRow(write, member(payee), memo || "Payment", amountOf(signed(-amount)), `To ${member(payee).name} · `);
    }),
    rowOf: (p) => paymentRow(p, member(p.payer), member(p.payee), me),
  });
  drawHistory("messages", state, actions, {
    waiting: messages.map((write) => waitingRow(write, me, write.args[1])),
    rowOf: (m) => row(`message-${m.seq}`, member(m.author), m.body, [`${member(m.author).name} · ${when(m.at)}`]),
  });
}

function drawAccount({ running, fresh, confirmedAt, position, removed }, me, payments) {
  const waiting = payments.filter((write) => write.state !== "rejected").reduce((sum, write) => sum + write.args[2], 0);
  const left = `${number(Math.max(0, me.balance + me.credit - waiting))} to spend`;
  const stale = `May be out of date${confirmedAt ? ` since ${clock(confirmedAt)}` : ""}`;
  setText("#owner", `${me.name}’s balance`);
  setText("#balance", signed(me.balance));
  $("#balance").style.setProperty("--length", signed(me.balance).length);
  const spendable = waiting ? `${left}, after ${number(waiting)} waiting to be sent` : `${left} · credit limit ${number(me.credit)}`;
  setText("#spendable", removed ? "You have been removed from this circle" : spendable);
  setText("#freshness", fresh ? `Up to date at position ${number(position)}` : running ? stale : `${stale}: the wallet isn’t running`);
  $("#account").classList.toggle("stale", !fresh);
}

// Payments settle while most of the devices that store the circle are online. Fewer than three can spare none.
// One that has just been added counts only once it has a copy and votes.
function drawStorage(storage, voters, member, admin) {
  $("#storage").hidden = storage.length >= 3 && voters >= 3;
  if (storage.length >= 3) {
    $("#add-host").hidden = true;
    setText("#storage p", "A device that will store the circle is still copying it. Until it has, none of the others can be away.");
    return;
  }
  $("#add-host").hidden = !admin;
  const names = storage.map((device) => (device.host ? "a host" : `${member(device.member).name}’s wallet`));
  const who = `${new Intl.ListFormat("en").format(names)} ${names.length > 1 ? "are both" : "is"}`;
  const needed = storage.length === 1 ? "two hosts" : "one more host";
  setText("#storage p", `Payments settle only while ${who} online. At other times they wait, and nobody can join. With ${needed}, any one can be away.`);
}

// On a phone the list of payments is off the screen, so the newest decline also floats above the page.
function drawDecline(payments, member, actions) {
  const [write, ...others] = payments.filter(({ state }) => state === "rejected");
  $("#decline").hidden = !write;
  if (!write) return;
  const [, payee, amount] = write.args;
  const more = others.length ? ` ${others.length} more declined.` : "";
  setText("#decline p", `${number(amount)} to ${member(payee).name} was declined: ${explain(write.reason)}.${more}`);
  $("#decline button").onclick = () => actions.dismiss(write.id);
}

// drawHistory shows one page of a list. The node sends one row more than a page, if there is one, to say that there are older ones.
function drawHistory(list, { ledger, pageSize, turned }, actions, { waiting, rowOf }) {
  const page = ledger[list].slice(0, pageSize);
  const [hasNewer, hasOlder] = [turned[list].length > 0, ledger[list].length > pageSize];
  setRows($(`#${list}`), [...(hasNewer ? [] : waiting), ...page.map(rowOf)]);
  const pager = $(`#${list} + .pager`);
  const [newer, older] = pager.children;
  pager.hidden = !hasNewer && !hasOlder;
  Object.assign(newer, { ariaDisabled: String(!hasNewer), onclick: () => hasNewer && actions.newer(list) });
  Object.assign(older, { ariaDisabled: String(!hasOlder), onclick: () => hasOlder && actions.older(list, page.at(-1).seq) });
}

function paymentRow({ seq, amount, memo, at }, payer, payee, me) {
  const [other, who, shown] =
    payer === me
      ? [payee, `You paid ${payee.name}`, amountOf(signed(-amount))]
      : payee === me
        ? [payer, `${payer.name} paid you`, amountOf(signed(amount), "gain")]
        : [payer, `${payer.name} paid ${payee.name}`, amountOf(number(amount), "others")];
  return row(`payment-${seq}`, other, memo || "Payment", [`${who} · ${when(at)}`], { amount: shown });
}

// Redrawing the list would close it under the member's finger, so it changes only when the members do.
// The page never picks a payee: if the chosen one has left, nobody is chosen.
function drawPayees(payees) {
  const select = $("#pay select");
  if ([...select.options].slice(1).map((o) => o.value).join() === payees.map((m) => m.id).join()) return;
  const chosen = select.value;
  select.replaceChildren(select.options[0], ...payees.map((m) => new Option(m.name, m.id, false, m.id === chosen)));
}
