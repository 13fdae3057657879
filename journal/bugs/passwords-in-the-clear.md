# Without a secret, the passwords of sources and sinks were stored in the clear

- **Showed as.** After a plain `seamline up`, they could be read in the store and in every backup.
- **Found by.** The developers, before `ea64f08`.
- **Cause.** The only key followed from `--secret-file`, and settings were left as they were without one.
- **Fix.** `Vault::seal` encrypts a password or refuses it. Without a secret the key is `--key-file`, whose default is made for the user, and
  copied by `up` into its folder ([the options](../security.md#a-key-where-there-is-no-secret)).
- **Also checked.** Slots, sinks and Kafka tables; a restore on the same machine and on another; a worker started by hand; a secret that is given later.
- **Cost.** A store that goes to another machine needs its key. Workers that are started by hand with `--insecure` beyond loopback need `--key-file` to take a password.
- **Tests.** `test_no_password_is_stored_in_the_clear_by_a_cluster_without_a_secret`, `test_a_worker_that_is_started_by_hand_stores_passwords_under_the_users_key_or_not_at_all`.
