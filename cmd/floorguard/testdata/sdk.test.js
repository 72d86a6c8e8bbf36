// The official OpenAI SDK against the cluster of TestOfficialSDKs.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import OpenAI from "openai";
import { getVariable } from "./environment.js";

/** Sends one Idempotency-Key with every attempt of a call. */
class FloorguardClient extends OpenAI {
  idempotencyHeader = "Idempotency-Key";
}

const baseURL = `${getVariable("BASE_URL")}/v1`;
const controlURL = getVariable("CONTROL_URL");
const assured = new FloorguardClient({ baseURL, apiKey: getVariable("ASSURED_KEY") });
const bestEffort = new FloorguardClient({ baseURL, apiKey: getVariable("BEST_EFFORT_KEY") });

/** @param {string} model */
function buildParams(model, user = "") {
  return {
    model,
    user,
    max_completion_tokens: 5,
    messages: [{ role: /** @type {const} */ ("user"), content: "Hello" }],
  };
}

/** @param {string} path */
async function callControl(path) {
  const response = await fetch(controlURL + path);
  assert.equal(response.status, 200);
  return response.text();
}

/** @param {AsyncIterable<OpenAI.ChatCompletionChunk>} stream @param {OpenAI.ChatCompletionChunk[]} chunks */
async function readStream(stream, chunks = []) {
  for await (const chunk of stream) chunks.push(chunk);
  return chunks;
}

async function getBilledCount() {
  return /** @type {{billed_requests: number}} */ (await assured.get("/usage")).billed_requests;
}

test("unary calls", async () => {
  const id = `order/${randomUUID()}`;
  const options = { headers: { "Idempotency-Key": id } };
  const { data, response } = await assured.chat.completions.create(buildParams("sim"), options).withResponse();
  assert.ok(data.choices[0]?.message.content);
  assert.equal(data.usage?.completion_tokens, 5);
  assert.equal(response.headers.get("Floorguard-Class"), "assured");
  const status = /** @type {{ticket: string}} */ (await assured.get(`/requests/${encodeURIComponent(id)}`));
  assert.equal(status.ticket, response.headers.get("Floorguard-Ticket"));
  assert.ok((await assured.completions.create({ model: "sim", prompt: "Hello" })).choices[0]?.text);
  assert.equal((await assured.models.list()).data.length, 2);
  await assert.rejects(assured.chat.completions.create(buildParams("absent")), {
    status: 404,
    code: "model_not_found",
  });
});

test("streams", async () => {
  const params = { ...buildParams("sim"), stream_options: { include_usage: true } };
  const completion = await assured.chat.completions.stream(params).finalChatCompletion();
  assert.ok(completion.choices[0]?.message.content);
  assert.equal(completion.usage?.completion_tokens, 5);
});

test("embeddings, which the SDK requests as base64", async () => {
  const decoded = await assured.embeddings.create({ model: "sim", input: ["a", "b"] });
  const floats = await assured.embeddings.create({ model: "sim", input: ["a", "b"], encoding_format: "float" });
  assert.equal(decoded.data.length, 2);
  assert.ok(decoded.data[1]?.embedding.length);
  assert.equal(decoded.data[1].embedding.length, floats.data[1]?.embedding.length);
});

for (const tokenCount of [0, 5]) {
  test(`a stream that fails after ${tokenCount} tokens raises an error`, async () => {
    const user = `cut-${tokenCount}-${randomUUID()}`;
    /** @type {OpenAI.ChatCompletionChunk[]} */
    const chunks = [];
    const stream = bestEffort.chat.completions.create({ ...buildParams("scripted", user), stream: true });
    await assert.rejects(async () => readStream(await stream, chunks), { code: "worker_error" });
    assert.equal(chunks.length, tokenCount);
    assert.equal(await callControl(`/executions/${user}`), "1");
  });
}

for (const [Client, expectedCount] of /** @type {const} */ ([
  [FloorguardClient, 1],
  [OpenAI, 2],
])) {
  test(`a lost response bills ${expectedCount} times with ${Client.name}`, async () => {
    const lossy = new Client({ baseURL: `${controlURL}/v1`, apiKey: getVariable("ASSURED_KEY") });
    const [billedBefore, user] = [await getBilledCount(), randomUUID()];
    const { response } = await lossy.chat.completions.create(buildParams("scripted", user)).withResponse();
    assert.equal(response.headers.has("Idempotent-Replayed"), expectedCount === 1);
    assert.equal(await callControl(`/executions/${user}`), String(expectedCount));
    assert.equal(await getBilledCount(), billedBefore + expectedCount);
  });
}

test("a refusal has retry hints, and a retry that obeys them succeeds", async () => {
  await callControl("/hold");
  await callControl("/saturate");
  for (const stream of [false, true]) {
    await assert.rejects(
      bestEffort.chat.completions.create({ ...buildParams("scripted"), stream }, { maxRetries: 0 }),
      (error) => {
        assert.ok(error instanceof OpenAI.RateLimitError);
        assert.equal(error.code, "overloaded");
        assert.equal(error.headers.get("x-should-retry"), "true");
        for (const name of ["Retry-After", "retry-after-ms"]) assert.match(error.headers.get(name) ?? "", /^[1-9]\d*$/);
        return true;
      },
    );
  }
  let refusalCount = 0;
  const client = bestEffort.withOptions({
    maxRetries: 10,
    fetch: async (url, options) => {
      const response = await fetch(url, options);
      if (response.status === 429 && refusalCount++ === 0) await callControl("/release");
      return response;
    },
  });
  const chunks = await readStream(await client.chat.completions.create({ ...buildParams("scripted"), stream: true }));
  assert.equal(chunks.length, 5);
  assert.ok(refusalCount > 0);
});
