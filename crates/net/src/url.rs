//! The addresses that clients use: `HOST:PORT`, a URL, or a path under a client's one URL.

use std::io;

use tungstenite::http::Uri;

use crate::parse_server_name;

/// Follows the path of every URL. Executors and relays accept any path.
const SOCKET_PATH: &str = "/v1/socket";

/// The base URL of a server, or of a proxy for servers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Url {
    pub has_tls: bool,
    /// `HOST:PORT`, also if the text has no port.
    pub address: String,
    /// The host and any port, as in the text.
    pub authority: String,
    /// It has no slash at its end, and so may be empty.
    pub path: String,
    /// Empty, or with its question mark.
    pub query: String,
}

impl Url {
    pub fn parse(text: &str) -> io::Result<Self> {
        let parse = || {
            let uri: Uri = text.parse().ok()?;
            let has_tls = match uri.scheme_str()? {
                "https" | "wss" => true,
                "http" | "ws" => false,
                _ => return None,
            };
            let authority = uri.authority()?.to_string();
            let address = match authority == uri.host()? {
                true => format!("{authority}:{}", if has_tls { 443 } else { 80 }),
                false => authority.clone(),
            };
            parse_server_name(&address).ok()?;
            let path = uri.path().trim_end_matches('/').to_owned();
            let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
            Some(Self { has_tls, address, authority, path, query })
        };
        parse().ok_or_else(|| {
            let message = format!("{text:?} is not an http or https URL, or has a user name");
            io::Error::new(io::ErrorKind::InvalidInput, message)
        })
    }

    /// Returns the request target of the WebSocket of the server at `subpath`.
    pub(crate) fn format_socket_target(&self, subpath: &str) -> String {
        format!("{}{}{SOCKET_PATH}{}", self.path, subpath.trim_end_matches('/'), self.query)
    }
}

pub fn is_url(address: &str) -> bool {
    address.contains("://")
}

pub fn check_public_address(address: &str) -> io::Result<()> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.~".contains(&byte);
    let is_segment = |text: &str| !matches!(text, "" | "." | "..") && text.bytes().all(is_plain);
    let message = match address.strip_prefix('/') {
        Some(path) if path.split('/').all(is_segment) => return Ok(()),
        Some(_) => {
            format!("each segment of path {address:?} must be a name of A-Z a-z 0-9 - _ . ~")
        }
        None if is_url(address) => return Url::parse(address).map(drop),
        None if parse_server_name(address).is_ok() => return Ok(()),
        None => format!("{address:?} is not HOST:PORT, a URL, or a path that begins with a slash"),
    };
    Err(io::Error::new(io::ErrorKind::InvalidInput, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derives_the_address_and_the_target_of_a_socket() {
        for (text, subpath, address, target) in [
            ("https://game.example", "", "game.example:443", "/v1/socket"),
            ("ws://[::1]/a/", "/relays", "[::1]:80", "/a/relays/v1/socket"),
            ("wss://game.example:8443/a?b=c", "/d", "game.example:8443", "/a/d/v1/socket?b=c"),
        ] {
            let url = Url::parse(text).unwrap();
            assert_eq!((&*url.address, &*url.format_socket_target(subpath)), (address, target));
        }
    }

    #[test]
    fn refuses_malformed_public_addresses() {
        for address in ["/executors/a-1", "https://game.example/a", "192.0.2.1:7300"] {
            assert!(check_public_address(address).is_ok(), "{address}");
        }
        let paths = ["", "/", "a/b", "//host/a", "/a/../b", "/a?b", "/a b", "/a/", "/{core}"];
        let urls =
            ["game.example", "ftp://host", "https://", "https://a@host", "http://host:99999"];
        for address in paths.into_iter().chain(urls) {
            assert!(check_public_address(address).is_err(), "{address}");
        }
    }
}
