//! The tutorial of `docs/guides/programs.md`.

use crate::command_line::Cli;
use crate::support::*;

const EXAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../program/examples/race");

#[test]
fn the_tutorial_quotes_the_example() {
    let source = std::fs::read_to_string(format!("{EXAMPLE_PATH}.rs")).unwrap();
    assert!(include_str!("../../../../docs/guides/programs.md").contains(&source));
}

#[test]
fn deploys_and_calls_a_program_on_the_command_line() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        cli.assert_fails(&format!("program deploy {EXAMPLE_PATH}.rs"), "invalid", "WebAssembly");
        let hash = cli.run_text(&format!("program deploy {EXAMPLE_PATH}.wasm")).trim().to_owned();
        assert_eq!(cli.run_json("program list")["programs"][0]["hash"], *hash);
        let delegation = cli.run_json(&format!("delegate ann bob --program {hash} --tick 1h"));
        assert_eq!(delegation["tick_period_ms"], 3_600_000);
        let timed =
            cli.run_json(&format!("delegate eve --program {hash} --tick 16.67ms --random-seed 7"));
        assert_eq!((&timed["tick_period_ms"], &timed["random_seed"]), (&16.67.into(), &"7".into()));
        cli.run_json(&format!("undelegate {}", timed["number"]));
        let number = &delegation["number"];
        assert!(cli.run_text(&format!("call {number} roll --slot 0")).contains("\"rolled "));
        cli.assert_fails(&format!("call {number} teleport --slot 0"), "program_rejected", "roll");

        let token = cli.run_text(&format!("token {number} --slot 1 --call"));
        let token = token.trim();
        cli.assert_fails(
            &format!("apply {number} --put bob=z --token {token}"),
            "unauthorized",
            "bob",
        );
        let get_position = |text: String| text.split(['"', ' ']).nth_back(1).unwrap().parse::<u8>();
        while get_position(cli.run_text(&format!("call {number} roll --token {token}")))? < 20 {}
        system.wait_for_end(number.to_string().parse()?).await?;
        assert!(cli.run_text(&format!("delegation {number}")).contains("finished: \"bob\""));
        cli.run_json(&format!("program remove {hash}"));
        cli.assert_fails(&format!("delegate ann --program {hash}"), "not_found", &hash);
        Ok(())
    });
}

#[test]
fn failed_replacement_of_a_program_leaves_the_successor_running() {
    let configure = |options: &mut leasehold_cluster::ClusterOptions| {
        (options.executor_count, options.executor_capacity) = (2, 1);
    };
    run_system(configure, async |system| {
        let cli = Cli::new(system);
        let hash = cli.run_text(&format!("program deploy {EXAMPLE_PATH}.wasm")).trim().to_owned();
        cli.run_json("delegate occupant --executor executor-2");
        let number =
            cli.run_json(&format!("delegate ann --program {hash} --name race"))["number"].clone();
        cli.run_json(&format!("revoke {number}"));
        cli.run_json(&format!("resume {number}"));
        let running = system.client.get_delegation_by_name("race").await?;

        let absent = "ab".repeat(32);
        cli.assert_fails(&format!("resume {number} --program {absent}"), "not_found", &absent);
        let replace = format!("resume {number} --fuel 500000 --executor");
        cli.assert_fails(&format!("{replace} absent"), "not_found", "absent");
        let latest = system.client.get_delegation_by_name("race").await?;
        assert_eq!((latest.assignment, latest.revoke_height), (running.assignment, None));

        cli.assert_fails(
            &format!("{replace} executor-2 --timeout 8s"),
            "outcome_unknown",
            "continues as",
        );
        let latest = system.client.get_delegation_by_name("race").await?;
        assert_eq!((latest.end, latest.terms.program), (None, running.terms.program));
        Ok(())
    });
}

/// Validating such a module in full takes seconds: each of the targets has 1,000 results.
#[test]
fn seals_blocks_while_it_refuses_modules_that_are_slow_to_validate() {
    run_system(keep_defaults, async |system| {
        let (results, targets) = ("i32 ".repeat(1000), "0 ".repeat(127_000));
        let function = format!("(func (result {results}) unreachable (br_table {targets}))");
        let module = wat::parse_str(format!("(module {})", function.repeat(4)))?;
        let first_height = system.client.get_height().await?;
        let deployments = (0..8).map(|_| system.client.deploy_program(&module));
        for result in futures_util::future::join_all(deployments).await {
            let message = result.unwrap_err().to_string();
            assert!(message.contains("use fewer parameters and results"), "{message}");
        }
        let last_height = system.wait_for_blocks(2).await?;
        let blocks = system.fetch_blocks(first_height..=last_height)?;
        for [previous, next] in blocks.array_windows() {
            let interval_ms = next.sealed_unix_ms - previous.sealed_unix_ms;
            assert!(interval_ms < 4000, "block {} took {interval_ms} ms", next.height);
        }
        Ok(())
    });
}

#[test]
fn measures_a_ticks_fuel_and_resumes_a_match_that_had_too_little() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        let hash = cli.run_text(&format!("program deploy {EXAMPLE_PATH}.wasm")).trim().to_owned();
        cli.run_json("put wallet 10 --integer");
        let delegate =
            format!("delegate ann pool --program {hash} --tick 20ms --fee wallet pool 10");
        cli.assert_fails(&format!("{delegate} --fuel 10000001"), "too_large", "max_call_fuel");
        let delegation = cli.run_json(&format!("{delegate} --fuel 20"));
        let number = delegation["number"].to_string();
        let (info, _) = system.wait_for_end(number.parse()?).await?;
        let view = cli.run_json(&format!("delegation {number}"));
        assert_eq!((&view["fuel"], &view["resumable"]), (&20.into(), &true.into()));
        assert!(view["program_error"].as_str().unwrap().contains("more than 20 units of fuel"));
        cli.assert_fails(&format!("call {number} roll"), "stale_delegation", "20 units of fuel");
        let http = system.create_http(system.find_node(&info.executor).unwrap());
        let series = format!(
            r#"leasehold_executor_program_faults_total{{program="{hash}",kind="failed_match"}}"#
        );
        assert_eq!(http.get_metric(&series)?, 1.0);

        let run = format!("program run {EXAMPLE_PATH}.wasm {number}");
        cli.assert_fails(&run, "program_trapped", "--fuel");
        assert!(
            cli.run_text(&format!("{run} roll --fuel 99999"))
                .contains(" of 99999 units of fuel: \"rolled ")
        );
        let fuel = &cli.run_json(&format!("{run} --fuel 99999"))["fuel"];
        cli.run_json(&format!("{run} --fuel {}", fuel.as_u64().unwrap() + 1));

        let successor = cli.run_json(&format!("resume {number} --program {hash} --fuel 99999"));
        assert_eq!((&successor["fuel"], &successor["name"]), (&99999.into(), &view["name"]));
        cli.run_json(&format!("call {} roll --slot 0", successor["number"]));
        Ok(())
    });
}
