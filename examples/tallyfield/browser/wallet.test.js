// Plays through the village in a real browser: $CHROMIUM, or chromium on the PATH. With SCREENSHOT set, it saves one there.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";

const work = mkdtempSync(join(tmpdir(), "tallyfield-test"));
const scriptErrors = [];
let village, browser, ada, ben, newcomer;

before(async () => {
  execFileSync("go", ["build", "-o", join(work, "tallyfield"), ".."], { stdio: "inherit" });
  village = spawn(join(work, "tallyfield"), { stdio: ["ignore", "pipe", "inherit"] });
  const { value: greeting } = await createInterface(village.stdout)[Symbol.asyncIterator]().next();
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"],
  });
  [ada, ben, newcomer] = await Promise.all(
    ["ada", "ben", "new-phone"].map(async (phone) => {
      const page = await browser.newPage({ viewport: { width: 1180, height: 680 }, deviceScaleFactor: 1.5, locale: "en-GB" });
      page.setDefaultTimeout(15_000);
      page.on("pageerror", (error) => scriptErrors.push(error));
      await page.goto(new URL(`../${phone}/`, greeting.match(/http\S+/)[0]).href);
      return page;
    }),
  );
});

after(async () => {
  await browser?.close();
  if (village?.kill()) await once(village, "exit");
  rmSync(work, { recursive: true });
  assert.deepEqual(scriptErrors, []);
});

const sees = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function pay(page, payee, amount, memo) {
  await page.getByLabel("To").first().selectOption({ label: payee });
  await page.getByLabel("Amount").fill(String(amount));
  await page.getByLabel("For", { exact: true }).fill(memo);
  await page.getByRole("button", { name: "Pay" }).click();
  await sees(page, "#payments li", memo);
}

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
  await newcomer.getByLabel("Invitation link").fill(link);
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
  if (process.env.SCREENSHOT) await ada.screenshot({ path: process.env.SCREENSHOT, fullPage: true });

  await ada.reload();
  await ada.getByRole("button", { name: "Dismiss" }).click();
  await ada.locator(".declined").waitFor({ state: "detached" });
});

test("messages arrive as text", async () => {
  await ben.getByLabel("Message").fill("<b>Seedlings</b> to swap");
  await ben.getByRole("button", { name: "Post" }).click();
  await sees(newcomer, "#messages li", "<b>Seedlings</b> to swap");
});

test("the page fits a phone", async () => {
  await ada.setViewportSize({ width: 360, height: 740 });
  assert.equal(await ada.evaluate(() => document.documentElement.scrollWidth), 360);
});
