"""Building views and keeping them exact: backfills, indexes, joins and plans."""
