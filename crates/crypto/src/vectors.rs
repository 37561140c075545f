//! The test vectors of BIP 340, BIP 327 and BIP 445, run against the crate's internal signing code.
//!
//! Cases that the types exclude (lists of unequal length, a zero or serialized secret nonce, an
//! encoded aggregate nonce, more than 16 signers) have no counterpart here.

use k256::Scalar;
use serde_json::Value;

use crate::musig::aggregate_keys;
use crate::point::derive_point;
use crate::scalar::{parse_scalar, reduce_scalar};
use crate::schnorr::{Session, SessionPlan, SigningEquation, TweakedKey};
use crate::shamir::compute_lagrange_coefficient;
use crate::{
    AggregateNonce, CryptoError, DeviceSet, Point, PublicNonce, SchnorrSignature, SecretNonce,
    SharedKey, Threshold,
};

/// [`SchnorrSignature::verify`] takes only sighashes, so a batch verifies other messages.
fn verify_signature(signature: &SchnorrSignature, key: &Point, message: &[u8]) -> bool {
    let mut batch = crate::SignatureBatch::default();
    batch.push_signature(key, message, signature);
    if let Ok(sighash) = message.try_into() {
        assert_eq!(signature.verify(key, sighash), batch.verify());
    }
    batch.verify()
}

#[test]
#[ignore = "reads external test vectors"]
fn bip340_vectors() {
    let text = read_file("bip340/test-vectors.csv");
    let rows: Vec<Vec<&str>> = text
        .lines()
        .skip(1)
        .map(|line| line.split(',').collect())
        .collect();
    assert_eq!(rows.len(), 19);
    for row in rows {
        let key = Point::from_compressed(&decode(&format!("02{}", row[2]).into()));
        let signature = SchnorrSignature(decode(&row[5].into()));
        let is_valid = key
            .as_ref()
            .is_ok_and(|key| verify_signature(&signature, key, &hex::decode(row[4]).unwrap()));
        assert_eq!(is_valid, row[6] == "TRUE", "row {}", row[0]);
        if !row[1].is_empty() {
            assert_eq!(
                Point::from_secret(&decode(&row[1].into()))
                    .unwrap()
                    .to_x_only(),
                decode(&row[2].into())
            );
        }
    }
}

#[test]
#[ignore = "reads external test vectors"]
fn bip445_nonce_generation_vectors() {
    let file = read_json("bip445/nonce_gen_vectors.json");
    let case = get_list(&file["valid_tests"])
        .iter()
        .find(|case| case["secshare"].is_null())
        .unwrap();
    let (secret, public) = SecretNonce::from_randomness(&decode(&case["rand"]));
    assert_eq!(**secret.0, parse_secret_nonce(&case["expected"][0]));
    assert_eq!(public.to_bytes(), decode(&case["expected"][1]));
}

#[test]
#[ignore = "reads external test vectors"]
fn nonce_aggregation_vectors() {
    for (name, nonces, indexes, valid, invalid) in [
        (
            "bip445",
            "pubnonces",
            "pubnonce_indices",
            "valid_tests",
            "error_tests",
        ),
        (
            "bip327",
            "pnonces",
            "pnonce_indices",
            "valid_test_cases",
            "error_test_cases",
        ),
    ] {
        let file = read_json(&format!("{name}/nonce_agg_vectors.json"));
        for case in get_list(&file[valid]) {
            let nonces = parse_nonces(&file[nonces], &case[indexes]).unwrap();
            assert_eq!(
                AggregateNonce::from_nonces(&nonces).to_bytes(),
                decode(&case["expected"])
            );
        }
        for case in get_list(&file[invalid]) {
            // The empty list parses; it is refused as a signer set of fewer than K devices.
            let parsed = parse_nonces(&file[nonces], &case[indexes]);
            assert!(parsed.unwrap_or_default().is_empty(), "{case}");
        }
    }
}

#[test]
#[ignore = "reads external test vectors"]
fn bip445_signing_vectors() {
    let (mut valid_count, mut invalid_count) = (0, 0);
    for name in ["sign_verify", "tweak"] {
        for group in read_frost_groups(name) {
            for case in get_list(&group["valid_tests"]) {
                let signer = get_index(&case["signer_id"]);
                let equation = build_frost_equation(&group, case, signer as u8);
                let secret = parse_scalar(&decode(
                    &group["secshares"][get_index(&case["secshare_index"])],
                ))
                .unwrap();
                let nonce =
                    parse_secret_nonce(&group["secnonces"][get_index(&case["secnonce_index"])]);
                let share = equation.sign(&nonce, &secret);
                assert_eq!(share.0, decode(&case["expected"]), "{case}");
                let points = [nonce[0], nonce[1], secret].each_ref().map(derive_point);
                assert!(equation.verify(
                    &share.0,
                    &PublicNonce([points[0], points[1]]),
                    &points[2]
                ));
                valid_count += 1;
            }
            for case in group["verify_fail_tests"].as_array().into_iter().flatten() {
                let index = get_index(&case["signer_index"]);
                let equation =
                    build_frost_equation(&group, case, get_index(&case["ids"][index]) as u8);
                let nonce =
                    parse_nonces(&group["pubnonces"], &case["pubnonce_indices"]).unwrap()[index];
                let key =
                    parse_points(&group["pubshares"], &case["pubshare_indices"]).unwrap()[index];
                assert!(
                    !equation.verify(&decode(&case["psig"]), &nonce, &key),
                    "{case}"
                );
                invalid_count += 1;
            }
            for case in group["error_tests"].as_array().into_iter().flatten() {
                if case["tweak_indices"].as_array().unwrap().len()
                    == case["is_xonly"].as_array().unwrap().len()
                {
                    assert!(
                        apply_tweaks(parse_point(&group["thresh_pk"]).unwrap(), &group, case)
                            .is_err(),
                        "{case}"
                    );
                    invalid_count += 1;
                }
            }
        }
    }
    assert_eq!((valid_count, invalid_count), (50, 20));
}

#[test]
#[ignore = "reads external test vectors"]
fn bip445_aggregation_vectors() {
    let mut case_count = 0;
    for group in read_frost_groups("sig_agg") {
        for case in get_list(&group["valid_tests"]) {
            let (key, _, session) = start_frost_session(&group, case);
            let sum = get_list(&case["psigs"])
                .iter()
                .map(|share| parse_scalar(&decode(share)).unwrap())
                .sum();
            let signature = session.build_signature(sum, key.get_secret_offset());
            assert_eq!(signature.0, decode(&case["expected"]), "{case}");
            assert!(verify_signature(
                &signature,
                &key.point,
                &decode_message(&case["msg"])
            ));
            case_count += 1;
        }
    }
    assert_eq!(case_count, 23);
}

#[test]
#[ignore = "reads external test vectors"]
fn bip445_threshold_info_vectors() {
    let mut counts = [0, 0];
    for group in get_list(&read_json("bip445/threshold_info_vectors.json")["test_groups"]) {
        for (name, is_valid) in [("valid_tests", true), ("error_tests", false)] {
            for case in group[name].as_array().into_iter().flatten() {
                let indexes = case["pubshare_indices"].as_array().unwrap();
                let threshold = Threshold::new(get_index(&case["t"]) as u8, indexes.len() as u8);
                let (Ok(threshold), false) = (threshold, indexes.contains(&Value::Null)) else {
                    continue;
                };
                let key = parse_points(&group["pubshares"], &case["pubshare_indices"])
                    .and_then(|points| SharedKey::from_share_points(threshold, &points));
                let is_match =
                    key.is_ok_and(|key| Ok(key.public_key()) == parse_point(&case["thresh_pk"]));
                assert_eq!(is_match, is_valid, "{case}");
                counts[usize::from(is_valid)] += 1;
            }
        }
    }
    assert!(counts[0] >= 9 && counts[1] >= 2, "{counts:?}");
}

#[test]
#[ignore = "reads external test vectors"]
fn bip327_key_aggregation_vectors() {
    let file = read_json("bip327/key_agg_vectors.json");
    for case in get_list(&file["valid_test_cases"]) {
        assert_eq!(
            aggregate_musig_keys(&file, case)
                .unwrap()
                .0
                .point
                .to_x_only(),
            decode(&case["expected"])
        );
    }
    for case in get_list(&file["error_test_cases"]) {
        assert!(aggregate_musig_keys(&file, case).is_err(), "{case}");
    }
}

#[test]
#[ignore = "reads external test vectors"]
fn bip327_signing_vectors() {
    for name in ["sign_verify", "tweak"] {
        let file = read_json(&format!("bip327/{name}_vectors.json"));
        let secret = parse_scalar(&decode(&file["sk"])).unwrap();
        let failing_cases = file["verify_fail_test_cases"]
            .as_array()
            .into_iter()
            .flatten();
        for case in get_list(&file["valid_test_cases"])
            .iter()
            .chain(failing_cases)
        {
            let signer = get_index(&case["signer_index"]);
            let (key, coefficients, session) = start_musig_session(&file, case);
            let equation = session.build_equation(key.get_secret_sign() * coefficients[signer]);
            let nonce = parse_nonces(&file["pnonces"], &case["nonce_indices"]).unwrap()[signer];
            let signer_key = parse_points(&file["pubkeys"], &case["key_indices"]).unwrap()[signer];
            if let Some(invalid_signature) = case.get("sig") {
                assert!(
                    !equation.verify(&decode(invalid_signature), &nonce, &signer_key),
                    "{case}"
                );
                continue;
            }
            assert!(
                equation.verify(&decode(&case["expected"]), &nonce, &signer_key),
                "{case}"
            );
            let candidates = file["secnonces"]
                .as_array()
                .into_iter()
                .flatten()
                .chain(file.get("secnonce"));
            let mut shares =
                candidates.map(|nonce| equation.sign(&parse_secret_nonce(nonce), &secret));
            assert!(
                shares.any(|share| share.0 == decode(&case["expected"])),
                "{case}"
            );
        }
    }
}

#[test]
#[ignore = "reads external test vectors"]
fn bip327_aggregation_vectors() {
    let file = read_json("bip327/sig_agg_vectors.json");
    for case in get_list(&file["valid_test_cases"]) {
        let (key, _, session) = start_musig_session(&file, case);
        let sum = select(&file["psigs"], &case["psig_indices"])
            .map(|share| parse_scalar(&decode(share)).unwrap())
            .sum();
        assert_eq!(
            session.build_signature(sum, key.get_secret_offset()).0,
            decode(&case["expected"]),
            "{case}"
        );
    }
}

fn start_frost_session(group: &Value, case: &Value) -> (TweakedKey, DeviceSet, Session) {
    let key = apply_tweaks(parse_point(&group["thresh_pk"]).unwrap(), group, case).unwrap();
    let signers = get_list(&case["ids"])
        .iter()
        .map(|id| get_index(id) as u8)
        .collect();
    let nonce = match case.get("aggnonce") {
        Some(nonce) => parse_aggregate_nonce(nonce),
        None => AggregateNonce::from_nonces(
            &parse_nonces(&group["pubnonces"], &case["pubnonce_indices"]).unwrap(),
        ),
    };
    (
        key,
        signers,
        SessionPlan::new_frost(&key, signers, &nonce, &decode_message(&case["msg"]))
            .start_session(),
    )
}

fn build_frost_equation(group: &Value, case: &Value, signer: u8) -> SigningEquation {
    let (key, signers, session) = start_frost_session(group, case);
    session
        .build_equation(key.get_secret_sign())
        .scale_key(compute_lagrange_coefficient(signers, signer))
}

fn aggregate_musig_keys(
    file: &Value,
    case: &Value,
) -> Result<(TweakedKey, Vec<Scalar>), CryptoError> {
    let (key, coefficients) =
        aggregate_keys(&parse_points(&file["pubkeys"], &case["key_indices"])?)?;
    Ok((apply_tweaks(key, file, case)?, coefficients))
}

fn start_musig_session(file: &Value, case: &Value) -> (TweakedKey, Vec<Scalar>, Session) {
    let (key, coefficients) = aggregate_musig_keys(file, case).unwrap();
    let nonce = AggregateNonce::from_nonces(
        &parse_nonces(&file["pnonces"], &case["nonce_indices"]).unwrap(),
    );
    let message = case
        .get("msg_index")
        .map_or(&file["msg"], |index| &file["msgs"][get_index(index)]);
    (
        key,
        coefficients,
        SessionPlan::new_musig(&key.point, &nonce, &decode_message(message)).start_session(),
    )
}

fn apply_tweaks(key: Point, file: &Value, case: &Value) -> Result<TweakedKey, CryptoError> {
    select(&file["tweaks"], &case["tweak_indices"])
        .enumerate()
        .try_fold(TweakedKey::new(key), |key, (index, tweak)| {
            key.apply_tweak(&decode(tweak), case["is_xonly"][index] == true)
        })
}

fn read_frost_groups(name: &str) -> Vec<Value> {
    let file = read_json(&format!("bip445/{name}_vectors.json"));
    get_list(&file["test_groups"])
        .iter()
        .filter(|group| get_index(&group["n"]) <= DeviceSet::CAPACITY.into())
        .cloned()
        .collect()
}

fn read_file(name: &str) -> String {
    std::fs::read_to_string(format!(
        "{}/../../../shared/vectors/{name}",
        env!("CARGO_MANIFEST_DIR")
    ))
    .unwrap()
}

fn read_json(name: &str) -> Value {
    serde_json::from_str(&read_file(name)).unwrap()
}

/// Panics on an empty list, so that no loop over test cases passes vacuously.
fn get_list(value: &Value) -> &[Value] {
    value.as_array().filter(|list| !list.is_empty()).unwrap()
}

fn get_index(value: &Value) -> usize {
    value.as_u64().unwrap() as usize
}

fn select<'a>(list: &'a Value, indexes: &'a Value) -> impl Iterator<Item = &'a Value> {
    indexes
        .as_array()
        .into_iter()
        .flatten()
        .map(|index| &list[get_index(index)])
}

fn decode_message(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

fn decode<const LENGTH: usize>(value: &Value) -> [u8; LENGTH] {
    decode_message(value).try_into().unwrap()
}

fn parse_point(value: &Value) -> Result<Point, CryptoError> {
    Point::from_compressed(&decode(value))
}

fn parse_points(list: &Value, indexes: &Value) -> Result<Vec<Point>, CryptoError> {
    select(list, indexes).map(parse_point).collect()
}

fn parse_nonces(list: &Value, indexes: &Value) -> Result<Vec<PublicNonce>, CryptoError> {
    select(list, indexes)
        .map(|nonce| PublicNonce::from_bytes(&decode(nonce)))
        .collect()
}

fn parse_aggregate_nonce(value: &Value) -> AggregateNonce {
    let bytes = decode::<66>(value);
    AggregateNonce([0, 1].map(|index| Point::from_compressed(&bytes.as_chunks().0[index]).ok()))
}

fn parse_secret_nonce(value: &Value) -> [Scalar; 2] {
    let bytes = decode_message(value);
    [0, 1].map(|index| reduce_scalar(&bytes.as_chunks().0[index]))
}
