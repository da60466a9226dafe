openapi: 3.0.3
info:
  title: feeddb
  version: "1"
  description: |
    Ranked feeds and search over a sharded, multi-region database. Routers serve the paths under /v1/;
    every node serves /healthz, /readyz and /metrics. Unknown keys and URL parameters are errors.
    docs/api.md explains the semantics, the error codes and the limits.
    Storage nodes serve the paths under /v1/backup/, for the backup and restore commands; see docs/backup.md.
security:
  - bearerToken: []
  - {} # A cluster on loopback needs no token.

paths:
  /v1/collections/{name}:
    parameters:
      - $ref: "#/components/parameters/Collection"
    get:
      operationId: getSchema
      summary: Read a collection's schema
      responses:
        "200": {$ref: "#/components/responses/Schema"}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}
    put:
      operationId: putSchema
      summary: Create a collection or change its schema
      description: Leaving out or retyping a field gives 409. A repeated request changes nothing.
      parameters:
        - name: if_version
          in: query
          description: Gives 409 unless the collection is at this version. 0 means that it does not exist.
          schema: {type: integer, format: int64, minimum: 0}
        - {name: identity_salt, in: query, description: For a restore. The salt that a new collection has in its backup., schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/ChangeID"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}
      responses:
        "200": {$ref: "#/components/responses/Schema"}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteCollection
      summary: Delete a collection with all of its entities
      description: A schema change. A new collection of that name starts empty.
      parameters:
        - {name: if_version, in: query, description: Gives 409 unless the collection is at this version., schema: {type: integer, format: int64, minimum: 0}}
        - $ref: "#/components/parameters/ChangeID"
      responses:
        "200":
          description: The collection is deleted.
          content:
            application/json:
              schema: {type: object, required: [collection, deleted], properties: {collection: {type: string}, deleted: {type: boolean}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/write:
    post:
      operationId: write
      summary: Apply a batch of ops
      description: Each op is atomic and the batch is not. Ops on one entity apply in order. The response header Feeddb-Time, also on a router's /readyz, is the cluster's time in Unix milliseconds.
      parameters:
        - name: Feeddb-Expires
          in: header
          description: The cluster's time, in Unix milliseconds, from which the ops of this attempt are refused with timeout.
          schema: {type: integer, format: int64, minimum: 1}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WriteRequest"}}}
      responses:
        "200":
          description: Every op is in the logs of two replicas.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteResponse"}}}
        "400":
          description: Nothing is applied. `failures` names each invalid op.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteErrorResponse"}}}
        "503":
          description: The ops in `failures` are not acknowledged. Without `failures`, nothing is applied.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteErrorResponse"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/query:
    post:
      operationId: query
      summary: Run a feed or search query
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/QueryRequest"}}}
      responses:
        "200":
          description: The exact top hits of the shards that are not missing. Check `degraded`.
          content: {application/json: {schema: {$ref: "#/components/schemas/QueryResponse"}}}
        "503":
          description: The router is not ready, or the shard of a required viewer or of similarity's to_id is missing.
          content: {application/json: {schema: {$ref: "#/components/schemas/ReadErrorResponse"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/collections/{name}/entities/{id}:
    get:
      operationId: getEntity
      summary: Read one entity, with its sets as sorted arrays
      parameters:
        - $ref: "#/components/parameters/Collection"
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
        - {name: deadline_ms, in: query, schema: {$ref: "#/components/schemas/Deadline"}}
        - {name: fields, in: query, allowEmptyValue: true, description: The comma-separated fields to return. The default is all., schema: {type: string}}
        - {name: include_deleted, in: query, schema: {$ref: "#/components/schemas/IncludeDeleted"}}
      responses:
        "200":
          description: The entity.
          content: {application/json: {schema: {$ref: "#/components/schemas/EntityResponse"}}}
        "404":
          description: The collection does not exist, or the shard answered and the entity is not visible.
          content: {application/json: {schema: {$ref: "#/components/schemas/ReadErrorResponse"}}}
        "503":
          description: The router is not ready, or the shard did not answer.
          content: {application/json: {schema: {$ref: "#/components/schemas/ReadErrorResponse"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/collections/{name}/export:
    get:
      operationId: exportCollection
      summary: Stream the visible entities, with their sets, as JSON Lines
      description: >-
        Each entity that exists throughout appears once. After a failure in the middle, the last line has
        only the key "@error", and the connection closes without the final chunk.
      parameters:
        - $ref: "#/components/parameters/Collection"
        - name: stale
          in: query
          description: With exclude, a shard that has only stale replicas is an error.
          schema: {type: string, enum: [include, exclude], default: exclude}
        - name: cursor
          in: query
          allowEmptyValue: true
          description: Asks for one page. It is empty for the first, and then the previous page's Feeddb-Next-Cursor.
          schema: {type: string}
      responses:
        "200":
          description: One object for each entity, with its id and fields. A page may be empty, or end within a line.
          headers:
            Feeddb-Next-Cursor: {description: 'Only on a page. It is "end" on the last.', schema: {type: string}}
            Feeddb-Stale-Shard: {description: Only on a page whose shard was stale., schema: {type: integer}}
          content: {application/x-ndjson: {}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/increments:
    post:
      operationId: getIncrements
      summary: Split counters into their initial values and their increments
      description: Needs the write token.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/IncrementsRequest"}}}
      responses:
        "200":
          description: The counters whose increments do not sum to 0, by id and field.
          content: {application/json: {schema: {$ref: "#/components/schemas/IncrementsResponse"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/shards:
    get:
      operationId: listShards
      summary: List the replicas of every shard
      parameters:
        - name: digest
          in: query
          description: Adds a hash of each full replica's merged state.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The shard map.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShardList"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Describe the cluster as this router observes it
      responses:
        "200":
          description: The status, also of a cluster that is not healthy.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the members and the progress of changes to them
      responses:
        "200":
          description: The members.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/nodes/{id}/safe-to-stop:
    get:
      operationId: checkStop
      summary: Check whether a node can stop without degrading the cluster
      parameters: [{$ref: "#/components/parameters/Node"}]
      responses:
        "200":
          description: The result of the check.
          content: {application/json: {schema: {$ref: "#/components/schemas/StopCheck"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/nodes/{id}/add:
    post:
      operationId: addNode
      summary: Make a running node a member
      parameters: [{$ref: "#/components/parameters/Node"}, {$ref: "#/components/parameters/ChangeID"}]
      responses:
        "200": {$ref: "#/components/responses/MembershipChange"}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/nodes/{id}/drain:
    post:
      operationId: drainNode
      summary: Move a node's replicas elsewhere, then remove it
      parameters: [{$ref: "#/components/parameters/Node"}, {$ref: "#/components/parameters/ChangeID"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/DrainRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/MembershipChange"}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/nodes/{id}/trust-disk:
    post:
      operationId: trustDisk
      summary: Declare that a fenced voter's disk is not rolled back
      parameters: [{$ref: "#/components/parameters/Node"}, {$ref: "#/components/parameters/ChangeID"}]
      responses:
        "200": {$ref: "#/components/responses/MembershipChange"}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/backup/download:
    post:
      operationId: downloadShard
      summary: Read the next chunk of a shard's snapshot from a storage node
      requestBody: {$ref: "#/components/requestBodies/Backup"}
      responses:
        "200":
          description: A chunk of up to 2 MiB.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupChunk"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/backup/upload:
    post:
      operationId: uploadShard
      summary: Send the next chunk of a snapshot to a storage node whose shard is empty
      requestBody: {$ref: "#/components/requestBodies/Backup"}
      responses:
        "200":
          description: The chunk is accepted. After the last one, the snapshot is installed.
          content: {application/json: {schema: {type: object, additionalProperties: false}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/backup/digest:
    post:
      operationId: getShardDigest
      summary: Read the digest of a storage node's replica of a shard
      requestBody: {$ref: "#/components/requestBodies/Backup"}
      responses:
        "200":
          description: The digest.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupDigest"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /v1/backup/state:
    post:
      operationId: getShardState
      summary: Read what a restore checks before it changes anything
      requestBody: {$ref: "#/components/requestBodies/Backup"}
      responses:
        "200":
          description: The state of the node's replica of the shard.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupState"}}}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}

  /healthz:
    get:
      operationId: getHealth
      summary: Check that the process runs
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}

  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the node has caught up
      description: 'While this fails on a router, each of its responses has the header "Feeddb-Ready: false". A router also sends Feeddb-Cluster and Feeddb-Change-Id here.'
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Read the node's metrics
      responses:
        "200":
          description: The Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        4XX: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer, description: "A metrics, read, write or admin token."}

  parameters:
    Collection: {name: name, in: path, required: true, schema: {type: string}}
    Node: {name: id, in: path, required: true, schema: {type: string}}
    ChangeID:
      name: Feeddb-Change-Id
      in: header
      description: Copied from a response to /readyz of the last minute. Requests with one id take effect at most once, and never after a later change of their collection or node.
      schema: {type: string}

  requestBodies:
    Backup:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/BackupRequest"}}}

  responses:
    Error:
      description: An error.
      headers:
        Retry-After: {description: Seconds to wait before a retry., schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}
    Schema:
      description: The schema with its version.
      content:
        application/json:
          schema: {allOf: [{$ref: "#/components/schemas/Schema"}, {required: [version]}]}
    MembershipChange:
      description: The change is committed. Replicas move afterwards.
      content: {application/json: {schema: {$ref: "#/components/schemas/MembershipChange"}}}
    Health:
      description: The check passed.
      content:
        application/json:
          schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}

  schemas:
    ID: {type: string, minLength: 1, maxLength: 256, description: At most 256 bytes of UTF-8.}
    Deadline: {type: integer, minimum: 1, maximum: 60000, default: 50}
    IncludeDeleted: {type: boolean, default: false, description: Also returns deleted entities. Needs the write token.}
    Deleted: {type: boolean, description: "True for a deleted entity, and otherwise absent."}
    Strings: {type: array, items: {type: string}}
    Shards: {type: array, uniqueItems: true, items: {type: integer, minimum: 0}, description: In ascending order.}
    Operand:
      description: A value of the field's type. A timestamp is an RFC 3339 string.
      oneOf: [{type: string}, {type: number}, {type: boolean}]
    Operands: {type: array, items: {$ref: "#/components/schemas/Operand"}}
    Fields: {type: object, additionalProperties: true, description: Values by field name. A counter has 64 bits.}
    Reasons:
      type: array
      items:
        type: string
        enum: [timeout, node_unreachable, region_unreachable, catching_up, overloaded, replication_lag,
               schema_not_ready, node_error]
    Code:
      type: string
      enum: [invalid_json, invalid_request, missing_key, invalid_value, limit_exceeded, unknown_collection,
             unknown_field, unknown_rank_profile, invalid_schema, invalid_token, op_id_required, op_id_invalid,
             op_id_expired, op_id_in_future, unauthorized, forbidden, not_found, collection_not_found,
             entity_not_found, method_not_allowed, schema_conflict, version_mismatch, membership_conflict,
             request_timeout, unsupported_encoding,
             body_too_large, overloaded, internal, not_ready, index_not_ready, shard_missing, schema_leader_unreachable,
             replicas_unavailable, memory_full, disk_full, resend_required, op_id_early, outcome_unknown, timeout]

    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: {$ref: "#/components/schemas/Code"}
        message: {type: string, description: Names the parameter and its value.}
    ErrorResponse:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}

    Schema:
      type: object
      additionalProperties: false
      required: [fields]
      properties:
        version: {type: integer, format: int64, description: A request with a version below the collection's cannot change the schema. 0 is the same as none.}
        fields: {type: object, minProperties: 1, additionalProperties: {$ref: "#/components/schemas/Field"}}
        rank_profiles:
          description: Required if the collection has some. An empty object removes them all.
          type: object
          additionalProperties: {$ref: "#/components/schemas/RankProfile"}
        default_rank_profile:
          description: The profile of queries that name none. If it is absent, the previous default or only profile stays the default.
          type: string
        retention: {$ref: "#/components/schemas/Retention"}
    Retention:
      description: Hides, and later frees, the entities whose field is absent or older than max_age. Required if the collection has one. The cutoff never moves back.
      type: object
      additionalProperties: false
      required: [field, max_age]
      properties:
        field: {type: string, description: A timestamp field. It cannot be changed later.}
        max_age: {type: string, example: 720h}
        min_cutoff: {type: string, format: date-time, writeOnly: true, description: Raises the cutoff to a time in the past.}
    Field:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {type: string, enum: [counter, set, weights, keyword, keywords, text, number, boolean, timestamp, json, vector]}
        dimensions: {type: integer, minimum: 1, maximum: 1024, description: A vector field requires it. It cannot change.}
        fuzzy: {type: boolean, default: false, description: Lets the prefixes and typos of text_match match a text field. It can change at any time.}
        ttl: {type: string, example: 168h, description: The lifetime of a set's elements. It cannot change.}
        half_life: {type: string, example: 1h, description: Makes a counter decay. A weights field requires it. It cannot change.}
    RankProfile:
      description: >-
        The base score log2(1 + max(0, sum of weight * value)) + unix_ms(time_field) / half_life_ms.
        A profile that weights decayed counters weights only those, with one half-life, and has no time_field.
        Its base score is log2(sum of weight * value at T) + unix_ms(T) / half_life_ms for any T, or 0 if the sum is not positive.
      type: object
      additionalProperties: false
      properties:
        weights: {type: object, additionalProperties: {type: number, format: double}}
        time_field: {type: string}
        half_life: {type: string, example: 24h}
        divide_by:
          description: Subtracts log2(prior + max(0, sum of weight * value)) from the base score. Its weights name no decayed counter.
          type: object
          additionalProperties: false
          required: [weights, prior]
          properties:
            weights: {type: object, minProperties: 1, additionalProperties: {type: number, format: double}}
            prior: {type: number, format: double, minimum: 0, exclusiveMinimum: true}
    DecayedValue:
      description: The value of a decayed counter at a time, which defaults to that of the write.
      type: object
      additionalProperties: false
      required: [value]
      properties:
        value: {type: number, format: double}
        at: {type: string, format: date-time}
    WeightMap:
      description: A number for each key of at most 1,024 bytes.
      type: object
      maxProperties: 100000
      additionalProperties: {type: number, format: double}
    Weights:
      description: The map of a weights field at a time, which defaults to that of the write.
      type: object
      additionalProperties: false
      required: [value]
      properties:
        value: {$ref: "#/components/schemas/WeightMap"}
        at: {type: string, format: date-time}

    WriteRequest:
      type: object
      additionalProperties: false
      required: [ops]
      properties:
        after: {type: string, description: The token of a write that this batch is ordered after.}
        visibility:
          type: string
          enum: [immediate, eventual]
          description: >-
            With immediate, the default, the region's next query sees the acknowledged ops. With eventual, the router may hold
            the batch for up to 100 ms, and queries normally see it within 1 s. Both are acknowledged once they are in two logs.
        ops: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Op"}}
    Op:
      description: Any of set, initial, increment, increment_weights, add and remove, or one of delete, restore and purge.
      type: object
      additionalProperties: false
      required: [collection, id]
      properties:
        collection: {type: string}
        id: {$ref: "#/components/schemas/ID"}
        op_id: {type: string, format: uuid, description: A UUIDv7 under which the op takes effect once and keeps its order. Required with increment and increment_weights.}
        set: {type: object, additionalProperties: true, description: "Assigns registers, the totals of counters, a Vector to a vector field, and a WeightMap or Weights to a weights field. null clears one."}
        initial: {type: object, additionalProperties: true, description: "A 64-bit integer for each counter, or a number or DecayedValue for a decayed one, or a WeightMap or Weights. null is 0."}
        initial_decayed: {type: object, additionalProperties: {$ref: "#/components/schemas/DecayedValue"}, description: A typed form of initial for decayed counters.}
        increment:
          type: object
          description: A 64-bit integer for each counter, or a DecayedValue with a past time for a decayed one.
          additionalProperties: {oneOf: [{type: integer, format: int64}, {$ref: "#/components/schemas/DecayedValue"}]}
        increment_decayed: {type: object, additionalProperties: {$ref: "#/components/schemas/DecayedValue"}, description: A typed form of increment for decayed counters.}
        increment_weights: {type: object, additionalProperties: {$ref: "#/components/schemas/WeightMap"}, description: Adds to keys of weights fields.}
        initial_weights: {type: object, additionalProperties: {$ref: "#/components/schemas/Weights"}, description: A typed form of initial for weights fields.}
        add: {type: object, additionalProperties: {$ref: "#/components/schemas/Strings"}}
        remove: {type: object, additionalProperties: {$ref: "#/components/schemas/Strings"}}
        delete: {type: boolean, description: Hides the entity until a restore.}
        restore: {type: boolean}
        purge: {type: boolean, description: Erases the entity permanently.}
    WriteResponse:
      type: object
      additionalProperties: false
      required: [acknowledged, token, ignored]
      properties:
        acknowledged: {type: integer}
        token: {type: string, description: "Of two tokens, the greater by bytes is the later."}
        ignored: {type: integer, description: The number of acknowledged ops that have no effect because their entity is purged.}
        hidden: {type: array, items: {$ref: "#/components/schemas/HiddenOp"}}
    IncrementsRequest:
      type: object
      additionalProperties: false
      required: [collection, ids]
      properties:
        collection: {type: string}
        ids: {type: array, maxItems: 2000, items: {$ref: "#/components/schemas/ID"}}
    IncrementsResponse:
      type: object
      additionalProperties: false
      required: [counters]
      properties:
        retention_cutoff: {type: string, format: date-time}
        max_lag_ms: {type: integer, format: int64}
        stale: {type: boolean}
        unincremented_counters: {$ref: "#/components/schemas/IncrementsResponse/properties/counters"}
        counters:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, field, initial, increments]
            properties:
              id: {type: string}
              field: {type: string}
              initial: {type: integer, format: int64}
              increments: {type: integer, format: int64, description: Their sum.}
              decayed:
                description: The two parts of a decayed counter at one time. Its integer parts are 0.
                type: object
                additionalProperties: false
                required: [initial, increments, at]
                properties:
                  initial: {type: number, format: double}
                  increments: {type: number, format: double}
                  at: {type: string, format: date-time}
    HiddenOp:
      type: object
      description: An acknowledged op on a purged entity, or an acknowledged field change of a deleted one.
      additionalProperties: false
      required: [index, entity]
      properties:
        index: {type: integer}
        entity: {type: string, enum: [purged, deleted]}
    WriteErrorResponse:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
        acknowledged: {type: integer}
        token: {type: string}
        ignored: {type: integer}
        hidden: {type: array, items: {$ref: "#/components/schemas/HiddenOp"}}
        failures: {type: array, items: {$ref: "#/components/schemas/WriteFailure"}}
    WriteFailure:
      type: object
      additionalProperties: false
      required: [index, outcome, code, retryable]
      properties:
        index: {type: integer}
        outcome:
          type: string
          enum: [refused, unknown]
          description: A refused attempt never takes effect. An unknown one may, so send the op again.
        code: {$ref: "#/components/schemas/Code"}
        message: {type: string}
        retryable: {type: boolean}

    QueryRequest:
      type: object
      additionalProperties: false
      required: [collection]
      properties:
        collection: {type: string}
        rank_profile: {type: string, description: Required if the collection has several and no default.}
        limit: {type: integer, minimum: 1, maximum: 1000, description: "The default is 20, or the number of ids if that is more. Over 1,000 ids need a limit."}
        deadline_ms: {$ref: "#/components/schemas/Deadline"}
        viewer: {$ref: "#/components/schemas/Viewer"}
        sources: {type: array, items: {$ref: "#/components/schemas/Source"}, description: A hit matches at least one. An empty list matches nothing.}
        filters: {type: array, items: {$ref: "#/components/schemas/Filter"}, description: A hit passes all.}
        text: {type: string, description: Every word occurs in a hit's text fields.}
        text_match: {$ref: "#/components/schemas/TextMatch"}
        ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
        exclude: {$ref: "#/components/schemas/Exclude"}
        cursor: {type: string, description: "Empty for the first page of a scroll, then the next_cursor of the previous page."}
        boost_mode: {type: string, enum: [max, sum], default: max, description: "Whether a score has the highest boost of the matching sources, or their sum."}
        diversity:
          description: A rule, or with rerank also a list of rules.
          oneOf:
            - {$ref: "#/components/schemas/Diversity"}
            - {type: array, maxItems: 8, items: {$ref: "#/components/schemas/Diversity"}}
        rerank: {$ref: "#/components/schemas/Rerank"}
        explore: {$ref: "#/components/schemas/Explore"}
        similarity: {$ref: "#/components/schemas/Similarity"}
        page_after: {$ref: "#/components/schemas/PageAfter"}
        stale: {type: string, enum: [include, exclude], default: include}
        fields: {$ref: "#/components/schemas/Strings"}
        include_deleted: {$ref: "#/components/schemas/IncludeDeleted"}
        count: {type: boolean, default: false, description: Adds the number of matches.}
        explain: {type: boolean, default: false, description: "Adds the calls and, with ids, the reasons of those that are no hits."}
    Viewer:
      type: object
      additionalProperties: false
      required: [collection, id]
      properties:
        collection: {type: string}
        id: {$ref: "#/components/schemas/ID"}
        required: {type: boolean, description: Gives 503 if the viewer's shard is missing. The default with not_in_viewer.}
    Source:
      description: A field with in, in_viewer, text, weighted_by or weighted_by_viewer. Without a field it matches everything.
      type: object
      additionalProperties: false
      properties:
        field: {type: string}
        in: {$ref: "#/components/schemas/Operands"}
        in_viewer: {type: string, description: A set field of the viewer.}
        text: {type: string, description: Every word occurs in the text field.}
        weighted_by_viewer:
          type: string
          description: >-
            A weights field of the viewer, whose 100 nonzero weights of largest magnitude are used. An item with one of those keys
            gains boost * clamp(sum of its distinct keys' weights / largest magnitude, -1, 1). boost is at least 0.
        weighted_by: {$ref: "#/components/schemas/WeightMap"}
        boost: {type: number, format: double, default: 0}
        name: {type: string, description: "The source of each hit whose matching source with the highest boost, or first of equals, is this one."}
        max_hits: {type: integer, minimum: 0, description: At most this many hits of a page belong to the source.}
    Diversity:
      description: At most max_hits hits of a page share a value of the keyword field. An absent value is not limited.
      type: object
      additionalProperties: false
      required: [field]
      properties:
        field: {type: string}
        max_hits: {type: integer, minimum: 1, description: Required without min_gap.}
        min_gap: {type: integer, minimum: 0, maximum: 1000, description: The least number of hits between two with one value. Requires rerank.}
    Rerank:
      description: Orders the best candidates by an expression, whose value becomes the score. Caps and the limit then apply.
      type: object
      additionalProperties: false
      required: [candidates, expression]
      properties:
        candidates: {type: integer, minimum: 1, maximum: 2000, description: At least the limit.}
        expression: {type: string, maxLength: 4096, example: "score + w * log2(1 + likes / (views + 100))"}
        parameters: {type: object, maxProperties: 100, additionalProperties: {type: number, format: double}}
    Vector:
      description: One number for each dimension, or the base64 of those as little-endian float32. It is stored with length 1 and 8 bits a number.
      oneOf:
        - {type: array, minItems: 1, maxItems: 1024, items: {type: number, format: float}}
        - {type: string, format: byte}
    TextMatch:
      description: Changes how text matches, and can rank by how well it does. It has no effect while text is absent or blank.
      type: object
      additionalProperties: false
      properties:
        prefix: {type: boolean, default: false, description: "The last word, from 2 letters, also matches the words of fuzzy fields that start with it."}
        typos: {type: boolean, default: false, description: "A word of 4 or more letters also matches those of fuzzy fields at one edit, and of 8 or more at two."}
        min_words: {type: integer, minimum: 1, maximum: 4096, description: "The number of distinct words that must match, or all if there are fewer. The default is all."}
        weight: {type: number, format: double, minimum: 0, maximum: 1.0e+15, default: 0, description: "Adds weight * quality to the score. The quality of a match is between 0 and 1."}
    Similarity:
      description: Adds weight * cosine to each score. Items without a vector in field never match. It has exactly one of to, to_viewer and to_id.
      type: object
      additionalProperties: false
      required: [field, weight]
      properties:
        field: {type: string}
        weight: {type: number, format: double, description: Positive.}
        to: {$ref: "#/components/schemas/Vector"}
        to_viewer: {type: string, description: "A vector field of the viewer. If the viewer has none, every cosine is 0."}
        to_id: {$ref: "#/components/schemas/ID"}
        exact: {type: boolean, default: false, description: Searches until the page is proven. The shards that the deadline cuts off are missing.}
    Explore:
      description: Fills positions with random entities that pass filters and the query's filters, text and exclusions.
      type: object
      additionalProperties: false
      required: [positions]
      properties:
        filters: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        positions: {type: array, maxItems: 100, uniqueItems: true, items: {type: integer, minimum: 0}, description: "Counted from 0, and below the limit."}
    Filter:
      description: A field with at least one operator, or only any. An absent value passes only not_in, not_in_viewer and an exists of false.
      type: object
      additionalProperties: false
      properties:
        field: {type: string}
        in: {$ref: "#/components/schemas/Operands"}
        not_in: {$ref: "#/components/schemas/Operands"}
        in_viewer: {type: string}
        not_in_viewer: {type: string}
        gt: {$ref: "#/components/schemas/Operand"}
        gte: {$ref: "#/components/schemas/Operand"}
        lt: {$ref: "#/components/schemas/Operand"}
        lte: {$ref: "#/components/schemas/Operand"}
        exists: {type: boolean, description: Whether a register has a value that is not an empty list.}
        any: {type: array, items: {$ref: "#/components/schemas/Filter"}, description: Passes if one of them does.}
    Exclude:
      type: object
      additionalProperties: false
      properties:
        ids: {$ref: "#/components/schemas/Strings"}
        viewer_fields: {$ref: "#/components/schemas/Strings"}
    PageAfter:
      description: The last hit of the previous page. Only its score and id are used.
      type: object
      additionalProperties: false
      required: [score, id]
      properties:
        score: {type: number, format: double}
        id: {$ref: "#/components/schemas/ID"}
        shard: {type: integer}
        fields: {$ref: "#/components/schemas/Fields"}
        source: {type: string}

    QueryResponse:
      description: Missing shards contributed nothing. Stale shards contributed, but may be over 5 s behind. Remote shards were read from another region, and may lack this region's latest immediate writes.
      type: object
      additionalProperties: false
      required: [hits, degraded, missing_shards, stale_shards, max_lag_ms, reasons, viewer_missing, took_ms]
      properties:
        hits: {type: array, items: {$ref: "#/components/schemas/Hit"}, description: "By descending score, then by id."}
        degraded: {type: boolean}
        missing_shards: {$ref: "#/components/schemas/Shards"}
        stale_shards: {$ref: "#/components/schemas/Shards"}
        remote_shards: {$ref: "#/components/schemas/Shards"}
        max_lag_ms: {type: integer, format: int64}
        reasons: {$ref: "#/components/schemas/Reasons"}
        took_ms: {type: number}
        viewer_missing: {type: boolean, description: The query ran with empty lists.}
        viewer_found: {type: boolean, description: "Present if the query has a viewer. False if that is unknown or purged, or its shard is missing."}
        approximate: {type: boolean, description: Present if the query has a similarity. False only if no better hit exists.}
        similarity_used: {type: boolean, description: Present if the query has a similarity. False if the viewer has no vector or is missing.}
        next_cursor: {type: string, description: Present if the query has a cursor.}
        count: {$ref: "#/components/schemas/Count"}
        omitted: {type: array, items: {$ref: "#/components/schemas/Omission"}, description: "Present if the query has explain and ids. Each id that is no hit, in their order."}
        explain: {type: array, items: {$ref: "#/components/schemas/CallTrace"}}
    Hit:
      type: object
      additionalProperties: false
      required: [id, shard, score, fields]
      properties:
        deleted: {$ref: "#/components/schemas/Deleted"}
        id: {$ref: "#/components/schemas/ID"}
        shard: {type: integer}
        score: {type: number, format: double, description: "The base score plus the boost that boost_mode selects, the weighted cosine of similarity and the weighted quality of text_match, or the value of rerank's expression."}
        explored: {type: boolean, description: Present and true for a random hit at one of the positions of explore.}
        source: {type: string, description: "The name of the source that the hit belongs to, if that has one."}
        fields: {$ref: "#/components/schemas/Fields"}
    Count:
      type: object
      description: The matches on the shards that are not missing, whatever the caps, the limit and the cursor.
      additionalProperties: false
      required: [value, exact]
      properties:
        value: {type: integer, format: int64}
        exact: {type: boolean, description: "True up to 10,000, if time allows. An estimate is typically within 3%."}
        at_least: {type: boolean, description: "Present and true if the count did not finish, so that value is a lower bound."}
    Omission:
      type: object
      additionalProperties: false
      required: [id, reason]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        reason:
          type: string
          description: The first that applies, in this order. N is the index of a filter.
          pattern: '^(shard_missing|not_found|deleted|excluded|filters\[[0-9]+\]|text|sources|similarity|rerank|cap|limit)$'
    CallTrace:
      type: object
      additionalProperties: false
      required: [node, purpose, outcome]
      properties:
        node: {type: string}
        purpose: {type: string, example: primary}
        outcome: {type: string, description: "ok, unanswered, or one of the reasons."}
        viewer_lookup: {type: boolean}
        shards: {type: integer}
        merged_shards: {type: integer}
        hits: {type: integer}
        candidates: {type: integer, description: The entities that the node examined.}
        sent_ms: {type: number}
        took_ms: {type: number}
        node_ms: {type: number}
    EntityResponse:
      type: object
      additionalProperties: false
      required: [id, shard, fields, degraded, missing_shards, stale_shards, max_lag_ms, reasons, took_ms]
      properties:
        deleted: {$ref: "#/components/schemas/Deleted"}
        id: {$ref: "#/components/schemas/ID"}
        shard: {type: integer}
        fields: {$ref: "#/components/schemas/Fields"}
        degraded: {type: boolean}
        missing_shards: {$ref: "#/components/schemas/Shards"}
        stale_shards: {$ref: "#/components/schemas/Shards"}
        remote_shards: {$ref: "#/components/schemas/Shards"}
        max_lag_ms: {type: integer, format: int64}
        reasons: {$ref: "#/components/schemas/Reasons"}
        took_ms: {type: number}
    ReadErrorResponse:
      description: The codes entity_not_found and shard_missing come with the coverage keys.
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
        id: {$ref: "#/components/schemas/ID"}
        shard: {type: integer}
        degraded: {type: boolean}
        missing_shards: {$ref: "#/components/schemas/Shards"}
        stale_shards: {$ref: "#/components/schemas/Shards"}
        remote_shards: {$ref: "#/components/schemas/Shards"}
        max_lag_ms: {type: integer, format: int64}
        reasons: {$ref: "#/components/schemas/Reasons"}
        took_ms: {type: number}
        viewer_missing: {type: boolean}
        explain: {type: array, items: {$ref: "#/components/schemas/CallTrace"}}

    ShardList:
      type: object
      additionalProperties: false
      required: [shards]
      properties:
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
    Shard:
      type: object
      additionalProperties: false
      required: [shard, replicas]
      properties:
        shard: {type: integer}
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
    Replica:
      type: object
      additionalProperties: false
      required: [node, region, kind]
      properties:
        node: {type: string}
        region: {type: string}
        kind: {type: string, enum: [full, log]}
        digest: {type: string}
        error: {type: string, description: Why the digest is unavailable.}

    Status:
      type: object
      additionalProperties: false
      required: [router, region, healthy, shard_count, map_epoch, collections, regions, nodes]
      properties:
        router: {type: string}
        region: {type: string}
        healthy: {type: boolean, description: Every node is reachable and every full replica is current.}
        shard_count: {type: integer}
        map_epoch: {type: integer, format: int64}
        collections: {$ref: "#/components/schemas/Strings"}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionStatus"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
    RegionStatus:
      type: object
      additionalProperties: false
      required: [region, missing_shards, stale_shards]
      properties:
        region: {type: string}
        missing_shards: {$ref: "#/components/schemas/Shards"}
        stale_shards: {$ref: "#/components/schemas/Shards"}
    NodeStatus:
      type: object
      additionalProperties: false
      required: [id, region, machine, roles, url, reachable]
      properties:
        id: {type: string}
        region: {type: string}
        machine: {type: string}
        roles: {$ref: "#/components/schemas/Strings"}
        url: {type: string}
        reachable: {type: boolean}
        error: {type: string}
        round_trip_ms: {type: number}
        slow: {type: boolean, description: The node answers much more slowly than the others of its region.}
        breaker: {type: string, enum: [closed, open, recovering]}
        storage: {$ref: "#/components/schemas/StorageStatus"}
        traffic: {$ref: "#/components/schemas/Traffic"}
    StorageStatus:
      type: object
      additionalProperties: false
      properties:
        assigned_shards: {type: integer}
        serving_shards: {type: integer}
        stale_shards: {type: integer}
        max_lag_ms: {type: integer, format: int64}
        backlog_entries: {type: integer, format: int64}
        applied_entries: {type: integer, format: int64}
        log_bytes: {type: integer, format: int64}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
    Link:
      type: object
      additionalProperties: false
      properties:
        node: {type: string}
        reachable: {type: boolean}
        round_trip_ms: {type: number}
    Traffic:
      description: A router's counters since it started.
      type: object
      additionalProperties: false
      properties:
        queries: {type: integer, format: int64}
        degraded_queries: {type: integer, format: int64}
        refused_requests: {type: integer, format: int64}
        acknowledged_ops: {type: integer, format: int64}
        failed_ops: {type: integer, format: int64}
        calls: {type: integer, format: int64}
        hedges: {type: integer, format: int64}
        query_latency: {type: array, items: {$ref: "#/components/schemas/LatencyBucket"}, description: Cumulative.}
    LatencyBucket:
      type: object
      additionalProperties: false
      properties:
        upper_bound_ms: {type: number}
        count: {type: integer, format: int64}

    NodeList:
      type: object
      additionalProperties: false
      required: [map_epoch, leader, moving_shards, settled, nodes]
      properties:
        map_epoch: {type: integer, format: int64}
        leader: {type: string, description: The schema leader; empty if none is reachable.}
        moving_shards: {type: integer}
        settled: {type: boolean, description: No change of replicas or voters is in progress or due.}
        nodes: {type: array, items: {$ref: "#/components/schemas/Member"}}
    Member:
      type: object
      additionalProperties: false
      required: [id, region, machine, roles, address, state, reachable]
      properties:
        id: {type: string}
        region: {type: string}
        machine: {type: string}
        roles: {$ref: "#/components/schemas/Strings"}
        address: {type: string}
        state: {type: string, enum: [active, draining, dead, unlisted]}
        reachable: {type: boolean}
        full_shards: {type: integer}
        log_shards: {type: integer}
        joining_shards: {type: integer}
        awaited_voters: {$ref: "#/components/schemas/Strings"}
        blocked_by: {$ref: "#/components/schemas/Strings"}
        full_targets: {$ref: "#/components/schemas/Strings"}
    DrainRequest:
      type: object
      additionalProperties: false
      properties:
        successor: {type: string, description: An unlisted node that joins and takes over the replicas.}
        force: {type: boolean, description: Accepts the loss of log replicas or of writes that only unreachable nodes hold.}
    MembershipChange:
      type: object
      additionalProperties: false
      required: [map_epoch]
      properties:
        map_epoch: {type: integer, format: int64}
    StopCheck:
      type: object
      additionalProperties: false
      required: [safe, reasons]
      properties:
        safe: {type: boolean}
        reasons: {$ref: "#/components/schemas/Strings"}
    BackupRequest:
      type: object
      additionalProperties: false
      required: [shard]
      properties:
        shard: {type: integer, minimum: 0}
        transfer_id: {type: string, description: Chosen by the caller. A transfer expires after a minute without a call.}
        offset: {type: integer, format: int64, minimum: 0, description: The bytes transferred so far. 0 starts a transfer.}
        allow_stale: {type: boolean, description: Lets a download read a stale replica.}
        chunk: {$ref: "#/components/schemas/BackupChunk"}
        as_of: {type: string, format: date-time, description: The time at which a digest evaluates the expiry of set elements.}
        with_catalog: {type: boolean, description: Adds the catalog to a state.}
        restore_stage: {type: integer, minimum: 1, maximum: 2, description: "Makes an upload send no chunk, and record that the cluster's restore has started (1) or finished (2)."}
    BackupState:
      type: object
      additionalProperties: false
      required: [applied, time]
      properties:
        applied: {type: string, format: byte, description: The replica's version vector.}
        time: {type: string, format: date-time}
        catalog: {type: object, description: As in the header of a snapshot.}
    BackupChunk:
      type: object
      additionalProperties: false
      properties:
        data: {type: string, format: byte}
        is_last: {type: boolean}
    BackupDigest:
      type: object
      additionalProperties: false
      required: [digest]
      properties:
        digest: {type: string, pattern: "^[0-9a-f]{32}$"}
