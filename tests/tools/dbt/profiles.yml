shop:
  target: local
  outputs:
    local:
      type: postgres
      host: 127.0.0.1
      port: "{{ env_var('SEAMLINE_PORT', '4567') | int }}"
      user: seamline
      password: ""
      dbname: seamline
      schema: public
      threads: 2
