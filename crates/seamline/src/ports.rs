//! A node's four ports: SQL, Flight, HTTP and peers, in a row.

use std::io::ErrorKind;
use std::net::{IpAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::lock::GRACE;

pub const PER_NODE: u16 = 4;
pub const DEFAULT: u16 = 4567;

/// Below those that Linux gives to outgoing connections, one of which could take a node's port while it restarts.
fn free() -> Range<u16> {
    let outgoing = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let lowest = outgoing.split_whitespace().next().and_then(|port| port.parse().ok());
    10_000..lowest.filter(|&port| port >= 12_000).unwrap_or(32_768) / PER_NODE * PER_NODE
}

/// The first of a node's ports.
#[derive(Clone, Copy)]
pub struct Ports(pub u16);

impl Ports {
    /// The ports from `first` up, or any free ones for 0.
    pub fn choose(ip: IpAddr, first: u16) -> Result<Self> {
        if first != 0 {
            first.checked_add(PER_NODE - 1).with_context(|| format!("there aren't four ports from {first} up"))?;
            return Ok(Self(first));
        }
        let mut tries = 0;
        loop {
            let ports = Self(rand::random_range(free()) / PER_NODE * PER_NODE);
            // The UDP port of the same number is held until we exit, so that no other Seamline chooses these between
            // now and the node's start.
            match UdpSocket::bind((ip, ports.0)).and_then(|claim| ports.try_bind(ip).map(|_| claim)) {
                Ok(claim) => {
                    std::mem::forget(claim);
                    return Ok(ports);
                }
                Err(error) if error.kind() == ErrorKind::AddrInUse && tries < 1000 => tries += 1,
                Err(error) => return Err(error).with_context(|| format!("can't find free ports on {ip}")),
            }
        }
    }

    pub fn sql(self) -> u16 {
        self.0
    }

    pub fn flight(self) -> u16 {
        self.0 + 1
    }

    pub fn http(self) -> u16 {
        self.0 + 2
    }

    pub fn peer(self) -> u16 {
        self.0 + 3
    }

    /// Listens on all four, in that order.
    pub fn bind(self, ip: IpAddr) -> Result<[TcpListener; 4]> {
        let began = Instant::now();
        loop {
            match self.try_bind(ip) {
                Err(error) if error.kind() == ErrorKind::AddrInUse && began.elapsed() < GRACE => {}
                outcome => {
                    let (first, last) = (self.0, self.peer());
                    let advice =
                        || format!("can't listen on ports {first} to {last} of {ip} (--port 0 takes free ones)");
                    return outcome.with_context(advice);
                }
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn try_bind(self, ip: IpAddr) -> std::io::Result<[TcpListener; 4]> {
        let bind =
            |port| TcpListener::bind((ip, port)).and_then(|listener| listener.set_nonblocking(true).map(|()| listener));
        Ok([bind(self.sql())?, bind(self.flight())?, bind(self.http())?, bind(self.peer())?])
    }
}
