name: shop
profile: shop
models: &shared
  +grants:
    select: "{{ var('readers', []) }}"
  +persist_docs: {relation: true, columns: true}
seeds: *shared
snapshots: *shared
flags:
  send_anonymous_usage_stats: false
