// The Responses and Messages APIs through the official SDKs and the AI SDK, with their defaults, against a cluster of
// TestResponsesAndMessages.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createAnthropic } from "@ai-sdk/anthropic";
import { createOpenAI } from "@ai-sdk/openai";
import Anthropic from "@anthropic-ai/sdk";
import { betaZodTool } from "@anthropic-ai/sdk/helpers/beta/zod";
import { generateText, Output, stepCountIs, streamText, tool } from "ai";
import OpenAI from "openai";
import { z } from "zod";
import { getVariable } from "../../../cmd/floorguard/testdata/environment.js";

const [rootURL, apiKey, model] = [getVariable("BASE_URL"), getVariable("API_KEY"), "public"];
const baseURL = `${rootURL}/v1`;
const openai = new OpenAI({ baseURL, apiKey });
const anthropic = new Anthropic({ baseURL: rootURL, apiKey });
const providers = { openai: createOpenAI({ baseURL, apiKey }), anthropic: createAnthropic({ baseURL, apiKey }) };
/** Only the scripted server reasons, calls tools and fails on request. */
const scripted = { skip: getVariable("SERVER") !== "scripted" };
const maxTokens = 5;

/** The test models stop at random unless their temperature is 0. @param {string} input */
function buildResponseParams(input) {
  return { model, input, instructions: "Be brief", max_output_tokens: maxTokens, temperature: 0 };
}

/** @param {string} content */
function buildMessageParams(content) {
  const messages = [{ role: /** @type {const} */ ("user"), content }];
  return { model, messages, system: "Be brief", max_tokens: maxTokens, temperature: 0 };
}

test("openai: a response and its stream have the text and the usage of the chat", async () => {
  const { system, messages } = buildMessageParams("Hello");
  const chat = await openai.chat.completions.create({
    model,
    messages: [{ role: "system", content: system }, ...messages],
    max_tokens: maxTokens,
    temperature: 0,
  });
  const params = buildResponseParams("Hello");
  let deltas = "";
  const stream = openai.responses.stream(params).on("response.output_text.delta", (event) => {
    deltas += event.delta;
  });
  for (const response of [await stream.finalResponse(), await openai.responses.create(params)]) {
    assert.equal(response.output_text, chat.choices[0]?.message.content);
    assert.equal(response.output_text, deltas);
    assert.deepEqual([response.model, response.incomplete_details?.reason], [model, "max_output_tokens"]);
    assert.equal(response.usage?.input_tokens, chat.usage?.prompt_tokens);
    assert.equal(response.usage?.output_tokens, maxTokens);
  }
});

test("anthropic: a message equals its stream", async () => {
  const params = buildMessageParams("Hello");
  const [unary, streamed] = [
    await anthropic.messages.create(params),
    await anthropic.messages.stream(params).finalMessage(),
  ];
  for (const message of [unary, streamed]) {
    assert.equal(message.content[0]?.type, "text");
    assert.deepEqual(message.content, unary.content);
    assert.deepEqual([message.model, message.stop_reason], [model, "max_tokens"]);
    assert.deepEqual([message.usage.input_tokens, message.usage.output_tokens], [unary.usage.input_tokens, maxTokens]);
  }
  assert.equal((await anthropic.models.list()).data[0]?.id, model);
});

test("errors have each SDK's class and type", async () => {
  await assert.rejects(openai.responses.create({ ...buildResponseParams("a"), previous_response_id: "resp_1" }), {
    status: 400,
    param: "previous_response_id",
  });
  await assert.rejects(openai.responses.create({ ...buildResponseParams("a"), tools: [{ type: "web_search" }] }), {
    status: 400,
    message: /web_search/,
  });
  await assert.rejects(anthropic.messages.create({ ...buildMessageParams("a"), model: "absent" }), {
    status: 404,
    type: "not_found_error",
  });
  await assert.rejects(anthropic.withOptions({ apiKey: "wrong" }).messages.create(buildMessageParams("a")), {
    status: 401,
    type: "authentication_error",
  });
});

test("a stream that fails after its first token raises an error", scripted, async () => {
  await assert.rejects(openai.responses.stream(buildResponseParams("fail")).finalResponse(), { code: "worker_error" });
  await assert.rejects(anthropic.messages.stream(buildMessageParams("fail")).finalMessage(), { type: "api_error" });
});

for (const [name, provider] of Object.entries(providers)) {
  const params = { model: provider(model), prompt: "Hello", maxOutputTokens: maxTokens, temperature: 0 };

  test(`ai with ${name}: text`, async () => {
    const [unary, streamed] = [await generateText(params), streamText(params)];
    assert.ok(unary.text);
    assert.equal(await streamed.text, unary.text);
    assert.deepEqual([unary.finishReason, await streamed.finishReason], ["length", "length"]);
    assert.deepEqual([unary.usage.outputTokens, (await streamed.usage).outputTokens], [maxTokens, maxTokens]);
    assert.equal((await streamed.usage).inputTokens, unary.usage.inputTokens);
  });

  test(`ai with ${name}: a loop with a tool`, scripted, async () => {
    const add = tool({ inputSchema: z.object({ a: z.number() }), execute: async ({ a }) => `sum ${a + 1}` });
    const loop = { ...params, tools: { add }, stopWhen: stepCountIs(2) };
    assert.equal((await generateText(loop)).text, "sum 42");
    assert.equal(await streamText(loop).text, "sum 42");
  });

  for (const [mode, generate] of Object.entries({ unary: generateText, streamed: streamText })) {
    test(`ai with ${name}: three ${mode} turns`, async () => {
      const { prompt, ...options } = params;
      const user = { role: /** @type {const} */ ("user"), content: prompt };
      const messages = [user, ...(await (await generate(params)).response).messages, user];
      /** @type {(Partial<typeof options> & { providerOptions?: { openai: { store: boolean } } })[]} */
      let variants = [{}];
      if (name === "openai") {
        const remedies = /providerOptions: \{openai: \{store: false\}\}, or with openai\.chat\(MODEL\)/;
        await assert.rejects(generateText({ ...options, messages }), { statusCode: 400, message: remedies });
        variants = [{ providerOptions: { openai: { store: false } } }, { model: providers.openai.chat(model) }];
      }
      for (const variant of variants) {
        const second = await generate({ ...options, ...variant, messages });
        const history = [...messages, ...(await second.response).messages, user];
        const third = await generate({ ...options, ...variant, messages: history });
        assert.ok(await third.text);
        if (getVariable("SERVER") === "scripted") continue; // Its token counts are constant.
        assert.ok(Number((await third.usage).inputTokens) > Number((await second.usage).inputTokens));
      }
    });
  }

  test(`ai with ${name}: a failure in a stream`, scripted, async () => {
    /** @type {unknown[]} */
    const errors = [];
    await streamText({ ...params, prompt: "fail", onError: ({ error }) => void errors.push(error) }).consumeStream();
    assert.match(JSON.stringify(errors), /the model server failed/);
  });
}

test("ai with openai: structured output", { skip: getVariable("SERVER") !== "llama.cpp" }, async () => {
  const output = Output.object({ schema: z.object({ color: z.enum(["red"]) }) });
  const params = { model: providers.openai(model), prompt: "Hello", maxOutputTokens: 200, temperature: 0, output };
  assert.deepEqual((await generateText(params)).output, { color: "red" });
  assert.deepEqual(await streamText(params).output, { color: "red" });
});

test("the official SDKs collect reasoning and tool calls, and send them back", scripted, async () => {
  const schema = { type: /** @type {const} */ ("object"), properties: { a: { type: "number" } } };
  const responseParams = {
    ...buildResponseParams("reason"),
    tools: [{ type: /** @type {const} */ ("function"), name: "add", parameters: schema, strict: true }],
  };
  const { output } = await openai.responses.stream(responseParams).finalResponse();
  assert.ok(output[0]?.type === "reasoning" && output[1]?.type === "function_call");
  assert.deepEqual([output[0].content?.[0]?.text, output[1].parsed_arguments], ["hm", { a: 41 }]);
  const answer = await openai.responses.create({
    ...responseParams,
    input: [output[0], output[1], { type: "function_call_output", call_id: output[1].call_id, output: "sum 42" }],
  });
  assert.deepEqual([answer.status, answer.output_text], ["completed", "sum 42"]);

  const messageParams = { ...buildMessageParams("reason"), tools: [{ name: "add", input_schema: schema }] };
  const { content, stop_reason } = await anthropic.messages.stream(messageParams).finalMessage();
  assert.ok(content[0]?.type === "thinking" && content[1]?.type === "tool_use");
  assert.deepEqual([content[0].thinking, content[1].input, stop_reason], ["hm", { a: 41 }, "tool_use"]);
  const reply = await anthropic.messages.create({
    ...messageParams,
    messages: [
      ...messageParams.messages,
      { role: "assistant", content },
      { role: "user", content: [{ type: "tool_result", tool_use_id: content[1].id, content: "sum 42" }] },
    ],
  });
  assert.deepEqual([reply.stop_reason, reply.content], ["end_turn", [{ type: "text", text: "sum 42" }]]);
});

test("the default tool loop of every SDK runs four turns", scripted, async () => {
  const [name, inputSchema] = ["step", z.object({ a: z.number() })];
  /** @param {{ a: number }} input */
  const run = ({ a }) => `r${a}`;
  /** The server ends with the results, and the count of the turns whose reasoning came back. */
  const [withReasoning, withoutReasoning] = ["[r0 r1 r2] 3", "[r0 r1 r2] 0"];
  const messages = [{ role: /** @type {const} */ ("user"), content: "think" }];
  for (const stream of [false, true]) {
    const tools = [betaZodTool({ name, description: "d", inputSchema, run })];
    const message = await anthropic.beta.messages.toolRunner({ model, max_tokens: 99, messages, tools, stream });
    assert.deepEqual(message.content, [{ type: "text", text: withReasoning }]);
  }

  const parameters = { type: "object", properties: { a: { type: "number" } } };
  const definition = { name, description: "d", parameters, parse: JSON.parse, function: run };
  const chat = { model, messages, tools: [{ type: /** @type {const} */ ("function"), function: definition }] };
  const completions = openai.chat.completions;
  for (const runner of [completions.runTools(chat), completions.runTools({ ...chat, stream: true })]) {
    assert.match((await runner.finalContent()) ?? "", /^\[r0 r1 r2\]/);
  }

  const loop = {
    tools: { step: tool({ inputSchema, execute: async (input) => run(input) }) },
    stopWhen: stepCountIs(4),
  };
  for (const generate of [generateText, streamText]) {
    /** @param {Parameters<typeof generateText>[0]["model"]} model @param {string} prompt */
    const runLoop = async (model, prompt, providerOptions = {}) =>
      (await generate({ ...loop, model, prompt, providerOptions })).text;
    assert.equal(await runLoop(providers.anthropic(model), "think"), withReasoning);
    assert.equal(await runLoop(providers.openai(model), "call"), withoutReasoning);
    assert.equal(await runLoop(providers.openai.chat(model), "think"), withoutReasoning);
    assert.equal(await runLoop(providers.openai(model), "think", { openai: { store: false } }), withoutReasoning);
  }
  // By default that provider sends only the ID of a reasoning item, which needs stored state.
  await assert.rejects(generateText({ ...loop, model: providers.openai(model), prompt: "think" }), /store: false/);
});

test("every client skips the keepalives of a long wait for the first token", scripted, async () => {
  const raw = openai.responses.create({ ...buildResponseParams("wait"), stream: true }).asResponse();
  const texts = await Promise.all([
    raw.then((response) => response.text()),
    openai.responses
      .stream(buildResponseParams("wait"))
      .finalResponse()
      .then((response) => response.output_text),
    anthropic.messages.stream(buildMessageParams("wait")).finalText(),
    ...Object.values(providers).map((provider) => streamText({ model: provider(model), prompt: "wait" }).text),
  ]);
  assert.match(texts.shift() ?? "", /^: keep-alive\n\n/);
  assert.deepEqual(texts, ["late", "late", "late", "late"]);
});
