# Design journal

Each entry records one decision: the problem, the options with their figures, and what failed. An
entry describes the code of its time, and a later one can replace it. [The manual](../docs/) has the present.

| Directory | Content |
|---|---|
| [`bugs/`](bugs/) | The cause and fix of single bugs |
| [`experiments/`](experiments/) | Designs that lost |

The prototypes that entries 300 to 304 name ran at commit `5d861fb`, and are not in this repository.

## The job, its limits and its measurement

- 001: [The main job and its number](001-main-job.md)
- 008: [The baseline](008-baseline.md)
- 033: [Accelerated link time](033-accelerated-time.md)
- 101: [How the fleet is measured](101-fleet-measurement.md)
- 103: [The cost of a saturated cluster](103-fleet-cost.md)
- 104: [The fleet through faults](104-fleet-faults.md)
- 190: [Why a real radio is late at two thirds of its budget](190-capacity.md)
- 191: [What feedback can save on air](191-feedback.md)
- 241: [The fleet with workers and the new scheduler](241-fleet-with-workers.md)
- 243: [The fleet with standing grants](243-fleet-with-standing-grants.md)
- 300: [Where the time goes on separate machines](300-limits-at-full-size.md)
- 303: [The collector's CPU roofline](303-cpu-roofline.md)
- 304: [Ten years of history](304-ten-years.md)
- 305: [Review of the design at `5d861fb`](305-design-review.md)
- 313: [Where the time goes, after digests, batches and rounds](313-where-the-time-goes.md)
- 314: [600,000 sensors on separate machines](314-separate-machines.md)
- 315: [Where the time goes, after compiled blocks and device streams](315-where-the-time-goes-after-compilation.md)
- 316: [Where the time goes, with entries, formulas and overlapping replica sets](316-where-the-time-goes-with-formulas.md)
- 317: [Where the time goes in release 0.3.0](317-where-the-time-goes-in-0.3.0.md)
- 500: [The CPU time of the real-time fleet](500-cpu-of-the-fleet.md)
- 510: [Each feature through each interface](510-features-through-each-interface.md)

## Coding and prediction

- 002: [Binning scheme](002-binning.md)
- 005: [Predictor](005-predictor.md)
- 007: [CPU of the link collector](007-collector-cpu.md)
- 009: [Syndromes that follow the sensor's activity](009-activity.md)
- 080: [Scalar modulo against the hash tree](080-scalar-modulo.md)
- 081: [A fixed chain against conditioning on whatever is decoded](081-dependency-chain.md)
- 111: [The predictor misses real correlation](111-local-predictor.md)
- 155: [Two predictors, chosen per sensor](155-two-predictors.md)
- 156: [Cold starts, earthquakes and new regimes](156-disturbances.md)
- 157: [Why shorter code lengths do not all reach the air](157-sizing-real-recordings.md)
- 250: [Learning the loadings within the block](250-in-block-learning.md)
- 251: [SIMD kernels in the predictor](251-simd-kernels.md)

## The radio protocol and the scheduler

- 004: [Slots, beacons and the block length](004-link-protocol.md)
- 006: [Rate control](006-rate-control.md)
- 010: [Cheaper grants, and a price on airtime](010-grants-and-airtime.md)
- 012: [The slowest readings](012-slowest-readings.md)
- 082: [Liveness faults of the link layer](082-link-faults.md)
- 100: [The first fleet run: links of 400 to 450 sensors](100-dense-links.md)
- 110: [A link that falls behind stays behind](110-overload.md)
- 112: [The schedule of radio format 2](112-link-design.md)
- 113: [Shares of the airtime](113-scheduler-fairness.md)
- 115: [Critical readings and slow sensors](115-alerts-and-slow-sensors.md)
- 116: [What the slots and the tuning constants are worth](116-link-tuning.md)
- 200: [Newest readings as overwriting records](200-newest-readings.md)
- 232: [Finding a weak sensor without 60,000 series](232-weak-sensors.md)
- 260: [One scheduler with standing grants (radio format 3)](260-standing-grants.md)
- 261: [Overload with standing grants](261-overload-with-standing-grants.md)
- 302: [Airtime of a recovery](302-backlog-airtime.md)
- 311: [Radio format 5](311-radio-format-5.md)
- 370: [Collecting a backlog in rounds](370-backlog-rounds.md)
- 371: [Weak sensors, cold starts, bursts and earthquakes](371-short-backlogs.md)
- 372: [Envelopes, and detecting the end of shaking](372-envelopes.md)
- 373: [Cold starts, loss, weak sensors and the earthquake's recovery](373-scheduler-regressions.md)
- 374: [Rounds in phase with the grid, deeper searches, and the earthquake](374-rounds-in-phase.md)
- 375: [The tail of the ages, bursts, and the radio's figures for release 0.3.0](375-tails-bursts-and-final-radio-figures.md)

## Devices, identity and time

- 062: [Radio slots over UDP](062-udp-devices.md)
- 114: [Which device an acknowledgement is for](114-device-identity.md)
- 120: [A flash layout for NOR chips](120-flash-layout.md)
- 121: [Link time from a vote](121-link-time.md)
- 122: [A sensor in C from the specification](122-c-sensor.md)
- 130: [The end of an installation](130-installation-ends.md)
- 220: [A restored flash file](220-restored-flash.md)
- 221: [Live sampling](221-live-sampling.md)
- 222: [Two gateways, and a restarted one](222-two-gateways.md)
- 310: [The stored block's key](310-stored-block-key.md)
- 410: [Seals, excluded readings and revisions](410-sealed-register.md)
- 411: [Branches: one stored key for a line of streams](411-branches.md)
- 412: [The gateway as a witness of seals and branches](412-gateway-witness.md)
- 413: [The downtime of an included device](413-downtime-of-an-included-device.md)
- 414: [Several jumps of a clock, and clones](414-jumps-and-clones.md)
- 420: [Device streams on the radio](420-device-streams.md)
- 421: [Acknowledgements with a watermark](421-admission-watermark.md)
- 423: [Bounding the time of a sample](423-uncertain-time.md)
- 424: [Link time without a majority](424-link-time-without-a-majority.md)

## The edge collector

- 301: [When the dam cannot reach the cluster](301-backhaul-outage.md)
- 360: [Takeover, handback and upload](360-edge-collector.md)

## Replication, ownership and workers

- 003: [Replication](003-replication.md)
- 020: [Which votes count](020-quorum-votes.md)
- 021: [Failover and repair without copying first](021-failover-and-repair.md)
- 023: [A rolled-back disk names a replaced set](023-settled-changes.md)
- 102: [Committing replica set changes in batches](102-batched-replica-changes.md)
- 105: [Moving a link, and restarting all nodes](105-moving-links.md)
- 160: [What a live write waits for](160-write-stalls.md)
- 161: [Why a node's memory grew](161-node-memory.md)
- 240: [Collectors in worker processes](240-worker-processes.md)
- 242: [A round waits for a busy worker's batch](242-rounds-follow-batches.md)
- 350: [Comparing replicas by digests](350-digests-by-period.md)
- 351: [Repeating only what was lost](351-probes.md)
- 352: [Repair moves sealed files](352-repair-by-files.md)
- 353: [One backup for the cluster](353-cluster-backup.md)
- 380: [One frame and one fsync for all links](380-batched-writes.md)
- 381: [Compiling a block's path](381-compiled-blocks.md)
- 382: [A sensor's state in structs](382-state-in-structs.md)
- 383: [Why the saturated nodes were idle](383-idle-nodes.md)
- 384: [One round per worker and second](384-one-round-per-second.md)
- 385: [The CPU time of a node's own process](385-node-cpu.md)
- 386: [Streams and short queries at a third of their cost](386-streams-and-queries.md)

## Configuration, placement and keys

- 030: [Leases, election and the etcd client](030-control-plane.md)
- 031: [Configuration that survives a rollback of etcd](031-configuration.md)
- 032: [Placement](032-placement.md)
- 074: [Replacing keys on a running cluster](074-key-rotation.md)
- 125: [Commands in place of snapshots](125-configuration-commands.md)
- 126: [Revocations, removed nodes and the browsers' authority](126-revocations-and-authorities.md)
- 127: [Tokens limited to dams](127-tokens-limited-to-dams.md)
- 211: [Reading the configuration](211-configuration-reads.md)
- 230: [What a token limited to one dam could see](230-limited-tokens.md)
- 320: [Placement that knows the sites](320-zones.md)
- 321: [Replica sets that overlap](321-overlapping-replica-sets.md)
- 322: [Losing and regaining a site at 600,000 sensors](322-a-site-under-load.md)
- 323: [Late links catch up one after another](323-late-links-in-turn.md)
- 324: [Shedding links by missed beacons](324-shedding-by-missed-beacons.md)
- 325: [The main job on separate machines](325-main-job-on-separate-machines.md)
- 326: [The edge's targets on the merged code](326-edge-targets-again.md)

## Storage, backup and restore

- 040: [Recent records: a log in SQLite](040-record-log.md)
- 041: [The Parquet archive](041-archive.md)
- 042: [Retention and backup under repair by union](042-retention-and-backup.md)
- 210: [Restores and identities](210-restores-and-identities.md)
- 213: [Credentials in backups, and constraints on the trust anchor](213-backup-credentials-and-constraints.md)
- 340: [A restore or a forced recovery begins an incarnation](340-incarnations.md)

## Streams, queries, dashboard and report

- 050: [Streams and cursors](050-streams.md)
- 051: [Range queries and export](051-queries.md)
- 073: [The dashboard](073-dashboard.md)
- 131: [Error bounds, invalid values and flags](131-bounds-and-invalid-values.md)
- 150: [Signing out of a dead node](150-dashboard-sessions.md)
- 151: [View state, focus, local time and the linter](151-dashboard-views.md)
- 152: [The periodic report](152-periodic-report.md)
- 231: [Blank pages, and dialogs during a failover](231-dashboard-failover.md)
- 390: [Tiers above five minutes](390-rollup-tiers.md)
- 391: [Large queries beside small ones](391-large-queries.md)
- 392: [Stored envelopes, and `/extremes`](392-extremes.md)

## Alarms, drift and notifications

- 011: [Drift detection, and keeping a drift to its own sensor](011-drift.md)
- 070: [Alarm state across a failover](070-alarm-state.md)
- 071: [One alarm for a dead link](071-silence-alarms.md)
- 072: [The MQTT feed](072-mqtt-feed.md)
- 075: [Email in an alarm flood](075-email-digests.md)
- 140: [Limits that fail safe](140-merged-limits.md)
- 141: [A log that lasts as long as the readings](141-permanent-alarm-log.md)
- 142: [A persistence time under any arrival order](142-persistence.md)
- 143: [Who reports a link that has no owner](143-unavailable-links.md)
- 145: [Drift surveillance apart from the coding predictor](145-drift-surveillance.md)
- 146: [Slow ramps against healthy wander](146-slow-ramps.md)
- 201: [A persistence time during a backlog](201-persistence-in-a-backlog.md)
- 202: [The alarm log in ordinary replication](202-alarm-log-records.md)
- 212: [Refused notifications, slow mail servers and late links](212-refused-notifications.md)
- 330: [One outbox per channel and alarm](330-outbox.md)
- 331: [A site's loss is one alarm](331-site-loss-is-one-alarm.md)
- 332: [A limit that changes during a backlog](332-limit-change-in-a-backlog.md)
- 333: [The MQTT feed of slow sensors](333-mqtt-slow-sensors.md)
- 334: [Alarms and drift in batches](334-alarms-and-drift-in-batches.md)
- 335: [Alarms from envelopes](335-alarms-from-envelopes.md)
- 336: [Ten years of alarm state](336-aged-alarm-state.md)
- 337: [Deriving occurrences: not built](337-derived-occurrences.md)
- 505: [Evaluating changed readings again](505-revising-evaluated-readings.md)
- 506: [Formulas of several inputs in a backlog](506-formulas-in-a-backlog.md)
- 507: [Screening formulas](507-screening-formulas.md)

## Import, scenarios and planning

- 060: [Reading and generating wide scenarios](060-wide-scenarios.md)
- 061: [What the importer infers, and what it refuses](061-import.md)
- 063: [Estimates in the report](063-report.md)
- 136: [What the importer takes as evidence](136-import-evidence.md)
- 137: [Planning by simulation](137-planning.md)
- 224: [The room on a planned link](224-room-in-a-plan.md)
- 400: [Import maps columns, and refuses what is ambiguous](400-import-column-mapping.md)

## Loaded, manual and computed readings

- 450: [Entries are chunks](450-entries-as-chunks.md)
- 451: [Reading entries](451-reading-entries.md)
- 452: [Entries that a device or a later load overlaps](452-hidden-entries.md)
- 453: [Merging entries](453-merging-entries.md)
- 455: [Parsing recordings in chunks](455-parsing-in-chunks.md)
- 456: [The load command, and where its time goes](456-load-pipeline.md)
- 460: [Formulas are in the inventory](460-formulas-in-the-inventory.md)
- 461: [Aggregates of computed sensors](461-computed-aggregates.md)
- 465: [A poll costs what has changed](465-polls-follow-changes.md)
- 466: [Streams of entered and computed sensors](466-streams-of-entries-and-formulas.md)
- 467: [Alarms of entered and computed sensors](467-alarms-of-entries-and-formulas.md)
- 468: [What 31,000 computed sensors cost](468-cost-of-formulas.md)

## Tests, layout, builds and upgrades

- 022: [The seeded cluster simulation](022-cluster-simulation.md)
- 090: [The black-box fault check](090-fault-check.md)
- 135: [Keying the kernel cache](135-kernel-cache.md)
- 165: [SciPy and Plotly](165-dependencies.md)
- 170: [The fault run with real devices](170-fault-run-with-real-devices.md)
- 180: [Upgrading from 0.1.0](180-upgrade-trial.md)
- 223: [Loading kernels without the simulator](223-kernel-signatures.md)
- 270: [The independent check of radio format 3](270-independent-check-of-format-3.md)
- 312: [Splitting the server](312-package-layout.md)
- 430: [An independent check of incarnations, the register, the outbox and the edge](430-independent-check-of-incarnations.md)
- 431: [An independent check of device streams, time, `/extremes` and the cluster backup](431-independent-check-of-devices-time-and-extremes.md)
- 432: [The last site, with real devices](432-last-site.md)
- 433: [The 77 cases of release 0.2.0, and what identity and time have left](433-reproduction-scripts.md)
- 435: [Review of the changes to fault tests since `5d861fb`](435-review-of-fault-tests.md)
- 436: [Review of the changes to fault tests since `3463b32`](436-review-of-changed-fault-tests.md)
- 470: [One cluster version, raised by a command](470-cluster-version.md)
- 471: [Deleting the parts of abandoned loads](471-deleting-parts.md)
- 472: [A fleet rolled across a change of format](472-rolling-across-a-format.md)
- 480: [An independent check of entries and formulas](480-independent-check-of-entries-and-formulas.md)
- 482: [Review of the changes to fault tests since `841555a1`](482-review-of-changed-fault-tests.md)
- 483: [An independent check of the promises, with features in combination](483-independent-check.md)
- 487: [Review of the changes to fault tests since `540c16ed`](487-review-of-changed-fault-tests.md)
- 515: [The manual and the reference](515-manual.md)
