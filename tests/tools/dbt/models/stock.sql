{{ config(materialized='materialized_view', indexes=[{'columns': ['count']}]) }}

select count(*) from {{ source('public', 'items') }}
