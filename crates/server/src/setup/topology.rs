//! The topology file: the replicas of a new cluster and their addresses.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::MemberDefinition;
use latchdb_replica::Settings;
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

use crate::config::is_default;
use crate::security::format_peer_name;
use crate::{Limits, ListenConfig, ServerError, files};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// The host names and IP addresses of load balancers. Every replica's certificate is valid for them too.
    #[serde(default, skip_serializing_if = "is_default")]
    pub load_balancer_hosts: Vec<String>,
    pub replicas: Vec<TopologyReplica>,
    /// Copied to every replica's configuration.
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
    /// Copied to every replica's configuration.
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Settings,
}

/// Each address is the `host:port` that others connect to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopologyReplica {
    pub name: String,
    pub region: String,
    /// A spanning member needs none, since its whole region counts as one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub failure_group: String,
    /// Whether it is a member of the spanning region. `region` then says where it stands.
    #[serde(default, rename = "spanning", skip_serializing_if = "is_default")]
    pub is_spanning: bool,
    /// The index of its shard. See `Topology::assign_shards` for the default.
    pub shard: Option<usize>,
    pub peer_address: String,
    pub resp_address: String,
    pub http_address: String,
    /// By default a replica binds each address that has an IP literal or `localhost`, and `[::]` for any other host.
    pub listen: Option<ListenConfig>,
}

impl Topology {
    pub fn load(path: &Path) -> Result<Topology, ServerError> {
        files::read_toml(path)
    }

    /// Gives each replica without `shard` the shard that has it as a member, or else the one with the fewest members in its
    /// failure group. `members_by_shard` has the present members of every shard.
    pub fn assign_shards(&mut self, mut members_by_shard: Vec<Vec<MemberDefinition>>) -> Result<(), ServerError> {
        let shard_count = members_by_shard.len();
        for (replica, index) in self.replicas.iter().filter_map(|replica| Some((replica, replica.shard?))) {
            let reject_index = || replica.build_error(format!("shard is {index}: expected less than {shard_count}"));
            members_by_shard.get_mut(index).ok_or_else(reject_index)?.push(replica.to_member());
        }
        if shard_count == 1 {
            self.replicas.iter_mut().for_each(|replica| replica.shard = None);
            return Ok(());
        }
        for replica in self.replicas.iter_mut().filter(|replica| replica.shard.is_none()) {
            let added = replica.to_member();
            let rank_shard = |members: &[MemberDefinition]| {
                let in_region = members.iter().filter(|member| member.region == added.region);
                let group_size = in_region.clone().filter(|member| member.failure_group == added.failure_group).count();
                (members.iter().all(|member| member.name != added.name), group_size, in_region.count())
            };
            replica.shard = (0..shard_count).min_by_key(|&index| rank_shard(&members_by_shard[index]));
            members_by_shard[replica.shard.unwrap_or(0)].push(added);
        }
        Ok(())
    }

    pub fn validate(&self) -> Result<(), ServerError> {
        // A peer is recognized by a name in its certificate.
        let is_peer_name = |host: &str| normalize_host(host).ends_with(&format_peer_name(""));
        if let Some(host) = self
            .load_balancer_hosts
            .iter()
            .find(|host| ServerName::try_from(host.as_str()).is_err() || is_peer_name(host))
        {
            return Err(ServerError::InvalidConfiguration(format!(
                "load_balancer_hosts has {host:?}: expected a host name or an IP address, without a port"
            )));
        }
        let (mut names, mut owners) = (HashSet::new(), HashMap::new());
        for replica in &self.replicas {
            replica.validate()?;
            if !names.insert(&replica.name) {
                return Err(replica.build_error("name is used twice".to_owned()));
            }
            for ((parameter, address), (host, port)) in
                replica.list_addresses().into_iter().zip(replica.parse_addresses()?)
            {
                if let Some(owner) = owners.insert((normalize_host(host), port), &replica.name) {
                    return Err(
                        replica.build_error(format!("{parameter} {address:?} is used twice, also by {owner:?}"))
                    );
                }
            }
        }
        Ok(())
    }
}

impl TopologyReplica {
    pub fn to_member(&self) -> MemberDefinition {
        let (region, failure_group) = match self.is_spanning {
            true => (SPANNING_REGION_NAME.to_owned(), self.region.clone()),
            false => (self.region.clone(), self.failure_group.clone()),
        };
        MemberDefinition { name: self.name.clone(), region, failure_group, peer_address: self.peer_address.clone() }
    }

    /// Checks the addresses, and that `name` is usable as a directory name and as a DNS label in a certificate.
    pub fn validate(&self) -> Result<(), ServerError> {
        let is_valid_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        let name = &self.name;
        if !(1..=63).contains(&name.len())
            || !name.bytes().all(is_valid_byte)
            || name.starts_with('-')
            || name.ends_with('-')
        {
            let expected =
                "name must have 1 to 63 characters from a-z, 0-9, '_' and '-', and not start or end with '-'";
            return Err(self.build_error(expected.to_owned()));
        }
        if self.region == SPANNING_REGION_NAME {
            return Err(self.build_error(format!("region {SPANNING_REGION_NAME:?} is reserved: use spanning = true")));
        }
        if self.failure_group.is_empty() && !self.is_spanning {
            return Err(self.build_error("failure_group is missing or empty".to_owned()));
        }
        self.parse_addresses().map(drop)
    }

    pub fn get_listen_config(&self) -> Result<ListenConfig, ServerError> {
        let [peer, resp, http] = self.parse_addresses()?.map(|(host, port)| {
            let default_ip: IpAddr = if normalize_host(host) == "localhost" {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            };
            SocketAddr::new(host.parse().unwrap_or(default_ip), port)
        });
        Ok(self.listen.clone().unwrap_or(ListenConfig { resp, http, peer }))
    }

    /// Returns the host names and IP addresses under which clients reach this replica.
    pub(super) fn list_client_hosts(&self) -> Result<[&str; 2], ServerError> {
        let [_, (resp_host, _), (http_host, _)] = self.parse_addresses()?;
        Ok([resp_host, http_host])
    }

    fn list_addresses(&self) -> [(&'static str, &str); 3] {
        [
            ("peer_address", &self.peer_address),
            ("resp_address", &self.resp_address),
            ("http_address", &self.http_address),
        ]
    }

    fn parse_addresses(&self) -> Result<[(&str, u16); 3], ServerError> {
        let [peer, resp, http] = self.list_addresses().map(|(parameter, address)| {
            split_address(address).ok_or_else(|| {
                self.build_error(format!("{parameter} {address:?} is not a host:port that others can connect to"))
            })
        });
        Ok([peer?, resp?, http?])
    }

    fn build_error(&self, reason: String) -> ServerError {
        ServerError::InvalidConfiguration(format!("replica {:?}: {reason}", self.name))
    }
}

/// Returns `host` as a certificate names it: in lower case, and without a final dot or an IPv6 zone.
pub(super) fn normalize_host(host: &str) -> String {
    host.split_once('%').map_or(host, |(ip, _)| ip).trim_end_matches('.').to_ascii_lowercase()
}

fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let port = port.parse().ok().filter(|&port| port != 0)?;
    match address.parse::<SocketAddr>() {
        Ok(socket_address) if socket_address.ip().is_unspecified() => None,
        Ok(_) => Some((host.trim_matches(['[', ']']), port)),
        Err(_) => matches!(ServerName::try_from(host), Ok(ServerName::DnsName(_))).then_some((host, port)),
    }
}
