openapi: 3.0.3
info:
  title: Floorguard tenant API
  version: '1'
  description: >-
    The OpenAI- and Anthropic-compatible API that every gateway serves. Inference bodies list only the fields that the gateway
    reads; the others go to the model server, unless the worker answers 400 to one that is unknown or that its server would ignore.
    docs/tenant-api.md explains retries, streams and limits.
security:
  - apiKey: []
  - apiKeyHeader: []
paths:
  /v1/chat/completions:
    post:
      operationId: createChatCompletion
      summary: Run a chat completion
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/Prefer'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: '#/components/schemas/InferenceRequest'
                - type: object
                  required: [messages]
                  properties:
                    messages: {type: array, items: {}}
      responses:
        '200': {$ref: '#/components/responses/Output'}
        '202': {$ref: '#/components/responses/Accepted'}
        default: {$ref: '#/components/responses/Error'}
  /v1/completions:
    post:
      operationId: createCompletion
      summary: Run a text completion
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/Prefer'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: '#/components/schemas/InferenceRequest'
                - type: object
                  required: [prompt]
                  properties:
                    prompt: {oneOf: [{type: string}, {type: array, items: {}}]}
      responses:
        '200': {$ref: '#/components/responses/Output'}
        '202': {$ref: '#/components/responses/Accepted'}
        default: {$ref: '#/components/responses/Error'}
  /v1/embeddings:
    post:
      operationId: createEmbedding
      summary: Compute embeddings; stream must not be true
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/Prefer'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: '#/components/schemas/InferenceRequest'
                - type: object
                  required: [input]
                  properties:
                    input: {oneOf: [{type: string}, {type: array, items: {}}]}
      responses:
        '200': {$ref: '#/components/responses/Output'}
        '202': {$ref: '#/components/responses/Accepted'}
        default: {$ref: '#/components/responses/Error'}
  /v1/responses:
    post:
      operationId: createResponse
      summary: Run a request of OpenAI's Responses API, without stored state
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/Prefer'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [model, input]
              properties:
                model: {type: string, minLength: 1}
                stream: {type: boolean, nullable: true}
                input: {oneOf: [{type: string}, {type: array, items: {}}]}
                instructions: {type: string, nullable: true}
                max_output_tokens: {type: integer, format: int32, minimum: 0, nullable: true}
      responses:
        '200': {$ref: '#/components/responses/Output'}
        '202': {$ref: '#/components/responses/Accepted'}
        default: {$ref: '#/components/responses/Error'}
  /v1/messages:
    post:
      operationId: createMessage
      summary: Run a request of Anthropic's Messages API
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/Prefer'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [model, messages]
              properties:
                model: {type: string, minLength: 1}
                stream: {type: boolean, nullable: true}
                messages: {type: array, items: {}}
                system: {oneOf: [{type: string}, {type: array, items: {}}]}
                max_tokens: {type: integer, format: int32, minimum: 0, nullable: true}
      responses:
        '200': {$ref: '#/components/responses/Output'}
        '202': {$ref: '#/components/responses/Accepted'}
        default: {$ref: '#/components/responses/Error'}
  /v1/requests/{request_id}:
    parameters:
      - name: request_id
        in: path
        required: true
        description: Clients remove "." and ".." from a path, so give those two as /v1/requests/?request_id=ID.
        schema: {type: string, minLength: 1, maxLength: 255}
      - name: wait
        in: query
        description: How long to wait for the outcome, at most 1m. The default is 0s for GET and 5s for DELETE.
        schema: {type: string, example: 5s}
    get:
      operationId: getRequest
      summary: Look up a request
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Status'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: cancelRequest
      summary: Cancel a request
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Status'}
        default: {$ref: '#/components/responses/Error'}
  /v1/models:
    get:
      operationId: listModels
      summary: List the models
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ModelList'}
        default: {$ref: '#/components/responses/Error'}
  /v1/models/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      operationId: getModel
      summary: Describe a model
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Model'}
        default: {$ref: '#/components/responses/Error'}
  /v1/contracts:
    get:
      operationId: listContracts
      summary: List the caller's contracts that are in force or start later
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ContractList'}
        default: {$ref: '#/components/responses/Error'}
  /v1/usage:
    get:
      operationId: getUsage
      summary: Get the caller's billed totals, of all time or of a range
      parameters:
        - {name: from, in: query, description: 'The inclusive start: RFC 3339, a UTC date or month, or Unix seconds', schema: {type: string}}
        - {name: to, in: query, description: The exclusive end, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Usage'}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    apiKey: {type: http, scheme: bearer}
    apiKeyHeader: {type: apiKey, in: header, name: x-api-key}
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: The request ID, 1 to 255 bytes, bare or quoted. Without it each retry is a new request.
      schema: {type: string, minLength: 1}
    Prefer:
      name: Prefer
      in: header
      description: With respond-async, the answer is 202 as soon as the ticket exists. Not with stream.
      schema: {type: string, example: respond-async}
  headers:
    X-Request-Id: {description: 'The request ID, given or generated', schema: {type: string}}
    Floorguard-Ticket: {description: The ID of the admission in the audit log, schema: {type: string}}
    Floorguard-Refusal: {description: The ID of a logged refusal, schema: {type: string}}
    Floorguard-Ticket-Unknown: {description: Present when the request ID was not looked up and may have a ticket, schema: {type: boolean}}
    Floorguard-Class: {description: The class of the ticket, schema: {$ref: '#/components/schemas/Class'}}
    Floorguard-Window: {description: The arrival window in Unix seconds, schema: {type: integer, format: int64}}
    Idempotent-Replayed: {description: Present when an earlier request created the ticket, schema: {type: boolean}}
    Server-Timing: {description: 'The admission, queue and execution durations', schema: {type: string}}
    x-ratelimit-limit-requests: {description: The floor of the contract, schema: {type: integer}}
    x-ratelimit-remaining-requests: {description: 'The unused floor in this window, except on a replay', schema: {type: integer}}
    x-ratelimit-reset-requests: {description: The time to the next window, schema: {type: string, pattern: '^[0-9]+ms$'}}
    x-ratelimit-limit-tokens: {description: The burst of a token floor, schema: {type: integer}}
    x-ratelimit-remaining-tokens: {description: 'Its balance after this request''s estimate, or 0 in debt', schema: {type: integer}}
    x-ratelimit-reset-tokens: {description: The time until its balance is full, schema: {type: string, pattern: '^[0-9]+ms$'}}
    x-should-retry: {description: Whether a retry is safe and may succeed, required: true, schema: {type: boolean}}
    Retry-After: {description: The retry delay in seconds, schema: {type: integer, minimum: 1}}
    retry-after-ms: {description: The retry delay in milliseconds, schema: {type: integer, minimum: 1}}
    Location: {description: The path of the status object, required: true, schema: {type: string}}
  responses:
    Output:
      description: The response. A stream ends with its API's terminal event, or with an event that holds an error.
      headers:
        X-Request-Id: {$ref: '#/components/headers/X-Request-Id'}
        Floorguard-Ticket: {$ref: '#/components/headers/Floorguard-Ticket'}
        Floorguard-Class: {$ref: '#/components/headers/Floorguard-Class'}
        Floorguard-Window: {$ref: '#/components/headers/Floorguard-Window'}
        Idempotent-Replayed: {$ref: '#/components/headers/Idempotent-Replayed'}
        Server-Timing: {$ref: '#/components/headers/Server-Timing'}
        x-ratelimit-limit-requests: {$ref: '#/components/headers/x-ratelimit-limit-requests'}
        x-ratelimit-remaining-requests: {$ref: '#/components/headers/x-ratelimit-remaining-requests'}
        x-ratelimit-reset-requests: {$ref: '#/components/headers/x-ratelimit-reset-requests'}
        x-ratelimit-limit-tokens: {$ref: '#/components/headers/x-ratelimit-limit-tokens'}
        x-ratelimit-remaining-tokens: {$ref: '#/components/headers/x-ratelimit-remaining-tokens'}
        x-ratelimit-reset-tokens: {$ref: '#/components/headers/x-ratelimit-reset-tokens'}
      content:
        application/json:
          schema: {type: object}
        text/event-stream: {}
    Accepted:
      description: The ticket exists and the request continues.
      headers:
        Location: {$ref: '#/components/headers/Location'}
        X-Request-Id: {$ref: '#/components/headers/X-Request-Id'}
        Floorguard-Ticket: {$ref: '#/components/headers/Floorguard-Ticket'}
        Floorguard-Class: {$ref: '#/components/headers/Floorguard-Class'}
        Floorguard-Window: {$ref: '#/components/headers/Floorguard-Window'}
        Idempotent-Replayed: {$ref: '#/components/headers/Idempotent-Replayed'}
        Server-Timing: {$ref: '#/components/headers/Server-Timing'}
        x-ratelimit-limit-requests: {$ref: '#/components/headers/x-ratelimit-limit-requests'}
        x-ratelimit-remaining-requests: {$ref: '#/components/headers/x-ratelimit-remaining-requests'}
        x-ratelimit-reset-requests: {$ref: '#/components/headers/x-ratelimit-reset-requests'}
        x-ratelimit-limit-tokens: {$ref: '#/components/headers/x-ratelimit-limit-tokens'}
        x-ratelimit-remaining-tokens: {$ref: '#/components/headers/x-ratelimit-remaining-tokens'}
        x-ratelimit-reset-tokens: {$ref: '#/components/headers/x-ratelimit-reset-tokens'}
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Status'}
    Error:
      description: An invalid request, a refusal or a failed ticket.
      headers:
        x-should-retry: {$ref: '#/components/headers/x-should-retry'}
        Retry-After: {$ref: '#/components/headers/Retry-After'}
        retry-after-ms: {$ref: '#/components/headers/retry-after-ms'}
        Floorguard-Refusal: {$ref: '#/components/headers/Floorguard-Refusal'}
        Floorguard-Ticket-Unknown: {$ref: '#/components/headers/Floorguard-Ticket-Unknown'}
        X-Request-Id: {$ref: '#/components/headers/X-Request-Id'}
        Floorguard-Ticket: {$ref: '#/components/headers/Floorguard-Ticket'}
        Floorguard-Class: {$ref: '#/components/headers/Floorguard-Class'}
        Floorguard-Window: {$ref: '#/components/headers/Floorguard-Window'}
        Idempotent-Replayed: {$ref: '#/components/headers/Idempotent-Replayed'}
        Server-Timing: {$ref: '#/components/headers/Server-Timing'}
        x-ratelimit-limit-requests: {$ref: '#/components/headers/x-ratelimit-limit-requests'}
        x-ratelimit-remaining-requests: {$ref: '#/components/headers/x-ratelimit-remaining-requests'}
        x-ratelimit-reset-requests: {$ref: '#/components/headers/x-ratelimit-reset-requests'}
        x-ratelimit-limit-tokens: {$ref: '#/components/headers/x-ratelimit-limit-tokens'}
        x-ratelimit-remaining-tokens: {$ref: '#/components/headers/x-ratelimit-remaining-tokens'}
        x-ratelimit-reset-tokens: {$ref: '#/components/headers/x-ratelimit-reset-tokens'}
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              type: {type: string, enum: [error], description: Only in /v1/messages}
              error: {$ref: '#/components/schemas/Error'}
  schemas:
    Class: {type: string, enum: [assured, best_effort]}
    InferenceRequest:
      type: object
      required: [model]
      properties:
        model: {type: string, minLength: 1}
        stream: {type: boolean, nullable: true}
        max_tokens: {type: integer, format: int32, minimum: 0, nullable: true}
        max_completion_tokens: {type: integer, format: int32, minimum: 0, nullable: true}
        'n': {type: integer, format: int32, minimum: 0, nullable: true}
    Error:
      type: object
      nullable: true
      required: [message, type, param, code]
      properties:
        message: {type: string}
        type: {type: string}
        param: {type: string, nullable: true}
        details: {type: object, description: Only for the field thread of /v1/messages}
        code:
          type: string
          description: >-
            invalid_request, request_id_expired, invalid_api_key, model_not_found, request_not_found, path_not_found,
            cancelled, result_expired, result_lost, request_too_large, request_id_conflict, overloaded, capacity_shortfall,
            guard_unavailable, worker_lost, worker_error, gateway_lost, preempted, timeout, result_unavailable,
            output_too_large, invalid_output, result_storage_full, rate_limited, tenant_suspended, or a model server's own.
    Status:
      type: object
      additionalProperties: false
      required: [request_id, ticket, class, window, state, error, billed, usage]
      properties:
        request_id: {type: string}
        ticket: {type: string}
        class: {$ref: '#/components/schemas/Class'}
        window: {type: integer, format: int64}
        state: {type: string, enum: [queued, running, completed, failed]}
        error: {$ref: '#/components/schemas/Error'}
        billed: {type: boolean}
        usage:
          type: object
          nullable: true
          required: [prompt_tokens, completion_tokens, total_tokens]
          properties:
            prompt_tokens: {type: integer}
            completion_tokens: {type: integer}
            total_tokens: {type: integer}
            estimated: {type: boolean, description: Present if the token counts are lower bounds.}
        response: {type: object, description: Present for a completed unary request while its result is kept}
        backend_error: {type: object, description: "The model server's own error object, while the worker has it"}
        response_error: {type: object, description: 'In place of a missing response: result_expired, result_lost (credited), or result_unavailable (ask again)'}
    Model:
      type: object
      required: [id, object, created, owned_by]
      properties:
        id: {type: string}
        object: {type: string, enum: [model]}
        created: {type: integer, description: Always 0}
        owned_by: {type: string}
    ModelList:
      type: object
      required: [object, data]
      properties:
        object: {type: string, enum: [list]}
        data: {type: array, items: {$ref: '#/components/schemas/Model'}}
    ContractList:
      type: object
      required: [object, data]
      properties:
        object: {type: string, enum: [list]}
        data:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [model, floor_rps, reserved_rps, deadline_ms, burst, max_request_bytes, floor_bytes_per_second, overflow]
            properties:
              model: {type: string}
              floor_rps: {type: integer, description: 0 for a token floor}
              reserved_rps: {type: integer, description: The part of the floor that live capacity backs}
              deadline_ms: {type: integer}
              floor_tokens_per_second: {type: integer}
              reserved_tokens_per_second: {type: integer, description: Absent if it is 0}
              token_weights: {type: object, additionalProperties: {type: number}}
              burst: {type: integer, description: In the unit of the floor}
              max_concurrency: {type: integer, description: The most open assured requests}
              protected_concurrency: {type: integer, description: Running sequences that are never preempted. Further ones wait or borrow slots}
              min_output_tokens_per_second: {type: integer}
              overflow: {type: string, enum: [spill, reject]}
              starts_at: {type: string, format: date-time}
              ends_at: {type: string, format: date-time}
              max_request_bytes: {type: integer}
              max_request_tokens: {type: integer}
              floor_bytes_per_second: {type: integer, description: The rate of request bodies for which memory is reserved}
    UsageTotals:
      type: object
      required: [billed_requests, prompt_tokens, completion_tokens, cached_tokens, estimated_requests, credited_requests]
      properties:
        billed_requests: {type: integer, format: int64}
        prompt_tokens: {type: integer, format: int64}
        completion_tokens: {type: integer, format: int64}
        cached_tokens: {type: integer, format: int64, description: The part of prompt_tokens from a prefix cache.}
        estimated_requests: {type: integer, format: int64, description: Billed requests whose token counts are lower bounds.}
        credited_requests: {type: integer, format: int64, description: Reversed bills. The other counts exclude them.}
    Usage:
      allOf:
        - $ref: '#/components/schemas/UsageTotals'
        - type: object
          required: [name, rows]
          properties:
            name: {type: string}
            from: {type: string, format: date-time}
            to: {type: string, format: date-time}
            final: {type: boolean, description: Only with a range. True once its counts cannot change.}
            open_tickets: {type: integer, format: int64, description: Only with a range}
            rows:
              type: array
              items:
                allOf:
                  - $ref: '#/components/schemas/UsageTotals'
                  - type: object
                    required: [model, class]
                    properties:
                      model: {type: string}
                      class: {$ref: '#/components/schemas/Class'}
