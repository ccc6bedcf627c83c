// Requests to the replica that served the page.

const TOKEN_STORAGE_KEY = "latchdb-token";
const REQUEST_TIMEOUT_MS = 5000;

/** An error reply. `code` is the same as in RESP. */
export class ApiError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** The token lasts as long as the tab, and travels only in the Authorization header. */
export function getToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY);
}

export function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  else sessionStorage.removeItem(TOKEN_STORAGE_KEY);
}

/** Sends GET, or POST if there is a `body`. `path` is relative, so the page also works under a proxy's prefix. */
export async function fetchJson(path, body) {
  const token = getToken();
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const reply = await response.json();
  if (!response.ok) throw new ApiError(reply.error);
  return reply;
}

/** Calls `poll` every `intervalMs`, one call at a time, until it returns false or `signal` is aborted. */
export async function pollRepeatedly(intervalMs, signal, poll) {
  while (!signal.aborted && (await poll()) !== false) {
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
