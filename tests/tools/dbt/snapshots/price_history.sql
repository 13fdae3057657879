{% snapshot price_history %}
{{ config(unique_key='id', strategy='check', check_cols=['price'], hard_deletes='invalidate') }}

select id, price from {{ source('public', 'items') }}
{% endsnapshot %}
