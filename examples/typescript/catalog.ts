// Writes listings, builds a results page and follows the changes, with types generated from /openapi.json.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import createClient from "openapi-fetch";

import type { components, paths } from "./build/lagbound.js";
import { callWithRetries, LagboundError } from "./retry.js";

type Schemas = components["schemas"];

const token = process.env.LAGBOUND_TOKEN;
const client = createClient<paths>({
  baseUrl: process.env.LAGBOUND_URL ?? "http://127.0.0.1:7400",
  headers: token ? { Authorization: `Bearer ${token}` } : {},
});

/** Adds the text field and the embedding that the listings have besides the default fields. */
async function declareSchema(): Promise<void> {
  await callWithRetries((signal) =>
    client.PUT("/v1/embeddings/{name}", {
      params: { path: { name: "image" } },
      body: { dimensions: 2, metric: "l2", element_type: "float16" },
      signal,
    }),
  );
  await callWithRetries((signal) =>
    client.PUT("/v1/indexes/{field}", { params: { path: { field: "title" } }, body: { type: "text" }, signal }),
  );
  for (;;) {
    const { indexes } = await callWithRetries((signal) =>
      client.GET("/v1/status", { params: { query: { linearizable: true } }, signal }),
    );
    if (indexes.every((index) => index.state !== "building")) {
      return;
    }
    await sleep(200);
  }
}

/** Applies each operation once. A batch has status 200 even if operations fail, so it checks each result. */
async function writeBatch(operations: Schemas["Operation"][]): Promise<void> {
  const params = { header: { "Idempotency-Key": randomUUID() } };
  await callWithRetries(async (signal) => {
    const outcome = await client.POST("/v1/write", { params, body: { operations }, signal });
    for (const result of outcome.data?.results ?? []) {
      if ("error" in result) {
        throw new LagboundError(result.error);
      }
    }
    return outcome;
  });
}

async function search(body: Schemas["SearchRequest"]): Promise<Schemas["SearchResponse"]> {
  return callWithRetries((signal) => client.POST("/v1/search", { body: { ...body, consistency: "strong" }, signal }));
}

async function readChanges(body: Schemas["ReadChangesRequest"]): Promise<Schemas["ReadChangesResponse"]> {
  return callWithRetries((signal) => client.POST("/v1/changes", { body, signal }));
}

await declareSchema();
let { cursor } = await readChanges({});

const seller = `seller-${randomUUID()}`;
const listings = [
  { title: "Wool coat", category: "coats", price: 8900, image: [0, 1] },
  { title: "Rain coat", category: "coats", price: 3500, image: [0.5, 1] },
  { title: "Wool socks", category: "socks", price: 600, image: [4, 4] },
];
await writeBatch(
  listings.map(({ image, ...fields }, index) => ({
    op: "put",
    id: `example-${index}`,
    fields: { ...fields, seller },
    embeddings: { image },
  })),
);
await writeBatch([{ op: "patch", id: "example-0", increment: { price: -900 } }]);

const page = await search({ text: "wool", filter: { seller }, count: true, facets: { category: {} } });
for (const { fields } of page.records) {
  console.log(`${fields.title} costs ${fields.price}`);
}
assert.deepEqual(page.records.map(({ fields }) => fields.price).sort(), [600, 8000]);
assert.equal(page.count, 2);
assert.deepEqual(page.facets?.category, [
  { value: "coats", count: 1 },
  { value: "socks", count: 1 },
]);

const similar = await search({
  using: "image",
  like_id: "example-0",
  filter: {
    seller,
    $embedding: { name: "default", exists: false },
    $or: [{ price: { lt: 1000 } }, { category: { in: ["coats"] } }],
    $text: { query: "rain socks", match: "any" },
  },
});
console.log("Similar:", similar.records.map(({ id }) => id).join(", "));
assert.deepEqual(
  similar.records.map(({ id, distance }) => [id, distance]),
  [
    ["example-1", 0.5],
    ["example-2", 5],
  ],
);

let changeCount = 0;
for (let isAtEnd = false; !isAtEnd; ) {
  const next = await readChanges({ cursor });
  changeCount += next.changes.filter(({ record }) => record.fields.seller === seller).length;
  cursor = next.cursor;
  isAtEnd = next.changes.length === 0 && next.missing_shards.length === 0;
}
console.log(`The feed has ${changeCount} changes.`);
assert.equal(changeCount, 4);

await assert.rejects(
  writeBatch([{ op: "patch", id: "example-0", fields: { price: 1 }, if_version: 0 }]),
  (error) => error instanceof LagboundError && error.failure.code === "VERSION_CONFLICT",
);
