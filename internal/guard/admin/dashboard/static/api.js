// The admin API's types, as far as the page reads them, and its client.

/** @typedef {{leader: string, replicas: {name: string, state: string, lag: number}[]}} Group */
/** @typedef {{name: string, live_capacity_rps: number, floor_sum_rps: number, shortfall_rps: number, headroom_rps: number, lending?: string}} Model */
/** @typedef {{name: string, state: string, reason?: string, slots?: number, assigned?: number, assigned_incomplete?: boolean}} NodeHealth */
/** @typedef {{offered: number, assured: number, best_effort: number, floor_missed: number, deadline_missed: number}} Counts */
/** @typedef {Counts & {mean_latency_ms?: number, max_latency_ms?: number, incomplete: boolean}} MinuteCounts */
/**
 * @typedef {{tenant: string, model: string, shard: number, floor_rps: number, reserved_rps: number, deadline_ms: number,
 *   floor_tokens_per_second?: number,
 *   state: string, reason?: string, problem?: string, warning?: string, last_window: Counts | null,
 *   last_minute: MinuteCounts | null}} Contract
 */
/**
 * @typedef {{stale: boolean, time: string, reported_by: string, problems: string[], warnings: string[], control: Group,
 *   shards: (Group & {id: number, removed?: boolean})[], members: {name: string}[], models: Model[], learner: {mode: string, reason?: string},
 *   workers: NodeHealth[], gateways: NodeHealth[], learners: NodeHealth[], contracts: Contract[], page: Page}} Status
 */
/**
 * @typedef {{index: number, size: number, match_count: number, tenant_count: number, selected: Contract | null,
 *   last_minute: Counts | null, incomplete: boolean, worker_states: Record<string, number>,
 *   gateway_states: Record<string, number>}} Page
 */
/** @typedef {Record<"assured" | "best_effort" | "refused" | "failed" | "floor_missed" | "floor_unknown" | "deadline_missed", number>} TenantCounts */
/**
 * @typedef {{start: number, seconds: number, total: TenantCounts, tenant: TenantCounts | null,
 *   latency: Record<string, number[]>, incomplete?: boolean}} Interval
 */
/** @typedef {{start: string, end: string, text: string, problem: boolean, change?: boolean}} ClusterEvent */
/** @typedef {{time?: string, step_seconds: number, shards: {intervals: Interval[]}[], events: ClusterEvent[], events_since: string}} Past */
/**
 * @typedef {{id: number, leader: string, time: string, totals: Record<string, number>, overrides: Record<string, number>,
 *   latency: Record<string, number[]>, minute_latency: number[], gaps: [number, number][],
 *   refused?: number[], refused_from?: number,
 *   contracts: {tenant: string, model: string, windows: number[][]}[]}} ShardActivity
 */
/** @typedef {{first_window: number, last_window: number, latency_bounds_ms: number[], shards: ShardActivity[]}} Activity */

const REQUEST_TIMEOUT_MS = 5000;

/** The guards do not accept the token. */
export class AuthenticationError extends Error {}

/** @param {string} path @param {string} token @returns {Promise<unknown>} */
async function fetchJson(path, token) {
  // fetch would throw a TypeError, as it does for a network failure.
  if (/[^ -~]/.test(token)) throw new AuthenticationError("the token has a character outside printable ASCII");
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new (response.status === 401 ? AuthenticationError : Error)(body.error.message);
  }
  return body;
}

/** @param {string} token @param {Record<string, string>} query selects a page of contracts. */
export async function fetchStatus(token, query) {
  return /** @type {Status} */ (await fetchJson(`v1/status?${new URLSearchParams(query)}`, token));
}

/** @param {string} token @param {{range: string, tenant: string}} query */
export async function fetchPast(token, query) {
  return /** @type {Past} */ (await fetchJson(`v1/history?${new URLSearchParams(query)}`, token));
}

/** @param {string} token @param {number} windowCount @param {string[]} tenants are those whose windows are needed. */
export async function fetchActivity(token, windowCount, tenants) {
  // Without a tenant parameter, the answer has every contract.
  const query = new URLSearchParams([
    ["windows", String(windowCount)],
    ...["", ...tenants].map((name) => ["tenant", name]),
  ]);
  return /** @type {Activity} */ (await fetchJson(`v1/activity?${query}`, token));
}
