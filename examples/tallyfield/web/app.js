// The page draws what the node last sent, and posts what the member asks for.
import { $, setText } from "./dom.js";
import { post, queue, unconfirmed } from "./post.js";
import { draw } from "./view.js";

const state = {
  ledger: null,
  position: 0,
  outbox: [],
  running: true,
  fresh: false,
  removed: false,
  confirmedAt: null,
  voters: null,
  // For each list, the seq below which each of the pages that the member has turned to begins.
  turned: { payments: [], messages: [] },
};

const handlers = {
  hello: greet,
  ledger: (view) => Object.assign(state, view),
  outbox: (writes) => (state.outbox = writes ?? []),
  fresh({ fresh, offline, voters, removed }) {
    Object.assign(state, { voters, removed });
    for (const { action, fields } of unconfirmed()) queue(action, fields).catch(complain);
    if (!switching) $("#signal input").checked = offline; // another tab may have changed it
    setFresh(fresh);
  },
  problem: toast,
};

// Browsers allow a site six HTTP connections, so six tabs of server-sent events would leave none to pay with.
// WebSockets don't count towards that.
let socket, reconnection;
function listen() {
  clearTimeout(reconnection);
  if (socket) socket.onmessage = socket.onclose = null;
  socket?.close();
  const url = new URL("events", location.href.replace(/^http/, "ws"));
  for (const [list, seqs] of Object.entries(state.turned)) if (seqs.length) url.searchParams.set(list, seqs.at(-1));
  let greeted = false;
  socket = new WebSocket(url);
  socket.onmessage = (message) => {
    const { event, data } = JSON.parse(message.data);
    state.running = greeted = true;
    handlers[event](data);
    update();
  };
  socket.onclose = () => {
    state.running = greeted;
    setFresh(false);
    update();
    reconnection = setTimeout(listen, 1000);
  };
}

// The wallet vouches for the page every 2 s. One that has hung says nothing, and keeps its socket open.
let expiry;
function setFresh(fresh) {
  clearTimeout(expiry);
  state.fresh = fresh && !$("#signal input").checked;
  if (!state.fresh) return;
  state.confirmedAt = new Date();
  expiry = setTimeout(() => {
    state.fresh = false;
    update();
  }, 6000);
}

function greet({ phones, phone, joined, offline }) {
  $("#welcome").hidden = joined;
  $("#copying").hidden = !joined || state.ledger !== null;
  $("#signal").hidden = !joined;
  $("#signal input").checked = offline;
  if (phones.length === 1 || $("#phones a")) return;
  $("#phones").append(
    ...phones.map((label) =>
      Object.assign(document.createElement("a"), {
        href: `../${label}/`,
        textContent: label.replace("-", " "),
        ariaCurrent: label === phone ? "page" : null,
      }),
    ),
  );
}

const actions = {
  dismiss: (id) => post("dismiss", { id }).catch(complain),
  editCredit,
  older(list, seq) {
    if (state.turned[list].at(-1) !== seq) state.turned[list].push(seq); // a second click may beat the new page
    listen();
  },
  newer(list) {
    state.turned[list].pop();
    listen();
  },
};

function update() {
  if (!state.ledger) return;
  // A committed write needs no more attention once the ledger on the page shows it.
  const shown = (write) => write.state === "committed" && write.position <= state.position;
  for (const { id } of state.outbox.filter(shown)) post("dismiss", { id }).catch(() => {}); // another tab may be first
  state.outbox = state.outbox.filter((write) => !shown(write));
  draw({ ...state, unconfirmed: unconfirmed() }, actions);
  $("#copying").hidden = true;
  $("#wallet").hidden = false;
}

// write queues a payment or a message, and turns to the page on which it will appear.
async function write(action, list, fields) {
  if (!state.running) throw new Error("The wallet isn’t running, so nothing was sent. Start it, and try again.");
  await queue(action, fields);
  if (state.turned[list].splice(0).length) listen();
  update();
}

function fieldsOf(form) {
  const fields = Object.fromEntries(new FormData(form));
  return { ...fields, amount: Number(fields.amount ?? 0) };
}

// Each filling of a form has one id, which the node takes as the write's key.
function onSubmit(form, send) {
  let id = crypto.randomUUID();
  let sent;
  form.oninput = () => (id = crypto.randomUUID());
  form.onsubmit = async (event) => {
    event.preventDefault();
    // Disabling the button would take the focus from it.
    if (form.ariaBusy) return id === sent || toast("That wasn’t sent, as the one before it is still on its way.");
    form.ariaBusy = "true";
    try {
      await send({ id: (sent = id), ...fieldsOf(form) });
      if (id === sent) { // or the member has begun another
        for (const input of form.querySelectorAll("input, textarea")) input.value = ""; // reset() would change the payee too
        id = crypto.randomUUID();
      }
    } catch (error) {
      complain(error);
    }
    form.ariaBusy = null;
  };
}

// ask shows a dialog's form, and posts it unless the member cancels.
function ask(dialog, action) {
  dialog.returnValue = "";
  dialog.onclose = () => dialog.returnValue === "save" && post(action, fieldsOf(dialog.querySelector("form"))).catch(complain);
  dialog.showModal();
}

function editCredit(member) {
  const form = $("#credit form");
  setText("#credit h2", `${member.name}’s credit limit`);
  form.member.value = member.id;
  form.amount.value = member.credit;
  ask($("#credit"), "credit");
}

let toastTimer;
function toast(text) {
  Object.assign($("#toast"), { textContent: text, hidden: false });
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => ($("#toast").hidden = true), 8000);
}

const complain = (error) => toast(error.message);

onSubmit($("#pay"), (fields) => write("pay", "payments", fields));
onSubmit($("#say"), (fields) => write("say", "messages", fields));
onSubmit($("#join"), (fields) => post("join", fields).then(listen));
onSubmit($("#found"), (fields) => post("found", fields).then(listen));

let switching = false;
$("#signal input").onchange = async ({ target }) => {
  setFresh(false);
  update();
  switching = true;
  await post("signal", { offline: target.checked }).catch(complain);
  switching = false;
};

$("#add-host").onclick = () => {
  $("#host form").reset();
  ask($("#host"), "host");
};

$("#invite").onclick = () =>
  post("invite").then((link) => {
    $("#invitation textarea").value = link;
    $("#invitation").showModal();
    $("#invitation textarea").select();
  }, complain);

listen();
