// Retries calls as docs/reference/api.md describes.

import { setTimeout as sleep } from "node:timers/promises";

import type { components } from "./build/lagbound.js";

type ErrorBody = components["schemas"]["ErrorResponse"];

const RETRYABLE_CODES: ErrorBody["error"]["code"][] = ["OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN"];
// A gateway's JSON error may look like a node's, so a code counts only with a status that a node gives it.
const STATUSES_BY_CODE: Record<string, number[]> = {
  INVALID_ARGUMENT: [400, 405, 413],
  UNAUTHENTICATED: [401],
  PERMISSION_DENIED: [403],
  NOT_FOUND: [404],
  VERSION_CONFLICT: [409],
  CURSOR_EXPIRED: [410],
  OVERLOADED: [429],
  UNAVAILABLE: [428, 503],
  OUTCOME_UNKNOWN: [504],
  CAPACITY_EXCEEDED: [507],
};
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
 * Once an attempt may have been applied, any failure has the code OUTCOME_UNKNOWN.
 */
export async function callWithRetries<Body>(
  send: (signal: AbortSignal) => Promise<{ data?: Body; error?: ErrorBody; response: Response }>,
): Promise<Body> {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  let mayBeApplied = false;
  for (let delayMs = 20; ; delayMs = Math.min(2 * delayMs, MAX_DELAY_MS)) {
    let cause: unknown;
    try {
      const { data, error, response } = await send(signal);
      if (data !== undefined) {
        return data;
      }
      const isFromNode = error?.error && STATUSES_BY_CODE[error.error.code]?.includes(response.status);
      throw isFromNode ? new LagboundError(error.error) : new Error(`HTTP status ${response.status}`);
    } catch (error) {
      cause = error;
    }
    const failure = cause instanceof LagboundError ? cause.failure : undefined;
    mayBeApplied ||= !failure || failure.code === "OUTCOME_UNKNOWN";
    if (signal.aborted || (failure && !RETRYABLE_CODES.includes(failure.code))) {
      const message = `an attempt may have been applied, and the last one failed with ${cause}`;
      throw mayBeApplied ? new LagboundError({ code: "OUTCOME_UNKNOWN", message }) : cause;
    }
    await sleep((failure?.retry_after_ms ?? 0) + Math.random() * delayMs);
  }
}
