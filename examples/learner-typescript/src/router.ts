import type { AdviseResponse, Features, Feed } from "./messages.js";

const DEFAULT_OUTPUT_TOKENS = 16;
const INITIAL_TOKEN_US = 3000;
const LEARNING_RATE = 0.1;
const MAX_UINT32 = 2 ** 32 - 1;

interface Worker {
  id: number;
  model: number;
  slots: number;
  assigned: number;
  /** Moving average of the execution time per output token. */
  tokenUs: number;
}

/** Admits every request and proposes the fastest worker that has a free slot. */
export class Router {
  private workers = new Map<number, Worker>();

  /** Updates each worker's load and speed. */
  applyFeed({ startedWorkers, ends, workers }: Feed): void {
    for (const id of startedWorkers) {
      const worker = this.workers.get(id);
      if (worker) worker.assigned++;
    }
    ends?.worker.forEach((id, row) => {
      const worker = this.workers.get(id);
      if (!worker) return;
      worker.assigned = Math.max(worker.assigned - 1, 0);
      if (ends.result[row] === "RESULT_COMPLETED") {
        const tokenUs = (ends.executionUs[row] ?? 0) / (ends.completionTokens[row] || 1);
        worker.tokenUs += LEARNING_RATE * (tokenUs - worker.tokenUs);
      }
    });
    if (workers) {
      const listed = workers.worker.map((id, row) => ({
        id,
        model: workers.model[row] ?? 0,
        slots: workers.slots[row] ?? 0,
        assigned: workers.assigned[row] ?? 0,
        tokenUs: this.workers.get(id)?.tokenUs ?? INITIAL_TOKEN_US,
      }));
      this.workers = new Map(listed.map((worker) => [worker.id, worker]));
    }
  }

  /** Returns one proposal for each row of features. */
  proposeBatch(sequence: number, features: Features | null): AdviseResponse {
    const response: AdviseResponse = { sequence, admit: [], assured: [], firstWorker: [], medianUs: [], p99Us: [] };
    // The copies count this batch's own proposals, so that it does not herd onto one worker.
    const fastestFirst = [...this.workers.values()].map((worker) => ({ ...worker }));
    fastestFirst.sort((a, b) => a.tokenUs - b.tokenUs);
    features?.model.forEach((model, row) => {
      const worker = fastestFirst.find((other) => other.model === model && other.assigned < other.slots);
      if (worker) worker.assigned++;
      const medianUs = (worker?.tokenUs ?? INITIAL_TOKEN_US) * (features.maxTokens[row] || DEFAULT_OUTPUT_TOKENS);
      response.admit.push(true);
      response.assured.push(features.deadlineUs[row] !== 0);
      response.firstWorker.push(worker?.id ?? 0);
      response.medianUs.push(Math.min(Math.round(medianUs), MAX_UINT32));
      response.p99Us.push(Math.min(Math.round(2 * medianUs), MAX_UINT32));
    });
    return response;
  }
}
