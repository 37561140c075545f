//! A channel id on the command line, in any form that another command prints.

use std::str::FromStr;

use anyhow::bail;
use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::ControlClient;

/// The digits that the table of `history` keeps.
const MIN_DIGIT_COUNT: usize = 16;
const MAX_DIGIT_COUNT: usize = 64;

/// The first hexadecimal digits of a channel id, in lower case.
#[derive(Clone, Debug, PartialEq)]
pub struct ChannelSelector(String);

impl FromStr for ChannelSelector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let digits = text.strip_prefix("0x").unwrap_or(text);
        let is_valid = (MIN_DIGIT_COUNT..=MAX_DIGIT_COUNT).contains(&digits.len())
            && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
        (is_valid.then(|| Self(digits.to_ascii_lowercase()))).ok_or_else(|| {
            format!("expected {MIN_DIGIT_COUNT} to {MAX_DIGIT_COUNT} hexadecimal digits")
        })
    }
}

impl ChannelSelector {
    /// Returns the id of the one channel that matches.
    pub async fn resolve_id(&self, client: &ControlClient) -> anyhow::Result<ChannelId> {
        if let Ok(channel_id) = self.0.parse() {
            return Ok(channel_id);
        }
        let channels = client.list_channels().await?;
        self.select_id(channels.iter().map(|channel| channel.channel_id))
    }

    fn select_id(&self, ids: impl Iterator<Item = ChannelId>) -> anyhow::Result<ChannelId> {
        let prefix = &self.0;
        match Vec::from_iter(ids.filter(|id| id.to_string().starts_with(prefix)))[..] {
            [id] => Ok(id),
            [] => bail!("unknown channel {prefix}"),
            // The channels of one funding transaction differ only in their last digits.
            [first, second, ..] => {
                bail!("{prefix} matches {first} and {second}; expected a whole channel id")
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
        for text in [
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
