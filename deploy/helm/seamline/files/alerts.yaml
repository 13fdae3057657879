# Prometheus alert rules. Each cluster is one job, which scrapes all its workers. The job's name must contain "seamline".
groups:
  - name: seamline
    rules:
      - alert: SeamlineStale
        expr: max by (job) (seamline_staleness_seconds{job=~".*seamline.*"}) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The stalest view is {{ $value | humanizeDuration }} behind. `seamline status` names the cause.
      - alert: SeamlineNoLeader
        expr: max by (job) (seamline_leader_reachable{job=~".*seamline.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No worker reaches a leader, so nothing commits. Check the coordinators, etcd and the bucket.
      - alert: SeamlineWorkerDown
        expr: up{job=~".*seamline.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The worker at {{ $labels.instance }} doesn't answer, or refuses the scraper's password.
      - alert: SeamlineDown
        expr: absent(seamline_leader_reachable{job=~".*seamline.*"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No worker can be scraped.
      - alert: SeamlineUnreadable
        expr: max by (job, relation) (seamline_unreadable{job=~".*seamline.*"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Reads of {{ $labels.relation }} fail. `SELECT * FROM seamline.unreadable` says why.
      - alert: SeamlineSourceDown
        expr: max by (job) (seamline_sources_down{job=~".*seamline.*"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A table doesn't follow its source. `SELECT * FROM seamline.sources` says why.
      - alert: SeamlineSinkDown
        expr: max by (job) (seamline_sinks_down{job=~".*seamline.*"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A sink can't send. `SELECT * FROM seamline.sinks` says why.
