# Beyond loopback, anyone on a private network was an admin

- **Showed as.** With `--secret-file` alone, a cluster without users let in every client whose address the Internet doesn't route, and so all behind a
  proxy.
- **Found by.** A reader of the documents, a model.
- **Cause.** The guard guessed trust from the client's address.
- **Fix.** Such a worker lets nobody in until there are users, unless it has `--insecure`, which now goes with a secret too. The guess is deleted.
- **Also checked.** SQL, Flight and HTTP; a cluster that has users but no password file.
- **Cost.** An open cluster beyond loopback needs `--admin-password-file` or `--insecure`.
- **Tests.** `test_beyond_loopback_only_an_insecure_cluster_lets_clients_in_without_users`.
