// The page keeps no state of its own: it draws what the node last sent, and posts what the member asks for.
import { draw } from "./view.js";

const $ = (selector) => document.querySelector(selector);
const state = { ledger: null, position: 0, outbox: [], fresh: false, confirmedAt: null };
let events;

function listen() {
  events?.close();
  events = new EventSource("events");
  const on = (name, handle) =>
    events.addEventListener(name, (event) => {
      handle(JSON.parse(event.data));
      update();
    });
  on("hello", greet);
  on("ledger", (view) => Object.assign(state, view));
  on("outbox", (writes) => (state.outbox = writes ?? []));
  on("fresh", setFresh);
  on("problem", toast);
  events.onerror = () => {
    setFresh(false);
    update();
  };
}

function setFresh(fresh) {
  state.fresh = fresh && !$("#signal input").checked;
  if (state.fresh) state.confirmedAt = new Date();
}

function greet({ phones, phone, joined, offline }) {
  $("#welcome").hidden = joined;
  $("#signal").hidden = !joined;
  $("#signal input").checked = offline;
  if (!joined) events.close();
  if (phones.length === 1) return;
  $("#phones").replaceChildren(
    ...phones.map((label) =>
      Object.assign(document.createElement("a"), {
        href: `../${label}/`,
        textContent: label.replace("-", " "),
        ariaCurrent: label === phone ? "page" : null,
      }),
    ),
  );
}

function update() {
  if (!state.ledger) return;
  // A committed write needs no more attention once the ledger on the page shows it.
  const shown = (write) => write.state === "committed" && write.position <= state.position;
  for (const { id } of state.outbox.filter(shown)) post("dismiss", { id }).catch(() => {}); // another tab may be first
  state.outbox = state.outbox.filter((write) => !shown(write));
  draw(state, { dismiss: (id) => post("dismiss", { id }).catch(complain), editCredit });
  $("#wallet").hidden = false;
}

async function post(action, fields = {}) {
  const response = await fetch(action, { method: "POST", body: JSON.stringify(fields) });
  const text = await response.text();
  if (!response.ok) throw new Error(text);
  return text;
}

function fieldsOf(form) {
  const fields = Object.fromEntries(new FormData(form));
  return { ...fields, amount: Number(fields.amount ?? 0) };
}

// Each filling of a form has one id, which the node takes as the write's key. Sending it again after a failure is safe.
function onSubmit(form, send) {
  let id = crypto.randomUUID();
  form.oninput = () => (id = crypto.randomUUID());
  form.onsubmit = async (event) => {
    event.preventDefault();
    event.submitter.disabled = true;
    try {
      await send({ id, ...fieldsOf(form) }, event.submitter.value);
      for (const input of form.querySelectorAll("input, textarea")) input.value = ""; // reset() would change the payee too
      id = crypto.randomUUID();
    } catch (error) {
      complain(error);
    }
    event.submitter.disabled = false;
  };
}

function editCredit(member) {
  const dialog = $("#credit");
  const form = dialog.querySelector("form");
  form.member.value = member.id;
  form.amount.value = member.credit;
  dialog.returnValue = "";
  dialog.onclose = () => dialog.returnValue === "save" && post("credit", fieldsOf(form)).catch(complain);
  dialog.showModal();
}

let toastTimer;
function toast(text) {
  Object.assign($("#toast"), { textContent: text, hidden: false });
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => ($("#toast").hidden = true), 6000);
}

const complain = (error) => toast(error.message);

onSubmit($("#pay"), (fields) => post("pay", fields));
onSubmit($("#say"), (fields) => post("say", fields));
onSubmit($("#join"), (fields, action) => post(action, fields).then(listen));

$("#signal input").onchange = ({ target }) => {
  setFresh(false);
  update();
  post("signal", { offline: target.checked }).catch(complain);
};

$("#invite").onclick = () =>
  post("invite").then((link) => {
    $("#invitation textarea").value = link;
    $("#invitation").showModal();
    $("#invitation textarea").select();
  }, complain);

listen();
