openapi: 3.1.0
info:
  title: Switchback
  version: "1"
  license: {name: Apache 2.0, identifier: Apache-2.0}
  description: |
    What applications call on a router, and what operators call to watch and steer on a controller. Later releases may add fields.
    Other paths serve the nodes, the console, the DataSource wrapper, `status --why`, `doctor` and `controllers`, and may change.
    record-api.md and commands.md give the meaning of each call, and plans.md and search.md that of the fields which come from files.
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
        - {name: bookmark, in: query, schema: {type: string}, description: "A write's Switchback-Bookmark. The search need show no later write."}
        - {name: layout, in: query, schema: {type: string}, description: Searches the layout that this migration added.}
      requestBody: {$ref: "#/components/requestBodies/Object"}
      responses:
        "200":
          description: The hits.
          headers:
            Switchback-Epoch: {$ref: "#/components/headers/Epoch"}
            Switchback-Layout: {$ref: "#/components/headers/Layout"}
            Switchback-Incomplete-Records: {required: true, schema: {type: string}, description: "How many records the index holds without a value that it has rejected."}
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

  /v1/revision:
    servers: *controller
    get:
      operationId: revision
      responses:
        "200": {description: "How far the log has come, for a command's `not_before`.", content: {application/json: {schema: {type: object, properties: {revision: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/plans:
    servers: *controller
    post:
      operationId: previewPlan
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Plan"}}}}
      responses:
        "200": {description: What the plan would do., content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/plans/index:
    servers: *controller
    post:
      operationId: previewIndexPlan
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/IndexPlanRequest"}}}}
      responses:
        "200": {description: What the plan would do., content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/plans/move:
    servers: *controller
    post:
      operationId: previewMove
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [dataset, plan]
              additionalProperties: false
              properties: {dataset: {$ref: "#/components/schemas/Dataset"}, plan: {$ref: "#/components/schemas/Plan"}}
      responses:
        "200": {description: What the move of a group would do. It need not be adopted yet., content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/plans/draft:
    servers: *controller
    post:
      operationId: draftPlan
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DraftRequest"}}}}
      responses:
        "200": {description: Tables that do what the ALTER TABLE would., content: {application/json: {schema: {$ref: "#/components/schemas/Draft"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/misfits:
    servers: *controller
    post:
      operationId: findMisfits
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MisfitsRequest"}}}}
      responses:
        "200": {description: Those that the plan would meet., content: {application/json: {schema: {$ref: "#/components/schemas/Misfits"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/misfits/{name}:
    servers: *controller
    get:
      operationId: listMisfits
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses:
        "200": {description: Those that a migration or an index has met., content: {application/json: {schema: {$ref: "#/components/schemas/Misfits"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tokens:
    servers: *controller
    get:
      operationId: listTokens
      responses:
        "200": {description: The named tokens., content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tokens/unconfirmed:
    servers: *controller
    get:
      operationId: listUnconfirmedRouters
      description: Ask after revoking a token. It waits a few seconds for every router on the roll to have the present tokens.
      responses:
        "200":
          description: The routers that have not confirmed them.
          content:
            application/json:
              schema: {type: object, required: [routers], properties: {routers: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/freezes:
    servers: *controller
    get:
      operationId: listFreezes
      responses:
        "200": {description: Every window that has yet to end., content: {application/json: {schema: {$ref: "#/components/schemas/Freezes"}}}}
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
        not_before: {type: [integer, "null"], description: "The revision from before the first try. With it, a try that arrives after its `id` may have been forgotten gets 504, and does nothing."}
        command: {$ref: "#/components/schemas/Command"}
    Command:
      type: object
      oneOf:
        - required: [verb, migration]
          properties: {verb: {enum: [pause, resume, accept_disks, verify, approve, contract, leave_old_store]}, migration: {type: string}}
        - required: [verb, migration]
          properties:
            verb: {enum: [throttle]}
            migration: {type: string}
            target_p99_millis: {type: number}
            max_records_per_second: {type: integer}
        - required: [verb, migration, from]
          properties: {verb: {enum: [repair]}, migration: {type: string}, from: {enum: [authority, old, new]}}
        - required: [verb, migration, percent]
          properties: {verb: {enum: [cutover]}, migration: {type: string}, percent: {type: number}}
        - required: [verb, migration]
          properties:
            verb: {enum: [rollback]}
            migration: {type: string}
            all: {type: boolean}
            detach: {type: boolean}
            close_new_tables: {type: boolean}
            cancel_blockers: {type: boolean}
            old_store_lost_nothing: {type: boolean}
        - required: [verb, store]
          properties: {verb: {enum: [define_store]}, store: {$ref: "#/components/schemas/Store"}}
        - required: [verb, store]
          properties: {verb: {enum: [define_search_store]}, store: {$ref: "#/components/schemas/SearchStore"}}
        - required: [verb, shard, url]
          properties: {verb: {enum: [readdress]}, shard: {type: string}, url: {type: string}}
        - required: [verb, dataset]
          properties: {verb: {enum: [adopt]}, dataset: {$ref: "#/components/schemas/Dataset"}, store: {$ref: "#/components/schemas/Store"}}
        - required: [verb, dataset]
          properties: {verb: {enum: [release]}, dataset: {type: string}}
        - required: [verb, plan, throttle]
          properties:
            verb: {enum: [start]}
            plan: {$ref: "#/components/schemas/Plan"}
            throttle: {$ref: "#/components/schemas/Throttle"}
            paused: {type: boolean}
            store: {$ref: "#/components/schemas/Store"}
        - required: [verb, migration]
          properties: {verb: {enum: [amend]}, migration: {type: string}, alter: {type: string}, plan: {$ref: "#/components/schemas/Plan"}}
        - required: [verb, plan, throttle]
          properties:
            verb: {enum: [start_index]}
            plan: {$ref: "#/components/schemas/IndexPlan"}
            throttle: {$ref: "#/components/schemas/Throttle"}
            paused: {type: boolean}
            store: {$ref: "#/components/schemas/SearchStore"}
        - required: [verb, index]
          properties: {verb: {enum: [release_index]}, index: {type: string}, detach: {type: boolean}}
        - required: [verb, service]
          properties: {verb: {enum: [define_service]}, service: {$ref: "#/components/schemas/Service"}}
        - required: [verb, service]
          properties: {verb: {enum: [remove_service]}, service: {type: string}}
        - required: [verb, router]
          properties: {verb: {enum: [retire_router]}, router: {type: string}}
        - required: [verb, name, roles, hash]
          properties:
            verb: {enum: [add_token]}
            name: {type: string}
            roles: {$ref: "#/components/schemas/Roles"}
            hash: {$ref: "#/components/schemas/Hash"}
            datasets: {$ref: "#/components/schemas/Texts"}
        - required: [verb, key]
          properties: {verb: {enum: [revoke_certificate]}, key: {type: string, description: "The SHA-256, in hex, of its public key in DER form."}}
        - required: [verb, name, hash, grace]
          properties:
            verb: {enum: [rotate_token]}
            name: {type: string}
            hash: {$ref: "#/components/schemas/Hash"}
            grace: {$ref: "#/components/schemas/Duration"}
        - required: [verb, window]
          properties: {verb: {enum: [add_freeze]}, window: {$ref: "#/components/schemas/Freeze"}}
        - required: [verb, name]
          properties: {verb: {enum: [confirm_token, revoke_token, lift_freeze]}, name: {type: string}}
    Duration: {type: string, format: duration, examples: [PT336H]}
    Throttle: {type: object, properties: {target_p99_millis: {type: number}, max_records_per_second: {type: integer}}}
    Roles: {type: array, items: {enum: [application, viewer, operator, approver]}}
    Hash: {type: string, description: "The SHA-256, in hex, of a secret that you make: `sbt_` and 32 random bytes in hex."}
    Store:
      type: object
      required: [name, shards]
      properties: {name: {type: string}, shards: {$ref: "#/components/schemas/Texts"}}
    SearchStore:
      type: object
      required: [name, urls]
      properties: {name: {type: string}, urls: {$ref: "#/components/schemas/Texts"}, behind_balancer: {type: boolean}}
    Service:
      type: object
      required: [name, dataset, path, backends]
      properties:
        name: {type: string}
        dataset: {type: string}
        path: {type: string}
        backends: {type: object, additionalProperties: {type: string}}
    Table:
      type: object
      required: [name, record_key, source]
      properties:
        name: {type: string}
        record_key: {$ref: "#/components/schemas/Texts"}
        source: {enum: [columns, array, query, group], description: "A dataset's root is `columns`, its other tables `array`, and a table with `rows` is `query`."}
        rows: {type: [string, "null"]}
    Placement:
      type: object
      required: [column, rule, bounds]
      properties: {column: {type: string}, rule: {enum: [modulo, hash, ranges]}, bounds: {type: array, items: {type: integer}}}
    Dataset:
      type: object
      required: [name, store, tables]
      properties:
        name: {type: string}
        store: {type: string}
        tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
        placement: {$ref: "#/components/schemas/Placement"}
    Plan:
      type: object
      description: A plan file, with the fields of its `to` at the top.
      required: [migration, dataset, reversible_for, store, keep, drop_at_contract, tables]
      properties:
        migration: {type: string}
        dataset: {type: string}
        reversible_for: {$ref: "#/components/schemas/Duration"}
        store: {type: string}
        keep: {$ref: "#/components/schemas/Texts"}
        drop_at_contract: {$ref: "#/components/schemas/Texts"}
        tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
        create: {type: string}
        record: {type: string}
        normalize: {type: string}
        add_to_old: {type: string, description: "The file's `from.add`."}
        placement: {$ref: "#/components/schemas/Placement"}
        detach_after: {$ref: "#/components/schemas/Duration"}
        when_down: {type: [string, "null"], enum: [suspend, wait, null], description: "Left out, a new move gets `wait`, and a running one keeps what it has."}
        keep_old_database: {type: [boolean, "null"], description: "The file's `old_database: keep`."}
        direct_sql:
          type: [object, "null"]
          description: "The file's `direct_sql` and `direct_writers_gone`. Left out, a move refuses writes that bypass the SQL port."
          properties:
            allow: {type: boolean}
            writers_gone: {$ref: "#/components/schemas/Texts"}
        target: {$ref: "#/components/schemas/Store", description: "Outside a command, a store that has yet to be defined."}
    IndexPlan:
      type: object
      required: [migration, dataset, reversible_for, index, alias, store, document]
      properties:
        migration: {type: string}
        when_down: {type: string, enum: [suspend, wait], default: suspend}
        acknowledge: {enum: [indexed, queued]}
        dataset: {type: string}
        reversible_for: {$ref: "#/components/schemas/Duration"}
        index: {type: string}
        alias: {type: string}
        store: {type: string}
        document: {type: string}
        existing: {type: string}
        settings: {type: string, contentMediaType: application/json}
        mappings: {type: string, contentMediaType: application/json}
    IndexPlanRequest:
      type: object
      required: [plan]
      properties: {plan: {$ref: "#/components/schemas/IndexPlan"}, store: {$ref: "#/components/schemas/SearchStore"}}
    Preview:
      type: object
      required: [migration, steps, records, sampled_records, estimated_bytes, estimated_seconds, warnings, notes]
      properties:
        migration: {type: string}
        steps: {type: array, items: {$ref: "#/components/schemas/Step"}}
        records: {type: integer}
        sampled_records: {type: integer}
        estimated_bytes: {type: integer}
        estimated_seconds: {type: integer}
        warnings: {$ref: "#/components/schemas/Blockers"}
        notes: {$ref: "#/components/schemas/Texts"}
        design: {type: "null"}
    Step:
      type: object
      required: [name, does, locks, reversible, sql]
      properties:
        name: {type: string}
        does: {type: string}
        locks: {type: string}
        reversible: {type: boolean}
        sql: {$ref: "#/components/schemas/Texts"}
    DraftRequest:
      type: object
      required: [alter]
      properties: {dataset: {type: string}, alter: {type: string}, store: {type: string}}
    Draft:
      type: object
      required: [store, keep, create, tables]
      properties:
        store: {type: string}
        keep: {$ref: "#/components/schemas/Texts"}
        drop_at_contract: {$ref: "#/components/schemas/Texts"}
        create: {type: string}
        tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
        record: {type: [string, "null"]}
        found:
          description: The dataset, if the request named none. Unless it is adopted, adopt it before the plan is started.
          type: [object, "null"]
          required: [dataset, adopted, alter, notes]
          properties:
            dataset: {$ref: "#/components/schemas/Dataset"}
            adopted: {type: boolean}
            alter: {type: string}
            notes: {$ref: "#/components/schemas/Texts"}
    MisfitsRequest:
      type: object
      required: [plan, look_ahead]
      properties: {plan: {$ref: "#/components/schemas/Plan"}, look_ahead: {$ref: "#/components/schemas/Duration"}}
    Misfits:
      type: object
      required: [misfits]
      properties:
        misfits: {type: array, items: {type: object, properties: {key: {type: string}, shard: {type: string}, reason: {type: string}}}}
        tried_records: {type: [integer, "null"]}
        incomplete: {type: [string, "null"], description: Why there may be more.}
    Token:
      type: object
      required: [name, roles]
      properties:
        name: {type: string}
        roles: {$ref: "#/components/schemas/Roles"}
        datasets: {type: array, items: {type: string}, description: Those that it opens without the role `application`.}
        unconfirmed: {type: boolean, description: It is from before a recovery and does not work yet.}
        old_secret_until: {type: [string, "null"], format: date-time}
    Tokens:
      type: object
      required: [tokens]
      properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}, revoked_keys: {$ref: "#/components/schemas/Texts"}}
    Freeze:
      type: object
      required: [name, from, until, zone]
      properties:
        name: {type: string}
        from: {type: string}
        until: {type: string}
        zone: {type: string}
        every: {enum: [day, week, month, year, null]}
    Occurrence:
      type: object
      required: [window, begins, ends, in_force]
      properties:
        window: {$ref: "#/components/schemas/Freeze"}
        begins: {type: string, format: date-time}
        ends: {type: string, format: date-time}
        in_force: {type: boolean}
    Freezes:
      type: object
      required: [freezes]
      properties: {freezes: {type: array, items: {$ref: "#/components/schemas/Occurrence"}}}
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
        throttle: {$ref: "#/components/schemas/Throttle"}
        window_ends_at: {type: [string, "null"], format: date-time}
        blockers: {$ref: "#/components/schemas/Blockers"}
        waiting: {$ref: "#/components/schemas/Texts"}
        next: {type: [string, "null"]}
        unwrapped_writers: {$ref: "#/components/schemas/Texts"}
        notes: {$ref: "#/components/schemas/Texts"}
        when_down: {type: [string, "null"], enum: [suspend, wait, null], description: "Of a running move."}
        index:
          type: [object, "null"]
          properties:
            name: {type: string}
            store: {type: string}
            alias: {type: string}
            migration: {type: [string, "null"]}
            layouts:
              type: array
              items: {type: object, properties: {name: {type: string}, concrete_index: {type: string}, serving: {type: boolean}, suspended: {type: boolean}}}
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
        services: {type: array, items: {$ref: "#/components/schemas/Service"}}
