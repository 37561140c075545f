use super::*;

const MINIMAL: &str = "seed = 1\nchannel_count = 5000\nduration_s = 30\nthreshold = 3\n\
    device_count = 5\n[traffic]\nupdates_per_s = 400\nzipf_exponent = 1\npending_htlcs = 2\n";

#[test]
fn shipped_workloads_parse() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let workloads: Vec<_> = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| Workload::read_file(&entry.unwrap().path()).unwrap())
        .collect();
    assert!(workloads.len() >= 6);
}

#[test]
fn optional_keys_have_defaults() {
    let workload = Workload::parse_toml(MINIMAL).unwrap();
    assert_eq!(workload.get_peer_count(), 4000);
    assert_eq!(workload.traffic.htlc_sat, 1000);
    assert_eq!(workload.get_device_profile(4).round_trip_ms, 0.0);
}

#[test]
fn witness_without_table_copies_the_kth_fastest_device() {
    let mut text = format!("{MINIMAL}[[witnesses]]\nindex = 1\nround_trip_ms = 99\n");
    for (index, round_trip_ms) in [70, 2, 12, 30, 4].iter().enumerate() {
        text += &format!("[[devices]]\nindex = {index}\nround_trip_ms = {round_trip_ms}\n");
    }
    let workload = Workload::parse_toml(&text).unwrap();
    assert_eq!(workload.get_witness_profile(0).round_trip_ms, 12.0);
    assert_eq!(workload.get_witness_profile(1).round_trip_ms, 99.0);
}

#[test]
fn errors_name_the_key() {
    let fault = "[[faults]]\nat_s = 1\nkind = ";
    for (suffix, expected) in [
        ("htlc_sats = 5".to_owned(), "unknown field `htlc_sats`"),
        ("htlc_sat = 5".to_owned(), "traffic.htlc_sat is 5"),
        ("htlc_sigma = -1".to_owned(), "traffic.htlc_sigma is -1"),
        (
            "failed_forward_fraction = nan".to_owned(),
            "failed_forward_fraction is NaN",
        ),
        (
            "busiest_pending_htlcs = 967".to_owned(),
            "must be from 0 to 966",
        ),
        ("[[devices]]\nindex = 5".to_owned(), "devices[0].index is 5"),
        (
            "[[devices]]\nindex = 1\n[[devices]]\nindex = 1".to_owned(),
            "repeats index 1",
        ),
        (
            "[peers]\nround_trip_ms = -1".to_owned(),
            "peers.round_trip_ms is -1",
        ),
        (
            format!("{fault}'replace'\ndevices = [2, 3, 4]"),
            "replaced voters is 3",
        ),
        (format!("{fault}'flood'"), "unknown variant `flood`"),
        (format!("{fault}'slow'\ndevices = [0]"), "requires delay_ms"),
        (format!("{fault}'crash'"), "requires devices or witnesses"),
        (
            format!("{fault}'crash'\ndevices = [5]"),
            "faults[0].devices is 5",
        ),
        (
            format!("{fault}'reconnect_all'\ndelay_ms = 1"),
            "does not take delay_ms",
        ),
        (
            format!("{fault}'force_close'\nchannel_count = 5001"),
            "channel_count is 5001",
        ),
    ] {
        let message = Workload::parse_toml(&format!("{MINIMAL}{suffix}"))
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn fault_on_a_missing_witness_is_rejected() {
    let text = format!("{MINIMAL}[[faults]]\nat_s = 1\nkind = 'crash'\nwitnesses = [1]");
    let workload = Workload::parse_toml(&text).unwrap();
    assert!(workload.check_witness_count(2).is_ok());
    assert!(workload.check_witness_count(1).is_err());
}
