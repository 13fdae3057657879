//! Refuses a login in an address that has no use for one, before the address is printed, passed on or stored.
//!
//! This is no parser of a flag's value, because clap's errors repeat the value, and with it the password.

use anyhow::{Result, ensure};
use clap::ArgMatches;

const FOR_S3: &str = "S3 takes its keys from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
const FOR_ETCD: &str = "etcd is logged in to by a client certificate, with etcds://host:port/prefix and --tls-cert";
const FOR_PEERS: &str = "nodes know each other by --secret-file";

/// The flags that take an address, in any command, and what works in the place of a login.
const FLAGS: [(&str, &str); 7] = [
    ("store", FOR_S3),
    ("external", FOR_S3),
    ("to", FOR_S3),
    ("from", FOR_S3),
    ("meta", FOR_ETCD),
    ("advertise", FOR_PEERS),
    ("peer_advertise", FOR_PEERS),
];
/// The variables that say where S3 is.
const ENDPOINTS: [&str; 3] = ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"];

/// Fails if any address of a `command` has a user name or a password.
pub fn refuse(command: &ArgMatches) -> Result<()> {
    let check = |name: &str, address: &str, advice: &str| {
        ensure!(!has_login(address), "{name} takes no user name or password: remove all up to the @; {advice}");
        Ok(())
    };
    for (flag, advice) in FLAGS {
        for address in command.try_get_raw(flag).ok().flatten().into_iter().flatten().map(|it| it.to_string_lossy()) {
            check(&format!("--{}", flag.replace('_', "-")), &address, advice)?;
            for variable in ENDPOINTS.iter().filter(|_| address.starts_with("s3://")) {
                check(variable, &std::env::var(variable).unwrap_or_default(), FOR_S3)?;
            }
        }
    }
    Ok(())
}

/// Whether an `@` ends a login, rather than being part of a path.
fn has_login(address: &str) -> bool {
    let Some((before, _)) = address.split_once('@') else { return false };
    let after_scheme = before.split_once(":/").filter(|(scheme, _)| !scheme.contains(['/', ':']));
    let authority = after_scheme.map_or(before, |(_, rest)| rest.strip_prefix('/').unwrap_or(rest));
    match authority.split_once('/') {
        None => after_scheme.is_some() || authority.contains(':'),
        // A password may have a slash, as secret keys of S3 do. What comes before that is then no port.
        Some((hosts, _)) => {
            let mut ports = hosts.split(',').filter_map(|host| Some(host.rsplit_once(':')?.1));
            ports.any(|port| port.parse::<u16>().is_err() && !port.ends_with(']'))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_login_is_told_from_a_path_with_an_at_sign() {
        let logins = "etcd://u:p@h:1/x etcds://u@h:1 etcd://a:1,u:p@b:1/x s3://key:se/cret@b/x u:p@h:1 etcd:/u:p@h:1";
        let paths = "etcd://h:1/team@x etcd://[::1]:1/a@b s3://b/a@b file:///a@b /mnt/a:b@c ./u:p@h me@work s3://b";
        logins.split(' ').for_each(|address| assert!(has_login(address), "{address}"));
        paths.split(' ').for_each(|address| assert!(!has_login(address), "{address}"));
    }
}
