{{ config(materialized='materialized_view') }}

select count(*) from {{ source('public', 'items') }}
