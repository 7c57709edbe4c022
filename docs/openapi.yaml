openapi: 3.1.0
info:
  title: Switchback
  version: "1"
  license: {name: Apache 2.0, identifier: Apache-2.0}
  description: |
    What applications call on a router, and what operators call to watch and steer on a controller. Later releases may add fields.
    Other paths and verbs serve the nodes, the console, the DataSource wrapper and the commands that read files, and may change.
    record-api.md and commands.md give the meaning of each call.
servers:
  - {url: "https://{host}:7410", description: A router, variables: {host: {default: localhost}}}
security: [{token: []}]

paths:
  /v1/datasets/{dataset}/records/{key}:
    parameters:
      - $ref: "#/components/parameters/Dataset"
      - {name: key, in: path, required: true, schema: {type: string}, description: A key of several columns has one path segment for each.}
      - {name: If-Match, in: header, schema: {type: string}}
      - {name: If-None-Match, in: header, schema: {type: string}}
    get:
      operationId: getRecord
      responses:
        "200": {$ref: "#/components/responses/Record"}
        "304": {description: The record is at a version that If-None-Match names.}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putRecord
      requestBody: {$ref: "#/components/requestBodies/Object"}
      responses:
        "200": {$ref: "#/components/responses/Record"}
        "201": {$ref: "#/components/responses/Record"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: patchRecord
      description: The body is an RFC 7396 merge patch.
      requestBody: {$ref: "#/components/requestBodies/Object"}
      responses:
        "200": {$ref: "#/components/responses/Record"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteRecord
      responses:
        "204": {description: Deleted.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/datasets/{dataset}/records:
    get:
      operationId: listRecords
      parameters:
        - $ref: "#/components/parameters/Dataset"
        - {name: after, in: query, schema: {type: string}, description: The last page's `next`.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}}
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/datasets/{dataset}/batch:
    post:
      operationId: applyBatch
      description: Applies writes that share one placement value, all or none.
      parameters: [{$ref: "#/components/parameters/Dataset"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}}
      responses:
        "200": {description: One result for each write., content: {application/json: {schema: {$ref: "#/components/schemas/BatchResults"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/indexes/{index}/_search:
    post:
      operationId: search
      description: The body, any further parameters and the reply are OpenSearch's own.
      parameters:
        - {name: index, in: path, required: true, schema: {type: string}}
        - {name: consistency, in: query, schema: {const: eventual}, description: Skips the wait for a refresh.}
        - {name: layout, in: query, schema: {type: string}, description: Searches the layout that this migration added.}
      requestBody: {$ref: "#/components/requestBodies/Object"}
      responses:
        "200":
          description: The hits.
          headers:
            Switchback-Epoch: {$ref: "#/components/headers/Epoch"}
            Switchback-Layout: {$ref: "#/components/headers/Layout"}
          content: {application/json: {schema: {type: object}}}
        "400":
          description: OpenSearch, or the router, refused the search.
          content:
            application/json: {schema: {type: object}}
            application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    servers: &controller
      - {url: "https://{host}:7400", description: A controller, variables: {host: {default: localhost}}}
    get:
      operationId: getCluster
      responses:
        "200": {description: The whole cluster., content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status/{name}:
    servers: *controller
    get:
      operationId: getMigration
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses:
        "200": {description: A migration or an index., content: {application/json: {schema: {$ref: "#/components/schemas/Migration"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history:
    servers: *controller
    get:
      operationId: getHistory
      responses: &history
        "200": {description: "The audit log, oldest first.", content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history/{name}:
    servers: *controller
    get:
      operationId: getHistoryOf
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses: *history

  /v1/commands:
    servers: *controller
    post:
      operationId: command
      description: Commits a command. The stores follow afterwards, and the migration is `busy` until they have. A gate refuses with 409.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CommandRequest"}}}}
      responses:
        "200": {description: It is committed., content: {application/json: {schema: {$ref: "#/components/schemas/CommandReply"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /livez:
    get: {operationId: live, security: [], responses: {"200": {description: The node runs. Every node has this path.}}}
  /readyz:
    get: {operationId: ready, security: [], responses: {"200": {description: The node serves. Every node has this path.}, "503": {description: Not now.}}}
  /metrics:
    get:
      operationId: metrics
      security: []
      responses: {"200": {description: Prometheus's text format. Every node has this path., content: {text/plain: {}}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Dataset: {name: dataset, in: path, required: true, schema: {type: string}}
    Name: {name: name, in: path, required: true, schema: {type: string}}
  headers:
    Epoch: {required: true, schema: {type: integer}}
    Layout: {required: true, schema: {type: string}, description: "`original`, or the migration whose layout served the request."}
  requestBodies:
    Object: {required: true, content: {application/json: {schema: {type: object}}}}
  responses:
    Record:
      description: The record as stored.
      headers:
        ETag: {required: true, schema: {type: string}, description: The record's version.}
        Switchback-Epoch: {$ref: "#/components/headers/Epoch"}
        Switchback-Layout: {$ref: "#/components/headers/Layout"}
      content: {application/json: {schema: {type: object}}}
    Problem:
      description: With 4xx it is refused for good. With 503 it was not applied, and is safe to retry. With 504 it may have been applied.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Texts: {type: array, items: {type: string}}
    Problem:
      type: object
      required: [type, title, status, code, detail, blockers]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code: {type: string}
        detail: {type: string}
        blockers: {$ref: "#/components/schemas/Blockers"}
    Blockers:
      type: array
      items:
        type: object
        required: [code, message, keys, next]
        properties: {code: {type: string}, message: {type: string}, keys: {$ref: "#/components/schemas/Texts"}, next: {type: string}}
    Page:
      type: object
      required: [records, next]
      properties:
        next: {type: [string, "null"]}
        records:
          type: array
          items:
            type: object
            required: [key, version, record]
            properties: {key: {$ref: "#/components/schemas/Texts"}, version: {type: string}, record: {type: object}}
    Batch:
      type: object
      required: [operations]
      properties:
        operations:
          type: array
          items:
            type: object
            required: [op, key]
            properties:
              op: {enum: [put, patch, delete]}
              key: {description: "The key's values as an array, or its only value."}
              record: {type: object}
              if_match: {type: string}
              if_none_match: {type: string}
    BatchResults:
      type: object
      required: [results]
      properties:
        results:
          type: array
          items:
            type: object
            required: [status]
            properties: {status: {type: integer}, version: {type: [string, "null"]}, record: {type: [object, "null"]}}
    CommandRequest:
      type: object
      required: [id, actor, command]
      properties:
        id: {type: string, description: "The same on every retry, so that the command takes effect once."}
        actor: {type: string, description: For the audit log. A named token's own name replaces it.}
        dry_run: {type: boolean}
        command:
          type: object
          required: [verb, migration]
          properties:
            verb: {enum: [pause, resume, throttle, verify, repair, cutover, rollback, approve, contract]}
            migration: {type: string}
            target_p99_millis: {type: number, description: For throttle.}
            max_records_per_second: {type: integer, description: For throttle.}
            from: {enum: [authority, old, new], description: Needed by repair.}
            percent: {type: number, description: Needed by cutover.}
            all: {type: boolean, description: For rollback.}
            detach: {type: boolean, description: For rollback.}
            close_new_tables: {type: boolean, description: For rollback.}
            cancel_blockers: {type: boolean, description: For rollback.}
            old_store_lost_nothing: {type: boolean, description: For rollback.}
    CommandReply:
      type: object
      required: [changed, message, epoch]
      properties: {changed: {type: boolean}, message: {type: string}, epoch: {type: integer}}
    History:
      type: object
      required: [entries]
      properties:
        entries:
          type: array
          items:
            type: object
            properties:
              number: {type: integer}
              at: {type: string, format: date-time}
              actor: {type: string}
              action: {type: string}
              subject: {type: string}
              epoch: {type: integer}
              detail: {type: string}
    Migration:
      type: object
      required: [name, dataset, phase, epoch, busy, copied_records, blockers]
      properties:
        name: {type: string}
        dataset: {type: string}
        phase:
          enum: [expand, backfill, verify, verified, cutover, canary, window, rollback, detached, contract, contracted, rolled_back, serving, releasing]
        epoch: {type: integer}
        busy: {type: boolean, description: Work is under way that will change this status unaided.}
        paused: {type: boolean}
        total_records: {type: integer}
        copied_records: {type: integer}
        verified_records: {type: integer}
        records_per_second: {type: integer}
        eta_seconds: {type: [integer, "null"]}
        slices: {type: integer}
        slices_cut_over: {type: integer}
        routers: {type: integer}
        routers_confirmed: {type: integer}
        throttle: {type: object, properties: {target_p99_millis: {type: number}, max_records_per_second: {type: integer}}}
        window_ends_at: {type: [string, "null"], format: date-time}
        blockers: {$ref: "#/components/schemas/Blockers"}
        waiting: {$ref: "#/components/schemas/Texts"}
        next: {type: [string, "null"]}
        unwrapped_writers: {$ref: "#/components/schemas/Texts"}
        notes: {$ref: "#/components/schemas/Texts"}
        index:
          type: [object, "null"]
          properties:
            name: {type: string}
            store: {type: string}
            alias: {type: string}
            migration: {type: [string, "null"]}
            layouts:
              type: array
              items: {type: object, properties: {name: {type: string}, concrete_index: {type: string}, serving: {type: boolean}}}
        shadow_reads:
          type: [object, "null"]
          properties:
            reads: {type: integer}
            differences: {type: integer}
            old_layout: &latency {type: object, properties: {p50_millis: {type: number}, p99_millis: {type: number}}}
            new_layout: *latency
    Cluster:
      type: object
      required: [leader, troubles, datasets, migrations, indexes, routers, agents, services]
      properties:
        leader: {type: [string, "null"]}
        troubles: {$ref: "#/components/schemas/Blockers"}
        migrations: {type: array, items: {$ref: "#/components/schemas/Migration"}}
        indexes: {type: array, items: {$ref: "#/components/schemas/Migration"}}
        datasets:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              store: {type: string}
              stage: {enum: [adopting, active, releasing]}
              layout: {type: string}
              epoch: {type: integer}
              shards: {type: integer}
              busy: {type: boolean}
              blockers: {$ref: "#/components/schemas/Blockers"}
        routers:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              url: {type: string}
              confirmed: {type: object, additionalProperties: {type: integer}}
              current: {type: boolean}
        agents:
          type: array
          items:
            type: object
            properties: {name: {type: string}, url: {type: string}, live: {type: boolean}, shards: {$ref: "#/components/schemas/Texts"}}
        services:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              dataset: {type: string}
              path: {type: string}
              backends: {type: object, additionalProperties: {type: string}}
