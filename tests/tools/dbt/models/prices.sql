{{ config(materialized='incremental', unique_key=['shop', 'id'], on_schema_change='append_new_columns') }}

select shop, id, price {% if var('least', 0) %}, added {% endif %}
from {{ source('public', 'items') }}
{% if is_incremental() %} where id > (select min(id) from {{ this }}) {% endif %}
