select * from {{ ref('priced') }} where price >= {{ var('least', 0) }}
