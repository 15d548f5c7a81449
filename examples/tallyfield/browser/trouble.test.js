// Plays through a circle whose wallets hang, lose answers, go offline and are removed, at a phone's size.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { before, test } from "node:test";
import { fillPayment, openPage, pay, phone, pressPay, sees, start, startWallet, stop, work } from "./rig.js";

let relay, founder, wallet, ada, ben, impostor;

const startFounder = () => startWallet("-data", join(work, "ada"), "-relay", relay);

async function invite(name) {
  const started = await startWallet("-data", join(work, encodeURIComponent(name)));
  const page = await openPage(started.url);
  await page.setViewportSize(phone);
  await ada.getByRole("button", { name: "Invite" }).click();
  await sees(ada, "#invitation", "admits one person");
  await page.getByLabel("Your name").fill(name);
  await page.getByLabel("Invitation link").fill(await ada.getByLabel("Link to send").inputValue());
  await ada.getByRole("button", { name: "Done" }).click();
  await page.getByRole("button", { name: "Join" }).click();
  await sees(page, "#freshness", "Up to date");
  return [page, started];
}

async function setBensCredit(amount) {
  await ada.locator("#members li", { hasText: "Ben" }).getByRole("button").click();
  await ada.getByLabel("How far below zero").fill(String(amount));
  await ada.getByRole("button", { name: "Save" }).click();
}

before(async () => {
  const { line } = await start("strandline", "relay", "--listen", "127.0.0.1:0", "--data", join(work, "relay"), "--json", "--log-level", "error");
  relay = JSON.parse(line).address;
  founder = await startFounder();
  ada = await openPage(founder.url);
  await ada.getByText("Start a new circle").click();
  await ada.getByLabel("Founder’s name").fill("Ada");
  await ada.getByRole("button", { name: "Start the circle" }).click();
  [ben, wallet] = await invite("Ben");
  await setBensCredit(1e9);
  await sees(ben, "#spendable", "1,000,000,000 to spend");
});

test("a hung wallet is not up to date, and loses neither a payment nor the form", async (t) => {
  wallet.child.kill("SIGSTOP");
  t.after(() => wallet.child.kill("SIGCONT"));
  await fillPayment(ben, "Ada", 2, "First");
  await pressPay(ben);
  await fillPayment(ben, "Ada", 9, "Second");
  await sees(ben, "#freshness", "May be out of date");
  await sees(ben, ".waiting", /First.*To Ada.*Unconfirmed/);
  wallet.child.kill("SIGCONT");
  await sees(ben, "#balance", /^−2$/);
  assert.equal(await ben.getByLabel("Amount").inputValue(), "9");
});

test("a second payment that isn't sent stays in the form, with a message", async () => {
  const held = [];
  await ben.route("**/pay", (route) => held.push(route), { times: 1 });
  await fillPayment(ben, "Ada", 1, "Slow");
  await pressPay(ben);
  await fillPayment(ben, "Ada", 7, "Hasty");
  await pressPay(ben);
  await sees(ben, "#toast", "wasn’t sent");
  await held[0].continue();
  await sees(ben, "#balance", /^−3$/);
  await ben.locator("#pay:not([aria-busy])").waitFor();
  assert.equal(await ben.getByLabel("Amount").inputValue(), "7");
});

test("a payment whose answer is lost is made once, and so is one that never arrived", async () => {
  await ben.route("**/pay", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await pay(ben, "Ada", 10, "Answer lost");
  assert.equal(await ben.getByLabel("Amount").inputValue(), "");

  await ben.route("**/pay", (route) => route.abort());
  await pay(ben, "Ada", 100, "Request lost");
  await ben.reload();
  await sees(ben, ".waiting", /Request lost.*Unconfirmed/);
  await ben.unroute("**/pay");
  await ben.waitForFunction(() => localStorage.length === 0);
  await ben.locator(".waiting").waitFor({ state: "detached" });
  await sees(ada, "#balance", /^\+113$/);
});

test("a balance of nine digits fits a phone", async () => {
  await pay(ben, "Ada", 999_999_798, "The farm");
  await sees(ben, "#balance", /^−999,999,911$/);
  assert.ok(await ben.locator("#balance").evaluate((balance) => balance.scrollWidth <= balance.clientWidth));
});

test("names that look alike are told apart, and the credit dialog says whose it is", async () => {
  [impostor] = await invite("B\u0435n");
  await sees(ada, "#members li", /B\u0435n #\w{4}/);
  assert.equal(await ada.locator("#pay option", { hasText: /^B.n$/ }).count(), 1);
  await ada.locator("#members li", { hasText: "Ben" }).getByRole("button").click();
  await sees(ada, "#credit", "Ben’s credit limit");
  await ada.getByRole("button", { name: "Cancel" }).click();
});

test("a removed member's balance stays in the list, and its own page says what happened", async () => {
  await stop(founder.child);
  const node = await start("strandline", "node", "--data", join(work, "ada"), "--relayed-only", "--json", "--log-level", "error");
  execFileSync(join(work, "strandline"), ["remove", "tallyfield", "Ben", "--data", join(work, "ada")]);
  await stop(node.child);
  founder = await startFounder();
  await sees(ada, "#members li", /Ben.*Removed.*−999,999,911/);
  await sees(ben, "#spendable", "removed from this circle");
  await ben.reload();
  await sees(ben, "#spendable", "removed from this circle");
  assert.ok(await ben.locator("#pay").isHidden());
});

test("with the ledger's keeper away, the page says that nothing was done", async () => {
  await stop(founder.child);
  await sees(impostor, "#freshness", "May be out of date");
  const answer = await impostor.request.post(new URL("credit", impostor.url()).href, { data: { amount: 1 } });
  assert.match(await answer.text(), /wasn’t done, as too few/);
});
