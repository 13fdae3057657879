{{ config(materialized='materialized_view') }}

select shop, sum(price) as total from {{ ref('dear') }} group by shop
