//! The names for which a deployment's authority can sign.
//!
//! Whoever trusts `ca.pem` trusts the holder of its key for these names. They cover the hosts'
//! siblings too, so that a new host is usually accepted by the clients that already run.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use leasehold_net::IDENTITY_DOMAIN;
use rcgen::{CidrSubnet, GeneralSubtree, NameConstraints};

/// No public website has an address in these networks.
const PRIVATE_NETWORKS: [(IpAddr, u8); 6] = [
    (IpAddr::V4(Ipv4Addr::new(10, 0, 0, 0)), 8),
    (IpAddr::V4(Ipv4Addr::new(100, 64, 0, 0)), 10),
    (IpAddr::V4(Ipv4Addr::new(127, 0, 0, 0)), 8),
    (IpAddr::V4(Ipv4Addr::new(172, 16, 0, 0)), 12),
    (IpAddr::V4(Ipv4Addr::new(192, 168, 0, 0)), 16),
    (IpAddr::V6(Ipv6Addr::new(0xfc00, 0, 0, 0, 0, 0, 0, 0)), 7),
];

/// `hosts` are host names and IP addresses. Their order and repetitions do not matter.
pub fn derive_name_constraints<'a>(hosts: impl IntoIterator<Item = &'a str>) -> NameConstraints {
    let (mut domains, mut networks) = (BTreeSet::new(), BTreeSet::new());
    for host in hosts {
        match host.parse() {
            Ok(address) => networks.insert(find_network(address)),
            Err(_) => domains.insert(find_domain(host)),
        };
    }
    // A permitted name includes those under it, and a host may be named like a top-level domain.
    let suffixes = domains.iter().filter(|domain| is_public_suffix(domain));
    let mut excluded_subtrees: Vec<_> =
        suffixes.map(|suffix| GeneralSubtree::DnsName(format!(".{suffix}"))).collect();
    // A type of name without a permitted subtree would be unconstrained.
    if networks.is_empty() {
        let all_addresses = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
        excluded_subtrees.extend(all_addresses.map(|address| to_subtree((address, 0))));
    }
    domains.insert(IDENTITY_DOMAIN.to_owned());
    let domains = domains.into_iter().map(GeneralSubtree::DnsName);
    let permitted_subtrees = domains.chain(networks.into_iter().map(to_subtree)).collect();
    NameConstraints { permitted_subtrees, excluded_subtrees }
}

/// Returns the host's parent domain, or the host itself if strangers own names under that parent.
fn find_domain(host: &str) -> String {
    let host = host.trim_end_matches('.').to_ascii_lowercase();
    match host.split_once('.') {
        Some((_, parent))
            if psl::domain_str(&host).is_some_and(|own| own.len() <= parent.len()) =>
        {
            parent.to_owned()
        }
        _ => host,
    }
}

fn is_public_suffix(domain: &str) -> bool {
    psl::suffix(domain.as_bytes()).is_some_and(|suffix| suffix.is_known() && suffix == domain)
}

/// Returns the private network that has `address`, or else the address alone.
fn find_network(address: IpAddr) -> (IpAddr, u8) {
    let is_member = |&(network, prefix_bits): &(IpAddr, u8)| match (network, address) {
        (IpAddr::V4(network), IpAddr::V4(address)) => {
            (network.to_bits() ^ address.to_bits()).leading_zeros() >= prefix_bits.into()
        }
        (IpAddr::V6(network), IpAddr::V6(address)) => {
            (network.to_bits() ^ address.to_bits()).leading_zeros() >= prefix_bits.into()
        }
        _ => false,
    };
    let address_bits = if address.is_ipv4() { 32 } else { 128 };
    PRIVATE_NETWORKS.into_iter().find(is_member).unwrap_or((address, address_bits))
}

fn to_subtree((address, prefix_bits): (IpAddr, u8)) -> GeneralSubtree {
    GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(address, prefix_bits))
}
