/** Records what a page shows from inside it, so that a slow test misses no passing state. */

import type { Page } from "playwright-core";

import { waitUntil } from "./browser";

export type PageState = Record<
  "headline" | "time" | "source" | "radars" | "stale" | "narration" | "problem",
  string
> & { index: number };

/** Returns the first recorded state from `start` on that matches, and waits if there is none yet. */
export type StateFinder = (
  matches: (state: PageState) => boolean,
  start?: PageState,
) => Promise<PageState>;

export async function recordPageStates(page: Page): Promise<StateFinder> {
  const handle = await page.evaluateHandle(() => {
    const states: PageState[] = [];
    const readText = (selector: string) => document.querySelector(selector)?.textContent ?? "";
    const recordState = () =>
      states.push({
        index: states.length,
        headline: readText("h1"),
        time: readText("[data-figure=time]"),
        source: readText("[data-figure=source]"),
        radars: readText("[data-figure=radars] dd"),
        stale: readText("[data-figure=stale] dd"),
        narration: readText(".narration"),
        problem: readText("[aria-label=Network] .problems"),
      });
    recordState();
    const options = { subtree: true, childList: true, characterData: true };
    new MutationObserver(recordState).observe(document.body, options);
    return states;
  });
  return (matches, start) =>
    waitUntil(async () => (await handle.jsonValue()).slice(start?.index).find(matches));
}
