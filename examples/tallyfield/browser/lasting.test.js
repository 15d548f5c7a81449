// Plays through wallets that keep their data, each a process of its own, at a phone's size.
import assert from "node:assert/strict";
import { join } from "node:path";
import { before, test } from "node:test";
import { fillPayment, openPage, pay, phone, pressPay, sees, start, startWallet, stop, work } from "./rig.js";

const hosts = [];
let founder, ada, ben;

async function serve(name, ...args) {
  const { line } = await start("strandline", ...args, "--data", join(work, name), "--json", "--log-level", "error");
  return JSON.parse(line);
}

const startFounder = () => startWallet("-data", join(work, "ada"));

before(async () => {
  const relay = await serve("relay", "relay", "--listen", "127.0.0.1:0");
  for (const name of ["north", "south"]) {
    hosts.push((await serve(name, "node", "--host", "--relayed-only", "--relay", relay.address)).host_address);
  }
  founder = await startFounder();
  ada = await openPage(founder.url);
  ben = await openPage((await startWallet("-data", join(work, "ben"))).url);
  for (const page of [ada, ben]) await page.setViewportSize(phone);
});

test("a new circle takes a host, and says what it still depends on", async () => {
  await ada.getByText("Start a new circle").click();
  await sees(ada, "#found", "While it is off, payments wait");
  await ada.getByLabel("Founder’s name").fill("Ada");
  await ada.getByRole("button", { name: "Start the circle" }).click();
  await sees(ada, "#toast", "others need a relay");
  await ada.getByLabel("Hosts’ addresses").fill(`${hosts[0].slice(0, 70)}\n${hosts[0].slice(70)}\n`);
  await ada.getByRole("button", { name: "Start the circle" }).click();
  await sees(ada, "#storage", /only while .*Ada’s wallet.* are both online/);

  await ada.getByRole("button", { name: "Invite" }).click();
  await sees(ada, "#invitation", "admits one person");
  await ben.getByLabel("Your name").fill("Ben");
  await ben.getByLabel("Invitation link").fill(await ada.getByLabel("Link to send").inputValue());
  await ada.getByRole("button", { name: "Done" }).click();
  await ben.getByRole("button", { name: "Join" }).click();
  await sees(ben, "#storage", "Ada’s wallet");

  await ada.getByRole("button", { name: "Add a host" }).click();
  await ada.getByLabel("The address that its operator").fill(hosts[1]);
  await ada.getByRole("button", { name: "Add", exact: true }).click();
  await ben.locator("#storage").waitFor({ state: "hidden" });
  assert.deepEqual(await ben.locator("#pay option").allTextContents(), ["Choose…", "Ada"]);
});

test("an open page survives its wallet's crash, and the circle goes on meanwhile", async () => {
  await ada.locator("#members li", { hasText: "Ben" }).getByRole("button").click();
  await ada.getByLabel("How far below zero").fill("50");
  await ada.getByRole("button", { name: "Save" }).click();
  await sees(ben, "#spendable", "50 to spend");
  await fillPayment(ada, "Ben", 4, "Change");

  await stop(founder.child, "SIGKILL");
  await sees(ada, "#freshness", "isn’t running");
  await pressPay(ada);
  await sees(ada, "#toast", "isn’t running");
  await pay(ben, "Ada", 10, "Honey");
  await sees(ben, "#balance", /^−10$/);

  assert.equal((await startFounder()).url, founder.url);
  await sees(ada, "#balance", /^\+10$/);
  await pressPay(ada);
  await sees(ben, "#balance", /^−6$/);
  await sees(ada, "#freshness", "Up to date");
});
