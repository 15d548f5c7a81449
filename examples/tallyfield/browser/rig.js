// Programs and a browser for one file of tests. The browser is $CHROMIUM, or chromium on the PATH.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { chromium } from "playwright-core";

export const work = mkdtempSync(join(tmpdir(), "tallyfield-test"));
export const phone = { width: 360, height: 640 };
const children = [];
const scriptErrors = [];

execFileSync("go", ["build", "-o", work, "..", "../../../cmd/strandline"], { stdio: "inherit" });
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"],
});

after(async () => {
  await browser.close();
  for (const child of children.reverse()) await stop(child);
  rmSync(work, { recursive: true });
  assert.deepEqual(scriptErrors, []);
});

// start runs one of the two programs, and waits for its first line.
export async function start(program, ...args) {
  const child = spawn(join(work, program), args, { stdio: ["ignore", "pipe", "inherit"] });
  children.push(child);
  const { value: line } = await createInterface(child.stdout)[Symbol.asyncIterator]().next();
  return { child, line };
}

export async function stop(child, signal) {
  if (child.kill(signal)) await once(child, "exit");
}

export async function startWallet(...args) {
  const { child, line } = await start("tallyfield", ...args);
  return { child, url: line.match(/http\S+/)[0] };
}

// openPage opens a browser of its own, or a tab in the one given.
export async function openPage(url, context) {
  context ??= await browser.newContext({ viewport: { width: 1180, height: 680 }, deviceScaleFactor: 1.5, locale: "en-GB" });
  const page = await context.newPage();
  page.setDefaultTimeout(15_000);
  page.on("pageerror", (error) => scriptErrors.push(error));
  await page.goto(url);
  return page;
}

export const sees = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

export const inView = (locator) =>
  locator.evaluate((element) => {
    const { top, bottom, left, right } = element.getBoundingClientRect();
    return top >= 0 && left >= 0 && bottom <= innerHeight && right <= innerWidth;
  });

export async function fillPayment(page, payee, amount, memo) {
  await page.locator("#pay select").selectOption({ label: payee });
  await page.getByLabel("Amount").fill(String(amount));
  await page.getByLabel("For", { exact: true }).fill(memo);
}

export const pressPay = (page) => page.getByRole("button", { name: "Pay", exact: true }).click();

export async function pay(page, payee, amount, memo) {
  await fillPayment(page, payee, amount, memo);
  await pressPay(page);
  await sees(page, "#payments li", memo);
  await page.locator("#pay:not([aria-busy])").waitFor();
}
