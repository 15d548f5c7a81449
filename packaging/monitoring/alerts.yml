# Prometheus alert rules for nodes and relays that are scraped by a job whose name starts with "strandline".
groups:
  - name: strandline
    rules:
      - alert: StrandlineDown
        expr: up{job=~"strandline.*"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: StrandlineStrandsStopped
        expr: strandline_leaderless_strands > 0 and strandline_fragile_strands > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Strands on {{ $labels.instance }} have no majority. Run strandline doctor there."
      - alert: StrandlineVoterWaiting
        expr: strandline_waiting_strands > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has restarted, and waits in {{ $value }} strands for a storage device that is away. strandline doctor names it."
          description: "If its disk was not restored, run strandline vouch there, or strandline pool vouch POOL as the pool's keeper."
      - alert: StrandlineSealUnspent
        expr: strandline_unspent_seals > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been vouched for, and a relay that is down still holds its seal. Restore no snapshot of its disk meanwhile."
      # A restart takes less than this, and so does a pool's repair.
      - alert: StrandlineStrandsFragile
        expr: strandline_fragile_strands > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} strands on {{ $labels.instance }} are one failure from stopping. Run strandline doctor there."
      - alert: StrandlineStrandsDegraded
        expr: strandline_degraded_strands - strandline_fragile_strands > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} strands on {{ $labels.instance }} lack a voter, and can still spare another."
      - alert: StrandlineStrandsUnopened
        expr: strandline_unopened_strands > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} can't open {{ $value }} strands. Check its disk."
      - alert: StrandlineHostFillingUp
        expr: strandline_host_bytes / (strandline_host_bytes_limit > 0) > 0.8 or strandline_host_strands / strandline_host_strands_limit > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its quota."
      - alert: StrandlineHostOutgrown
        expr: strandline_host_outgrown_strands > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room for the commits of {{ $value }} strands."
      # A host that has never been backed up counts too, once it has had guests for a day.
      - alert: StrandlineBackupOld
        expr: time() - strandline_host_backup_timestamp_seconds > 36 * 3600 and strandline_host_largest_creator_strands > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not backed up all its guests for days. See strandline-backup.service."
      # A relay drops copies and feeds first, and that does no harm.
      - alert: StrandlineRelayOverloaded
        expr: sum without (class) (rate(strandline_relay_dropped_total{class=~"live|quorum"}[5m])) > 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is dropping payments' packets. Add a relay, or give it more bandwidth."
      - alert: StrandlineRelayRefusing
        expr: sum without (what) (rate(strandline_relay_refusals_total{what=~"reservation|quota"}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is turning devices away: it is full, or has used its month's traffic."
