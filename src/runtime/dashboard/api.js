// The API token, and the requests that use it.
import {findElement} from "/dashboard/elements.js";

const REQUEST_TIMEOUT_MS = 10000;
const TOKEN_HELP = "Paste one line of the node's api_token_file (mesh/api.token after `wovenline init`), " +
  "or the api_token of cluster.json after `wovenline up`.";

export const getToken = () => sessionStorage.getItem("token");

function showLogin(cause) {
  sessionStorage.removeItem("token");
  findElement("login-error").textContent = cause;
  findElement("login-help").textContent = TOKEN_HELP;
  findElement("login").hidden = false;
}

function storeToken(text) {
  // A token that is copied from JSON or from a document comes with straight or curly quotes.
  const token = text.trim().replace(/^["'“”‘’„](.*)["'“”‘’]$/, "$1");
  // fetch throws for other characters in a header.
  if (!/^[ -~]+$/.test(token)) return showLogin("A token consists of printable ASCII characters, and this one does not.");
  sessionStorage.setItem("token", token);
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
  if (getToken() === null) showLogin("");
  handleFragment();
}

// Throws an Error that has the reply's status, if there was a reply. A refused token brings back the form.
export async function fetchJson(path, timeoutMs = REQUEST_TIMEOUT_MS) {
  const token = getToken();
  const response = await fetch(path, {headers: {Authorization: `Bearer ${token}`}, signal: AbortSignal.timeout(timeoutMs)});
  if (response.ok) return response.json();
  if (response.status === 401 && token === getToken()) showLogin("This control node refuses the token.");
  // A proxy's error page is not JSON.
  const body = await response.json().catch(() => null);
  throw Object.assign(new Error(body?.error?.message ?? `HTTP status ${response.status}`), {status: response.status});
}
