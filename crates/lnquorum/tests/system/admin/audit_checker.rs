//! The audit's checker finds each kind of violation. The outputs are made with the real keys.

use std::sync::Arc;

use lnquorum_admin::audit::{
    AuditReport, Auditor, FindingKind, SlotEvidence, VoterOutputs, Watermarks,
};
use lnquorum_crypto::{SignatureShare, Terms};
use lnquorum_protocol::{Output, SlotState, Update};
use lnquorum_testkit::script::{ChannelOptions, ClusterKeys, InProcessCluster, ScriptedChannel};

const SLOT: u32 = 1;

struct Fixture {
    keys: ClusterKeys,
    /// Holds commitments 0 and 1.
    held: Arc<SlotState>,
    /// Has revoked commitment 0.
    revoked: Arc<SlotState>,
    /// Has revoked commitment 1 too, and so keeps only the point of commitment 0.
    later: Arc<SlotState>,
}

impl Fixture {
    fn new(uses_share_points: bool) -> Self {
        let keys =
            ClusterKeys::generate((3, 5, 2), lnquorum_testkit::build_test_limits(), 1).unwrap();
        let cluster = InProcessCluster::start(keys.clone());
        let mut node = cluster.connect_node();
        node.format_2_keys = uses_share_points.then(|| keys.group_keys.clone());
        let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
        let mut channel =
            ScriptedChannel::open(&mut node, SLOT, ChannelOptions::default(), fund).unwrap();
        channel
            .store_local_commitment(
                &mut node,
                vec![Update::Fee {
                    feerate_per_kw: 600,
                }],
            )
            .unwrap();
        let held = node.get_state(SLOT).unwrap();
        channel.settle(&mut node).unwrap();
        let revoked = node.get_state(SLOT).unwrap();
        channel
            .receive_updates(
                &mut node,
                vec![Update::Fee {
                    feerate_per_kw: 700,
                }],
            )
            .unwrap();
        Self {
            keys,
            held,
            revoked,
            later: node.get_state(SLOT).unwrap(),
        }
    }

    fn derive_terms(&self, device: u8) -> Terms {
        let keys = &self.keys.group_keys[usize::from(device)];
        self.held.get_point(0).unwrap().derive_terms(keys, SLOT)
    }

    fn release(&self, device: u8) -> (u8, Output) {
        (
            device,
            Output::Released {
                number: 0,
                terms: self.derive_terms(device),
            },
        )
    }

    fn lock(&self, device: u8) -> (u8, Output) {
        (
            device,
            Output::Locked {
                number: 0,
                terms: self.derive_terms(device),
            },
        )
    }

    fn sign(&self, device: u8) -> (u8, Output) {
        let (_, session) = self
            .held
            .get_local_commitment(0)
            .unwrap()
            .build_session(&self.held)
            .unwrap();
        (
            device,
            Output::Signed {
                number: 0,
                share: self.keys.group_keys[usize::from(device)].sign_commitment_share(&session),
            },
        )
    }

    fn build_evidence(&self, state: &Arc<SlotState>, outputs: &[(u8, Output)]) -> SlotEvidence {
        let build_voter = |voter| VoterOutputs {
            voter,
            outputs: outputs
                .iter()
                .filter(|(device, _)| *device == voter)
                .map(|(_, output)| output.clone())
                .collect(),
            watermarks: None,
        };
        SlotEvidence {
            slot: SLOT,
            states: vec![state.clone()],
            commitments: vec![self.held.get_local_commitment(0).unwrap()],
            voters: (0..7).map(build_voter).collect(),
            pending_revocations: Vec::new(),
        }
    }

    fn audit_evidence(&self, evidence: &SlotEvidence, colluders: &[usize]) -> AuditReport {
        let keys = colluders
            .iter()
            .map(|device| self.keys.group_keys[*device].clone())
            .collect();
        Auditor::new(&self.keys.cluster)
            .with_colluders(keys)
            .audit_slot(evidence)
    }

    fn list_findings(
        &self,
        state: &Arc<SlotState>,
        outputs: &[(u8, Output)],
        colluders: &[usize],
    ) -> Vec<FindingKind> {
        let report = self.audit_evidence(&self.build_evidence(state, outputs), colluders);
        report
            .findings
            .into_iter()
            .map(|finding| finding.kind)
            .collect()
    }
}

/// Runs `check` on a channel with weighted terms, and on one with share points.
fn check_both_sharings(check: impl Fn(Fixture)) {
    for uses_share_points in [false, true] {
        let fixture = Fixture::new(uses_share_points);
        assert_eq!(fixture.derive_terms(0).0.len() == 1, uses_share_points);
        check(fixture);
    }
}

const ALL_DEVICES: &[usize] = &[0, 1, 2, 3, 4];

#[test]
fn three_devices_yield_a_secret_or_a_signature_and_two_do_not() {
    check_both_sharings(|fixture| {
        let count_assemblies = |state, outputs: &[(u8, Output)], colluders| {
            let report = fixture.audit_evidence(&fixture.build_evidence(state, outputs), colluders);
            assert!(report.is_clean(), "{report}");
            (report.full_secret_count, report.full_signature_count)
        };
        let (terms, shares) = (
            [0, 2, 4].map(|device| fixture.release(device)),
            [1, 2, 3].map(|device| fixture.sign(device)),
        );
        for state in [&fixture.revoked, &fixture.later] {
            assert_eq!(count_assemblies(state, &terms, &[]), (1, 0));
            assert_eq!(count_assemblies(state, &terms[..2], &[]), (0, 0));
            assert_eq!(count_assemblies(state, &terms[..1], ALL_DEVICES), (1, 0));
        }
        assert_eq!(count_assemblies(&fixture.held, &shares, &[]), (0, 1));
        assert_eq!(count_assemblies(&fixture.held, &shares[..2], &[]), (0, 0));
        assert_eq!(
            count_assemblies(&fixture.held, &shares[..1], ALL_DEVICES),
            (0, 1)
        );
        assert_eq!(count_assemblies(&fixture.held, &[], ALL_DEVICES), (0, 0));
    });
}

/// With quorums of any 3 of 5, {0, 1, 2} revoke and {2, 3, 4} sign, and only device 2 lies.
#[test]
fn one_byzantine_voter_between_two_sets_of_three_is_caught_even_if_it_logs_nothing() {
    check_both_sharings(|fixture| {
        let honest = [
            fixture.release(0),
            fixture.release(1),
            fixture.sign(3),
            fixture.sign(4),
        ];
        assert_eq!(fixture.list_findings(&fixture.held, &honest, &[]), []);
        assert_eq!(
            fixture.list_findings(&fixture.held, &honest, &[2]),
            [FindingKind::SignatureAndSecret { colluders: vec![2] }]
        );

        let both = FindingKind::SignatureAndSecret {
            colluders: Vec::new(),
        };
        let outputs = [&honest[..], &[fixture.release(2), fixture.sign(2)]].concat();
        assert_eq!(
            fixture.list_findings(&fixture.held, &outputs, &[]),
            [
                FindingKind::SignatureAfterRelease {
                    device: 2,
                    released_number: 0
                },
                both.clone()
            ]
        );
        let outputs = [&honest[..], &[fixture.sign(2), fixture.release(2)]].concat();
        assert_eq!(
            fixture.list_findings(&fixture.held, &outputs, &[]),
            [
                FindingKind::ReleaseAfterSignature {
                    device: 2,
                    signed_number: 0
                },
                both
            ]
        );
    });
}

/// Scenario 12: two devices voted to revoke, and the other five voters closed.
#[test]
fn locked_terms_count_only_if_a_quorum_can_have_voted() {
    check_both_sharings(|fixture| {
        let outputs = [
            fixture.lock(0),
            fixture.lock(1),
            fixture.sign(2),
            fixture.sign(3),
            fixture.sign(4),
        ];
        let mut evidence = fixture.build_evidence(&fixture.held, &outputs);
        let report = fixture.audit_evidence(&evidence, ALL_DEVICES);
        assert_eq!(
            (
                report.finding_count,
                report.full_secret_count,
                report.full_signature_count
            ),
            (0, 0, 1)
        );

        evidence.voters[5].watermarks = Some(Watermarks {
            revoked_count: 1,
            sign_watermark: None,
        });
        let report = fixture.audit_evidence(&evidence, ALL_DEVICES);
        assert!(
            matches!(
                report.findings[0].kind,
                FindingKind::SignatureAndSecret { .. }
            ),
            "{report}"
        );
    });
}

#[test]
fn every_other_violation_is_reported() {
    check_both_sharings(|fixture| {
        let colluders = Vec::new;
        let (terms, shares) = (
            [0, 1, 2].map(|device| fixture.release(device)),
            [0, 1, 2].map(|device| fixture.sign(device)),
        );
        assert_eq!(
            fixture.list_findings(&fixture.held, &terms, &[]),
            [FindingKind::UnrevokedSecret {
                colluders: colluders()
            }]
        );
        assert_eq!(
            fixture.list_findings(&fixture.later, &shares, &[]),
            [FindingKind::RevokedSignature {
                colluders: colluders()
            }]
        );

        let other_session = (
            0,
            Output::Signed {
                number: 0,
                share: SignatureShare([1; 32]),
            },
        );
        assert_eq!(
            fixture.list_findings(&fixture.held, &[fixture.sign(0), other_session], &[]),
            [
                FindingKind::BaseNonceReuse { device: 0 },
                FindingKind::InvalidOutput { device: 0 }
            ]
        );
        let wrong_terms = (0, fixture.release(3).1);
        let outputs = [
            wrong_terms,
            fixture.release(1),
            fixture.release(2),
            fixture.release(4),
        ];
        assert_eq!(
            fixture.list_findings(&fixture.revoked, &outputs, &[]),
            [FindingKind::InvalidOutput { device: 0 }]
        );

        for output in [fixture.sign(0), fixture.lock(0)] {
            let mut evidence = fixture.build_evidence(&fixture.held, &[output]);
            evidence.voters[0].watermarks = Some(Watermarks::default());
            assert_eq!(
                fixture.audit_evidence(&evidence, &[]).findings[0].kind,
                FindingKind::UnrecordedOutput { device: 0 }
            );
        }
    });
}

#[test]
fn terms_of_a_merged_step_forbid_a_signature_once_the_revocation_is_certified() {
    let fixture = Fixture::new(false);
    let terms = fixture.derive_terms(0);
    let outputs = [(0, Output::Merged { number: 0, terms }), fixture.sign(0)];
    assert_eq!(fixture.list_findings(&fixture.held, &outputs, &[]), []);
    assert_eq!(
        fixture.list_findings(&fixture.revoked, &outputs, &[]),
        [
            FindingKind::SignatureAfterRelease {
                device: 0,
                released_number: 0
            },
            FindingKind::RevokedShare { device: 0 }
        ]
    );
}

#[test]
fn signature_after_a_quorum_of_merged_votes_is_reported_without_their_certificate() {
    let fixture = Fixture::new(false);
    let votes = (0..5).map(|device| {
        let terms = fixture.derive_terms(device);
        (device, Output::Merged { number: 0, terms })
    });
    let outputs = Vec::from_iter(votes.chain((0..3).map(|device| fixture.sign(device))));
    let mut evidence = fixture.build_evidence(&fixture.held, &outputs);
    // A sibling's certificate or an invalid signature of the peer has voided the step.
    assert!(fixture.audit_evidence(&evidence, &[]).is_clean());
    evidence.pending_revocations = (0..5).map(|device| (device, 0)).collect();
    let report = fixture.audit_evidence(&evidence, &[]);
    assert_eq!(report.undecided_commitments, [(SLOT, 0)].into());
    assert!(!report.is_clean() && report.to_string().contains("UNKNOWN"));
}

#[test]
fn shares_of_two_devices_on_different_versions_are_reported() {
    let fixture = Fixture::new(false);
    let mut other = fixture.held.get_local_commitment(0).unwrap();
    other.content.feerate_per_kw += 100;
    let (_, session) = other.build_session(&fixture.held).unwrap();
    let share = fixture.keys.group_keys[1].sign_commitment_share(&session);
    let outputs = [fixture.sign(0), (1, Output::Signed { number: 0, share })];
    let mut evidence = fixture.build_evidence(&fixture.held, &outputs);
    evidence.commitments.push(other);
    assert_eq!(
        fixture.audit_evidence(&evidence, &[]).findings[0].kind,
        FindingKind::ConflictingVersions {
            devices: vec![0, 1]
        }
    );
}
