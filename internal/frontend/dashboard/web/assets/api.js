// Calls the node's HTTP API, and asks for a token when the node wants one.

import { getElement } from "./dom.js";

const TOKEN_KEY = "lagbound-token";
const REQUEST_TIMEOUT_MS = 15000;

let pendingPrompt = null;

function promptForToken(message) {
  pendingPrompt ??= new Promise((resolve) => {
    const dialog = getElement("token-dialog");
    getElement("token-error").textContent = message;
    getElement("token-form").onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
      event.target.reset();
      dialog.close();
    };
    dialog.onclose = () => {
      pendingPrompt = null;
      resolve();
    };
    dialog.showModal();
  });
  return pendingPrompt;
}

// Keeps the digits of an int64 that a JavaScript number would round.
function preserveLargeInteger(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) && context ? JSON.rawJSON(context.source) : value;
}

// Sends a POST if body, which is JSON text, is given, and otherwise a GET.
export async function callApi(path, body) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    const response = await fetch(path, {
      method: body ? "POST" : "GET",
      body,
      headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const result = JSON.parse(await response.text(), preserveLargeInteger);
    if (response.ok) return result;
    if (response.status !== 401) throw new Error(`${result.error.code}: ${result.error.message}`);
    await promptForToken(token ? result.error.message : "");
  }
}
