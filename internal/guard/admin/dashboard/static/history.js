// The time series of the page. NaN means unknown, and is drawn as a gap.

/** @import {Activity, Contract, ShardActivity, Status} from "./api.js" */

export const HISTORY_SECONDS = 120;

/** A contract's series, as they follow the window in a row of the API. */
const FIELDS = /** @type {const} */ ([
  "offered",
  "assured",
  "bestEffort",
  "floorMissed",
  "deadlineMissed",
  "meanLatency",
  "maxLatency",
  "floor",
  "reserved",
  "ended",
  "deadline",
  "isInexact",
  "promptTokens",
  "cachedTokens",
  "completionTokens",
  "weightedTokens",
]);

/** @typedef {[time: number, value: number]} Point */
/** @typedef {{time: number, values: Map<string, number>}} Sample */

/** @param {{tenant: string, model: string}} contract */
export function getContractKey(contract) {
  return JSON.stringify([contract.tenant, contract.model]);
}

/** @param {Contract} contract @returns {number} the floor in the contract's unit. */
export function getFloor(contract) {
  return contract.floor_tokens_per_second ?? contract.floor_rps;
}

/** @param {number[]} values */
export function sumValues(values) {
  return values.reduce((total, value) => total + value, 0);
}

/**
 * Interpolates linearly within the bucket that holds the quantile.
 * @param {number[]} counts @param {number[]} bounds @param {number} quantile
 */
export function computeQuantile(counts, bounds, quantile) {
  let rank = quantile * sumValues(counts);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lower = bounds[index - 1] ?? 0;
      return lower + (((bounds[index] ?? lower) - lower) * rank) / count;
    }
    rank -= count;
  }
  return Number.NaN;
}

/**
 * Combines two shards' rows of one window, which a moved tenant has.
 * @param {number[]} first @param {number[]} second
 */
function mergeRows(first, second) {
  const [firstEnded = 0, secondEnded = 0] = [first, second].map((row) => row[FIELDS.indexOf("ended")]);
  return FIELDS.map((field, index) => {
    const [a, b] = [first[index] ?? 0, second[index] ?? 0];
    if (field === "meanLatency") return (a * firstEnded + b * secondEnded) / Math.max(firstEnded + secondEnded, 1);
    if (field === "deadline") return Math.min(a || b, b || a);
    if (field === "maxLatency" || field === "floor") return Math.max(a, b);
    return field === "reserved" ? Math.min(a, b) : a + b;
  });
}

/** @param {ShardActivity} shard @param {number} window */
function hasGap(shard, window) {
  return shard.gaps.some(([first, last]) => first <= window && window <= last);
}

/** The last HISTORY_SECONDS. The cluster's series accumulate from the polls; a contract's are those of the latest. */
export class History {
  /** The newest complete window. */
  lastWindow = 0;
  /** @type {Sample[]} Rates and quantiles between two polls. */
  traffic = [];
  /** @type {Sample[]} */
  capacity = [];
  /** The 99th percentile of the last minute's latencies, in ms. */
  minuteP99 = Number.NaN;
  /** @type {number[]} */
  latencyBounds = [];
  /** @type {ShardActivity[]} */
  #shards = [];
  /** @type {string[]} The tenants whose windows #shards has. */
  #tenants = [];
  /** @type {Map<number, ShardActivity>} */
  #previousShards = new Map();

  /** @param {Status} status @param {Activity | undefined} activity is undefined if no guard gave one. @param {string[]} tenants */
  addPoll(status, activity, tenants) {
    const time = (status.stale && this.traffic.at(-1)?.time) || Date.parse(status.time) / 1000;
    const capacity = new Map();
    for (const model of status.stale ? [] : status.models) {
      for (const [name, value] of Object.entries(model)) capacity.set(`${model.name}/${name}`, value);
    }
    this.capacity.push({ time, values: capacity });
    const rates = activity ? this.#computeRates(status, activity) : new Map();
    // After a failed poll the rates are averages since the last good one, which closes a short gap.
    while (rates.size > 0 && this.traffic.at(-1)?.values.size === 0) this.traffic.pop();
    this.traffic.push({ time, values: rates });
    for (const shard of activity?.shards ?? []) this.#previousShards.set(shard.id, shard);
    for (const samples of [this.capacity, this.traffic]) samples.splice(0, samples.length - HISTORY_SECONDS);
    this.setContractWindows(status, activity, tenants);
    this.latencyBounds = activity?.latency_bounds_ms ?? this.latencyBounds;
    const bounds = this.#shards.length === status.shards.length ? (activity?.latency_bounds_ms ?? []) : [];
    const counts = bounds.map((_, index) => sumValues(this.#shards.map((shard) => shard.minute_latency[index] ?? 0)));
    this.minuteP99 = computeQuantile(counts, bounds, 0.99);
  }

  /** @param {Status} status @param {Activity | undefined} activity @param {string[]} tenants */
  setContractWindows(status, activity, tenants) {
    this.#shards = activity?.shards ?? [];
    this.#tenants = tenants;
    this.lastWindow = activity?.last_window ?? (this.lastWindow || Math.floor(Date.parse(status.time) / 1000));
  }

  /**
   * Returns no values unless every shard has two samples from one process, since a partial sum would look like less load.
   * @param {Status} status @param {Activity} activity
   */
  #computeRates(status, activity) {
    /** @type {Map<string, number>} */
    const values = new Map();
    const latency = activity.latency_bounds_ms.map(() => 0);
    const assuredLatency = [...latency];
    if (activity.shards.length < status.shards.length) return new Map();
    for (const shard of activity.shards) {
      const previous = this.#previousShards.get(shard.id);
      if (previous?.leader !== shard.leader) return new Map();
      const seconds = (Date.parse(shard.time) - Date.parse(previous.time)) / 1000;
      for (const group of /** @type {const} */ (["totals", "overrides"])) {
        for (const [name, count] of Object.entries(shard[group])) {
          const increase = count - (previous[group][name] ?? 0);
          if (increase < 0 || seconds <= 0) return new Map();
          values.set(`${group}/${name}`, (values.get(`${group}/${name}`) ?? 0) + increase / seconds);
        }
      }
      for (const [name, counts] of Object.entries(shard.latency)) {
        for (const total of name === "assured" ? [latency, assuredLatency] : [latency]) {
          for (const [index, count] of counts.entries()) {
            total[index] = (total[index] ?? 0) + count - (previous.latency[name]?.[index] ?? 0);
          }
        }
      }
    }
    values.set("p50", computeQuantile(latency, activity.latency_bounds_ms, 0.5));
    values.set("p99", computeQuantile(latency, activity.latency_bounds_ms, 0.99));
    values.set("p99.9", computeQuantile(latency, activity.latency_bounds_ms, 0.999));
    values.set("assured p99", computeQuantile(assuredLatency, activity.latency_bounds_ms, 0.99));
    return values;
  }

  /** @param {number} shardCount @returns {Point[]} the refusals of all shards, by their window of arrival. */
  listRefusals(shardCount) {
    return Array.from({ length: HISTORY_SECONDS }, (_, index) => {
      const window = this.lastWindow - HISTORY_SECONDS + 1 + index;
      const counts = this.#shards.map((shard) =>
        hasGap(shard, window) ? Number.NaN : (shard.refused?.[window - (shard.refused_from ?? 0)] ?? Number.NaN),
      );
      return [window, counts.length < shardCount ? Number.NaN : sumValues(counts)];
    });
  }

  /** @param {Contract} contract @returns {(field: typeof FIELDS[number], seconds?: number) => Point[]} */
  getContractSeries(contract) {
    const shard = this.#tenants.includes(contract.tenant)
      ? this.#shards.find(({ id }) => id === contract.shard)
      : undefined;
    /** @type {Map<number | undefined, number[]>} */
    const rows = new Map();
    for (const { contracts } of shard ? this.#shards : []) {
      const windows = contracts.find((other) => getContractKey(other) === getContractKey(contract))?.windows;
      for (const [window, ...row] of windows ?? []) {
        const other = rows.get(window);
        rows.set(window, other ? mergeRows(other, row) : row);
      }
    }
    const emptyRow = [0, 0, 0, 0, 0, 0, 0, getFloor(contract), Number.NaN, 0, 0, 0, 0, 0, 0, 0];
    /** @param {number} window @param {typeof FIELDS[number]} field */
    const getValue = (window, field) => {
      const isGap = !shard || hasGap(shard, window);
      const row = rows.get(window) ?? (isGap ? [] : emptyRow);
      const isUnknown = field === "offered" && (isGap || row[FIELDS.indexOf("isInexact")]);
      return isUnknown ? Number.NaN : (row[FIELDS.indexOf(field)] ?? Number.NaN);
    };
    return (field, seconds = HISTORY_SECONDS) =>
      Array.from({ length: seconds }, (_, index) => {
        const window = this.lastWindow - seconds + 1 + index;
        return [window, getValue(window, field)];
      });
  }
}

/** @param {Sample[]} samples @param {string} name @returns {Point[]} */
export function listPoints(samples, name) {
  return samples.map((sample) => [sample.time, sample.values.get(name) ?? Number.NaN]);
}

/** @param {Point[]} points */
export function getLastValue(points) {
  return points.at(-1)?.[1] ?? Number.NaN;
}
