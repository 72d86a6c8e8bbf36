// The fields of api/learner/v1/learner.proto that this example uses, as @grpc/proto-loader names them.

export interface Features {
  model: number[];
  maxTokens: number[];
  deadlineUs: number[];
}

export interface Feed {
  startedWorkers: number[];
  ends: { worker: number[]; result: string[]; completionTokens: number[]; executionUs: number[] } | null;
  workers: { worker: number[]; model: number[]; slots: number[]; assigned: number[] } | null;
}

export interface AdviseRequest {
  sequence: number;
  feeds: Feed[];
  features: Features | null;
}

export interface AdviseResponse {
  sequence: number;
  admit: boolean[];
  assured: boolean[];
  firstWorker: number[];
  medianUs: number[];
  p99Us: number[];
}
