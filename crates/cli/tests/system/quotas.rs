//! Limits in bytes: a principal's quota and an executor's capacity.

use leasehold_client::Transaction;
use leasehold_cluster::NodeId;
use leasehold_protocol::limits::MAX_RECORD_BYTES;

use crate::command_line::Cli;
use crate::support::*;

#[test]
fn warns_of_a_nearly_full_quota_and_then_refuses_growth() {
    run_system(keep_defaults, async |system| {
        let (client, admin) = (Cli::new(system), Cli(system.get_profile_path("admin")));
        client.assert_fails("quota client 1GiB", "unauthorized", "administer");
        admin.assert_fails("quota nobody 1GiB", "not_found", "nobody");
        admin.assert_fails("quota client much", "invalid", "much");
        let quotas = admin.run_json("quota client 150KiB");
        assert_eq!(quotas["principals"]["client"]["limit_bytes"], 150 * 1024);
        assert!(!client.run_text("status").contains("warning"));

        let write = |key| system.client.write(Transaction::new().put(key, [0; MAX_RECORD_BYTES]));
        write("a").await?;
        write("b").await?;
        assert_eq!(get_error_code(write("c").await), "quota_exceeded");
        let status = client.run_text("status");
        assert!(status.contains("warning: principal \"client\" uses 128."), "{status}");
        let http = system.create_http(NodeId::Ledger(0));
        let quota = &http.get_json("/v1/quotas")?["principals"]["client"];
        let series = "leasehold_ledger_principal_state_bytes{principal=\"client\"}";
        assert_eq!(quota["used_bytes"].as_f64(), Some(http.get_metric(series)?));
        assert_eq!(quota["usage"]["records"], 2 * (MAX_RECORD_BYTES + 33));

        admin.run_json("quota client default");
        assert_eq!(admin.run_json("quota --chain 100kB")["chain"]["limit_bytes"], 100_000);
        client.assert_fails("put c value", "quota_exceeded", "the chain's state");
        system.client.write(Transaction::new().delete("a")).await?;
        client.run_json("put c value");
        Ok(())
    });
}
