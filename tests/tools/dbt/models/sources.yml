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
    description: What each shop's dear items cost
  - name: prices
    description: Each item's latest price
    columns:
      - name: price
        description: In pounds
