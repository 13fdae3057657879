name: shop
profile: shop
models:
  # A full refresh creates, renames and drops materialized views in one block, which can't be all or nothing.
  +pre-hook: "SET LOCAL atomic_blocks = {{ 'off' if flags.FULL_REFRESH else 'on' }}"
flags:
  send_anonymous_usage_stats: false
