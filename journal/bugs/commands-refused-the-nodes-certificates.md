# `rebuild-log` and `restore` refused the certificates of `deploy/`

- **Showed as.** `cert.pem is no certificate for 127.0.0.1`.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** They checked it as a server's, though they listen nowhere.
- **Fix.** They only present it to etcd.
- **Cost.** None.
- **Tests.** `test_a_command_takes_a_certificate_for_any_host`.
