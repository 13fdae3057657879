{{ config(materialized='table', indexes=[{'columns': ['region']}]) }}

select region, count(*) from {{ source('public', 'items') }} join {{ ref('regions') }} using (shop) group by region
