{{ config(materialized='materialized_view') }}

select max(total) as best from {{ ref('revenue') }}
