// The API token, and the requests that use it.
import {findElement} from "/dashboard/elements.js";

const REQUEST_TIMEOUT_MS = 10000;
const TOKEN_HELP = "Paste one line of the node's api_token_file (mesh/api.token after `wovenline init`), " +
  "or the api_token of cluster.json after `wovenline up`.";

// Browsers offer crypto.subtle to an http page only on loopback. Elsewhere, allow_plaintext has declared all hosts trusted.
const USES_DERIVED_CREDENTIAL = location.protocol === "http:" && isSecureContext;

// Only the credential is stored for a reload, because any later page from this port can read sessionStorage.
let apiToken = null;
// The node that served this page. A later challenge cannot change it, so it obtains no credential for another node.
let nodeName = null;

export const hasCredential = () => apiToken !== null || sessionStorage.getItem("credential") !== null;

async function fetchNonce() {
  const challenge = await parseResponse(await fetch("/dashboard/challenge", {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)}));
  nodeName ??= challenge.node;
  return challenge.nonce;
}

// See dashboard_credentials.h.
async function deriveCredential(token) {
  const nonce = await fetchNonce();
  const encoder = new TextEncoder();
  const key = await crypto.subtle.importKey("raw", encoder.encode(token), {name: "HMAC", hash: "SHA-256"}, false, ["sign"]);
  const digest = await crypto.subtle.sign("HMAC", key, encoder.encode(`wovenline dashboard credential\n${nodeName}\n${nonce}`));
  return Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

async function obtainCredential(token) {
  if (token === null) return sessionStorage.getItem("credential");
  const credential = USES_DERIVED_CREDENTIAL ? await deriveCredential(token) : token;
  if (token === apiToken) sessionStorage.setItem("credential", credential);
  return credential;
}

function showLogin(cause) {
  apiToken = null;
  sessionStorage.removeItem("credential");
  findElement("login-error").textContent = cause;
  findElement("login-help").textContent = TOKEN_HELP;
  findElement("login").hidden = false;
}

function storeToken(text) {
  // A token that is copied from JSON or from a document comes with straight or curly quotes.
  const token = text.trim().replace(/^["'“”‘’„](.*)["'“”‘’]$/, "$1");
  // fetch throws for other characters in a header.
  if (!/^[ -~]+$/.test(token)) return showLogin("A token consists of printable ASCII characters, and this one does not.");
  apiToken = token;
  findElement("token").value = "";
  findElement("login").hidden = true;
}

// A URL fragment is never sent to a server. It is also removed from the address bar.
function takeFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token");
  history.replaceState(null, "", location.pathname);
  if (token !== null) storeToken(token);
}

// Calls handleChange now, and whenever the user has entered a token.
export function watchToken(handleChange) {
  findElement("login").addEventListener("submit", (event) => {
    event.preventDefault();
    storeToken(findElement("token").value);
    handleChange();
  });
  const handleFragment = () => {
    takeFragmentToken();
    handleChange();
  };
  window.addEventListener("hashchange", handleFragment);
  if (!hasCredential()) showLogin("");
  // This sets nodeName before the user has entered a token. The first poll reports a failure.
  if (USES_DERIVED_CREDENTIAL) fetchNonce().catch(() => {});
  handleFragment();
}

// Throws an Error that has the reply's status, if there was a reply. A refused token brings back the form.
export async function fetchJson(path, timeoutMs = REQUEST_TIMEOUT_MS) {
  const token = apiToken;
  const credential = await obtainCredential(token);
  const response = await fetch(path, {headers: {Authorization: `Bearer ${credential}`}, signal: AbortSignal.timeout(timeoutMs)});
  if (response.status === 401 && token === apiToken)
    showLogin(token === null ? "This control node needs the token again." : "This control node refuses the token.");
  return parseResponse(response);
}

async function parseResponse(response) {
  if (response.ok) return response.json();
  // A proxy's error page is not JSON.
  const body = await response.json().catch(() => null);
  throw Object.assign(new Error(body?.error?.message ?? `HTTP status ${response.status}`), {status: response.status});
}
