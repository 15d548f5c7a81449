// Other members wrote the names, memos and messages here, so they only ever become text nodes.

const $ = (selector) => document.querySelector(selector);

function h(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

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

function row(member, title, detail, { amount = "", className = "" } = {}) {
  const avatar = h("span", { className: "avatar", ariaHidden: "true" }, [...member.name][0]);
  avatar.style.setProperty("--hue", [...member.name].reduce((hue, c) => (hue * 31 + c.codePointAt(0)) % 360, 0));
  return h("li", { className }, avatar, h("div", {}, h("span", {}, title), h("small", {}, ...detail)), amount);
}

const amountOf = (text, kind = "") => h("span", { className: `amount ${kind}` }, text);

export function draw({ ledger, outbox, fresh, confirmedAt, position }, actions) {
  const byID = new Map(ledger.members.map((m) => [m.id, m]));
  const member = (id) => byID.get(id) ?? { id, name: "Someone" };
  const me = member(ledger.me);
  const active = ledger.members.filter((m) => !m.removed).sort((a, b) => a.name.localeCompare(b.name));
  const can = (capability) => me.can.split(",").some((held) => held === capability || held === "admin");

  $("#owner").textContent = `${me.name}’s balance`;
  $("#balance").textContent = signed(me.balance);
  $("#spendable").textContent = `${number(Math.max(0, me.balance + me.credit))} to spend · credit limit ${number(me.credit)}`;
  $("#account").classList.toggle("stale", !fresh);
  $("#freshness").textContent = fresh
    ? `Up to date at position ${number(position)}`
    : `May be out of date${confirmedAt ? ` since ${clock(confirmedAt)}` : ""}`;
  $("#invite").hidden = !can("invite");

  drawPayees(active.filter((m) => m !== me));
  $("#members").replaceChildren(
    ...active.map((m) => {
      const limit = `Limit ${number(m.credit)}`;
      const amount = amountOf(signed(m.balance), m.balance > 0 ? "gain" : "");
      return row(m, m === me ? `${m.name} (you)` : m.name, [can("admin") ? link(limit, () => actions.editCredit(m)) : limit], { amount });
    }),
  );

  // Writes in the outbox, newest first, above what the ledger has. Their first argument is the row's id.
  const pending = (view, settled) =>
    outbox
      .filter(({ statements: [s] }) => s?.sql.startsWith(`INSERT INTO ${view} `) && !settled.some(({ id }) => id === s.args[0]))
      .reverse();
  const progress = (write) =>
    write.state === "rejected"
      ? { className: "declined", detail: [`Declined: ${explain(write.reason)} · `, link("Dismiss", () => actions.dismiss(write.id))] }
      : { className: "waiting", detail: [fresh ? "Sending…" : "Waiting for a connection"] };

  $("#payments").replaceChildren(
    ...pending("pay", ledger.payments).map((write) => {
      const [, payee, amount, memo] = write.statements[0].args;
      const { className, detail } = progress(write);
      return row(member(payee), memo || `To ${member(payee).name}`, detail, { className, amount: amountOf(signed(-amount)) });
    }),
    ...ledger.payments.map((p) => paymentRow(p, member(p.payer), member(p.payee), me)),
  );
  $("#messages").replaceChildren(
    ...pending("say", ledger.messages).map((write) => row(me, write.statements[0].args[1], progress(write).detail, progress(write))),
    ...ledger.messages.map((m) => row(member(m.author), m.body, [`${member(m.author).name} · ${when(m.at)}`])),
  );
}

function paymentRow({ amount, memo, at }, payer, payee, me) {
  const [other, who, shown] =
    payer === me
      ? [payee, `You paid ${payee.name}`, amountOf(signed(-amount))]
      : payee === me
        ? [payer, `${payer.name} paid you`, amountOf(signed(amount), "gain")]
        : [payer, `${payer.name} paid ${payee.name}`, amountOf(number(amount), "others")];
  return row(other, memo || "Payment", [`${who} · ${when(at)}`], { amount: shown });
}

// Redrawing the list would close it under the member's finger, so it changes only when the members do.
// The page never picks a payee: if the chosen one has left, nobody is chosen.
function drawPayees(payees) {
  const select = $("#pay select");
  if ([...select.options].slice(1).map((o) => o.value).join() === payees.map((m) => m.id).join()) return;
  const chosen = select.value;
  select.replaceChildren(select.options[0], ...payees.map((m) => new Option(m.name, m.id, false, m.id === chosen)));
}
