//! The commands of `docs/setup.md`, `docs/approvals.md` and `docs/rotation.md`, read from those pages.

mod deployment;

use std::collections::BTreeMap;
use std::fs;

use lnquorum_testkit::cluster::Child;
use lnquorum_testkit::ledger::{Ledger, LedgerServer, ServerOptions};

use self::deployment::{Console, Deployment, find_command};
use crate::command::{assert_failure, run_successfully, wait_until};

const SETUP: &str = include_str!("../../../../../docs/setup.md");
const APPROVALS: &str = include_str!("../../../../../docs/approvals.md");
const ROTATION: &str = include_str!("../../../../../docs/rotation.md");
const VOTERS: [&str; 7] = [
    "device0", "device1", "device2", "device3", "device4", "witness0", "witness1",
];
const COORDINATORS: [&str; 4] = ["node", "watchtower", "watchtower1", "operator"];
const REPLACEMENT: &str = "replacement";
const FINGERPRINT_QUESTION: &str = "show this fingerprint?";

/// Returns the working directory of the participant's user, and its directory's name in there.
fn get_directories(host: &str) -> (String, &str) {
    match host {
        "operator" => ("/root".into(), host),
        _ if COORDINATORS.contains(&host) => (format!("/var/lib/lnquorum-{host}"), host),
        _ => ("/var/lib/lnquorum".into(), "voter"),
    }
}

/// Returns the participant whose command the set-up page shows for `name`'s kind of host.
fn get_example_name(name: &str) -> &str {
    match name {
        "device1" => "device0",
        "device3" | "witness0" | "witness1" => "device2",
        "watchtower" => "watchtower1",
        _ => name,
    }
}

/// Requires one fingerprint on all `consoles`, confirms it on each, and returns it.
fn confirm_fingerprint(consoles: &mut BTreeMap<&str, Console>) -> String {
    let mut fingerprints = Vec::new();
    for console in consoles.values_mut() {
        console.answer_question(FINGERPRINT_QUESTION, "yes");
        fingerprints.push(console.wait_for_text("Fingerprint:"));
    }
    fingerprints.dedup();
    assert_eq!(fingerprints.len(), 1, "{fingerprints:?}");
    fingerprints.remove(0)
}

/// Restores the backup at `path`, and requires that it has the roster with `fingerprint`.
fn assert_backup(deployment: &mut Deployment, host: &str, path: &str, fingerprint: &str) {
    let restore = format!("lnquorum setup restore --dir {fingerprint} --backup {path}");
    run_successfully(&mut deployment.build_command(host, "/", &restore));
    let verify = format!("lnquorum setup verify --dir {fingerprint}");
    let output = run_successfully(&mut deployment.build_command(host, "/", &verify));
    assert!(
        output.contains(&format!("Fingerprint:     {fingerprint}")),
        "{output}"
    );
}

fn wait_for_all_voters(deployment: &mut Deployment) {
    let command = find_command(SETUP, "lnquorum status");
    wait_until("all voters, of which one can be dormant", || {
        let mut status = deployment.build_command("node", "/var/lib/lnquorum-node", &command);
        let output = String::from_utf8(status.output().unwrap().stdout).unwrap();
        println!("{output}");
        let is_dormant = output.contains("device4 is dormant");
        output.contains(&format!(
            "{} of 7 voters are healthy",
            7 - u8::from(is_dormant)
        ))
    });
}

/// Returns the deposit address.
fn enroll_participants(deployment: &mut Deployment) -> String {
    let _relay = deployment.start_command("operator", "/", &find_command(SETUP, "setup relay"));
    let mut consoles = BTreeMap::new();
    for name in VOTERS.into_iter().chain(COORDINATORS) {
        let example_name = get_example_name(name);
        let command =
            find_command(SETUP, &format!("--name {example_name} ")).replace(example_name, name);
        consoles.insert(name, deployment.start_command(name, "/root", &command));
    }
    let mut roster =
        deployment.start_command("operator", "/root", &find_command(SETUP, "setup roster"));
    roster.answer_question("Send this roster", "yes");
    let fingerprint = confirm_fingerprint(&mut consoles);
    assert_eq!(roster.wait_for_text("Fingerprint:"), fingerprint);
    for console in consoles.values_mut() {
        console.assert_exit(0, "Store it apart");
    }
    for name in ["device0", "node"] {
        assert_backup(
            deployment,
            name,
            &format!("/root/{name}.backup"),
            &fingerprint,
        );
    }
    let mut repeated =
        deployment.start_command("device0", "/root", &find_command(SETUP, "--name device0 "));
    repeated.assert_exit(0, "already has these keys");
    repeated.wait_for_text("Deposit address:")
}

fn install_services(deployment: &mut Deployment) -> BTreeMap<&'static str, Child> {
    let config_path = deployment.get_path("node", "/var/lib/lnquorum-node/node/config.toml");
    let mut config = fs::read_to_string(&config_path).unwrap();
    for address in ["0.0.0.0:9735", "127.0.0.1:9738"] {
        config = config.replace(address, &deployment.get_address(address));
    }
    fs::write(config_path, config).unwrap();

    let mut services = BTreeMap::new();
    for name in VOTERS
        .into_iter()
        .chain(COORDINATORS)
        .filter(|name| *name != "operator")
    {
        let command = match name {
            "node" => find_command(SETUP, "install-service --dir /var/lib/lnquorum-node"),
            "watchtower" | "watchtower1" => {
                find_command(SETUP, "install-service --dir /var/lib/lnquorum-watchtower1")
                    .replace("watchtower1", name)
            }
            _ => find_command(SETUP, "install-service --dir /var/lib/lnquorum/voter"),
        };
        run_successfully(&mut deployment.build_command(name, "/root", &command));
        services.insert(name, deployment.start_enabled_unit(name));
    }
    let calls = fs::read_to_string(deployment.get_path("node", "/calls.log")).unwrap();
    assert!(calls.contains("\nm lnquorum-node bitcoin\n"), "{calls}");
    services
}

/// No refused command may call a program.
fn check_refused_services(deployment: &mut Deployment) {
    let voter_options = "--dir /var/lib/lnquorum/voter";
    let restore = "lnquorum setup restore --dir elsewhere --backup device1.backup";
    run_successfully(&mut deployment.build_command("device1", "/root", restore));
    let program_path = deployment.get_path("device1", "/usr/local/bin/lnquorum-device");
    let hidden_path = deployment.root().join("hidden");
    fs::rename(&program_path, &hidden_path).unwrap();
    for (host, options, expected_text) in [
        ("operator", "--dir operator".into(), "has no service"),
        ("device1", "--dir elsewhere".into(), "move it there"),
        (
            "device1",
            format!("{voter_options} --gateway"),
            "--gateway needs",
        ),
        (
            "device1",
            format!("{voter_options} --group a:b"),
            "expected a group name",
        ),
        (
            "device1",
            voter_options.to_owned(),
            "lnquorum-device, which does not exist",
        ),
    ] {
        let command = format!("lnquorum setup install-service {options}");
        assert_failure(
            &mut deployment.build_command(host, "/root", &command),
            expected_text,
        );
        assert!(!deployment.get_path(host, "/calls.log").exists());
    }
    fs::rename(hidden_path, program_path).unwrap();
}

fn approve_new_limit(deployment: &mut Deployment) {
    let run_as_operator = |deployment: &mut Deployment, text: &str| {
        run_successfully(&mut deployment.build_command(
            "operator",
            "/root",
            &find_command(APPROVALS, text),
        ))
    };
    run_as_operator(deployment, "raise.proposal limits");
    for name in ["device0", "device2", "device3"] {
        let path = deployment.get_path(name, "/var/lib/lnquorum/raise.proposal");
        fs::copy(
            deployment.get_path("operator", "/root/raise.proposal"),
            &path,
        )
        .unwrap();
        let command = find_command(APPROVALS, "--dir voter raise.proposal");
        let mut console = deployment.start_command(name, "/var/lib/lnquorum", &command);
        console.answer_question("0 -> 50000", "yes");
        console.assert_exit(0, "Consoles still to approve: 2");
        fs::copy(
            path,
            deployment.get_path("operator", &format!("/root/{name}.proposal")),
        )
        .unwrap();
    }
    run_as_operator(deployment, "approval merge");
    run_as_operator(deployment, "approval submit");
}

fn start_rotation_command(deployment: &mut Deployment, host: &str) -> Console {
    let (working_directory, directory_name) = get_directories(host);
    let command = match host {
        REPLACEMENT => {
            return deployment.start_command(
                host,
                "/root",
                &find_command(ROTATION, "setup enroll"),
            );
        }
        "node" => find_command(ROTATION, "--drain"),
        _ if directory_name == "voter" => {
            find_command(ROTATION, "--dir voter").replace("device0", host)
        }
        _ => find_command(ROTATION, "--dir watchtower").replace("watchtower", host),
    };
    deployment.start_command(host, &working_directory, &command)
}

fn replace_device(deployment: &mut Deployment) -> Child {
    let _relay = deployment.start_command("operator", "/", &find_command(ROTATION, "setup relay"));
    let voters = VOTERS.map(|name| if name == "device4" { REPLACEMENT } else { name });
    let mut consoles = BTreeMap::new();
    for host in voters.into_iter().chain(COORDINATORS) {
        consoles.insert(host, start_rotation_command(deployment, host));
    }
    let fingerprint = confirm_fingerprint(&mut consoles);
    for host in voters {
        consoles
            .get_mut(host)
            .unwrap()
            .wait_for_text("Has EVERY voter");
    }

    // A repeated command shows the confirmed fingerprint, and does not skip the second question.
    let console = consoles.get_mut("device1").unwrap();
    console.answer_question("Has EVERY voter", "no");
    console.assert_exit(1, "not confirmed");
    for host in ["device1", REPLACEMENT] {
        consoles.remove(host);
        let mut console = start_rotation_command(deployment, host);
        console.wait_for_text("Has EVERY voter");
        assert_eq!(console.wait_for_text("Fingerprint:"), fingerprint);
        consoles.insert(host, console);
    }
    for host in voters {
        let console = consoles.get_mut(host).unwrap();
        console.answer_question("Has EVERY voter", "yes");
        console.wait_for_text("Waiting for node.drain");
    }
    consoles
        .get_mut("node")
        .unwrap()
        .answer_question("pauses the cluster", "yes");
    for console in consoles.values_mut() {
        console.assert_exit(0, "This host is done");
    }

    for (host, path) in [
        ("device0", "/var/lib/lnquorum/device0-2.backup"),
        (REPLACEMENT, "/root/device4-2.backup"),
        ("node", "/var/lib/lnquorum-node/node-2.backup"),
    ] {
        assert_backup(deployment, host, path, &fingerprint);
        start_rotation_command(deployment, host).assert_exit(0, "needs a new exchange directory");
    }
    let command = find_command(ROTATION, "install-service");
    run_successfully(&mut deployment.build_command(REPLACEMENT, "/root", &command));
    deployment.start_enabled_unit(REPLACEMENT)
}

/// No relay takes part, and the test changes the exchange directory as a hostile one would.
fn check_refused_rotations(deployment: &mut Deployment) {
    let run = "lnquorum rotation run --dir voter --exchange /forged --backup";
    for (host, command, expected_text) in [
        ("device0", format!("{run} device0-2.backup"), "the file exists"),
        ("device0", format!("{run} missing/backup"), "missing: No such file"),
        ("device0", format!("{run} backup --drain"), "--drain needs the node's directory"),
        (
            "device0",
            "lnquorum setup enroll --dir voter --name device0 --light --exchange /forged --backup backup --replace device0".into(),
            "needs an empty --dir",
        ),
    ] {
        let mut command = deployment.build_command(host, "/var/lib/lnquorum", &command);
        assert_failure(&mut command, expected_text);
        assert!(!deployment.get_path(host, "/forged").exists());
    }
    let mut console =
        deployment.start_command("device0", "/var/lib/lnquorum", &format!("{run} backup"));
    console.wait_for_text("Waiting for roster.bin");
    for file_name in ["device0.identity", "roster.bin"] {
        let source = deployment
            .get_path("device0", "/var/lib/lnquorum/next")
            .join(file_name);
        fs::rename(
            source,
            deployment.get_path("device0", "/forged").join(file_name),
        )
        .unwrap();
    }
    console.assert_exit(1, "the roster lacks device0");
    assert!(!console.read_output().contains("Fingerprint"));

    // Only root can change an owner, and only root is refused.
    let directory = deployment.get_path("device2", "/var/lib/lnquorum/voter");
    if std::os::unix::fs::chown(directory, Some(65534), None).is_ok() {
        let command = format!("{run} backup");
        let mut command = deployment.build_command("device2", "/var/lib/lnquorum", &command);
        assert_failure(&mut command, "run this command as that user");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn documented_commands_set_up_a_cluster_amend_it_and_replace_a_device() {
    let ledger = Ledger::new();
    ledger.mine(200);
    let server = (LedgerServer::start(ledger, ServerOptions::default()).await).unwrap();
    let deployment = &mut Deployment::new(server.get_rpc_config().url.clone());
    for host in VOTERS.into_iter().chain(COORDINATORS).chain([REPLACEMENT]) {
        deployment.create_host(host);
    }
    let deposit_address = enroll_participants(deployment);
    check_refused_services(deployment);
    let mut services = install_services(deployment);
    wait_for_all_voters(deployment);
    approve_new_limit(deployment);

    services.remove("device4");
    let _replacement = replace_device(deployment);
    wait_for_all_voters(deployment);
    let propose = "lnquorum approval propose --dir operator --output next.proposal limits daily_spending_limit_sat=1";
    let output = run_successfully(&mut deployment.build_command("operator", "/root", propose));
    assert!(output.contains("50000 -> 1"), "{output}");
    let verify = find_command(SETUP, "setup verify").replace("ADDRESS", &deposit_address);
    run_successfully(&mut deployment.build_command(REPLACEMENT, "/var/lib/lnquorum", &verify));
    check_refused_rotations(deployment);
}
