# `COPY` loaded an Iceberg metadata file that was later than the folder's hint

- **Showed as.** Rows of a commit that had failed, although `version-hint.text` still named the file before.
- **Found by.** Reading the code.
- **Cause.** Only the files' numbers were looked at.
- **Fix.** Such a folder is refused. One without a hint [can't tell](../table-formats.md#what-a-folder-cannot-tell).
- **Test.** `test_a_folder_is_refused_if_its_last_metadata_file_is_not_the_one_that_its_hint_names`.
