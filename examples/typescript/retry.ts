// Retries calls as docs/reference/api.md describes.

import { setTimeout as sleep } from "node:timers/promises";

import type { components } from "./build/lagbound.js";

type ErrorBody = components["schemas"]["ErrorResponse"];

const RETRYABLE_CODES: ErrorBody["error"]["code"][] = ["OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN"];
const TIMEOUT_MS = 30_000;
const MAX_DELAY_MS = 2_000;

/** A failure that the cluster reported. Programs use `code` and `reason`, and never the message. */
export class LagboundError extends Error {
  constructor(readonly failure: ErrorBody["error"]) {
    super(`${failure.code}: ${failure.message}`);
  }
}

/**
 * Repeats `send` until it succeeds, fails permanently or times out, and returns the response's body.
 * A write must send the same Idempotency-Key in each attempt, and every call must pass `signal` on.
 */
export async function callWithRetries<Body>(
  send: (signal: AbortSignal) => Promise<{ data?: Body; error?: ErrorBody; response: Response }>,
): Promise<Body> {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  for (let delayMs = 20; ; delayMs = Math.min(2 * delayMs, MAX_DELAY_MS)) {
    let cause: unknown;
    try {
      const { data, error, response } = await send(signal);
      if (data !== undefined) {
        return data;
      }
      // The error page of a proxy has no code.
      throw error?.error ? new LagboundError(error.error) : new Error(`HTTP status ${response.status}`);
    } catch (error) {
      cause = error;
    }
    const failure = cause instanceof LagboundError ? cause.failure : undefined;
    if (signal.aborted || (failure && !RETRYABLE_CODES.includes(failure.code))) {
      throw cause;
    }
    await sleep((failure?.retry_after_ms ?? 0) + Math.random() * delayMs);
  }
}
