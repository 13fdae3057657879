shop:
  target: local
  outputs:
    local:
      type: postgres
      host: 127.0.0.1
      port: "{{ env_var('SEAMLINE_PORT', '4567') | int }}"
      user: "{{ env_var('SEAMLINE_USER', 'seamline') }}"
      password: "{{ env_var('PGPASSWORD', '') }}"
      dbname: seamline
      schema: "{{ env_var('SEAMLINE_SCHEMA', 'public') }}"
      threads: 2
