# Prometheus alert rules for one cluster. Scrape every coordinator; see docs/monitoring.md.
groups:
  - name: fewround
    rules:
      - alert: FewroundNoLeader
        expr: absent(fewround_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No coordinator serves requests. Read the logs of the coordinators and of etcd.

      - alert: FewroundWorkerMissing
        expr: sum(fewround_workers{state=~"late|missing"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers do not answer. `fewround status` names them."

      - alert: FewroundWorkerRejected
        expr: max(fewround_rejected_workers) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The leader rejects a worker. `fewround workers` prints its address and the cause.

      - alert: FewroundWorkerSlow
        expr: max(fewround_slow_workers) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers are far slower than the others. `fewround status` names them."

      - alert: FewroundUnderReplicated
        expr: max by (dataset) (fewround_under_replicated_blocks) > 0
        for: 30m # a replaced file counts until its commit
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} blocks have too few copies. `fewround dataset show {{ $labels.dataset }}`
            lists them.

      - alert: FewroundZoneLost
        expr: max by (zone) (fewround_zone_workers{state="ready"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No worker of zone {{ $labels.zone }} answers. See docs/zones.md.

      # Exclude the datasets that have one replica, as with {dataset!="scratch"}.
      - alert: FewroundSingleZone
        expr: max by (dataset) (fewround_single_zone_blocks) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} blocks would not survive the loss of a zone.
            `fewround dataset repair {{ $labels.dataset }} --plan` lists the copies to make.

      - alert: FewroundJobDelayed
        expr: sum(fewround_active_jobs{status="delayed"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} jobs are delayed. `fewround status` says what each waits for."

      # With min_over_time, these three continue while no coordinator leads.
      - alert: FewroundCommitRefused
        expr: >-
          min by (dataset) (
            fewround_failure_age_seconds{cause="refused_commit"} < 7200
            or min_over_time(fewround_failure_age_seconds{cause="refused_commit"}[1h]) < 3600
          )
        labels: {severity: critical}
        annotations:
          summary: >-
            A commit was refused. `fewround dataset commit {{ $labels.dataset }} --dry-run`, with
            that commit's options, prints the causes.

      - alert: FewroundLimitBroken
        expr: >-
          min by (dataset) (
            fewround_failure_age_seconds{cause="broken_limit"} < 7200
            or min_over_time(fewround_failure_age_seconds{cause="broken_limit"}[1h]) < 3600
          )
        labels: {severity: critical}
        annotations:
          summary: A fit or refit of {{ $labels.dataset }} is beyond a limit. Review its result.

      - alert: FewroundJobUnsuccessful
        expr: >-
          min by (dataset) (
            fewround_failure_age_seconds{cause=~"refused_job|failed_job"} < 7200
            or min_over_time(fewround_failure_age_seconds{cause=~"refused_job|failed_job"}[1h]) < 3600
          )
        labels: {severity: warning}
        annotations:
          summary: A job on {{ $labels.dataset }} was refused or failed. See `fewround jobs`.

      # Exclude the datasets that have no daily delivery, as with {dataset!="archive"}.
      - alert: FewroundSnapshotStale
        expr: min by (dataset) (fewround_snapshot_age_seconds) > 26 * 3600
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.dataset }} has had no new snapshot for {{ humanizeDuration $value }}."

      # With last_over_time, these two continue while no coordinator leads. Exclude the models that
      # have no daily run, as with {model!="yearly"}.
      - alert: FewroundModelStale
        expr: >-
          min by (dataset, model) (last_over_time(fewround_model_publication_age_seconds[10m]))
          > 26 * 3600
        labels: {severity: critical}
        annotations:
          summary: >-
            Model {{ $labels.model }} has published no result for {{ humanizeDuration $value }}.
            See `fewround model history {{ $labels.model }}`.

      - alert: FewroundModelUnpublished
        expr: min by (dataset, model) (last_over_time(fewround_model_unpublished[10m])) == 1
        for: 20m # a scheduler repeats a run whose cause may pass
        labels: {severity: critical}
        annotations:
          summary: >-
            The latest result of model {{ $labels.model }} is held, refused or failed.
            `fewround model show {{ $labels.model }}` prints the cause.

      - alert: FewroundTokenFileInvalid
        expr: fewround_token_file_valid == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} cannot use its coordinator.toml, so it still accepts its earlier
            tokens. Its log has the cause, as token_file_invalid.

      - alert: FewroundCertificateExpiring
        expr: fewround_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: >-
            The {{ $labels.setting }} of {{ $labels.instance }} expires within 30 days, or is
            unreadable. Renew it, and restart the coordinator.
