# A backup was confirmed, and could not be restored

- **Showed as.** After its destination was unmounted halfway; or after two clusters' first backups ran to one place at once.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** The file that says whose the destination is was looked at only at the start, and written without a condition.
- **Fix.** It is created once, and read again at the end. A folder must have it before and after each write, and so must a restore's store have its own. Until that file is written, the folder must keep its device and inode: without that, a repeated attempt claimed the bare mount point.
- **Also checked.** New folders were never synced in their parents; they are now. Such files can now be made on a bucket without conditional `PUT`s, which could have no backups, sources or sinks.
- **Cost.** Two more looks at a folder for each object.
- **Tests.** `tests/storage/test_backup_places.py`; `test_a_bucket_without_conditional_puts_can_be_backed_up`.
