# Alert rules for Prometheus. They expect a scrape job named "eshuf" that asks every coordinator,
# with the administrator's token. Each coordinator reports on the whole cluster.
groups:
  - name: eshuf
    rules:
      - alert: EshufCoordinatorUnscraped
        expr: up{job="eshuf"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
      - alert: EshufNoMetrics
        expr: absent(eshuf_healthy)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator gives the cluster's health. Scraping needs the administrator's token."
      - alert: EshufUnhealthy
        expr: max(eshuf_healthy) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has a problem. `eshuf health` names it."
      - alert: EshufNoQuorum
        expr: max(eshuf_metadata_quorum) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd has no quorum, so no job can start, commit or be opened."
      - alert: EshufMetadataMemberDown
        expr: max by (member) (eshuf_metadata_member_voting) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "etcd member {{ $labels.member }} does not vote."
      - alert: EshufMetadataFull
        expr: max(eshuf_metadata_full) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "etcd is out of space, and refuses writes."
      - alert: EshufNoCoordinatorReady
        expr: max(eshuf_coordinator_ready) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator takes jobs, as when the metadata is lost. `eshuf health` says why."
      - alert: EshufCoordinatorDown
        expr: max by (coordinator) (eshuf_coordinator_ready) == 0 and on () max(eshuf_coordinator_ready) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Coordinator {{ $labels.coordinator }} takes no jobs."
      - alert: EshufWorkersSilent
        expr: min(eshuf_workers_silent) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers are silent. Restart them, or drain them if they are gone for good."
      - alert: EshufVersionsDiffer
        expr: count(max by (version) (eshuf_processes)) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Processes run different versions of eshuf."
      - alert: EshufBlobsLost
        expr: max(eshuf_blobs_lost) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} blobs have no copy left, and were not made again."
      - alert: EshufDatasetCopiesMissing
        expr: max(eshuf_dataset_copies_missing) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Datasets lack {{ $value }} copies."
      - alert: EshufHealingStuck
        expr: max(eshuf_copies_missing) > 0 and max(increase(eshuf_healed_bytes_total[10m])) == 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Copies are missing, and none is being made."
      - alert: EshufDiskNearlyFull
        expr: max by (worker) (eshuf_worker_disk_free_bytes / eshuf_worker_disk_size_bytes) < 0.1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.worker }} is over 90% full."
      - alert: EshufTeamNearQuota
        expr: max by (team) (eshuf_team_stored_bytes / eshuf_team_quota_bytes) > 0.9
        for: 30m
        labels: {severity: info}
        annotations:
          summary: "Team {{ $labels.team }} stores over 90% of its quota."
