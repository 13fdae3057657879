# A serializable string that committed midway had write skew

- **Showed as.** `TRUNCATE q; SELECT * FROM q; INSERT INTO archive ...; SELECT * FROM a_view_of_archive; INSERT INTO archive ...` committed beside a session that
  inserted into `q` because `archive` lacked the second row. A string that only read saw two epochs, if a `REFRESH MATERIALIZED VIEW` stood between its queries.
- **Cause.** The read of the view had the earlier statements committed, and some of their reads could not be carried to the next commit. The refresh dropped the string's snapshot.
- **Fix.** [Such a commit is refused](../no-commit-after-a-read.md) once the string has read, and only a `FLUSH` drops the snapshot.
- **Tests.** `test_early_commits.py`.
