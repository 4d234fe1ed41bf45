//! Runs what `init` generates, with TLS, on loopback addresses that stand for the hosts.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Child;

use anyhow::Result;
use leasehold_config::{
    ExecutorConfig, GenesisFile, LAST_PRINCIPALS_FILE, LedgerConfig, Profile, TlsFiles, save_toml,
};
use leasehold_deployment::CertificateAuthority;
use leasehold_net::{Connector, FrameReader, NodeIdentity, load_client_config, write_frame};
use leasehold_os::create_node_command;
use tempfile::TempDir;

use crate::{BINARY, assert_failure, run_leasehold, wait_until};

pub const VOTERS: [&str; 5] = ["ledger-1", "ledger-2", "ledger-3", "ledger-4", "ledger-5"];
const ADMIN: &str = "--profile deployment/profiles/admin/profile.toml";
pub const SHOP: &str = "--profile deployment/profiles/shop/profile.toml";

pub struct Deployment {
    directory: TempDir,
    /// The first three octets. The voters are hosts 1 to 5, and the replica and executor host 6.
    network: String,
    pub processes: Vec<Child>,
}

impl Deployment {
    pub fn create() -> Result<Self> {
        let network = format!("127.{}.{}", rand::random_range(3..255), rand::random::<u8>());
        let deployment = Self { directory: TempDir::new()?, network, processes: Vec::new() };
        deployment.write_host_list("", r#"["item/", "offer/"]"#)?;
        deployment.run_command("init");
        Ok(deployment)
    }

    fn write_host_list(&self, first_lines: &str, prefixes: &str) -> Result<()> {
        let network = &self.network;
        let voters: Vec<_> = (1..=5).map(|number| format!("{network}.{number}")).collect();
        let text = format!(
            r#"version = 1
            {first_lines}
            voters = {voters:?}
            replica = [{{ number = 1, host = "{network}.6" }}]
            executor = [{{ name = "games", host = "{network}.6", cores = 1 }}]
            application = [{{ name = "shop", prefixes = {prefixes} }}]"#
        );
        Ok(fs::write(self.get_path().join("hosts.toml"), text)?)
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn get_node_file(&self, node: &str, file: &str) -> PathBuf {
        self.get_path().join("deployment/nodes").join(node).join(file)
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        run_leasehold(self.get_path(), arguments).expect(arguments)
    }

    /// Makes the node listen on its own host's address only, and keeps its data in the directory.
    pub fn load_ledger_config(&self, node: &str) -> Result<LedgerConfig> {
        let mut config = LedgerConfig::load(&self.get_node_file(node, "node.toml"))?;
        let host = format!("{}.{}", self.network, config.index + 1).parse()?;
        for address in [&mut config.client_listen, &mut config.peer_listen, &mut config.http_listen]
        {
            address.set_ip(host);
        }
        config.data_dir = self.get_path().join(config.data_dir.file_name().unwrap());
        Ok(config)
    }

    pub fn start_node(
        &mut self,
        subcommand: &str,
        node: &str,
        config: &impl serde::Serialize,
    ) -> Result<()> {
        let path = self.get_path().join(format!("{node}.toml"));
        save_toml(&path, config)?;
        let mut command = create_node_command(BINARY);
        command.args([subcommand, "--config"]).arg(&path);
        self.processes.push(command.stderr(File::create(path.with_extension("log"))?).spawn()?);
        Ok(())
    }

    fn start_voters(&mut self) -> Result<()> {
        for node in VOTERS {
            self.start_node("ledger", node, &self.load_ledger_config(node)?)?;
        }
        self.run_command(&format!("get key {SHOP} --timeout 60s"));
        Ok(())
    }

    pub fn load_executor_config(&self) -> Result<ExecutorConfig> {
        let mut config = ExecutorConfig::load(&self.get_node_file("games", "node.toml"))?;
        let host = format!("{}.6", self.network).parse()?;
        config.listen.set_ip(host);
        config.http_listen.set_ip(host);
        Ok(config)
    }

    fn start_executor(&mut self) -> Result<()> {
        self.start_node("executor", "games", &self.load_executor_config()?)
    }

    pub fn kill_nodes(&mut self) {
        for mut process in self.processes.drain(..) {
            drop((process.kill(), process.wait()));
        }
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        self.kill_nodes();
    }
}

/// Connects to the first voter's peer port as the node `index`, and returns whether it stays open.
async fn is_accepted_as_peer(voter: &LedgerConfig, files: &TlsFiles, index: u8) -> Result<bool> {
    let connector = Connector::new(Some(files.load_peer_client_config()?));
    let mut reader = FrameReader::new(connector.connect(&voter.peers[0]).await?, 1 << 20);
    // The node answers any frame with its own handshake, which then serves as a template.
    write_frame(reader.get_mut(), b"").await?;
    let mut hello = reader.read_frame().await?.unwrap().to_vec();
    const INDEX_OFFSET: usize = 14;
    hello[INDEX_OFFSET] = index;
    let mut reader = FrameReader::new(connector.connect(&voter.peers[0]).await?, 1 << 20);
    write_frame(reader.get_mut(), &hello).await?;
    reader.read_frame().await?;
    Ok(matches!(reader.read_frame().await, Ok(Some(_))))
}

#[tokio::test]
async fn accepts_a_certificate_only_for_its_own_role_and_index() -> Result<()> {
    let mut deployment = Deployment::create()?;
    let voter = deployment.load_ledger_config("ledger-1")?;
    deployment.start_node("ledger", "ledger-1", &voter)?;
    wait_until(|| std::net::TcpStream::connect(voter.http_listen).is_ok());
    let replica = deployment.load_ledger_config("replica-1")?;
    let executor = ExecutorConfig::load(&deployment.get_node_file("games", "node.toml"))?;
    let second_voter = deployment.load_ledger_config("ledger-2")?;
    for (files, own_index) in [(&second_voter.tls, 1), (&replica.tls, 5), (&executor.tls, 99)] {
        for index in [1, 2, 5, 6] {
            let is_accepted = is_accepted_as_peer(&voter, files.as_ref().unwrap(), index).await?;
            assert_eq!(is_accepted, index == own_index, "node {own_index} as {index}");
        }
    }

    save_toml(&deployment.get_path().join("wrong.toml"), &LedgerConfig { index: 2, ..replica })?;
    assert_failure(deployment.get_path(), "ledger --config wrong.toml", "role and index");

    let read_user = |node| {
        let path = deployment.get_node_file(node, &format!("leasehold-{node}.service"));
        fs::read_to_string(path)
            .unwrap()
            .lines()
            .find(|line| line.starts_with("User="))
            .unwrap()
            .to_owned()
    };
    assert_ne!(read_user("replica-1"), read_user("games"));
    Ok(())
}

#[tokio::test]
async fn serves_and_reloads_the_operators_certificates_on_every_client_port() -> Result<()> {
    let mut deployment = Deployment::create()?;
    let (path, network) = (deployment.get_path().to_owned(), deployment.network.clone());
    let [first, second] = ["first", "second"]
        .map(|name| CertificateAuthority::create(&path.join(name), &["127.0.0.1"]).unwrap());
    let nodes = VOTERS.into_iter().chain(["games"]).zip(1..);
    let install_certificates = |authority: &CertificateAuthority| {
        for (node, number) in nodes.clone() {
            let (host, directory) =
                (format!("{network}.{number}"), path.join("deployment/nodes").join(node));
            authority
                .issue_certificate(NodeIdentity::Ledger(99), &host, &directory, "public")
                .unwrap();
        }
    };
    let wait_for_issuer = async |issuer: &str| {
        let connector = Connector::new(load_client_config(&path.join(issuer).join("ca.pem")).ok());
        for port in ["1:7000", "1:7100", "6:7300", "6:7600"] {
            let retry = async {
                while connector.connect(&format!("{network}.{port}")).await.is_err() {
                    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
                }
            };
            tokio::time::timeout(crate::TIMEOUT, retry).await.expect(port);
        }
    };
    deployment.write_host_list(r#"public_ca = "first/ca.pem""#, r#"["item/"]"#)?;
    deployment.run_command("init");

    // Without the operator's files, a node starts with its own certificate.
    deployment.start_voters()?;
    install_certificates(&first);
    deployment.start_executor()?;
    wait_for_issuer("first").await;
    // The executor trusts only the deployment's authority, and the profile both.
    wait_until(|| run_leasehold(&path, &format!("delegate item/a --name a {SHOP}")).is_ok());
    deployment.run_command(&format!("apply 1 --put item/a=1 --wait committed {SHOP}"));

    // So does a primary, on its connection to a standby.
    let standby = deployment.load_executor_config()?.derive_instance(2.try_into()?)?;
    deployment.start_node("executor", "games-2", &standby)?;
    deployment.run_command(&format!("delegate item/b --name b --standby {SHOP}"));
    wait_until(|| {
        let output = deployment.run_command(&format!("delegation 2 --json {SHOP}"));
        serde_json::from_str::<serde_json::Value>(&output).unwrap()["standby"].is_string()
    });

    // A certificate for another host replaces none for a client that dials this host's address.
    for (node, _) in nodes.clone() {
        let directory = path.join("deployment/nodes").join(node);
        first.issue_certificate(NodeIdentity::Ledger(99), "127.0.0.1", &directory, "public")?;
    }
    wait_for_issuer("deployment/nodes/games").await;

    install_certificates(&second);
    wait_for_issuer("second").await;
    fs::write(deployment.get_node_file("ledger-1", "public.pem"), "truncated")?;
    let log_path = path.join("ledger-1.log");
    wait_until(|| fs::read_to_string(&log_path).unwrap().contains("holds no PEM certificate"));
    wait_for_issuer("second").await;
    Ok(())
}

#[test]
fn starts_no_voter_that_cannot_record_the_start_of_the_chain() -> Result<()> {
    let mut deployment = Deployment::create()?;
    let path = deployment.get_path().to_owned();
    // Permissions would not stop root.
    let unwritable = PathBuf::from("/proc/self/started");
    let config = deployment.load_ledger_config("ledger-1")?;
    let config = LedgerConfig { start_marker_dir: Some(unwritable), ..config };
    save_toml(&path.join("unwritable.toml"), &config)?;
    assert_failure(&path, "ledger --config unwritable.toml", "set start_marker_dir");
    assert!(!config.data_dir.exists());

    let markers = path.join("markers");
    for node in VOTERS {
        let config = deployment.load_ledger_config(node)?;
        let config = LedgerConfig { start_marker_dir: Some(markers.clone()), ..config };
        deployment.start_node("ledger", node, &config)?;
    }
    wait_until(|| markers.join(config.load_genesis().unwrap().chain_id.to_string()).exists());
    Ok(())
}

#[test]
fn passes_zones_to_the_nodes_and_warns_of_one_with_three_voters() -> Result<()> {
    let deployment = Deployment::create()?;
    let path = deployment.get_path().join("hosts.toml");
    let mut text = fs::read_to_string(&path)?.replace("cores", "zone = 'b ', cores");
    for number in 1..=3 {
        let host = format!(r#""{}.{number}""#, deployment.network);
        text = text.replace(&host, &format!("{{ host = {host}, zone = 'a' }}"));
        fs::write(&path, &text)?;
        let mut command = std::process::Command::new(BINARY);
        let output = command.current_dir(deployment.get_path()).arg("init").output()?;
        let has_warning = String::from_utf8(output.stderr)?.contains(r#"zone "a" has three"#);
        assert_eq!((output.status.success(), has_warning), (true, number == 3));
    }
    assert_eq!(deployment.load_ledger_config("ledger-1")?.zone.as_deref(), Some("a"));
    assert_eq!(deployment.load_executor_config()?.zone.as_deref(), Some("b"));
    fs::write(&path, text.replacen("zone = 'a'", "zones = 'a'", 1))?;
    assert_failure(deployment.get_path(), "init", "a table of host and zone");
    Ok(())
}

#[test]
fn removes_the_spaces_around_a_region() -> Result<()> {
    let deployment = Deployment::create()?;
    let path = deployment.get_path().join("hosts.toml");
    fs::write(&path, fs::read_to_string(&path)?.replace("cores", "region = ' EU ', cores"))?;
    deployment.run_command("init");
    let path = deployment.get_node_file("games", "node.toml");
    let text = fs::read_to_string(&path)?;
    assert!(text.contains(r#"region = "EU""#), "{text}");
    fs::write(&path, text.replace("EU", "EU "))?;
    assert_eq!(ExecutorConfig::load(&path)?.region.as_deref(), Some("EU"));
    Ok(())
}

#[test]
fn restores_with_the_current_keys_and_permissions() -> Result<()> {
    let mut deployment = Deployment::create()?;
    let path = deployment.get_path().to_owned();
    deployment.start_voters()?;
    let grant_key = |deployment: &Deployment, name: &str, profile: &str| {
        let key = deployment.run_command(&format!("key generate {name}.key"));
        deployment
            .run_command(&format!("principal grant {name} write: --key {} {profile}", key.trim()));
        key.trim().to_owned()
    };
    let save_profile = |name: &str| -> Result<()> {
        let profile = Profile::load(&path.join("deployment/profiles/admin/profile.toml"))?;
        let profile = Profile { key: Some(format!("{name}.key").into()), ..profile };
        Ok(save_toml(&path.join(format!("{name}.toml")), &profile)?)
    };
    fs::copy(path.join("deployment/profiles/admin/signing.key"), path.join("old-admin.key"))?;
    save_profile("old-admin")?;
    let stolen_key = grant_key(&deployment, "stolen", ADMIN);
    grant_key(&deployment, "unrecorded", "--profile old-admin.toml");
    grant_key(&deployment, "kept", ADMIN);
    grant_key(&deployment, "offline", ADMIN);
    deployment.run_command(&format!("put item/a saved {SHOP}"));
    deployment.run_command(&format!("backup saved {ADMIN}"));

    let executor_key = deployment.run_command("key show deployment/nodes/games/signing.key");
    for command in [
        &format!("principal withdraw stolen --key {stolen_key}"),
        &format!("principal withdraw games --key {}", executor_key.trim()),
        "key rotate deployment/profiles/admin/signing.key",
        "key retire deployment/profiles/admin/signing.key",
    ] {
        deployment.run_command(&format!("{command} {ADMIN}"));
    }
    grant_key(&deployment, "later", ADMIN);
    assert_failure(&path, &format!("principal withdraw kept write: {SHOP}"), "unauthorized");
    deployment.write_host_list("", r#"["item/"]"#)?;
    deployment.kill_nodes();
    run_leasehold(&path, &format!("principal withdraw offline write: {ADMIN}")).unwrap_err();

    let read_chain_id =
        || GenesisFile::load(&path.join("deployment/genesis.toml")).map(|genesis| genesis.chain_id);
    let old_chain_id = read_chain_id()?;
    let output = deployment.run_command("restore saved");
    let chain_id = read_chain_id()?;
    assert!(chain_id != old_chain_id && chain_id.has_common_ancestor(old_chain_id));
    assert!(output.contains("principal grant unrecorded 'write:' --key"), "{output}");
    deployment.start_voters()?;
    for name in ["stolen", "offline", "unrecorded", "old-admin", "kept", "later"] {
        save_profile(name)?;
    }
    for command in [
        "put item/a 1 --profile stolen.toml",
        "put item/a 1 --profile offline.toml",
        "put item/a 1 --profile unrecorded.toml",
        "principal grant shop write: --profile old-admin.toml",
        &format!("put offer/a 1 {SHOP}"),
    ] {
        assert_failure(&path, command, "unauthorized");
    }
    assert!(!deployment.run_command(&format!("principal list {ADMIN}")).contains(&executor_key));
    deployment.run_command(&format!("put item/a 1 --expect item/a=saved {SHOP}"));
    deployment.run_command("put item/a 2 --profile kept.toml");
    deployment.run_command("put item/a 3 --profile later.toml");
    deployment.run_command(&format!("principal grant shop write:x {ADMIN}"));
    Ok(())
}

/// The deployment has no record of the first withdrawal. `init` logs a grant after the second.
#[test]
fn restores_nothing_that_was_withdrawn_after_the_backup() -> Result<()> {
    let mut deployment = Deployment::create()?;
    let path = deployment.get_path().to_owned();
    deployment.write_host_list("", r#"["item/", "offer/", "kept/"]"#)?;
    deployment.run_command("init");
    deployment.start_voters()?;
    let profile = Profile::load(&path.join("deployment/profiles/admin/profile.toml"))?;
    save_toml(&path.join("copied.toml"), &profile)?;
    for command in [
        &format!("principal grant shop write:kept/ {ADMIN}"),
        &format!("backup saved {ADMIN}"),
        "principal withdraw shop write:item/ --profile copied.toml",
    ] {
        deployment.run_command(command);
    }
    let record_path =
        deployment.load_ledger_config("ledger-1")?.data_dir.join(LAST_PRINCIPALS_FILE);
    wait_until(|| fs::read_to_string(&record_path).is_ok_and(|text| !text.contains("item/")));
    fs::create_dir(path.join("deployment/last-principals"))?;
    fs::copy(&record_path, path.join("deployment/last-principals/ledger-1.toml"))?;
    deployment.run_command(&format!("principal withdraw shop write:offer/ {ADMIN}"));
    for prefixes in [r#"["item/"]"#, r#"["item/", "offer/", "kept/"]"#] {
        deployment.write_host_list("", prefixes)?;
        deployment.run_command("init");
    }
    deployment.kill_nodes();

    deployment.run_command("restore saved");
    deployment.start_voters()?;
    for key in ["item/a", "offer/a"] {
        assert_failure(&path, &format!("put {key} 1 {SHOP}"), "unauthorized");
    }
    deployment.run_command(&format!("put kept/a 1 {SHOP}"));
    Ok(())
}

#[test]
fn restores_a_trusted_administrator_whose_only_key_was_withdrawn_during_the_outage() -> Result<()> {
    let mut deployment = Deployment::create()?;
    let path = deployment.get_path().to_owned();
    deployment.start_voters()?;
    deployment.run_command(&format!("backup saved {ADMIN}"));
    deployment.kill_nodes();
    let key = deployment.run_command("key show deployment/profiles/admin/signing.key");
    let withdrawal = format!("principal withdraw admin --key {} {ADMIN}", key.trim());
    run_leasehold(&path, &withdrawal).unwrap_err();

    assert_failure(&path, "restore saved", "no administrator has a key");
    assert_failure(&path, "restore saved --trust shop", "no administrator has a key");
    deployment.run_command("restore saved --trust admin");
    deployment.start_voters()?;
    deployment.run_command(&format!("principal grant shop write:x/ {ADMIN}"));
    Ok(())
}

#[test]
fn restores_no_withdrawn_key_of_a_trusted_administrator_that_has_another() -> Result<()> {
    let mut deployment = Deployment::create()?;
    let path = deployment.get_path().to_owned();
    deployment.start_voters()?;
    let old_key = deployment.run_command("key show deployment/profiles/admin/signing.key");
    deployment.run_command("key generate new.key");
    let new_key = deployment.run_command("key show new.key");
    let (old_key, new_key) = (old_key.trim(), new_key.trim());
    deployment.run_command(&format!("principal grant admin --key {new_key} {ADMIN}"));
    deployment.run_command(&format!("backup saved {ADMIN}"));
    deployment.run_command(&format!("principal withdraw admin --key {old_key} {ADMIN}"));
    deployment.kill_nodes();
    run_leasehold(&path, &format!("principal withdraw admin administer {ADMIN}")).unwrap_err();

    deployment.run_command("restore saved --trust admin");
    deployment.start_voters()?;
    let principals = deployment.run_command(&format!("principal list {SHOP}"));
    assert!(principals.contains(new_key) && !principals.contains(old_key), "{principals}");
    Ok(())
}

#[test]
fn restores_only_the_last_key_of_a_trusted_administrator() -> Result<()> {
    let mut deployment = Deployment::create()?;
    let path = deployment.get_path().to_owned();
    deployment.start_voters()?;
    let file_key = deployment.run_command("key show deployment/profiles/admin/signing.key");
    let [second_key, last_key] = ["second.key", "last.key"].map(|file| {
        deployment.run_command(&format!("key generate {file}"));
        let key = deployment.run_command(&format!("key show {file}")).trim().to_owned();
        deployment.run_command(&format!("principal grant admin --key {key} {ADMIN}"));
        key
    });
    deployment.run_command(&format!("backup saved {ADMIN}"));
    deployment.run_command(&format!("principal withdraw admin --key {} {ADMIN}", file_key.trim()));
    deployment.kill_nodes();
    for key in [&second_key, &last_key] {
        run_leasehold(&path, &format!("principal withdraw admin --key {key} {ADMIN}")).unwrap_err();
    }

    let output = deployment.run_command("restore saved --trust admin");
    assert!(!output.contains("left out"), "{output}");
    deployment.start_voters()?;
    let principals = deployment.run_command(&format!("principal list {SHOP}"));
    let keys = [file_key.trim(), &second_key, &last_key];
    assert_eq!(keys.map(|key| principals.contains(key)), [false, false, true], "{principals}");
    Ok(())
}

/// A copied profile, like an SDK or a release without the principal log, leaves no record.
#[test]
fn restores_nothing_that_the_backup_has_withdrawn() -> Result<()> {
    let mut deployment = Deployment::create()?;
    let path = deployment.get_path().to_owned();
    deployment.start_voters()?;
    let profile = Profile::load(&path.join("deployment/profiles/admin/profile.toml"))?;
    save_toml(&path.join("copied.toml"), &profile)?;
    let executor_key = deployment.run_command("key show deployment/nodes/games/signing.key");
    let executor_key = executor_key.trim();
    for command in [
        &format!("principal grant shop write:x/ write:y/ {ADMIN}"),
        "principal withdraw shop write:item/ write:x/ write:y/ --profile copied.toml",
        &format!("principal withdraw games --key {executor_key} --profile copied.toml"),
        &format!("backup saved {ADMIN}"),
        &format!("principal grant shop write:y/ {ADMIN}"),
    ] {
        deployment.run_command(command);
    }
    deployment.kill_nodes();

    let output = deployment.run_command("restore saved");
    assert!(output.contains(&format!("principal grant games --key {executor_key}")), "{output}");
    deployment.start_voters()?;
    for key in ["item/a", "x/a"] {
        assert_failure(&path, &format!("put {key} 1 {SHOP}"), "unauthorized");
    }
    deployment.run_command(&format!("put y/a 1 {SHOP}"));
    assert!(!deployment.run_command(&format!("principal list {ADMIN}")).contains(executor_key));
    deployment.kill_nodes();

    assert_failure(&path, "restore saved --trust shopp", "has no principal \"shopp\"");
    let output = deployment.run_command("restore saved --trust games");
    assert!(output.contains(&format!("principal withdraw games --key {executor_key}")), "{output}");
    Ok(())
}
