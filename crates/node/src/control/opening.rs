//! The request that opens many channels in one transaction, and the file that lists them.

use serde::{Deserialize, Serialize};

use super::{ControlError, OpenedChannel, parse_peer_id};

/// The most channels of a batch, which keeps its request below the control socket's line limit.
pub const MAX_BATCH_LENGTH: usize = 32_768;

/// Channels that must exist. Those that do not are funded in one transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchRequest {
    /// An open channel that we fund counts for one entry with its peer and capacity.
    pub channels: Vec<BatchChannel>,
    /// The funding's feerate, instead of the estimate.
    #[serde(default)]
    pub feerate_per_kw: Option<u32>,
}

/// One channel of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchChannel {
    /// The node id of a connected peer.
    #[serde(with = "hex")]
    pub peer_id: [u8; 33],
    /// The capacity.
    pub funding_sat: u64,
}

/// What has become of one channel of a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BatchOutcome {
    /// This request has broadcast its funding.
    Funded(OpenedChannel),
    /// An earlier request has.
    Existing(OpenedChannel),
    /// It is not funded. Only after [`ControlError::Pending`] can it still be.
    Failed(ControlError),
}

/// Why a batch file is invalid.
#[derive(Debug, thiserror::Error)]
pub enum BatchFileError {
    /// A line is neither a channel, a comment nor the header.
    #[error("line {line_number}: {reason}")]
    InvalidLine {
        /// Counted from 1.
        line_number: usize,
        /// What is expected.
        reason: String,
    },
    /// The file lists no channel, or too many.
    #[error("expected 1 to {MAX_BATCH_LENGTH} channels, got {0}")]
    ChannelCount(usize),
}

/// Parses lines of `peer_id,amount_sat`, and returns each channel with its line number. A semicolon
/// or white space can replace the comma. A header may name the columns, and `#` starts a comment.
pub fn parse_batch_file(text: &str) -> Result<Vec<(usize, BatchChannel)>, BatchFileError> {
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
    let (mut channels, mut is_amount_first) = (Vec::new(), false);
    for (line_number, line) in (1..).zip(text.split(['\n', '\r'])) {
        let build_error = |reason| BatchFileError::InvalidLine {
            line_number,
            reason,
        };
        let content = line.split('#').next().unwrap_or_default();
        let is_separator =
            |character: char| character.is_whitespace() || ",;\"".contains(character);
        let fields = Vec::from_iter(
            content
                .split(is_separator)
                .filter(|field| !field.is_empty()),
        );
        let is_header = |names: [&str; 2]| {
            let fields = fields.iter().map(|field| field.to_ascii_lowercase());
            channels.is_empty() && fields.eq(names)
        };
        match fields[..] {
            [] => {}
            _ if is_header(["peer_id", "amount_sat"]) => is_amount_first = false,
            _ if is_header(["amount_sat", "peer_id"]) => is_amount_first = true,
            [first, second] => {
                let channel = match is_amount_first {
                    true => parse_channel(second, first),
                    false => parse_channel(first, second),
                };
                channels.push((line_number, channel.map_err(build_error)?));
            }
            _ => {
                return Err(build_error(format!(
                    "expected the 2 fields peer_id,amount_sat, with no separator within the amount; got {}",
                    fields.len()
                )));
            }
        }
    }
    match channels.len() {
        1..=MAX_BATCH_LENGTH => Ok(channels),
        count => Err(BatchFileError::ChannelCount(count)),
    }
}

fn parse_channel(peer_id: &str, amount_sat: &str) -> Result<BatchChannel, String> {
    if peer_id.contains('@') {
        return Err("expected a peer_id without an address; `peer connect` takes that".into());
    }
    Ok(BatchChannel {
        peer_id: parse_peer_id(peer_id).map_err(|error| format!("peer_id: {error}"))?,
        funding_sat: (amount_sat.parse().ok().filter(|&amount_sat| amount_sat > 0)).ok_or_else(
            || format!("expected amount_sat as a positive whole number of digits only, got {amount_sat:.40}"),
        )?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER_ID: &str = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

    fn parse_template(template: &str) -> Result<Vec<(usize, u64)>, String> {
        let text = template.replace("ID", PEER_ID);
        let channels = parse_batch_file(&text).map_err(|error| error.to_string())?;
        let expected_id = parse_peer_id(PEER_ID).unwrap();
        assert!((channels.iter()).all(|(_, channel)| channel.peer_id == expected_id));
        Ok(Vec::from_iter((channels.iter()).map(
            |(line_number, channel)| (*line_number, channel.funding_sat),
        )))
    }

    #[test]
    fn saved_and_typed_files_give_the_same_channels() {
        for template in [
            "peer_id,amount_sat\nID,20000\nID,30000\n",
            "\u{feff}\"Peer_id\";\"Amount_sat\"\r\n\"ID\";\"20000\"\r\nID;30000;\r\n;;\r\n",
            "# two channels\r ID \t20000 # first\rID 30000",
            "amount_sat,peer_id\n20000,ID\n30000,ID",
        ] {
            let expected = vec![(2, 20_000), (3, 30_000)];
            assert_eq!(parse_template(template), Ok(expected), "{template:?}");
        }
    }

    #[test]
    fn ambiguous_line_is_refused_with_its_number() {
        for (line, expected) in [
            ("ID,\"20,000\"", "no separator within the amount; got 3"),
            ("ID,20 000", "no separator within the amount; got 3"),
            ("ID,20.000", "whole number of digits only, got 20.000"),
            ("ID,2E+04", "whole number of digits only, got 2E+04"),
            ("ID,0", "whole number of digits only, got 0"),
            ("ID", "got 1"),
            ("ID@host:9735,20000", "without an address"),
            ("peer_id,amount_sat", "peer_id: "),
        ] {
            let error = parse_template(&format!("ID,1000\n{line}")).unwrap_err();
            assert!(
                error.starts_with("line 2: ") && error.contains(expected),
                "{error}"
            );
        }
        for (line_count, expected) in [(0, "got 0"), (MAX_BATCH_LENGTH + 1, "got 32769")] {
            let error = parse_template(&"ID,1\n".repeat(line_count)).unwrap_err();
            assert!(error.ends_with(expected), "{error}");
        }
    }
}
