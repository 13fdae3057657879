# Security: who gets in, and how the first admin does

**Problem.** Anyone who could reach a port was an admin. Yet `seamline up` must stay free of set-up, and a cluster with only
`--secret-file` must go on taking clients without a password, as scripts rely on that. These options were weighed, not built.

## The first admin

| option | why not |
| --- | --- |
| The secret is also the admin's password. | It would lock out the clients of every cluster that has a secret. |
| The cluster is open until the first `CREATE USER`. | Beyond loopback, that is a race with strangers. |
| Each node has a built-in admin, from a flag. | Two homes for accounts, and a worker started without the flag is open. |

**Chosen:** the second, and a flag that ends the race. A worker with `--admin-password-file` lets nobody in until it has put that
admin in the catalog, by an ordinary command. The price: a secret alone leaves clients unchecked. At first nodes only warned of that,
in a log that nobody reads. Now such a node also turns away addresses outside the private ranges, and warns each SQL session.

## The passwords of sources

A node has to present them, so they can't be hashed. They lay in the catalog in the clear, for anyone with a copy of the bucket. Now they
are encrypted under a key derived from the cluster's secret, the one thing that all nodes have and the store doesn't. The price is that
the secret can no longer be changed for free, so only settings that hold a password are encrypted, and a wrong secret stops nothing for good.

## Checking each statement

A login only says who a client is. Its role is looked up in the catalog that each statement is planned against, which costs nothing
more, and needs no message to revoke. It also lets an open cluster take connections while its log is down: if that guess is wrong,
the statements are refused. The role that a statement takes is a `match` without a default, so a new one doesn't compile unguarded.

**What that missed.** A transaction holds its changes until `COMMIT`, which isn't planned. So an admin could leave a `CREATE USER`
pending, and commit it after being dropped. We found it by reading; `COMMIT` now checks again.

## Peers

The handshake had both ends send their proofs at once. So anyone who connected got an HMAC of known bytes, and could guess a weak
secret offline. Now the dialer proves first, and a stranger gets zeros. TLS goes beneath it, and checks only the listener's name.

rustls uses aws-lc-rs, not ring, because the S3 client links that already. The cost of TLS was not measured.

## Browsers

With HTTP's own password prompt, a browser adds the password to any site's request. So the console has its own form, and sets the header
itself. An open cluster has no such defence, and relies on `Origin` and `Host`. Only there is `Host` checked, so that load balancers work.

## The guide, as it was run

The shell blocks of [deploying.md](../docs/manual/deploying.md) were taken from the file and run with other host names: three machines of one
core, systemd 252, etcd 3.4, and SeaweedFS over plain HTTP on a fourth. Three things differed. The binary was a dev build, etcd's was
copied in rather than installed with apt, and systemd ran in a namespace, as those machines boot without it; so no reboot was tried.

Then `seamline chaos --connect` ran for 180 s over TLS. Meanwhile a fourth worker joined and left, each machine restarted with a new
certificate, and all of one machine's services were frozen for 20 s and then killed. No promise was broken in 6,721 reads and 2,055
statements, and the longest time without a commit was 5.3 s. That mode doesn't judge the two promises about time.

## Rights are checked where a change takes effect

A statement's role used to be checked only as it was planned, and a client can put any time between that and its effect. Now the role is a
premise of the statement's binding (`core/binding`), which the leader, the epoch or the producer's home checks in the catalog of that moment. What
goes on reading an old commit (a `READ ONLY` transaction, a cursor, a portal) asks for the latest at each statement.

| option | why it lost |
| --- | --- |
| End a dropped user's connections | A worker that is cut off wouldn't hear of the drop. |
| Let a snapshot serve for a second at most | One more timer, and still a window. |
| Refuse connections while the log is down | Drivers report that without a SQLSTATE, so an open cluster's clients couldn't tell an outage from a mistake. They are connected, and none of their requests is read. |

## A key where there is no secret

A cluster on loopback needs no set-up, and yet its store and its backups must show no password. So each user of a machine has a key, and `up` keeps a copy in
the cluster's folder, for a container whose home doesn't last. The price is that one user's clusters share a key.

| option | why it lost |
| --- | --- |
| `up` makes a `--secret-file` | Nodes prove that to each other, so a worker that is started by hand could no longer join. |
| A new key for each folder | Every restore, moved store and added worker would need a flag, even on the same machine. |
| Refuse passwords without a secret | To follow a database is among the first things that one tries. |

## Places for those who are logging in

A login can take a hundred kilobytes or more, and a port has 5,000 connections. So only as many clients as memory allows may be logging in at once.

| option | why it lost |
| --- | --- |
| Make each login small | TLS and HTTP/2 have buffers and tables of their own, which come to tens of kilobytes. |
| Fewer connections on a small worker | A stranger could then shut a port with a few hundred silent ones. |
| Cut off the oldest at once | A burst of honest clients would cut each other off. |
