//! The address of a client behind proxies.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, de};
use tungstenite::http::HeaderMap;

/// Deserializes the key `trusted_proxies` of a configuration.
pub fn deserialize_trusted_proxies<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<IpNet>, D::Error> {
    let networks = Vec::<ProxyNetwork>::deserialize(deserializer)?;
    Ok(networks.into_iter().map(|network| network.0).collect())
}

struct ProxyNetwork(IpNet);

/// Only an error of a visitor gets the position of its element.
impl<'de> Deserialize<'de> for ProxyNetwork {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct TextVisitor;

        impl de::Visitor<'_> for TextVisitor {
            type Value = ProxyNetwork;

            fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str("an IP network")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<ProxyNetwork, E> {
                ProxyNetwork::parse(text).map_err(E::custom)
            }
        }

        deserializer.deserialize_str(TextVisitor)
    }
}

impl ProxyNetwork {
    fn parse(text: &str) -> Result<Self, String> {
        match (text.parse::<IpNet>(), text.parse::<IpAddr>()) {
            (Ok(network), _) if network.prefix_len() > 0 => Ok(Self(network)),
            (Ok(_), _) => Err(format!(
                "{text:?} would let every client forge its address: name only the proxies' networks"
            )),
            (_, Ok(address)) => Err(format!(
                "the IP address {text:?} needs a prefix length, as in \"{}\"",
                IpNet::from(address)
            )),
            _ => Err(format!("expected an IP network such as \"10.0.0.0/24\", found {text:?}")),
        }
    }
}

pub(crate) fn is_trusted(trusted_proxies: &[IpNet], address: IpAddr) -> bool {
    trusted_proxies.iter().any(|network| network.contains(&address.to_canonical()))
}

/// Returns the last address in `X-Forwarded-For` that is not a trusted proxy's, or `proxy` if there is
/// none. Each proxy appends the address of its peer, so a client can write only the entries before that.
pub(crate) fn find_client_address(
    trusted_proxies: &[IpNet],
    proxy: IpAddr,
    headers: &HeaderMap,
) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").into_iter().rev();
    let entries = lines.flat_map(|line| line.as_bytes().rsplit(|&byte| byte == b','));
    let mut addresses = entries.map_while(parse_entry);
    addresses.find(|&address| !is_trusted(trusted_proxies, address)).unwrap_or(proxy)
}

/// Some load balancers append the port too.
fn parse_entry(entry: &[u8]) -> Option<IpAddr> {
    let text = std::str::from_utf8(entry).ok()?.trim();
    text.parse().or_else(|_| text.parse().map(|address: SocketAddr| address.ip())).ok()
}

#[cfg(test)]
mod tests {
    use tungstenite::http::HeaderValue;

    use super::*;

    #[test]
    fn takes_the_last_address_that_no_trusted_proxy_has() {
        let cases: [(&[&[u8]], &str); 8] = [
            (&[], "10.0.0.1"),
            (&[b"192.0.2.1"], "192.0.2.1"),
            (&[b"198.51.100.9, 127.0.0.1, 192.0.2.1"], "192.0.2.1"),
            (&[b"198.51.100.9", b"192.0.2.1,10.0.0.2", b"::ffff:10.0.0.3"], "192.0.2.1"),
            (&[b"\xff, 10.0.0.2, 192.0.2.1:4711"], "192.0.2.1"),
            (&[b"[2001:db8::1]:4711"], "2001:db8::1"),
            (&[b"198.51.100.9, unknown"], "10.0.0.1"),
            (&[b"10.0.0.2"], "10.0.0.1"),
        ];
        let (trusted_proxies, proxy) = (["10.0.0.0/8".parse().unwrap()], [10, 0, 0, 1].into());
        for (lines, expected) in cases {
            let mut headers = HeaderMap::new();
            for line in lines {
                headers.append("X-Forwarded-For", HeaderValue::from_bytes(line).unwrap());
            }
            let address = find_client_address(&trusted_proxies, proxy, &headers);
            assert_eq!(address.to_string(), expected, "{headers:?}");
        }
    }
}
