use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use leasehold_config::{
    ConfigError, LedgerConfig, generate_signing_key, load_signing_key, save_signing_key,
};

const LEDGER_CONFIG: &str = r#"version = 1
name = "ledger-1"
index = 0
data_dir = "data"
genesis = "genesis.toml"
client_listen = "127.0.0.1:7001"
peer_listen = "127.0.0.1:7201"
http_listen = "127.0.0.1:7101"
peers = [
    "a.example:7200", "b.example:7200", "c.example:7200",
    "d.example:7200", "[::1]:7200",
]
voters = ["a.example:1", "b.example:1", "c.example:1", "d.example:1", "[::1]:1"]
[limits]
max_connections = 10
"#;

fn load_ledger_config(text: &str) -> Result<LedgerConfig, ConfigError> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.toml");
    fs::write(&path, text).unwrap();
    LedgerConfig::load(&path)
        .inspect(|config| assert_eq!(config.data_dir, directory.path().join("data")))
}

fn convert_to_windows(text: &str) -> String {
    format!("\u{feff}{}", text.replace('\n', "\r\n"))
}

#[test]
fn accepts_a_byte_order_mark_and_crlf() {
    let config = load_ledger_config(&convert_to_windows(LEDGER_CONFIG)).unwrap();
    assert_eq!((config.name.as_str(), config.limits.max_connections), ("ledger-1", 10));
}

#[test]
fn names_the_file_line_and_key_of_each_error() {
    let cases = [
        ("max_connections", "max_conections", 15, "limits.max_conections", "unknown field"),
        ("= 10", "= \"ten\"", 15, "limits.max_connections", "invalid type"),
        ("\"ledger-1\"", "ledger-1", 2, "name", "quoted"),
        ("index = 0", "index = 0\nindex = 1", 4, "index", "duplicate"),
        ("= 10", "= 0", 15, "limits.max_connections", "at least 1"),
        ("name = ", "name =\u{a0}", 2, "name", "U+00A0"),
        ("\"ledger-1\"", "\u{201c}ledger-1\u{201d}", 2, "name", "U+201C"),
        ("index = 0", "index = -1", 3, "index", "expected u16"),
        ("d.example:7200", "d.example", 11, "peers[3]", "HOST:PORT"),
        ("127.0.0.1:7101", "0.0.0.0:7101", 8, "http_listen", "[tls]"),
        ("genesis.toml", "data/genesis.toml", 5, "genesis", "outside"),
        ("[limits]", "trusted_proxies = ['10.0.0.1']\n[limits]", 14, "trusted_proxies[0]", "IP"),
        (
            "[limits]",
            "trusted_proxies = ['::1']\n[limits]",
            14,
            "trusted_proxies[0]",
            "\"::1/128\"",
        ),
        (
            "[limits]",
            "trusted_proxies = ['0.0.0.0/0']\n[limits]",
            14,
            "trusted_proxies[0]",
            "forge",
        ),
        ("[limits]", "public_relays = ['relays/a']\n[limits]", 14, "public_relays[0]", "a slash"),
        ("[limits]", "public_archives = ['a:7000']\n[limits]", 14, "public_archives[0]", "a URL"),
        ("version = 1", "version = 2\nnew_key = 1", 1, "version", "version 2"),
    ];
    for (original, replacement, line, key, cause) in cases {
        let text = LEDGER_CONFIG.replace(original, replacement);
        for text in [convert_to_windows(&text), text] {
            let message = load_ledger_config(&text).unwrap_err().to_string();
            let location = format!("ledger.toml, line {line}, key `{key}`: ");
            assert!(message.contains(&location) && message.contains(cause), "{message}");
        }
    }
}

#[test]
fn names_a_missing_key() {
    let error = load_ledger_config(&LEDGER_CONFIG.replace("index = 0", "")).unwrap_err();
    assert!(error.to_string().ends_with("ledger.toml: missing field `index`"), "{error}");
}

#[test]
fn saves_keys_privately_and_refuses_exposed_ones() {
    let directory = tempfile::tempdir().unwrap();
    let (path, key) = (directory.path().join("game.key"), generate_signing_key());
    save_signing_key(&path, &key).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(load_signing_key(&path).unwrap().get_public_key(), key.get_public_key());
    fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
    assert!(load_signing_key(&path).unwrap_err().to_string().contains("chmod 600"));
    fs::set_permissions(directory.path(), Permissions::from_mode(0o755)).unwrap();
    assert!(load_signing_key(directory.path()).unwrap_err().to_string().contains("directory"));
}
