openapi: 3.1.0
info:
  title: Trackmesh client API
  version: "1"
  description: Every node serves this API. api.md explains the guarantees and the binary format.
servers:
  - url: http://127.0.0.1:7480
security: [{}, { token: [] }]

paths:
  /v1/picture:
    get:
      operationId: getPicture
      summary: The newest picture
      description: >-
        With `cursor` or `after`, waits up to 30 s for a newer picture. Otherwise a global answer is never
        older than one that any client already had.
      parameters:
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/after_scope"
        - $ref: "#/components/parameters/bbox"
        - $ref: "#/components/parameters/scope"
        - $ref: "#/components/parameters/format"
      responses:
        "200": { $ref: "#/components/responses/Picture" }
        default: { $ref: "#/components/responses/Error" }
  /v1/stream:
    get:
      operationId: streamPictures
      summary: Every picture as it comes. A slow client skips cycles
      parameters:
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/after_scope"
        - $ref: "#/components/parameters/bbox"
        - $ref: "#/components/parameters/scope"
        - name: format
          in: query
          schema: { type: string, enum: [binary, json, geojson], default: binary }
        - name: base
          in: query
          description: Equals `after`, or the cycle of `cursor`. The client holds that global picture, so a delta may follow.
          schema: { $ref: "#/components/schemas/Cycle" }
        - $ref: "#/components/parameters/base_checksum"
      responses:
        "200":
          description: Binary frames, or one picture on each line with blank lines as heartbeats
          content: { application/octet-stream: {}, application/x-ndjson: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/heartbeats:
    get:
      operationId: streamHeartbeats
      summary: A binary heartbeat frame for each new picture, and at least every 600 ms
      responses:
        "200": { description: Binary frames, content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Error" }
  /v1/pictures:
    get:
      operationId: getSavedRange
      summary: The oldest and the newest saved cycle. Roots only
      parameters:
        - $ref: "#/components/parameters/epoch"
      responses:
        "200":
          description: Both are null before the first cycle is saved
          content:
            application/json:
              schema:
                type: object
                required: [first, last]
                properties:
                  first: { type: [integer, "null"] }
                  last: { type: [integer, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/timeline:
    get:
      operationId: getTimeline
      summary: The saved times, their gaps and their cycles. Roots only
      parameters:
        - $ref: "#/components/parameters/epoch"
        - name: local
          in: query
          description: Lists this replica's cycles without asking the majority for newer ones.
          schema: { type: boolean, default: false }
        - name: approximate
          in: query
          description: Answers during the check of the archive after a start. A span can then include a gap of up to a minute.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: Times are Unix seconds. `first` and `last` are null before the first saved cycle
          content:
            application/json:
              schema:
                type: object
                required: [first, last, gaps, spans]
                properties:
                  first: { type: [integer, "null"] }
                  last: { type: [integer, "null"] }
                  gaps:
                    type: array
                    items:
                      type: object
                      required: [first, last]
                      properties:
                        first: { $ref: "#/components/schemas/Time" }
                        last: { $ref: "#/components/schemas/Time" }
                  spans:
                    type: array
                    items:
                      type: object
                      required: [first_cycle, last_cycle, first_time]
                      properties:
                        first_cycle: { $ref: "#/components/schemas/Cycle" }
                        last_cycle: { $ref: "#/components/schemas/Cycle" }
                        first_time: { $ref: "#/components/schemas/Time" }
        default: { $ref: "#/components/responses/Error" }
  /v1/partitions:
    get:
      operationId: listPartitionSegments
      summary: The recorded pictures of partitions that this replica holds. Roots only
      parameters:
        - { name: from, in: query, description: A Unix second., schema: { type: integer, minimum: 0 } }
        - { name: to, in: query, schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: In order of time
          content:
            application/json:
              schema:
                type: object
                required: [segments, complete]
                properties:
                  complete: { type: boolean, description: Otherwise another root may have further segments. }
                  segments:
                    type: array
                    items: { type: object, required: [id, root, first, last, time_confirmed] }
        default: { $ref: "#/components/responses/Error" }
  /v1/partitions/{id}:
    get:
      operationId: getPartitionSegment
      summary: The partial pictures of one segment. Roots only
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/bbox"
        - $ref: "#/components/parameters/format"
      responses:
        "200": { description: "One picture a line, one feature collection, or keyframes of the stream" }
        default: { $ref: "#/components/responses/Error" }
  /v1/timeline/{time}:
    get:
      operationId: getTimeLookup
      summary: The cycle that shows a time. Roots only
      parameters:
        - $ref: "#/components/parameters/epoch"
        - { name: time, in: path, required: true, schema: { $ref: "#/components/schemas/Time" } }
      responses:
        "200":
          description: "`cycle` is null in a gap and outside the archive"
          content:
            application/json:
              schema:
                type: object
                required: [time, cycle, previous_time, next_time, confirmed]
                properties:
                  time: { $ref: "#/components/schemas/Time" }
                  cycle: { type: [integer, "null"] }
                  previous_time: { type: [integer, "null"] }
                  next_time: { type: [integer, "null"] }
                  confirmed:
                    type: boolean
                    description: If false, the majority may have saved a later cycle for this time.
        default: { $ref: "#/components/responses/Error" }
  /v1/pictures/{cycle}:
    get:
      operationId: getSavedPicture
      summary: One saved cycle. Roots only
      parameters:
        - $ref: "#/components/parameters/epoch"
        - name: unconfirmed
          in: query
          description: With an earlier `epoch`, also reads its last pictures, which may be unsaved.
          schema: { type: boolean, default: false }
        - { name: cycle, in: path, required: true, schema: { $ref: "#/components/schemas/Cycle" } }
        - $ref: "#/components/parameters/bbox"
        - $ref: "#/components/parameters/format"
        - name: base
          in: query
          description: A saved cycle that the client holds, so a binary answer may be a delta.
          schema: { $ref: "#/components/schemas/Cycle" }
        - $ref: "#/components/parameters/base_checksum"
      responses:
        "200": { $ref: "#/components/responses/Picture" }
        default: { $ref: "#/components/responses/Error" }
  /v1/tracks/{id}:
    get:
      operationId: getTrackHistory
      summary: The history of one track, followed through merges. Roots only
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/TrackId" } }
        - $ref: "#/components/parameters/epoch"
        - name: from
          in: query
          description: By default one hour before `to`. At most 86,400 saved cycles before it.
          schema: { $ref: "#/components/schemas/Cycle" }
        - name: to
          in: query
          description: By default the newest saved cycle.
          schema: { $ref: "#/components/schemas/Cycle" }
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: Empty if the track did not exist in the range
          content:
            application/json: { schema: { $ref: "#/components/schemas/TrackHistory" } }
            application/geo+json: {}
            application/octet-stream: {}
        default: { $ref: "#/components/responses/Error" }
  /v1/visits:
    get:
      operationId: getVisits
      summary: The tracks that were in a circle, or had an address. Needs circle, mmsi or icao. Roots only
      parameters:
        - $ref: "#/components/parameters/epoch"
        - { name: from, in: query, description: By default one hour before `to`., schema: { $ref: "#/components/schemas/Cycle" } }
        - { name: to, in: query, description: By default the newest saved cycle., schema: { $ref: "#/components/schemas/Cycle" } }
        - { name: circle, in: query, description: "Latitude, longitude and radius in metres", example: "63.71,4.25,2000", schema: { type: string } }
        - { name: mmsi, in: query, schema: { type: string, pattern: "^[0-9]{1,9}$" } }
        - { name: icao, in: query, schema: { type: string, pattern: "^[0-9A-Fa-f]{1,6}$" } }
        - { name: domain, in: query, description: A track of unknown domain always matches., schema: { enum: [surface, air, unknown] } }
      responses:
        "200":
          description: The searched cycles, and the tracks in the order of their first match
          content:
            application/json:
              schema:
                type: object
                required: [from, to, visits]
                properties:
                  from: { $ref: "#/components/schemas/Cycle" }
                  to: { $ref: "#/components/schemas/Cycle" }
                  visits:
                    type: array
                    items:
                      type: object
                      properties:
                        id: { $ref: "#/components/schemas/TrackId" }
                        domain: { enum: [surface, air, unknown] }
                        first_cycle: { $ref: "#/components/schemas/Cycle" }
                        last_cycle: { $ref: "#/components/schemas/Cycle" }
                        first_time: { type: integer }
                        last_time: { type: integer }
                        mmsi: { type: [string, "null"] }
                        icao: { type: [string, "null"] }
                        transponder: { type: array, items: { type: string } }
                        name: { type: string }
                        callsign: { type: string }
                        squawk: { type: [string, "null"] }
                        ship_type: { type: [integer, "null"] }
                        length_m: { type: [integer, "null"] }
                        points:
                          type: array
                          items:
                            type: object
                            properties:
                              cycle: { $ref: "#/components/schemas/Cycle" }
                              time: { type: integer }
                              lat: { type: number }
                              lon: { type: number }
        default: { $ref: "#/components/responses/Error" }
  /v1/annotations:
    get:
      operationId: getAnnotations
      summary: The marks, zones and alarms of a picture. marks.md explains them
      parameters:
        - name: cycle
          in: query
          description: A saved cycle. Roots only. By default the newest picture.
          schema: { $ref: "#/components/schemas/Cycle" }
      responses:
        "200":
          description: The annotations
          content: { application/json: { schema: { $ref: "#/components/schemas/Annotations" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/marks/{track}:
    parameters:
      - $ref: "#/components/parameters/change_id"
      - { name: track, in: path, required: true, schema: { $ref: "#/components/schemas/TrackId" } }
    patch:
      operationId: editMark
      summary: Sets the given fields of the mark of a track. A radar puts it into its outbox
      security: [{ writeToken: [] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf: [{ $ref: "#/components/schemas/MarkFields" }]
              properties:
                expected:
                  $ref: "#/components/schemas/MarkFields"
                  description: The answer is 409 if one of these has neither this value nor the new one.
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/ChangeError" }
    delete:
      operationId: deleteMark
      summary: Removes the mark of a track. A radar puts it into its outbox
      security: [{ writeToken: [] }]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                expected:
                  $ref: "#/components/schemas/MarkFields"
                  description: The answer is 409 if one of these has neither this value nor its default.
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/outbox:
    get:
      operationId: getOutbox
      summary: The changes of marks that this radar has taken, oldest first. Radars only
      responses:
        "200":
          description: The changes
          content:
            application/json:
              schema:
                type: object
                required: [changes]
                properties:
                  saved_revision_cycle:
                    description: In a partition, the cycle of the last saved change that the annotations hold. Otherwise null.
                  changes:
                    type: array
                    items:
                      type: object
                      required: [id, time, track, changes, state, cycle, error]
                      properties:
                        id: { type: integer }
                        time: { type: integer, description: The Unix second at which the radar took it. }
                        track: { $ref: "#/components/schemas/TrackId" }
                        changes:
                          type: [object, "null"]
                          description: The fields of a mark, null where unchanged. Null for a removal.
                        author: { type: string }
                        nonce: { type: [string, "null"], description: Of its Change-Id. }
                        state: { enum: [pending, saved, unmatched, refused] }
                        cycle: { type: [integer, "null"] }
                        error: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/outbox/{id}:
    delete:
      operationId: dismissChange
      summary: Removes a finished change from the outbox. A pending one gives 409
      security: [{ writeToken: [] }]
      parameters:
        - { name: id, in: path, required: true, schema: { type: integer } }
      responses:
        "200": { description: The outbox no longer lists it }
        default: { $ref: "#/components/responses/Error" }
  /v1/zones/{id}:
    parameters:
      - $ref: "#/components/parameters/change_id"
      - name: id
        in: path
        required: true
        schema: { type: integer, minimum: 0, maximum: 9007199254740991 }
      - name: revision
        in: query
        description: >-
          The answer is 409 if the zone has another revision, unless it already is as requested.
          The body can state it instead.
        schema: { type: integer }
    put:
      operationId: putZone
      summary: Creates or replaces a zone. Roots only
      security: [{ writeToken: [] }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Zone" } } }
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
    delete:
      operationId: deleteZone
      summary: Deletes a zone, and acknowledges its alarms. Roots only
      security: [{ writeToken: [] }]
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/corrections/{id}:
    parameters:
      - $ref: "#/components/parameters/change_id"
      - name: id
        in: path
        required: true
        schema: { type: integer, minimum: 0, maximum: 9007199254740991 }
    put:
      operationId: putCorrection
      summary: Corrects the association by hand. The next picture shows the effect. Roots only
      security: [{ writeToken: [] }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/CorrectionRequest" } } }
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
    delete:
      operationId: undoCorrection
      summary: Undoes a correction, if it is in force. Roots only
      security: [{ writeToken: [] }]
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/acknowledgements:
    parameters:
      - $ref: "#/components/parameters/change_id"
    post:
      operationId: acknowledgeAlarms
      summary: Acknowledges alarms. Roots only
      security: [{ writeToken: [] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [alarms]
              properties: { alarms: { type: array, items: { type: integer }, maxItems: 1000 } }
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/login:
    get:
      operationId: getLogin
      summary: Whether this node takes passwords
      security: []
      responses:
        "200":
          description: The answer
          content:
            application/json:
              schema:
                type: object
                required: [enabled]
                properties:
                  enabled: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: logIn
      summary: Opens a session, also without a majority. 429 after too many wrong passwords
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, password]
              properties:
                name: { type: string }
                password: { type: string }
      responses:
        "200":
          description: The session
          content:
            application/json:
              schema:
                type: object
                required: [token, name, role, expiry_cycle]
                properties:
                  token: { type: string }
                  name: { type: string }
                  role: { $ref: "#/components/schemas/Role" }
                  expiry_cycle: { $ref: "#/components/schemas/Cycle" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/logout:
    post:
      operationId: logOut
      summary: Ends the session of the request
      security: [{ token: [] }]
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/users:
    get:
      operationId: getUsers
      summary: The users. Administrators only
      security: [{ token: [] }]
      responses:
        "200":
          description: The users
          content:
            application/json:
              schema:
                type: object
                required: [users, cycle, confirmed]
                properties:
                  users: { type: array, items: { $ref: "#/components/schemas/User" } }
                  cycle: { $ref: "#/components/schemas/Cycle" }
                  confirmed: { type: boolean, description: False if no majority confirms that this is the newest. }
        default: { $ref: "#/components/responses/Error" }
  /v1/users/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
    put:
      operationId: addUser
      summary: Adds a user; 409 if the name exists. Administrators only
      security: [{ token: [] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role]
              properties:
                role: { $ref: "#/components/schemas/Role" }
                password: { type: string, minLength: 12, maxLength: 256 }
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/users/{name}/role:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
    put:
      operationId: setRole
      summary: Changes the role. Administrators only
      security: [{ token: [] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role]
              properties:
                role: { $ref: "#/components/schemas/Role" }
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/users/{name}/password:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
    put:
      operationId: setPassword
      summary: Sets the password and ends the sessions. That user or an administrator
      security: [{ token: [] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [password]
              properties:
                password: { type: string, minLength: 12, maxLength: 256 }
                current_password: { type: string, description: Required for your own. }
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/users/{name}/revocation:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
    put:
      operationId: revokeUser
      summary: Revokes the user. Administrators only
      security: [{ token: [] }]
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
    delete:
      operationId: reinstateUser
      summary: Reinstates the user. Administrators only
      security: [{ token: [] }]
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/users/{name}/tokens/{label}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
      - { name: label, in: path, required: true, schema: { type: string, maxLength: 64 } }
    put:
      operationId: addToken
      summary: Creates a personal token. A session of that user, or an administrator
      security: [{ token: [] }]
      responses:
        "200":
          description: The only copy of the token
          content:
            application/json:
              schema:
                type: object
                required: [token, cycle]
                properties:
                  token: { type: string }
                  cycle: { $ref: "#/components/schemas/Cycle" }
        default: { $ref: "#/components/responses/ChangeError" }
    delete:
      operationId: deleteToken
      summary: Deletes a personal token. That user or an administrator
      security: [{ token: [] }]
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/audit:
    get:
      operationId: getAuditPage
      summary: A page of the audit log. Officers, on roots only
      parameters:
        - name: cycle
          in: query
          description: The page that ends at this saved cycle, by default the newest. 404 if it has expired.
          schema: { $ref: "#/components/schemas/Cycle" }
        - $ref: "#/components/parameters/epoch"
      responses:
        "200":
          description: The records, newest first
          content:
            application/json:
              schema:
                type: object
                required: [records, earlier_cycle, confirmed]
                properties:
                  records: { type: array, items: { $ref: "#/components/schemas/AuditRecord" } }
                  earlier_cycle: { type: [integer, "null"], description: The `cycle` of the preceding page. }
                  confirmed: { type: boolean, description: False if no majority confirms that this is the newest. }
        default: { $ref: "#/components/responses/Error" }
  /v1/exports:
    post:
      operationId: recordExport
      summary: Adds an export to the audit log. Roots only
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [selection]
              properties:
                selection: { type: string, maxLength: 2000 }
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        "202": { description: The record waits on this root for a majority }
        default: { $ref: "#/components/responses/ChangeError" }
  /v1/status:
    get:
      operationId: getStatus
      summary: The role, neighbours, heads and loads, as this node knows them
      parameters:
        - name: brief
          in: query
          description: Empties `neighbours`, `heads` and `radars`.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The status
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/console:
    get:
      operationId: getConsoleSettings
      summary: The replicas to fail over to, and the narration of an exercise
      responses:
        "200":
          description: The settings
          content:
            application/json:
              schema:
                type: object
                required: [replica_urls, narration, has_coastline, feed_faults]
                properties:
                  replica_urls: { type: array, items: { type: string } }
                  narration: { type: [string, "null"] }
                  has_coastline: { type: boolean }
                  user: { type: [object, "null"], description: The `name` and `role` of a named user. }
                  radar: { type: [integer, "null"], description: The ID of this node if it is a radar. }
                  feed_faults:
                    type: object
                    description: The description of each feed fault, by its code in a binary picture.
                    additionalProperties: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/coastline:
    get:
      operationId: getCoastline
      summary: The configured coastline file
      responses:
        "200": { description: GeoJSON, content: { application/geo+json: {} } }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200": { description: OpenMetrics text, content: { application/openmetrics-text: {} } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }
    writeToken: { type: http, scheme: bearer, description: The write token or that of an officer. }
  parameters:
    change_id:
      name: Change-Id
      in: header
      description: >-
        The cycle of the client's newest global picture, a hyphen, and a random 64-bit number
        that is new for each change. Requests with one value take effect at most once together, on
        whichever roots they arrive, and get the same answer. If the cycle is over 20 cycles old,
        that can be 504. To cancel an unconfirmed change, send POST /v1/acknowledgements with
        {"alarms": []}, the newest cycle and the number of the change. After the answer 200 or 409,
        the change has taken effect or never will. If the cancellation was first, both get 409.
      schema: { type: string, pattern: "^[0-9]+-[0-9]+$" }
    cursor:
      name: cursor
      in: query
      description: >-
        The `cursor` of the client's last picture. It excludes `after` and `after_scope`. The answer
        is 409 if the node's epoch is another one, and has not nearly reached that cycle.
      schema: { type: string }
    epoch:
      name: epoch
      in: query
      description: An epoch that the replica holds. By default it is the one in which it saves.
      schema: { type: string, pattern: "^[0-9a-fA-F]{16}$" }
    after:
      name: after
      in: query
      description: The last cycle that the client has. Gives a reset wherever its scope is in doubt.
      schema: { $ref: "#/components/schemas/Cycle" }
    base_checksum:
      name: base_checksum
      in: query
      description: >-
        The checksum of the client's picture of `base`, as in the header `Picture-Checksum` of a
        saved picture in binary. Without a match, the answer is a keyframe.
      schema: { type: integer, minimum: 0, maximum: 4294967295 }
    bbox:
      name: bbox
      in: query
      description: West, south, east and north in degrees. West > east crosses the antimeridian.
      explode: false
      schema: { type: array, items: { type: number }, minItems: 4, maxItems: 4 }
    after_scope:
      name: after_scope
      in: query
      description: The scope of the picture that `after` names, as `global` or a partition's `ROOT-SINCE`.
      schema: { type: string, pattern: "^(global|[0-9]+-[0-9]+)$" }
    scope:
      name: scope
      in: query
      description: With `global`, partial pictures are left out and `after_scope` defaults to `global`.
      schema: { type: string, enum: [any, global], default: any }
    format:
      name: format
      in: query
      schema: { type: string, enum: [json, geojson, binary], default: json }
  responses:
    Picture:
      description: A picture
      content:
        application/json: { schema: { $ref: "#/components/schemas/Picture" } }
        application/geo+json: {}
        application/octet-stream: {}
    Error:
      description: 400 bad parameter, 401 token, 403 origin, 404 absent, 503 try again or elsewhere
      content:
        application/json:
          schema: { type: object, required: [error], properties: { error: { type: string } } }
    Pending:
      description: The change waits on the disk of this radar
      content:
        application/json:
          schema: { type: object, required: [id], properties: { id: { type: integer } } }
    Confirmation:
      description: A majority has saved the picture of `cycle`, which holds the change
      content:
        application/json:
          schema:
            type: object
            required: [cycle]
            properties: { cycle: { $ref: "#/components/schemas/Cycle" } }
    ChangeError:
      $ref: "#/components/responses/Error"
      description: >-
        400, 413 and 415 bad input, 401 and 403 credentials, 404 not a root, 409 conflict or limit, 429 too
        many changes, 503 no majority, 504 unconfirmed and safe to repeat
  schemas:
    Role: { enum: [viewer, officer, administrator] }
    User:
      type: object
      required: [name, role, revoked, has_password, tokens]
      properties:
        name: { type: string }
        role: { $ref: "#/components/schemas/Role" }
        revoked: { type: boolean }
        has_password: { type: boolean }
        tokens: { type: array, items: { type: string }, description: Their labels. }
    AuditRecord:
      type: object
      required: [sequence, cycle, time, event_time, author, author_kind, node, action, subject, fields]
      properties:
        sequence: { type: integer, description: Counts from 1 without gaps. }
        cycle: { $ref: "#/components/schemas/Cycle" }
        time: { type: integer, description: The Unix second of that cycle. }
        event_time: { type: [integer, "null"], description: By the clock of `node`; set if it can precede `time`. }
        author: { type: string }
        author_kind: { enum: [user, operator, crew, anonymous] }
        node: { type: integer, description: The root or radar that took the command. }
        action: { type: string }
        subject: { type: string }
        fields:
          type: array
          items:
            type: object
            description: An empty text is an absent value.
            required: [name, old, new]
            properties: { name: { type: string }, old: { type: string }, new: { type: string } }
    Cycle: { type: integer, minimum: 0, description: The number of a picture. It always increases. }
    Time: { type: integer, description: Seconds since the Unix epoch. }
    TrackId:
      type: string
      pattern: "^(p[0-9]+-)?[0-9]+$"
      description: A number, or p<node>-<sequence> if a partition issued it.
    Picture:
      type: object
      required: [cycle, time, time_confirmed, scope, epoch, reset, cursor, tracks, ended, radars]
      properties:
        cycle: { $ref: "#/components/schemas/Cycle" }
        time: { $ref: "#/components/schemas/Time" }
        scope: { type: string, enum: [global, partial] }
        partition: { $ref: "#/components/schemas/Partition" }
        epoch: { type: string, pattern: "^[0-9a-f]{16}$", description: The history of the picture. }
        epoch_conflict: { const: true, description: Another epoch is saving pictures too. }
        time_confirmed: { type: boolean, description: "If false, time is that of an unconfirmed clock." }
        reset: { type: boolean, description: This picture replaces what the client had. }
        cursor: { type: string, description: Opaque. Resumes after this picture on any node. }
        tracks: { type: array, items: { $ref: "#/components/schemas/Track" } }
        ended: { type: array, items: { $ref: "#/components/schemas/TrackEnd" } }
        radars: { type: array, items: { $ref: "#/components/schemas/Radar" } }
        unlocated_radars: { type: array, items: { $ref: "#/components/schemas/RadarState" } }
    Annotations:
      type: object
      required: [cycle, time, scope, revision, marks, zones, alarms]
      properties:
        cycle: { $ref: "#/components/schemas/Cycle" }
        time: { $ref: "#/components/schemas/Time" }
        scope: { type: string, enum: [global, partial] }
        revision: { type: integer, description: Increases with each change of the lists. }
        marks: { type: array, items: { $ref: "#/components/schemas/Mark" } }
        zones: { type: array, items: { $ref: "#/components/schemas/Zone" } }
        alarms: { type: array, items: { $ref: "#/components/schemas/Alarm" } }
        corrections:
          type: array
          description: Absent if there are none.
          items: { $ref: "#/components/schemas/Correction" }
    CorrectionRequest:
      type: object
      required: [action, track]
      properties:
        action: { type: string, enum: [merge, split, drop, rebind, accept, reject] }
        track: { $ref: "#/components/schemas/TrackId" }
        other: { $ref: "#/components/schemas/TrackId" }
        sources:
          type: array
          description: For `split`, those that leave, each as radar, boot and track number.
          items: { type: array, items: { type: integer }, minItems: 3, maxItems: 3 }
        mmsi: { type: string }
        icao: { type: string }
    Correction:
      allOf: [{ $ref: "#/components/schemas/CorrectionRequest" }]
      required: [id, state, edit_time, tracks]
      properties:
        id: { type: integer }
        state: { type: string, enum: [pending, active, undoing] }
        edit_time: { $ref: "#/components/schemas/Time" }
        tracks: { type: array, items: { $ref: "#/components/schemas/TrackId" } }
    MarkFields:
      type: object
      properties:
        name: { type: string, maxLength: 64 }
        classification: { type: string, enum: [unknown, friendly, neutral, suspect, hostile] }
        note: { type: string, maxLength: 500 }
        watched: { type: boolean }
    Mark:
      allOf: [{ $ref: "#/components/schemas/MarkFields" }]
      required: [track, name, classification, note, watched, edit_time]
      properties:
        track: { $ref: "#/components/schemas/TrackId" }
        edit_time: { $ref: "#/components/schemas/Time" }
        end: { $ref: "#/components/schemas/TrackEnd" }
        sighting: { $ref: "#/components/schemas/Sighting" }
    Vertex:
      type: object
      required: [lat, lon]
      properties:
        lat: { type: number, minimum: -90, maximum: 90 }
        lon: { type: number, minimum: -180, maximum: 180 }
    Sighting:
      allOf: [{ $ref: "#/components/schemas/Vertex" }]
      required: [time, speed_mps, course_deg]
      properties:
        time: { $ref: "#/components/schemas/Time" }
        speed_mps: { type: number }
        course_deg: { type: integer }
    Zone:
      type: object
      required: [name, kind, vertices]
      properties:
        id: { type: integer }
        revision:
          type: integer
          description: In a request, the revision that the zone must have, or 0 if it must not exist.
        name: { type: string, minLength: 1, maxLength: 64 }
        kind: { type: string, enum: [alarm, mask] }
        trigger:
          enum: [closest_approach, loitering, rendezvous, going_dark, false_position, dwell, watch_list]
          description: What an alarm zone reports in place of entries. See alerts.md.
        distance_m: { type: integer, minimum: 1, maximum: 20000 }
        duration_s: { type: integer, minimum: 1, maximum: 86400 }
        addresses: { type: array, items: { type: string }, maxItems: 1000 }
        vertices: { type: array, items: { $ref: "#/components/schemas/Vertex" }, minItems: 3, maxItems: 100 }
        domain: { type: [string, "null"], enum: [surface, air, null] }
        min_speed_mps: { type: [number, "null"], minimum: 0 }
        max_speed_mps: { type: [number, "null"], minimum: 0 }
        not_transmitting: { type: boolean, default: false }
    Alarm:
      type: object
      required: [id, cause, zone, track, time, sighting, overflow_count, acknowledgement_time]
      properties:
        id: { type: integer, description: A later alarm has a larger ID. }
        cause: { type: string, enum: [entry, stale, ended, distress, unlocated_distress, overload, closest_approach, loitering, rendezvous, going_dark, false_position, dwell, watch_list] }
        other: { $ref: "#/components/schemas/TrackId" }
        signal: { enum: [sart, man_overboard, epirb, unlawful_interference, radio_failure, emergency] }
        zone: { type: [integer, "null"], description: The zone of an entry or a trigger or an overload. }
        mmsi: { type: string, description: The beacon of an unlocated_distress. That alone has no track and no sighting. }
        icao: { type: string, description: The aircraft of an unlocated_distress. It replaces mmsi. }
        receiver: { type: integer, description: A node that heard that beacon or aircraft. }
        track: { oneOf: [{ $ref: "#/components/schemas/TrackId" }, { type: "null" }] }
        time: { $ref: "#/components/schemas/Time" }
        sighting: { oneOf: [{ $ref: "#/components/schemas/Sighting" }, { type: "null" }] }
        overflow_count: { type: integer, description: Earlier open alarms that a limit has dropped. }
        acknowledgement_time: { type: [integer, "null"], description: Null while the alarm is open. }
    Partition:
      type: object
      description: The node that merges a partial picture, and the cycle in which it began.
      required: [root, since]
      properties:
        root: { type: integer }
        since: { $ref: "#/components/schemas/Cycle" }
    Track:
      type: object
      required:
        [id, domain, lat, lon, alt_m, speed_mps, course_deg, accuracy_m, stale, age_cycles,
         observation_age_s, sources]
      properties:
        id: { $ref: "#/components/schemas/TrackId" }
        domain: { type: string, enum: [surface, air, unknown] }
        lat: { type: number }
        lon: { type: number }
        alt_m: { type: [integer, "null"] }
        speed_mps: { type: number }
        course_deg: { type: number, minimum: 0, exclusiveMaximum: 360 }
        accuracy_m: { type: integer, description: The expected RMS position error. }
        stale: { type: boolean }
        age_cycles: { type: integer, description: Cycles since the newest data. }
        observation_age_s:
          type: [integer, "null"]
          description: Seconds since the newest observation, or null if no sensor states its time.
        unit:
          type: integer
          description: The radar whose platform this friendly track is. Absent in the history of a track.
        suppressed:
          type: boolean
          description: An officer has dropped it. Absent if false, and in the history of a track.
        possibly:
          type: array
          description: The other tracks whose target this may be, the most likely first.
          maxItems: 3
          items: { $ref: "#/components/schemas/TrackId" }
        sources:
          type: array
          description: Empty if only a transponder supports the track.
          items:
            type: array
            description: Radar, boot and track number.
            items: { type: integer }
            minItems: 3
            maxItems: 3
        split_from: { $ref: "#/components/schemas/TrackId" }
        replaces: { $ref: "#/components/schemas/TrackId" }
        identity: { $ref: "#/components/schemas/Identity" }
    Identity:
      type: object
      description: An unknown member is absent. Texts come from transponders, and are not markup.
      properties:
        mmsi: { type: string, pattern: "^[0-9]{9}$" }
        icao: { type: string, pattern: "^[0-9A-F]{6}$" }
        transponder:
          type: string
          enum: [confirmed, probable, disagrees, unverified, unseen, silent]
          description: >-
            With unverified and unseen, the position is self-reported. Absent if only a radar states
            the callsign or the squawk.
        duplicate: { const: true, description: Another transmitter sends the same address. }
        distress: { enum: [active, test], description: It sends a distress signal or a test of one. }
        military_emergency: { const: true, description: A radar receives that signal. It sets distress. }
        on_ground: { const: true }
        offset_m: { type: integer, description: To the self-reported position, if it disagrees. }
        name: { type: string, maxLength: 20 }
        callsign: { type: string, maxLength: 20 }
        squawk: { type: string, pattern: "^[0-7]{4}$" }
        radar_squawk: { const: true, description: A radar still states a squawk of a silent transponder. }
        ship_type: { type: integer, description: The code of ITU-R M.1371. }
        length_m: { type: integer }
    TrackEnd:
      type: object
      required: [id, reason]
      properties:
        id: { $ref: "#/components/schemas/TrackId" }
        reason: { type: string, enum: [merged, lost, expired] }
        into: { $ref: "#/components/schemas/TrackId" }
    Radar:
      allOf:
        - $ref: "#/components/schemas/RadarState"
        - type: object
          required: [lat, lon, range_km]
          properties:
            lat: { type: number }
            lon: { type: number }
            range_km: { type: number }
    RadarState:
      type: object
      required: [id, domains, age_cycles, feed_ok, duty]
      properties:
        id: { type: integer }
        domains: { type: array, items: { type: string, enum: [surface, air] } }
        age_cycles: { type: integer, description: Cycles since the radar was last heard. }
        never_heard: { type: boolean, description: Present only if true. }
        feed_ok: { type: boolean }
        feed_fault: { type: string, description: "Why feed_ok is false, if that is known." }
        duty: { type: string, enum: [on_duty, off_duty] }
    WithCycle:
      type: object
      required: [cycle, time]
      properties:
        cycle: { $ref: "#/components/schemas/Cycle" }
        time: { $ref: "#/components/schemas/Time" }
    TrackHistory:
      type: object
      required: [id, points, ended]
      properties:
        id: { $ref: "#/components/schemas/TrackId" }
        points:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/WithCycle"
              - $ref: "#/components/schemas/Track"
        ended:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/WithCycle"
              - $ref: "#/components/schemas/TrackEnd"
    Status:
      type: object
      required: [id, role, version, cycle, scope, neighbours, heads, radars, replica, counters]
      properties:
        id: { type: integer }
        role: { type: string, enum: [radar, root] }
        version: { type: string }
        cycle: { $ref: "#/components/schemas/Cycle" }
        time: { $ref: "#/components/schemas/Time" }
        position: { type: [object, "null"], required: [lat_deg, lon_deg] }
        scope:
          oneOf:
            - enum: [global, null]
            - type: object
              required: [partial]
              properties:
                partial: { $ref: "#/components/schemas/Partition" }
        clock_offset_ms: { type: number, description: The wall clock minus network time. }
        local_track_count: { type: integer }
        feed_fault: { type: [string, "null"], description: "On a radar: why its feed is unusable." }
        head_load: { type: [integer, "null"] }
        neighbours: { type: array, items: { type: object, required: [id, quality] } }
        channel:
          type: object
          description: The load of the busiest radio among the node and its neighbours, in the last second.
          required: [busy_share, queue_delay_ms]
        shedding:
          type: object
          description: What a radar left out of its last cycle to save airtime.
          required: [redundant_count, skipped_count, waiting_count, clutter_count, omitted_request_count]
        key_id: { type: integer, description: A fingerprint of the key that the node seals with. }
        has_secondary_key: { type: boolean, description: The node also opens frames with a second key. }
        frame_limits:
          description: The links that drop frames of the configured mtu_bytes, each with id, is_backbone and max_bytes.
          type: array
          items: { type: object }
        key_mismatches:
          type: array
          description: The nodes in reach that seal with a key which this node lacks.
          items: { type: integer }
        spool: { type: object, required: [segment_count, byte_count, lost_picture_count, damaged_count, is_incomplete, awaited_roots, is_behind, is_cut_off] }
        transponder_losses:
          type: array
          description: The nodes that shed or delay AIS or ADS-B, or hear a distress beacon without a position (`unlocated_mmsis`); all on the node that runs the root merge, elsewhere at most this one.
          items: { type: object, required: [node, dropped_count, backlog_s] }
        heads:
          type: array
          description: Every head on the node that runs the root merge; elsewhere those nearby.
          items: { type: object, required: [id, load, region] }
        radars:
          type: array
          description: The roster on the node that runs the root merge; elsewhere empty. A position may be null.
          items:
            type: object
            required:
              [id, position, age_cycles, duty, track_count, health, bias, residual_m, unconfirmed_share, duplicate_id]
            properties:
              misalignment:
                type: [object, "null"]
                required: [heading_deg, offset_m]
                description: The gross errors that are being corrected. The offset is east and north.
              suspected_misalignment:
                type: [object, "null"]
                required: [heading_deg, offset_m]
                description: A further gross error that it may have. It is not corrected, and `accuracy_m` includes it.
              clutter_count:
                type: integer
                description: The young tracks that it withholds as a flood of clutter.
              contradicted:
                type: boolean
                description: Its tracks disagree with the other radars', and no correction resolves that.
        replica:
          type: [object, "null"]
          required: [state, leader, members, newest_saved_cycle, history_complete, waiting_for]
          properties:
            state: { type: string, enum: [recovering, follower, candidate, leader] }
            is_only_checking:
              type: boolean
              description: It knows of no gap, and waits only for the check of its checksums after a start.
            excluded_members:
              type: array
              description: The absent members without which the others can restart.
              items: { type: integer }
            member_faults:
              type: array
              description: What this replica sees wrong with the members.
              items:
                type: object
                required: [id, kind]
                properties:
                  kind: { type: string, enum: [unreachable, cannot_write, slow_disk, recovering, duplicate_id] }
            slow_links:
              type: array
              description: The followers that have lacked an entry for over 3 s, as the leader measures them.
              items: { type: object, required: [id, delay_s, delivered_bit_s, required_bit_s] }
            disk_full_in_days:
              type: [number, "null"]
              description: At the present growth. Null if the retention limit prevents it.
        counters: { type: object, additionalProperties: { type: integer } }
