use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use leasehold_config::{ExecutorConfig, LedgerConfig, Profile};
use tempfile::TempDir;

use crate::{assert_failure, run_leasehold};

const HOST_LIST: &str = r#"version = 1
voters = ["a.example", "b.example", "c.example", "192.0.2.4", "2001:db8::5"]

[[executor]]
name = "games"
host = "games.example"
cores = 3

[[application]]
name = "shop"
prefixes = ["item/"]
"#;

fn write_host_list(text: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("hosts.toml"), text).unwrap();
    directory
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[test]
fn generates_loadable_files_and_keeps_the_chain_and_keys_when_run_again() -> anyhow::Result<()> {
    let directory = write_host_list(&format!("\u{feff}{}", HOST_LIST.replace('\n', "\r\n")));
    let deployment = directory.path().join("deployment");
    let load_identity = || {
        let profile = Profile::load(&deployment.join("profiles/shop/profile.toml")).unwrap();
        let authority = fs::read(profile.ca.as_ref().unwrap()).unwrap();
        (profile.chain_id, profile.load_key().unwrap().unwrap().get_public_key(), authority)
    };
    assert!(run_leasehold(directory.path(), "init").unwrap().starts_with("created"));
    let identity = load_identity();
    let mut keys = list_files(&deployment);
    keys.retain(|path| path.extension().is_some_and(|extension| extension == "key"));
    assert_eq!(keys.len(), 10, "{keys:?}");
    for path in keys {
        assert_eq!(fs::metadata(&path)?.permissions().mode() & 0o777, 0o600, "{path:?}");
    }

    let ledger = LedgerConfig::load(&deployment.join("nodes/ledger-5/node.toml"))?;
    assert_eq!((ledger.index, ledger.peers[4].as_str()), (4, "[2001:db8::5]:7200"));
    assert_eq!(ledger.load_genesis()?.principals.len(), 3);
    ledger.create_peer_connector()?;
    let executor = ExecutorConfig::load(&deployment.join("nodes/games/node.toml"))?;
    let third = executor.derive_instance(3.try_into()?)?;
    assert_eq!([&third.name, &third.advertised_address], ["games-3", "games.example:7302"]);

    fs::write(directory.path().join("hosts.toml"), HOST_LIST.replace("\"games\"", "\"arena\""))?;
    let output = run_leasehold(directory.path(), "init").unwrap();
    assert!(output.contains("principal grant arena 'execute' --key"), "{output}");
    assert!(output.contains("manage remove games"), "{output}");
    assert!(output.contains("principal withdraw games 'execute'"), "{output}");
    assert_eq!(load_identity(), identity);
    Ok(())
}

#[test]
fn generates_relays_and_names_them_in_profiles() -> anyhow::Result<()> {
    let relays = "[[relay]]\nnumber = 3\nhost = \"x.example\"\nmax_connections = 50000\n\
                  [[relay]]\nnumber = 4\nhost = \"a.example\"\n";
    let hosts = format!("{HOST_LIST}{relays}");
    let directory = write_host_list(&hosts);
    run_leasehold(directory.path(), "init").unwrap();
    let deployment = directory.path().join("deployment");
    let profile = Profile::load(&deployment.join("profiles/shop/profile.toml"))?;
    assert_eq!(profile.relays, ["x.example:7050", "a.example:7050"]);
    assert_eq!(
        LedgerConfig::load(&deployment.join("nodes/ledger-1/node.toml"))?.relays,
        profile.relays
    );
    for (name, expected) in [("relay-3", 50_000), ("relay-4", 16_384)] {
        let node = deployment.join("nodes").join(name);
        let config = leasehold_config::RelayConfig::load(&node.join("node.toml"))?;
        assert_eq!((config.max_connections, &config.voters), (expected, &profile.voters));
        config.tls.unwrap().load_server_config(None)?;
        let unit = fs::read_to_string(node.join(format!("leasehold-{name}.service")))?;
        assert!(unit.contains("leasehold relay --config"), "{unit}");
    }
    let targets = fs::read_to_string(deployment.join("monitoring/prometheus.yml"))?;
    assert!(targets.contains("node: \"relay-3\", kind: relay"), "{targets}");

    for (original, replacement, expected) in [
        ("x.example", "a.example", "key `relay[1].host`: \"a.example\" is listed twice"),
        ("number = 4", "number = 3", "key `relay[1].number`: an earlier relay has"),
    ] {
        let directory = write_host_list(&hosts.replace(original, replacement));
        assert_failure(directory.path(), "init", expected);
    }
    Ok(())
}

#[test]
fn gives_each_executor_process_a_route_of_the_proxy() -> anyhow::Result<()> {
    let proxy = "[proxy]\nurl = \"https://game.example/a\"\ntrusted_proxies = [\"10.0.0.0/8\"]\n";
    let hosts = format!("{HOST_LIST}{proxy}");
    let directory = write_host_list(&hosts);
    run_leasehold(directory.path(), "init").unwrap();
    let deployment = directory.path().join("deployment");
    let profile_path = deployment.join("profiles/shop/proxy.toml");
    let profile = Profile::load(&profile_path)?;
    assert_eq!((profile.url.as_deref(), &profile.ca), (Some("https://game.example/a"), &None));
    let config = leasehold_config::ExecutorConfig::load(&deployment.join("nodes/games/node.toml"))?;
    let second = config.derive_instance(2.try_into()?)?;
    assert_eq!(second.get_public_address().as_deref(), Some("/executors/games-2"));
    let nginx = fs::read_to_string(deployment.join("proxy/leasehold.conf"))?;
    let upstream = format!("_games-2 {{ server {} ", second.advertised_address);
    assert!(nginx.contains(&upstream) && nginx.contains("= /a/executors/games-2/"), "{nginx}");
    for (address, expected) in [("192.0.2.1:80", Some("192.0.2.1:81")), ("/executors/games", None)]
    {
        let mut config = config.clone();
        config.public_address = Some(address.to_owned());
        let instance = config.derive_instance(2.try_into()?).ok();
        assert_eq!(instance.and_then(|instance| instance.public_address).as_deref(), expected);
    }

    assert!(nginx.contains("listen 443 ssl;") && !nginx.contains("[::]"), "{nginx}");
    let ipv6_directory = write_host_list(&format!("{hosts}[network]\nlisten = \"::\"\n"));
    run_leasehold(ipv6_directory.path(), "init").unwrap();
    let nginx = fs::read_to_string(ipv6_directory.path().join("deployment/proxy/leasehold.conf"))?;
    assert!(nginx.contains("listen 443 ssl;\n    listen [::]:443 ssl;"), "{nginx}");

    let text = fs::read_to_string(&profile_path)?;
    for (text, expected) in [
        (format!("{text}relays = ['a:1']"), "`url` replaces"),
        (text.replace("url = \"https", "ca = 'ca.pem'\nurl = \"http"), "must be an https URL"),
        (text.replace("https://", ""), "not an http or https URL"),
    ] {
        fs::write(&profile_path, text)?;
        let message = Profile::load(&profile_path).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    fs::write(directory.path().join("hosts.toml"), HOST_LIST)?;
    run_leasehold(directory.path(), "init").unwrap();
    assert!(!profile_path.exists());

    for (original, replacement, expected) in [
        ("https://game", "http://game", "key `proxy.url`: expected an https URL"),
        ("example/a", "example/a;b", "key `proxy.url`: each segment"),
        ("\"10.0.0.0/8\"", "", "key `proxy.trusted_proxies`"),
        ("10.0.0.0/8", "10.0.0.5", "needs a prefix length, as in \"10.0.0.5/32\""),
    ] {
        let directory = write_host_list(&hosts.replace(original, replacement));
        assert_failure(directory.path(), "init", expected);
    }
    Ok(())
}

#[test]
fn lists_archives_apart_from_replicas() -> anyhow::Result<()> {
    let nodes = "[[archive]]\nnumber = 2\nhost = \"x.example\"\n\
                 [[replica]]\nnumber = 2\nhost = \"r.example\"\n";
    let hosts = format!("history_retention = \"30d\"\n{HOST_LIST}{nodes}");
    let directory = write_host_list(&hosts);
    run_leasehold(directory.path(), "init").unwrap();
    let deployment = directory.path().join("deployment");
    let profile = Profile::load(&deployment.join("profiles/shop/profile.toml"))?;
    assert_eq!([profile.replicas, profile.archives], [["r.example:7000"], ["x.example:7000"]]);
    assert_eq!(profile.http[5..], ["https://r.example:7100", "https://x.example:7100"]);
    let archive = LedgerConfig::load(&deployment.join("nodes/archive-2/node.toml"))?;
    assert!(archive.is_archive());
    assert_eq!(archive.history_retention, Some(std::time::Duration::from_secs(30 * 24 * 3600)));
    let voter = LedgerConfig::load(&deployment.join("nodes/ledger-1/node.toml"))?;
    assert!(voter.archives.iter().map(|entry| entry.index).eq([archive.index]));
    let targets = fs::read_to_string(deployment.join("monitoring/prometheus.yml"))?;
    assert!(targets.contains("node: \"archive-2\", kind: archive"), "{targets}");

    for (original, replacement, expected) in [
        ("30d", "30", "line 1, key `history_retention`"),
        ("30d", "0s", "line 1, key `history_retention`: it must not be 0"),
        ("x.example", "a.example", "key `archive[0].host`: \"a.example\" is listed twice"),
        ("[[replica]]", "[[archive]]", "key `archive[1].number`: an earlier archive has"),
    ] {
        let directory = write_host_list(&hosts.replace(original, replacement));
        assert_failure(directory.path(), "init", expected);
    }
    Ok(())
}

#[test]
fn prints_the_commands_for_a_change_of_prefixes() -> anyhow::Result<()> {
    let directory = write_host_list(HOST_LIST);
    assert_eq!(run_leasehold(directory.path(), "init").unwrap().lines().count(), 1);
    fs::write(directory.path().join("hosts.toml"), HOST_LIST.replace("item/", "it's/"))?;
    let output = run_leasehold(directory.path(), "init").unwrap();
    let expected = [
        r"  leasehold principal grant shop 'write:it'\''s/'",
        "  leasehold principal withdraw shop 'write:item/'",
    ];
    assert!(output.lines().skip(2).eq(expected), "{output}");
    assert_eq!(run_leasehold(directory.path(), "init").unwrap().lines().count(), 1);
    Ok(())
}

#[test]
fn refuses_an_import_with_which_no_node_could_start() -> anyhow::Result<()> {
    const RECORD: &[u8] = b"\x01\0\x02\0\0\0kvv";
    let directory = write_host_list(&format!("import = \"records\"\n{HOST_LIST}"));
    let encode_import = |records: &[&[u8]]| [b"LSHDIMP\x01", &records.concat()[..]].concat();
    let cases = [
        (Vec::new(), "not a version 1 Leasehold import"),
        (b"key,value\r\n".to_vec(), "not a version 1 Leasehold import"),
        (encode_import(&[RECORD, &RECORD[..8]]), "record 2 is truncated"),
        (encode_import(&[b"\0\0\0\0\0\0"]), "record 1 is invalid"),
        (encode_import(&[RECORD, RECORD]), "key \"k\" twice"),
    ];
    for (contents, cause) in cases {
        fs::write(directory.path().join("records"), contents)?;
        assert_failure(directory.path(), "init", cause);
        assert!(!directory.path().join("deployment").exists());
    }
    fs::write(directory.path().join("records"), encode_import(&[RECORD]))?;
    assert!(run_leasehold(directory.path(), "init").unwrap().starts_with("created"));
    Ok(())
}

#[test]
fn names_the_line_and_key_of_an_error_and_writes_nothing() {
    let cases = [
        ("\"a.example\", ", "", "line 2, key `voters`: expected 5 hosts"),
        ("b.example", "A.example", "line 2, key `voters[1]`: \"A.example\" is listed twice"),
        ("games.example", "games.example:7300", "line 6, key `executor[0].host`"),
        ("games.example", "-oProxyCommand=x", "line 6, key `executor[0].host`"),
        ("\"games\"", "\"../games\"", "line 5, key `executor[0].name`"),
        ("\"shop\"", "\"admin\"", "line 10, key `application[0].name`"),
        ("cores = 3", "cores = 0", "line 7, key `executor[0].cores`"),
        ("cores = 3", "cores = 301", "key `network.executor_http_port`"),
        ("prefixes", "prefix", "line 11, key `application[0].prefix`: unknown field"),
        ("cores = 3", "", "line 4, key `executor[0]`: missing field `cores`"),
    ];
    for (original, replacement, expected) in cases {
        let directory = write_host_list(&HOST_LIST.replace(original, replacement));
        assert_failure(directory.path(), "init", &format!("hosts.toml, {expected}"));
        assert!(!directory.path().join("deployment").exists());
    }
}

#[test]
fn refuses_to_replace_a_missing_file_that_cannot_be_derived() -> anyhow::Result<()> {
    let directory = write_host_list(HOST_LIST);
    let (path, deployment) = (directory.path(), directory.path().join("deployment"));
    let read_files = || {
        let mut files = list_files(&deployment);
        files.sort();
        files.into_iter().map(|file| (fs::read(&file).unwrap(), file)).collect::<Vec<_>>()
    };
    run_leasehold(path, "init").unwrap();
    run_leasehold(path, "init --rotate-authority").unwrap();
    for (removed, expected) in [
        ("genesis.toml", "genesis.toml"),
        ("authority/current/ca.key", "authority/current/ca.key"),
        ("authority/next/ca.key", "authority/next/ca.key"),
        ("authority", "authority/current/ca.key"),
        ("profiles/admin/signing.key", "profiles/admin/signing.key"),
        ("profiles/shop", "profiles/shop/signing.key"),
        ("nodes/games/signing.key", "nodes/games/signing.key"),
    ] {
        fs::rename(deployment.join(removed), path.join("removed"))?;
        let files = read_files();
        assert_failure(path, "init", &format!("deployment/{expected} is missing"));
        assert!(read_files() == files, "init changed the deployment without {removed}");
        fs::rename(path.join("removed"), deployment.join(removed))?;
    }
    run_leasehold(path, "init").unwrap();
    Ok(())
}

#[test]
fn continues_an_interrupted_creation_or_rotation() -> anyhow::Result<()> {
    let directory = write_host_list(HOST_LIST);
    let (path, deployment) = (directory.path(), directory.path().join("deployment"));
    // A file in the place of a directory makes the first run fail after it has written keys.
    fs::create_dir(&deployment)?;
    fs::write(deployment.join("incomplete"), "")?;
    fs::write(deployment.join("authority"), "")?;
    assert_failure(path, "init", "ca.key");
    fs::remove_file(deployment.join("authority"))?;
    assert!(run_leasehold(path, "init").unwrap().starts_with("created"));

    run_leasehold(path, "init --rotate-authority").unwrap();
    let next_key = fs::read(deployment.join("authority/next/ca.key"))?;
    fs::rename(deployment.join("authority/current"), deployment.join("authority/previous"))?;
    assert!(run_leasehold(path, "init --rotate-authority").unwrap().contains("step 2 of 3"));
    assert_eq!(fs::read(deployment.join("authority/current/ca.key"))?, next_key);
    Ok(())
}
