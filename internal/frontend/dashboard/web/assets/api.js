// Calls the node's HTTP API, and asks for a token when the node wants one.

import { getElement } from "./dom.js";

const TOKEN_KEY = "lagbound-token";
const REQUEST_TIMEOUT_MS = 15000;
// A node's limit on all headers of a request.
const MAX_TOKEN_LENGTH = 8192;

let pendingPrompt = null;

function promptForToken(message) {
  pendingPrompt ??= new Promise((resolve) => {
    const dialog = getElement("token-dialog");
    getElement("token-error").textContent = message;
    getElement("token-form").onsubmit = (event) => {
      event.preventDefault();
      const token = getElement("token").value.trim();
      event.target.reset();
      if (token.length > MAX_TOKEN_LENGTH) {
        getElement("token-error").textContent = `The token has ${token.length} characters, above the limit of ${MAX_TOKEN_LENGTH}.`;
        return;
      }
      sessionStorage.setItem(TOKEN_KEY, token);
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

// The body of a 431, or of a proxy's error, is not JSON.
function parseError(status, text) {
  return /^\{"error":/.test(text) ? JSON.parse(text).error : { code: `HTTP ${status}`, message: text };
}

// Sends a POST if body, which is JSON text, is given, and otherwise a GET. Returns the text of the response.
export async function callApi(path, body) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    const response = await fetch(path, {
      method: body ? "POST" : "GET",
      body,
      headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const text = await response.text();
    if (response.ok) return text;
    const { code, message } = parseError(response.status, text);
    const isTokenRefused = response.status === 401 || (response.status === 431 && token);
    if (!isTokenRefused) throw new Error(`${code}: ${message}`);
    await promptForToken(token ? message : "");
  }
}
