# `rebuild-log` let a paused site serve old rows, if the new log had the old one's address

- **Showed as.** With all nodes paused and an empty etcd at their log's address, the command went through without `--old-site-is-off`.
- **Found by.** A reading of the code, by a model.
- **Cause.** It compared addresses, and `localhost` or a service's name leads elsewhere at each site.
- **Fix.** It calls each worker of the last commit. An answer or a refused connection shows that the machine's clocks run, so that its lease lapses. Silence demands the flag. So does a loopback address, if the last leader recorded another host's name.
- **What is left.** An operator can give the flag wrongly. Only [asking the store for each read](old-site-after-a-rebuild.md) would guard against that.
- **Cost.** The flag is also needed if a worker's machine is gone for good.
- **Tests.** `test_no_log_is_rebuilt_at_the_same_address_while_the_old_site_is_paused`.
