// The time series that the page accumulates from its polls. NaN means unknown, and is drawn as a gap.

/** @import {Activity, Contract, ShardActivity, Status} from "./api.js" */

export const HISTORY_SECONDS = 120;

/** A contract's series. The first seven follow the window in a row of the API. */
export const FIELDS = /** @type {const} */ ([
  "offered",
  "assured",
  "bestEffort",
  "floorMissed",
  "deadlineMissed",
  "meanLatency",
  "maxLatency",
  "floor",
  "reserved",
]);
const FIELD_INDEXES = new Map(FIELDS.map((field, index) => [field, index]));

/** @typedef {[time: number, value: number]} Point */
/** @typedef {{time: number, values: Map<string, number>}} Sample */

/** @param {{tenant: string, model: string}} contract */
export function getContractKey(contract) {
  return JSON.stringify([contract.tenant, contract.model]);
}

/** @param {number} window */
function getOffset(window) {
  return (window % HISTORY_SECONDS) * FIELDS.length;
}

/** @param {number[]} values */
export function sumValues(values) {
  return values.reduce((total, value) => total + value, 0);
}

/**
 * Interpolates linearly within the bucket that holds the quantile.
 * @param {number[]} counts @param {number[]} bounds @param {number} quantile
 */
function computeQuantile(counts, bounds, quantile) {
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

/** The last HISTORY_SECONDS of the cluster's and of each contract's series. */
export class History {
  /** The newest complete window. */
  lastWindow = 0;
  /** @type {Sample[]} Rates and quantiles between two polls. */
  traffic = [];
  /** @type {Sample[]} */
  capacity = [];
  /** @type {Map<string, Float32Array>} Window w of a contract starts at getOffset(w). */
  #contracts = new Map();
  /** @type {Map<number, ShardActivity>} */
  #previousShards = new Map();

  /** @param {Status} status @param {Activity | undefined} activity is undefined if no guard gave one. */
  addPoll(status, activity) {
    const time = status.stale ? this.lastWindow + 1 : Date.parse(status.time) / 1000;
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
    if (activity) this.#addWindows(status, activity);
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

  /** @param {Status} status @param {Activity} activity */
  #addWindows(status, activity) {
    const { first_window: first, last_window: last } = activity;
    const reportedShards = new Set(activity.shards.map((shard) => shard.id));
    const reported = new Map(
      activity.shards.flatMap((shard) => shard.contracts.map((c) => [getContractKey(c), c.windows])),
    );
    const firstNew = Math.max(this.lastWindow, last - HISTORY_SECONDS) + 1;
    const contracts = new Map();
    for (const contract of status.contracts) {
      const key = getContractKey(contract);
      const series = this.#contracts.get(key) ?? new Float32Array(HISTORY_SECONDS * FIELDS.length).fill(Number.NaN);
      contracts.set(key, series);
      for (let window = firstNew; window <= last; window++) {
        series.fill(Number.NaN, getOffset(window), getOffset(window) + FIELDS.length);
        if (window >= first)
          series.set([contract.floor_rps, contract.reserved_rps], getOffset(window) + FIELDS.length - 2);
      }
      if (!reportedShards.has(contract.shard)) continue;
      for (let window = first; window <= last; window++) series.fill(0, getOffset(window), getOffset(window) + 5);
      for (const [window = 0, ...counts] of reported.get(key) ?? []) {
        const latencies = counts.splice(5).map((microseconds) => microseconds / 1000 || Number.NaN);
        if (window <= last) series.set([...counts, ...latencies], getOffset(window));
      }
    }
    this.#contracts = contracts;
    this.lastWindow = Math.max(this.lastWindow, last);
  }

  /** Returns a function that sums a field's known values over the last `seconds`. @param {Contract} contract @param {number} seconds */
  getContractTotals(contract, seconds) {
    const series = this.#contracts.get(getContractKey(contract));
    return (/** @type {typeof FIELDS[number]} */ field) => {
      const fieldIndex = FIELD_INDEXES.get(field) ?? 0;
      let total = 0;
      for (let window = this.lastWindow - seconds + 1; window <= this.lastWindow; window++) {
        total += series?.[getOffset(window) + fieldIndex] || 0;
      }
      return total;
    };
  }

  /** @param {Contract} contract @returns {(field: typeof FIELDS[number], seconds?: number) => Point[]} */
  getContractSeries(contract) {
    const series = this.#contracts.get(getContractKey(contract));
    return (field, seconds = HISTORY_SECONDS) => {
      const fieldIndex = FIELD_INDEXES.get(field) ?? 0;
      /** @type {Point[]} */
      const points = [];
      for (let window = this.lastWindow - seconds + 1; window <= this.lastWindow; window++) {
        points.push([window, series?.[getOffset(window) + fieldIndex] ?? Number.NaN]);
      }
      return points;
    };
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
