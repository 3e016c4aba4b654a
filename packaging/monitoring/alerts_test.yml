rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: a radar on duty is named once, through a failure of the root that reported it first
    interval: 10s
    input_series:
      - { series: 'trackmesh_radar_age_seconds{job="trackmesh", instance="a", radar="17"}', values: 5 15 stale }
      - { series: 'trackmesh_radar_on_duty{job="trackmesh", instance="a", radar="17"}', values: 1 1 stale }
      - { series: 'trackmesh_radar_age_seconds{job="trackmesh", instance="b", radar="17"}', values: 5+10x20 }
      - { series: 'trackmesh_radar_on_duty{job="trackmesh", instance="b", radar="17"}', values: 1x20 }
      - { series: 'trackmesh_radar_feed_ok{job="trackmesh", instance="b", radar="17"}', values: 0x20 }
      - { series: 'trackmesh_radar_clock_offset_seconds{job="trackmesh", instance="b", radar="17"}', values: 9x20 }
      # Off duty.
      - { series: 'trackmesh_radar_age_seconds{job="trackmesh", instance="b", radar="18"}', values: 5+10x20 }
      - { series: 'trackmesh_radar_on_duty{job="trackmesh", instance="b", radar="18"}', values: 0x20 }
      # Heard, with every other fault.
      - { series: 'trackmesh_radar_age_seconds{job="trackmesh", instance="b", radar="19"}', values: 0x20 }
      - { series: 'trackmesh_radar_on_duty{job="trackmesh", instance="b", radar="19"}', values: 1x20 }
      - { series: 'trackmesh_radar_feed_ok{job="trackmesh", instance="b", radar="19"}', values: 0x20 }
      - { series: 'trackmesh_radar_clock_offset_seconds{job="trackmesh", instance="b", radar="19"}', values: -2+0x20 }
      - { series: 'trackmesh_radar_duplicate_id{job="trackmesh", instance="b", radar="19"}', values: 1x20 }
      - { series: 'trackmesh_radar_misaligned{job="trackmesh", instance="b", radar="19"}', values: 1x20 }
    alert_rule_test:
      - eval_time: 30s
        alertname: TrackmeshRadarSilent
        exp_alerts:
          - exp_labels: { job: trackmesh, radar: "17", severity: critical }
            exp_annotations: { summary: Radar 17 is on duty and is not heard. }
    promql_expr_test:
      - eval_time: 3m
        expr: count by (alertname, radar) (ALERTS)
        exp_samples:
          - { labels: '{alertname="TrackmeshRadarSilent", radar="17"}', value: 1 }
          - { labels: '{alertname="TrackmeshRadarFeedFailed", radar="19"}', value: 1 }
          - { labels: '{alertname="TrackmeshRadarClockWrong", radar="19"}', value: 1 }
          - { labels: '{alertname="TrackmeshRadarDuplicateId", radar="19"}', value: 1 }
          - { labels: '{alertname="TrackmeshRadarMisaligned", radar="19"}', value: 1 }

  - name: each fault of a root raises its alert, and the picture is missed only when no root has it
    interval: 10s
    input_series:
      - { series: 'up{job="trackmesh", instance="a"}', values: 1x6 0x200 }
      - { series: 'trackmesh_picture_global{job="trackmesh", instance="a"}', values: 1x6 stale }
      - { series: 'trackmesh_picture_age_seconds{job="trackmesh", instance="a"}', values: 0.5x6 stale }
      - { series: 'up{job="trackmesh", instance="b"}', values: 1x200 }
      - { series: 'trackmesh_picture_global{job="trackmesh", instance="b"}', values: 1x200 }
      - { series: 'trackmesh_picture_age_seconds{job="trackmesh", instance="b"}', values: 5+10x200 }
      - { series: 'trackmesh_connected{job="trackmesh", instance="b"}', values: 1x6 0x200 }
      - { series: 'trackmesh_replica_faults{job="trackmesh", instance="b"}', values: 0x6 1x200 }
      - { series: 'trackmesh_history_complete{job="trackmesh", instance="b"}', values: 1x6 0x200 }
      - { series: 'trackmesh_history_complete{job="trackmesh", instance="c"}', values: 0x206 }
      - { series: 'trackmesh_history_checking{job="trackmesh", instance="c"}', values: 1x206 }
      - { series: 'trackmesh_epoch_conflict{job="trackmesh", instance="b"}', values: 0x6 1x200 }
      - { series: 'trackmesh_disk_full_days{job="trackmesh", instance="b"}', values: 8x6 6x200 }
      - { series: 'trackmesh_clock_offset_seconds{job="trackmesh", instance="b"}', values: 0x6 -2+0x200 }
      - { series: 'trackmesh_refused_passwords_total{job="trackmesh", instance="b"}', values: 0+1x200 }
    promql_expr_test:
      - { eval_time: 1m, expr: ALERTS, exp_samples: [] }
      - eval_time: 34m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TrackmeshRootDown", instance="a"}', value: 1 }
          - { labels: '{alertname="TrackmeshNoSavedPicture"}', value: 1 }
          - { labels: '{alertname="TrackmeshRootCutOff", instance="b"}', value: 1 }
          - { labels: '{alertname="TrackmeshReplicaFault", instance="b"}', value: 1 }
          - { labels: '{alertname="TrackmeshHistoryIncomplete", instance="b"}', value: 1 }
          - { labels: '{alertname="TrackmeshEpochConflict", instance="b"}', value: 1 }
          - { labels: '{alertname="TrackmeshDiskFilling", instance="b"}', value: 1 }
          - { labels: '{alertname="TrackmeshRootClockWrong", instance="b"}', value: 1 }
          - { labels: '{alertname="TrackmeshPasswordGuessing"}', value: 1 }
