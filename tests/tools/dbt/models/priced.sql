select shop, id, price from {{ source('public', 'items') }} where price is not null
