# Every rule needs only the metrics of the roots. `promtool test rules alerts_test.yml` tests them.
groups:
  - name: trackmesh
    rules:
      - alert: TrackmeshRootDown
        expr: up{job=~"trackmesh.*"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer, or refuses the token."
      - alert: TrackmeshNoSavedPicture
        expr: >-
          count by (job) (up{job=~"trackmesh.*"})
          unless on (job) (trackmesh_picture_global == 1 and trackmesh_picture_age_seconds < 3)
        for: 20s
        labels: { severity: critical }
        annotations:
          summary: "No root of {{ $labels.job }} has a live global picture, so none reports on the radars."
      - alert: TrackmeshRootCutOff
        expr: trackmesh_connected == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not reach the root majority."
      - alert: TrackmeshReplicaFault
        expr: trackmesh_replica_faults > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees a replica that is unreachable, slow or unable to write. Run trackmesh status."
      - alert: TrackmeshHistoryIncomplete
        expr: max_over_time(trackmesh_history_complete[2m]) == 0 unless trackmesh_history_checking == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.instance }} lacks saved cycles."
      - alert: TrackmeshEpochConflict
        expr: trackmesh_epoch_conflict == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} hears a second global picture. Run trackmesh root retire."
      - alert: TrackmeshDiskFilling
        expr: trackmesh_disk_full_days < 7
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a week."
      - alert: TrackmeshRootClockWrong
        expr: abs(trackmesh_clock_offset_seconds) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by over 1 s."
      - alert: TrackmeshPasswordGuessing
        expr: sum by (job) (increase(trackmesh_refused_passwords_total[10m])) > 30
        labels: { severity: warning }
        annotations:
          summary: "The roots of {{ $labels.job }} have refused over 30 passwords in 10 minutes."
      - alert: TrackmeshRadarSilent
        expr: >-
          min by (job, radar) (trackmesh_radar_age_seconds) >= 3
          and on (job, radar) trackmesh_radar_on_duty == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Radar {{ $labels.radar }} is on duty and is not heard."
      - alert: TrackmeshRadarFeedFailed
        expr: >-
          max by (job, radar) (trackmesh_radar_feed_ok) == 0
          and on (job, radar) trackmesh_radar_on_duty == 1
          and on (job, radar) trackmesh_radar_age_seconds < 3
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Radar {{ $labels.radar }} is heard, but its sensor gives no data."
      - alert: TrackmeshRadarDuplicateId
        expr: max by (job, radar) (trackmesh_radar_duplicate_id) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Two running radars use the ID {{ $labels.radar }}."
      - alert: TrackmeshRadarMisaligned
        expr: max by (job, radar) (trackmesh_radar_misaligned) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Radar {{ $labels.radar }} is corrected, or the others contradict it."
      - alert: TrackmeshRadarClockWrong
        expr: >-
          max by (job, radar) (abs(trackmesh_radar_clock_offset_seconds)) > 1
          and on (job, radar) trackmesh_radar_age_seconds < 3
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of radar {{ $labels.radar }} is off by over 1 s."
