//! The subcommands, one file each.

pub mod approval;
pub mod audit;
pub mod completions;
mod enroll;
pub mod relay;
pub mod rotation;
mod rotation_run;
mod service;
pub mod setup;
pub mod voter;
pub mod wallet;

/// Parses exactly `N` bytes in hexadecimal.
pub fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], String> {
    let mut bytes = [0; N];
    // The CSV of `history` has the prefix.
    hex::decode_to_slice(text.strip_prefix("0x").unwrap_or(text), &mut bytes)
        .map_err(|_| format!("expected {} hexadecimal digits", 2 * N))?;
    Ok(bytes)
}
