apiVersion: v2
name: seamline
description: A distributed streaming SQL engine, which backfills materialized views over live data.
version: 0.34.0
kubeVersion: ">=1.27.0-0"
