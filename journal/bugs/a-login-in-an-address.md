# A password in an address was ignored, and stored

- **Showed as.** `--meta etcd://user:password@host` logged in to nothing, and the password lay in `proofs/<term>-log`. One in `AWS_ENDPOINT` lay in `aliases/`.
- **Fix.** One check of the command line refuses a login in any address, before anything is printed or written. A parser for each flag would not do, as
  clap's errors repeat the value.
- **Stores that have one.** Recorded addresses are compared without their logins, so the log isn't taken for another, nor the store for a copy.
  The alias is written again when a source or a sink next needs it, and the proof goes with its term's others after 10 s.
- **Not covered.** A login in an endpoint other than the store's first is part of that endpoint's fingerprint.
- **Tests.** `test_logins_in_urls.py`.
