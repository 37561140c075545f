//! The commands of `docs/setup.md`, with encrypted keys.

use std::fs;

use lnquorum_setup::PASSPHRASE_FILE_VARIABLE;
use tempfile::TempDir;

use crate::command::{assert_failure, build_command, run_round, run_successfully};

fn find_value<'a>(output: &'a str, label: &str) -> &'a str {
    output
        .lines()
        .find_map(|line| line.strip_prefix(label))
        .unwrap()
        .trim()
}

#[test]
fn encrypted_device_is_set_up_verified_backed_up_and_restored() {
    let root = TempDir::new().unwrap();
    fs::create_dir(root.path().join("credentials")).unwrap();
    for (path, text) in [
        ("old", "old words\n"),
        ("new", "new words\r\n"),
        ("credentials/lnquorum-passphrase", "new words"),
    ] {
        fs::write(root.path().join(path), text).unwrap();
    }
    let command = |arguments: &str| {
        let mut command = build_command(root.path(), &format!("setup {arguments}"));
        command.env(PASSPHRASE_FILE_VARIABLE, "old");
        command
    };
    let run = |arguments: &str| run_successfully(&mut command(arguments));
    for name in ["device0", "device1", "device2", "node"] {
        let option = if name == "device0" {
            ""
        } else {
            " --no-passphrase"
        };
        run(&format!(
            "init --dir {name} --name {name} --exchange public --address 127.0.0.1:0 --ledger-url http://127.0.0.1:0{option}"
        ));
    }
    let roster = "roster --exchange public --threshold 2 --devices 3 --network regtest";
    assert_failure(&mut command(roster), "--witnesses");
    assert_failure(
        &mut command(&format!("{roster} --witnesses 0")),
        "on the same host",
    );
    assert!(run(&format!("{roster} --witnesses 0 --local")).contains("Updates need all 3 voters"));
    let fingerprint = find_value(&run("show --exchange public"), "Fingerprint:").to_owned();

    let keygen = |index| {
        command(&format!(
            "keygen --dir device{index} --exchange public --fingerprint {fingerprint}"
        ))
    };
    assert_eq!(keygen(0).output().unwrap().status.code(), Some(3));
    let outputs = [0, 1, 2, 0, 1, 2, 0, 1].map(|index| run_round(&mut keygen(index)));
    assert!(outputs[0].starts_with("Waiting for device1.contribution"));
    let joined = run(&format!(
        "join --dir node --manifest public/manifest.bin --fingerprint {fingerprint}"
    ));
    let address = find_value(&joined, "Deposit address:");
    assert!(
        run(&format!("verify --dir device0 --deposit-address {address}"))
            .contains("belongs to this cluster")
    );
    let other_address = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s";
    assert_failure(
        &mut command(&format!(
            "verify --dir device0 --deposit-address {other_address}"
        )),
        "does NOT belong",
    );

    run("passphrase --dir device0 --new-passphrase-file new");
    let run_with_new_passphrase =
        |arguments: &str| run_successfully(command(arguments).env(PASSPHRASE_FILE_VARIABLE, "new"));
    let backup = "backup --dir device0 --output backup";
    assert_failure(&mut command(backup), "wrong passphrase");
    assert!(run_with_new_passphrase(backup).contains("needs the current passphrase"));
    run_with_new_passphrase("restore --dir restored --backup backup");
    let config_path = root.path().join("restored/config.toml");
    let edited_config = format!(
        "worker_count = 3\n{}",
        fs::read_to_string(&config_path).unwrap()
    );
    fs::write(&config_path, &edited_config).unwrap();
    fs::remove_file(root.path().join("restored/keys.bin")).unwrap();
    let output = run_with_new_passphrase("restore --dir restored --backup backup");
    assert_eq!(fs::read_to_string(&config_path).unwrap(), edited_config);
    assert!(output.contains("Kept the existing config.toml"));
    let mut verify = command("verify --dir restored");
    assert_failure(&mut verify, "wrong passphrase");
    verify
        .env_remove(PASSPHRASE_FILE_VARIABLE)
        .env("CREDENTIALS_DIRECTORY", "credentials");
    assert_eq!(
        find_value(&run_successfully(&mut verify), "Deposit address:"),
        address
    );
}

#[test]
fn repeated_initialization_refuses_other_options() {
    let root = TempDir::new().unwrap();
    let options = "--dir device0 --name device0 --exchange public --address 127.0.0.1:0 --no-passphrase --ledger-url http://127.0.0.1:0";
    let command = |step: &str, suffix: &str| {
        build_command(root.path(), &format!("setup {step} {options}{suffix}"))
    };
    run_successfully(&mut command("init", ""));
    for step in ["init", "enroll"] {
        for (suffix, expected_text) in [
            ("/other", "--ledger-url differs"),
            (" --listen 127.0.0.1:0", "--listen differs"),
            (
                " --ledger-cookie-file cookie",
                "--ledger-cookie-file differs",
            ),
        ] {
            assert_failure(&mut command(step, suffix), expected_text);
        }
    }
    run_successfully(&mut command("init", ""));
}

#[tokio::test(flavor = "multi_thread")]
async fn light_voter_needs_a_roster_with_a_checkpoint() {
    use lnquorum_testkit::ledger::{Ledger, LedgerServer, ServerOptions};

    let (root, ledger) = (TempDir::new().unwrap(), Ledger::new());
    ledger.mine(2000);
    let server = (LedgerServer::start(ledger.clone(), ServerOptions::default()).await).unwrap();
    let url = &server.get_rpc_config().url;
    let command = |arguments: &str| build_command(root.path(), &format!("setup {arguments}"));
    let init = |name: &str, source: &str| {
        command(&format!(
            "init --dir {name} --name {name} --exchange public --address 127.0.0.1:0 --no-passphrase {source}"
        ))
    };
    assert_failure(&mut init("node", "--light"), "only a voter can be light");
    run_successfully(&mut init("node", &format!("--ledger-url {url}")));
    for name in ["device0", "device1", "device2"] {
        run_successfully(&mut init(name, "--light"));
    }
    let roster = "roster --exchange public --threshold 2 --devices 3 --witnesses 0 --local";
    let create = |options: &str| command(&format!("{roster} {options}"));
    let keygen = |printed: &str| {
        let fingerprint = find_value(printed, "Fingerprint:");
        command(&format!(
            "keygen --dir device0 --exchange public --fingerprint {fingerprint}"
        ))
    };
    let printed = run_successfully(&mut create("--network regtest"));
    assert!(!printed.contains("proof of work"));
    assert_failure(&mut keygen(&printed), "--allow-light-voters");

    fs::remove_file(root.path().join("public/roster.bin")).unwrap();
    assert_failure(
        &mut create("--network signet --allow-light-voters"),
        "needs --network bitcoin",
    );
    let options = format!("--allow-light-voters --ledger-url {url}");
    assert_failure(
        &mut create(&format!("--network bitcoin {options}")),
        "is on network",
    );
    let printed = run_successfully(&mut create(&format!("--network regtest {options}")));
    let checkpoint = format!("block 2016 ({})", ledger.get_block_hash(2016).unwrap());
    assert!(
        printed.contains(&checkpoint) && printed.contains("proof of work"),
        "{printed}"
    );
    assert!(run_round(&mut keygen(&printed)).starts_with("Waiting for"));
}
