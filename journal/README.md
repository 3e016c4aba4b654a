# Journal

One file for each design decision: the problem, every option with its numbers, and the wrong guesses. A file describes the code of its day; [docs/](../docs) describes the product. [bugs/](bugs) has the cause and the cost of each bug.

## Fusion and identity

- [The decision model of the association, and its floor](association-model.md)
- [Who holds the evidence: tentative sources in place of claims and samples](association-protocol.md)
- [Association in crowds: who repairs what](association-in-crowds.md)
- [Reviews and anchors: identity in a crowd](reviews-and-anchors.md)
- [Recognizing a target after a gap, and learning the tails](manoeuvres-and-gaps.md)
- [Clutter, breaks and reboots](clutter-and-restarts.md)
- [Where identity lives: labels at the radars, authority at the root](identity-and-labels.md)
- [Transponders as further sensors](transponders.md)
- [Sensor error models: compass, hull, slant range and error scale](sensor-models.md)
- [Bias estimation: one rigid patch for each head](bias-estimation.md)
- [A radar that is degrees or kilometres off](misalignment.md)
- [Who carries a radar's known errors into a partition](known-errors.md)
- [The source log and the root state](source-log.md)
- [The transmitter owns the ID](transmitter-owns-id.md)
- [Passing an ID on, or stating the doubt](resumption-and-doubt.md)
- [A domain that no source knows](unknown-domain.md)
- [Grouping new sources at the heads](grouping-at-heads.md)
- [Late rows, and late tracks](late-rows.md)
- [Corrections by hand](corrections-by-hand.md)
- [The parts of a correction](parts-of-corrections.md)

## Speed of the merge

- [The baseline](baseline.md)
- [Speed of association without history](fusion-speed.md)
- [`scale` with real processes](merge-thread.md)
- [The root merge on all cores](merge-on-all-cores.md)
- [Computing between the start of a cycle and its clients](computing-on-the-critical-path.md)
- [When heads flush and the root closes a cycle](closing-a-cycle.md)
- [The slowest cycles of `reference`](slowest-cycles.md)
- [The event loop of a node](event-loop.md)
- [The memory of a root](root-memory.md)
- [The memory of a radar](radar-memory.md)
- [The processor time of radars and heads](processor-time-of-radars.md)
- [Link-time optimization gave other results](link-time-optimization.md)
- [What the bug fixes cost on `reference`](cost-of-the-fixes.md)
- [Where the time goes](where-the-time-goes.md)
- [The root at 100,000 and 300,000 targets](scaling-the-root.md)
- [Backpressure of the root](backpressure-of-the-root.md)
- [From the last report to the fused picture](from-report-to-picture.md)
- [The time that a large picture takes to form](time-to-form.md)

## Radio and airtime

- [Routes, liveness and the election of the sink](mesh-routing.md)
- [The tail of delivery](mesh-delivery.md)
- [Link tests, and copies by slack](mesh-slack.md)
- [The link layer on a shared channel](link-airtime.md)
- [Addresses on a real radio](radio-addresses.md)
- [Report encoding: self-contained first, then residuals](report-encoding.md)
- [Fewer bytes for reports and replies](airtime-of-reports.md)
- [One rate control](rate-control.md)
- [Reporting responsibility](reporting-responsibility.md)
- [One budget for new sources](source-budget.md)
- [The cold start on slow radios](cold-start.md)
- [Overdue tracks](overdue-tracks.md)
- [Late track lists](late-lists.md)
- [Links that drop long frames](frame-size.md)
- [One airtime budget](airtime-budget.md)
- [A fast path of three sources in a crowd](fast-path.md)
- [Medium access with collisions](medium-access.md)
- [Doubles of a paced start](doubles-of-a-paced-start.md)
- [Explicit types for the frequent messages](explicit-wire-types.md)

## Clustering

- [Regions, or whole radars with splitting](clustering-regions-or-splitting.md)
- [Balancing inside zones, not along one curve](clustering-zones.md)
- [How many heads, and on which radars](clustering-head-placement.md)
- [What a dead head costs](clustering-faults.md)
- [Telling a failed node from a failed link](failure-detection.md)
- [Balance across marginal links, and with groups that leave and join](clustering-marginal-links.md)
- [What becomes of a report that does not reach its head](clustering-stuck-reports.md)
- [Head counts from one list of zones](clustering-apportionment.md)

## Root tier, partitions and time

- [Restarts without a trusted disk](root-recovery.md)
- [Excluding absent members](excluding-absent-members.md)
- [The identity of a history](history-identity.md)
- [Procedures that can be interrupted](operator-procedures.md)
- [A failover within its cycle](failover.md)
- [Failover, and replication over the radio](root-timers-and-radio.md)
- [The disk beside the event loop](asynchronous-disk.md)
- [From the fused picture to its commit](saving-a-picture.md)
- [The picture encoding and the archive](picture-encoding-and-archive.md)
- [Partition roots and jammed leaders](partition-roots.md)
- [Which picture a node serves when its scope changes](picture-selection.md)
- [Wrong clocks](wrong-clocks.md)
- [The time of nodes that the replicas have not confirmed](unconfirmed-time.md)
- [The roster and operator edits](roster.md)
- [Recording what a partition saw](partition-spool.md)
- [When a root has all pictures of partitions](partition-durability.md)
- [One signed fleet state for revocation, upgrades and settings](fleet-state.md)
- [Searching the past](search-index.md)

## Clients and console

- [Serving pictures](picture-stream.md)
- [Many clients on one replica](many-clients.md)
- [Client failover](client-failover.md)
- [The last clients of a large picture](cost-of-changing-node.md)
- [TLS beyond loopback](tls-by-default.md)
- [The console](console.md)
- [Wrong answers in the console](console-wrong-answers.md)
- [Marks, zones and alarms](marks-and-zones.md)
- [Distress alarms](distress-alarms.md)
- [Which receiver can end a distress](distress-sources.md)
- [Alarms from the pictures of a partition](late-alarms.md)
- [Pacing the output to a display](output-pacing.md)
- [Cursors](cursors.md)
- [A crew's marks, unit and console](crews.md)
- [Distribution of pictures to radars](picture-distribution.md)
- [The tree and the catching up of 600 crews](afloat-tree-and-catching-up.md)
- [Pictures afloat after a fault](afloat-faults.md)
- [The start of a large partition](start-of-partitions.md)
- [The promises at the limits, on several machines](limits-on-several-machines.md)
- [Named users and the audit log](users-and-audit.md)
- [When a root may trust its users](user-lease.md)
- [Revocations across a restore](restored-credentials.md)
- [Alerts as triggers of zones](alerts.md)
- [Bounding the evaluation and the root state](bounded-evaluation.md)
- [Marks, emergencies and NMEA on other displays](displays.md)
- [Times of the sensors, alerts and displays](feature-timings.md)

## Input

- [Sensor and display formats](sensor-formats.md)
- [Feed health, several senders, and what CAT062 says](feed-health-and-senders.md)
- [A multicast interface that is replugged](multicast-replug.md)
- [Fleet and replay files from spreadsheets](spreadsheet-input.md)
- [One path for sensor input](sensor-input.md)
- [Monoradars, TLL, TTD, MAVLink and serial ports](more-sensors.md)
- [The validity of sensor input](sensor-validity.md)

## Test bed and structure

- [The simulator](simulator.md)
- [Emulating the radio without a hub](harness.md)
- [The stand-in world](world-model.md)
- [Sensors that behave as real ones do](field-sensors.md)
- [Modelling one frequency](shared-channel-model.md)
- [Where the promises needed a reading](checker-definitions.md)
- [Testing freshness instead of believing it](freshness-test.md)
- [Recording a run without disturbing it](recording-and-checker-cost.md)
- [The fault search](fault-search.md)
- [An independent feeder](independent-feeder.md)
- [An independent check of the promises](independent-promise-check.md)
- [Import cycles, and types that span many files](module-structure.md)
- [Rate budgets](rate-budgets.md)
- [A second reading of the changed tests](changed-tests.md)
- [Fuzzing the parsers](fuzzing.md)
- [Judging 600 clients on radars without storing their pictures](clients-afloat-checks.md)
