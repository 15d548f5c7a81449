// Plays through the village in a real browser. With SCREENSHOT set, it saves one there.
import assert from "node:assert/strict";
import { before, test } from "node:test";
import { inView, openPage, pay, phone, sees, startWallet } from "./rig.js";

let ada, ben, newcomer;

before(async () => {
  const { url } = await startWallet();
  [ada, ben, newcomer] = await Promise.all(["ada", "ben", "new-phone"].map((label) => openPage(new URL(`../${label}/`, url).href)));
});

test("the payee sees a payment live", async () => {
  await sees(ada, "#balance", /^\+61$/);
  await sees(ben, "#freshness", "Up to date");
  await pay(ben, "Ada", 12, "Two jars of honey");
  await sees(ada, "#payments li", /Two jars of honey.*Ben paid you/);
  await sees(ada, "#balance", /^\+73$/);
  await sees(ben, "#balance", /^−57$/);
});

test("the page never picks a payee", async () => {
  const payee = (page) => page.locator("#pay select option:checked").textContent();
  assert.equal(await payee(ada), "Choose…");
  await pay(ben, "Cleo", 1, "A stamp");
  await sees(ben, "#balance", /^−58$/);
  assert.equal(await payee(ben), "Cleo");
  assert.equal(await ben.getByLabel("Amount").inputValue(), "");
});

test("a newcomer joins by link, and can spend once given credit", async () => {
  await ada.getByRole("button", { name: "Invite" }).click();
  await sees(ada, "#invitation", "admits one person");
  const link = await ada.getByLabel("Link to send").inputValue();
  await ada.getByRole("button", { name: "Done" }).click();

  await newcomer.getByLabel("Your name").fill("Dev");
  await newcomer.getByLabel("Invitation link").fill(link.slice(0, -4));
  await newcomer.getByRole("button", { name: "Join" }).click();
  await sees(newcomer, "#toast", /link/);
  await newcomer.getByLabel("Invitation link").fill(`Hi Dev! Here it is: <${link}>. See you`);
  await newcomer.getByRole("button", { name: "Join" }).click();
  await pay(newcomer, "Cleo", 6, "A basket of plums");
  await sees(newcomer, ".declined", "over your credit limit");

  await ada.locator("#members li", { hasText: "Dev" }).getByRole("button").click();
  await ada.getByLabel("How far below zero").fill("50");
  await ada.getByRole("button", { name: "Save" }).click();
  await sees(newcomer, "#spendable", "50 to spend");
  await pay(newcomer, "Cleo", 6, "Plums");
  await sees(newcomer, "#balance", /^−6$/);
});

test("offline payments wait, then settle or are declined, while the others carry on", async () => {
  await ada.getByRole("switch").check();
  await sees(ada, "#freshness", "May be out of date");
  await pay(ada, "Ben", 30, "Firewood, half a cord");
  await sees(ada, "#spendable", "243 to spend, after 30 waiting");
  await pay(ada, "Cleo", 900, "The old tractor");
  await sees(ada, ".waiting", /Firewood.*Waiting for a connection/);
  await pay(ben, "Ada", 15, "Fiddle lesson");
  await sees(ben, "#balance", /^−73$/);
  assert.equal(await ada.locator("#balance").textContent(), "+73");

  await ada.getByRole("switch").uncheck();
  await sees(ada, "#balance", /^\+58$/);
  await sees(ada, ".declined", /tractor.*over your credit limit/);
  await sees(ada, "#freshness", "Up to date");
  await sees(ben, "#payments li", /Firewood.*Ada paid you/);

  await ada.reload();
  await ada.getByRole("button", { name: "Dismiss" }).click();
  await ada.locator(".declined").waitFor({ state: "detached" });
  await sees(ada, "#freshness", "Up to date");
  if (process.env.SCREENSHOT) await ada.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
});

test("messages arrive as text", async () => {
  await ben.getByLabel("Message").fill("<b>Seedlings</b> to swap");
  await ben.getByRole("button", { name: "Post" }).click();
  await sees(newcomer, "#messages li", "<b>Seedlings</b> to swap");
});

test("the focus stays put while the page changes", async () => {
  const focused = () => ada.evaluate(() => document.activeElement.closest("li, form")?.textContent ?? "");
  await ada.locator("#members li", { hasText: "Ben" }).getByRole("button").focus();
  await pay(ben, "Cleo", 2, "Twine");
  await sees(ada, "#members li", /Ben.*−45/);
  assert.match(await focused(), /Ben/);

  await pay(ada, "Ben", 1, "A nail");
  await sees(ada, "#payments li", /A nail.*You paid/);
  assert.equal(await ada.evaluate(() => document.activeElement.textContent), "Pay");
});

test("the history turns back to its first payment, and holds still", async () => {
  const memos = () => ada.locator("#payments li div > span").allTextContents();
  const newest = await memos();
  await ada.getByRole("button", { name: "Older payments" }).click();
  await sees(ada, "#payments li", "Bicycle repair");
  const oldest = await memos();
  assert.deepEqual([newest.length, ...oldest], [8, "Sourdough and eggs", "Bicycle repair"]);

  await pay(ben, "Ada", 3, "Rhubarb");
  await sees(ada, "#balance", /^\+60$/);
  assert.deepEqual(await memos(), oldest);
  await ada.getByRole("button", { name: "Newer payments" }).click();
  await sees(ada, "#payments li", "Rhubarb");
});

test("ten tabs can all pay and see", async () => {
  const tabs = [];
  while (tabs.length < 9) tabs.push(await openPage(ben.url(), ben.context()));
  await pay(tabs.at(-1), "Ada", 1, "From the tenth tab");
  for (const tab of [ben, ...tabs]) await sees(tab, "#payments li", /From the tenth tab.*You paid/);
  for (const tab of tabs) await tab.close();
});

test("the page fits a phone, and shows a decline without scrolling", async () => {
  await ada.setViewportSize(phone);
  await pay(ada, "Ben", 5000, "A barn");
  await sees(ada, "#decline", "5,000 to Ben was declined: over your credit limit");
  assert.ok(await inView(ada.locator("#decline")));
  assert.equal(await ada.evaluate(() => document.documentElement.scrollWidth), phone.width);
  await ada.getByRole("button", { name: "OK" }).click();
  await ada.locator(".declined").waitFor({ state: "detached" });
});
