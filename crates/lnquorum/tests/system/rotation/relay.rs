//! A rotation in which every participant has its own exchange directory, and no file is copied.

use lnquorum_setup::RosterFile;
use tokio::net::TcpListener;

use super::{restart_cluster, start_fixture};
use crate::admin::run_command;

#[tokio::test]
async fn running_cluster_rotates_through_a_relay() {
    let mut fixture = start_fixture().await;
    fixture.check_forwarding().await;
    let root = fixture.cluster.directory().to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, relay_directory) = (listener.local_addr().unwrap(), root.join("relay"));
    tokio::spawn(
        async move { lnquorum_admin::relay::serve_relay(listener, &relay_directory).await },
    );
    let run_steps = async |steps: Vec<(String, String)>| {
        let runs = steps.into_iter().map(async |(name, step)| {
            let arguments =
                format!("rotation {step} --dir {name} --exchange {name}.next --relay {address}");
            let mut command =
                tokio::process::Command::from(crate::command::build_command(&root, &arguments));
            let output = command.kill_on_drop(true).output().await.unwrap();
            assert!(output.status.success(), "{arguments}: {output:?}");
        });
        futures::future::join_all(runs).await;
    };
    let list_voter_steps = |step: &str| {
        let names =
            (0..fixture.cluster.voter_count()).map(|voter| fixture.cluster.get_voter_name(voter));
        Vec::from_iter(names.map(|name| (name.to_string(), step.to_owned())))
    };
    run_steps(list_voter_steps("init")).await;
    run_steps(vec![("operator".into(), "roster".into())]).await;
    let fingerprint = RosterFile::load(&root.join("operator.next"))
        .unwrap()
        .compute_fingerprint();
    run_steps(list_voter_steps(&format!(
        "keygen --fingerprint {fingerprint}"
    )))
    .await;
    let mut steps = list_voter_steps("switch");
    for (name, step) in [
        ("node", "drain --wait"),
        ("watchtower", "join"),
        ("watchtower1", "join"),
        ("operator", "join"),
    ] {
        steps.push((name.into(), format!("{step} --fingerprint {fingerprint}")));
    }
    run_steps(steps).await;
    restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;
    let proposal = run_command(
        &root,
        "approval propose --dir device0 --output suspend suspend",
    );
    assert!(proposal.contains(&fingerprint.to_string()), "{proposal}");
}
