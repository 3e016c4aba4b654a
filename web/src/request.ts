/** HTTP requests to a set of nodes, any of which may be down, hung or cut off. */

/** The next node is asked if no node has answered within this time. */
const HEDGE_DELAY_MS = 200;

export interface Nodes {
  /** Base URLs in order of preference. */
  urls: string[];
  token: string;
}

export class HttpError extends Error {
  constructor(readonly status: number) {
    super(`the node answered with status ${status}`);
  }
}

/** Returns whether `error`, or any error that it aggregates, has the HTTP `status`. */
export function hasStatus(error: unknown, status: number): boolean {
  if (error instanceof AggregateError) return error.errors.some((e) => hasStatus(e, status));
  return error instanceof HttpError && error.status === status;
}

export async function sendRequest(url: string, token: string, signal: AbortSignal) {
  const headers: HeadersInit = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch(url, { headers, signal });
  if (!response.ok) throw new HttpError(response.status);
  return response;
}

/**
 * Sends a hedged request: each node is asked once the previous one has failed or no node has
 * reported progress for `hedgeDelayMs`, and the first to complete `request` wins.
 * Throws an `AggregateError` if all fail.
 */
export async function requestAny<T>(
  urls: string[],
  timeoutMs: number,
  request: (url: string, signal: AbortSignal, reportProgress: () => void) => Promise<T>,
  hedgeDelayMs = HEDGE_DELAY_MS,
): Promise<T> {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), timeoutMs);
  let progressCount = 0;
  // On a slow link, the same long answer from every node would take several times as long.
  const callWhenStalled = (callback: () => void) => {
    const oldCount = progressCount;
    const check = () => (progressCount === oldCount ? callback() : callWhenStalled(callback));
    setTimeout(check, hedgeDelayMs);
  };
  let previousTurn = Promise.resolve();
  const attempts = urls.map((url) => {
    const turn = previousTurn;
    const attempt = turn.then(() => {
      controller.signal.throwIfAborted();
      return request(url, controller.signal, () => progressCount++);
    });
    previousTurn = new Promise((resolve) => {
      void turn.then(() => callWhenStalled(resolve));
      attempt.catch(() => resolve());
    });
    return attempt;
  });
  try {
    return await Promise.any(attempts);
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}

/** Returns the JSON answer of the first node that has one. */
export function fetchJson<T>({ urls, token }: Nodes, path: string, timeoutMs: number): Promise<T> {
  return requestAny(urls, timeoutMs, async (url, signal) => {
    return (await (await sendRequest(url + path, token, signal)).json()) as T;
  });
}
