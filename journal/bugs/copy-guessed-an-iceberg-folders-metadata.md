# `COPY` of an Iceberg folder could load an uncommitted or an old snapshot

- **Found by.** A model, by reading. It was a known issue.
- **Showed as.** The rows of a commit that had never reached the catalog. Or, once `write.metadata.path` was set, the rows from before that.
- **Cause.** It took the folder's last metadata file, although [a folder can't tell](../table-formats.md#what-a-folder-cannot-tell) whether that is the current one.
- **Fix.** It takes that file only if `version-hint.text` names it, or if its name is of a table without a catalog. Otherwise it asks for the catalog or the metadata file.
- **Elsewhere.** A Delta Lake log's files are committed by their names, and a catalog-managed one was already refused.
- **Trusted.** The specification makes the creation of `v7.metadata.json` the commit, and SeaweedFS's catalog names its files so too. A catalog that uses such names and leaves one behind uncommitted would still mislead `COPY`, as would a hint that nobody updates any more once the metadata has moved.
- **Cost.** Most tables of Spark's and pyiceberg's catalogs no longer load by their folder.
- **Tests.** `test_a_folder_without_a_hint_gives_no_uncommitted_rows`, `test_a_folder_gives_no_old_rows_once_its_metadata_has_moved`.
