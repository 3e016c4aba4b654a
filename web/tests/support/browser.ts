/**
 * One headless Chromium for the importing test file. TRACKMESH names the binary and CHROMIUM the
 * browser. A page that raises an error or loads anything from outside fails the file.
 */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { resolve } from "node:path";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";

import { chromium, type Locator, type Page } from "playwright-core";

import { parseColor } from "../../src/chart/paint";

export const TIMEOUT_MS = 60_000;
export const BINARY_PATH = resolve(process.env.TRACKMESH ?? "../target/debug/trackmesh");

export const LAUNCH_OPTIONS = {
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"]).toString().trim(),
  args: [
    "--disable-quic",
    "--disable-background-networking",
    "--enable-unsafe-swiftshader",
    // The authority of a test's certificates is not installed in the browser, and a page's
    // `ignoreHTTPSErrors` does not cover the requests of a shared worker.
    "--ignore-certificate-errors",
  ],
};
const browser = await chromium.launch(LAUNCH_OPTIONS);
const pageErrors: string[] = [];

after(async () => {
  await browser.close();
  assert.deepEqual(pageErrors, []);
});

/** Repeats `attempt` until it neither throws nor returns a falsy value. */
export async function waitUntil<T>(
  attempt: () => T | undefined | Promise<T | undefined>,
): Promise<T> {
  let cause: unknown;
  for (const start = Date.now(); Date.now() - start < TIMEOUT_MS; await setTimeout(100)) {
    try {
      const result = await attempt();
      if (result) return result;
    } catch (error) {
      cause = error;
    }
  }
  throw new Error(`timeout after ${TIMEOUT_MS} ms: ${attempt.toString()}`, { cause });
}

export async function openPage(
  url: string,
  {
    hasWebGl = true,
    isTablet = false,
    isPhone = false,
    hasMockClock = false,
    initScript = "",
  } = {},
): Promise<Page> {
  const viewport = isTablet ? { width: 768, height: 1024 } : { width: 1280, height: 640 };
  const phone = { viewport: { width: 390, height: 700 }, hasTouch: true, isMobile: true };
  const page = await browser.newPage(isPhone ? phone : { viewport, hasTouch: isTablet });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("request", (request) => {
    if (!/^(data:|https?:\/\/127\.)/.test(request.url())) pageErrors.push(`loads ${request.url()}`);
  });
  if (!hasWebGl) {
    await page.addInitScript(`{
      const { getContext } = HTMLCanvasElement.prototype;
      HTMLCanvasElement.prototype.getContext = function (type) {
        return type === "2d" ? getContext.call(this, type) : null;
      };
    }`);
  }
  if (initScript) await page.addInitScript(initScript);
  if (hasMockClock) await page.clock.install();
  await page.goto(url);
  return page;
}

export function waitForHeadline(page: Page, headline: string) {
  return page.getByRole("heading", { name: headline, exact: true }).waitFor();
}

export function readFigure(page: Page, name: string): Promise<string> {
  return page.locator(`[data-figure=${name}] dd`).innerText();
}

/** Returns the Unix second of the date and the time in the banner. */
export async function readShownTime(page: Page): Promise<number> {
  const text = await page.locator("[data-figure=time]").innerText();
  return Date.parse(text.replace(/\s+/, "T")) / 1000;
}

export async function typeTime(page: Page, text: string) {
  await page.getByLabel("Time in UTC").fill(text);
  await page.keyboard.press("Enter");
}

export async function searchFor(page: Page, query: string) {
  await page.getByRole("searchbox").fill(query);
  await page.keyboard.press("Enter");
}

/** Counts the pixels with `color` in a screenshot of the chart, or of a square at its centre. */
export async function countPixels(page: Page, color: string, squarePixels?: number) {
  const screenshot = await page.locator(".chart").screenshot();
  const [expected] = new Uint32Array(new Uint8Array(parseColor(color)).buffer);
  return page.evaluate(
    async ({ base64, expected, squarePixels }) => {
      const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
      const image = await createImageBitmap(new Blob([bytes]));
      const [width, height] = [squarePixels ?? image.width, squarePixels ?? image.height];
      const context = new OffscreenCanvas(width, height).getContext("2d");
      context?.drawImage(image, (width - image.width) >> 1, (height - image.height) >> 1);
      const pixels = context?.getImageData(0, 0, width, height).data.buffer;
      return new Uint32Array(pixels ?? new ArrayBuffer(0)).filter((p) => p === expected).length;
    },
    { base64: screenshot.toString("base64"), expected, squarePixels },
  );
}

/** Returns the page coordinates at an offset from the centre of the chart. */
export async function locateInChart(
  page: Page,
  offsetX = 0,
  offsetY = 0,
): Promise<[number, number]> {
  const box = await page.locator(".chart").boundingBox();
  assert.ok(box);
  return [box.x + box.width / 2 + offsetX, box.y + box.height / 2 + offsetY];
}

/** Waits for two animation frames, after which the chart has drawn the present state. */
export function waitForRedraw(page: Page) {
  return page.evaluate(
    () => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))),
  );
}

/** Waits until all of `locator` is in the window and under no other element, and returns its box. */
export function waitUntilInView(locator: Locator) {
  return waitUntil(() =>
    locator.evaluate((element) => {
      const { x, y, width, height } = element.getBoundingClientRect();
      const isOnTop = (share: number) =>
        element.contains(document.elementFromPoint(x + share * width, y + share * height));
      return [0.15, 0.5, 0.85].every(isOnTop) ? { x, y, width, height } : undefined;
    }),
  );
}

/** Unlike `Locator.click`, it does not scroll `locator` into view. */
export async function clickInView(locator: Locator) {
  const { x, y, width, height } = await waitUntilInView(locator);
  await locator.page().mouse.click(x + width / 2, y + height / 2);
}

export function getPanel(page: Page, name: string) {
  return page.getByRole("region", { name, exact: true });
}

export function pressButton(page: Page, name: string | RegExp) {
  return page.getByRole("button", { name, exact: true }).first().click();
}

export async function typeZone(page: Page, kind: string, name: string, corners: string) {
  if (!(await getPanel(page, "Zones").count())) await pressButton(page, "Zones");
  await pressButton(page, kind);
  await page.getByLabel("Name").fill(name);
  await page.getByText("Corners as text").click();
  await page.getByLabel("Corners, one a line").fill(corners);
}
