# A lost log in a folder was taken for an outage

- **Showed as.** "No such file or directory" for ever, from coordinators and reads, instead of the advice to run `rebuild-log`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A missing folder was an error, where a missing key in etcd is an empty log.
- **Fix.** It is an empty log too, which the mirror shows to be behind.
- **Also checked.** A folder that is there but emptied, which couldn't be rebuilt either. If the whole store is away with it, that is still
  an outage.
- **Cost.** Coordinators exit if a `--meta` folder is unmounted while the store is not.
- **Tests.** `test_a_lost_log_in_a_folder_names_the_remedy`.
