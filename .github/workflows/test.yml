name: test
on: [push, pull_request]
permissions:
  contents: read
jobs:
  test:
    runs-on: ubuntu-latest
    # The tests install Debian's packages, and on a small runner they take hours.
    container: rust:1-bookworm
    timeout-minutes: 300
    steps:
      - uses: actions/checkout@v4
        with:
          # The tests of upgrades build the previous release's commit.
          fetch-depth: 0
      - run: ./test
