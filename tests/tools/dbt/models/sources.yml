version: 2
sources:
  - name: public
    tables:
      - name: items
models:
  - name: revenue
    columns:
      - name: shop
        data_tests: [unique, not_null]
