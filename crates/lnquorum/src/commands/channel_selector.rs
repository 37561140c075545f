//! A channel id on the command line, in any form that another command prints.

use std::str::FromStr;

use anyhow::bail;
use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::ControlClient;

/// The first digits that [`shorten_channel_id`] keeps.
const MIN_DIGIT_COUNT: usize = 16;
const MAX_DIGIT_COUNT: usize = 64;
/// The last digits, the only ones in which the channels of one funding transaction differ.
const SUFFIX_DIGIT_COUNT: usize = 4;
const SEPARATOR: &str = "..";

/// The first and the last hexadecimal digits of a channel id, in lower case.
#[derive(Clone, Debug, PartialEq)]
pub struct ChannelSelector {
    prefix: String,
    /// It can be empty.
    suffix: String,
}

/// Returns the short form of `text` if that is a whole channel id, and otherwise `text`.
pub fn shorten_channel_id(mut text: String) -> String {
    if text.len() == MAX_DIGIT_COUNT {
        text.replace_range(
            MIN_DIGIT_COUNT..MAX_DIGIT_COUNT - SUFFIX_DIGIT_COUNT,
            SEPARATOR,
        );
    }
    text
}

impl FromStr for ChannelSelector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.strip_prefix("0x").unwrap_or(text).to_ascii_lowercase();
        let (prefix, suffix) = text.split_once(SEPARATOR).unwrap_or((&text, ""));
        let is_valid = prefix.len() >= MIN_DIGIT_COUNT
            && prefix.len() + suffix.len() <= MAX_DIGIT_COUNT
            && (prefix.bytes().chain(suffix.bytes())).all(|byte| byte.is_ascii_hexdigit());
        let (prefix, suffix) = (prefix.into(), suffix.into());
        is_valid.then_some(Self { prefix, suffix }).ok_or_else(|| {
            format!("expected {MIN_DIGIT_COUNT} to {MAX_DIGIT_COUNT} hexadecimal digits, or an id as `history` shortens it")
        })
    }
}

impl ChannelSelector {
    /// Returns the id of the one channel that matches.
    pub async fn resolve_id(&self, client: &ControlClient) -> anyhow::Result<ChannelId> {
        if let Ok(channel_id) = self.prefix.parse() {
            return Ok(channel_id);
        }
        let channels = client.list_channels().await?;
        self.select_id(channels.iter().map(|channel| channel.channel_id))
    }

    fn select_id(&self, ids: impl Iterator<Item = ChannelId>) -> anyhow::Result<ChannelId> {
        let Self { prefix, suffix } = self;
        let is_match = |id: &ChannelId| {
            let digits = id.to_string();
            digits.starts_with(prefix) && digits.ends_with(suffix)
        };
        let separator = if suffix.is_empty() { "" } else { SEPARATOR };
        let text = format!("{prefix}{separator}{suffix}");
        match Vec::from_iter(ids.filter(is_match))[..] {
            [id] => Ok(id),
            [] => bail!("unknown channel {text}"),
            [first, second, ..] => {
                bail!("{text} matches {first} and {second}; expected a whole channel id")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_selects_only_a_single_match() {
        let mut ids = [
            ChannelId([0xab; 32]),
            ChannelId([0xcd; 32]),
            ChannelId([0xcd; 32]),
        ];
        ids[2].0[31] = 0;
        let select = |text: &str| {
            let selector: ChannelSelector = text.parse().ok()?;
            selector.select_id(ids.into_iter()).ok()
        };
        assert_eq!(select("0xABABabababababab"), Some(ids[0]));
        assert_eq!(select(&ids[2].to_string()), Some(ids[2]));
        for id in ids {
            assert_eq!(select(&shorten_channel_id(id.to_string())), Some(id));
        }
        for text in [
            "abababababababab..cdcd",
            "abab..abab",
            "cdcdcdcdcdcdcdcd",
            "abababababababa",
            "efefefefefefefef",
            "0x",
            "",
        ] {
            assert_eq!(select(text), None, "{text}");
        }
    }
}
