//! `lnquorum history`: prints the changes of the node's balances.

use std::io::{BufWriter, Write, stdout};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use clap::error::ErrorKind;
use lnquorum_node::control::{HistoryEntry, HistoryRequest};
use serde_json::Value;

use super::channel_selector::shorten_channel_id;
use super::node_control::NodeDirectory;

/// `time`, and then fields of [`HistoryEntry`].
const COLUMNS: [&str; 9] = [
    "time",
    "kind",
    "account",
    "amount_msat",
    "fee_msat",
    "channel_id",
    "other_channel_id",
    "payment_hash",
    "txid",
];
const FIRST_HEXADECIMAL_COLUMN: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDirectory,
    /// The first time to include, in UTC: 2027-01-01 or 2027-01-01T12:00:00Z.
    #[arg(long, value_parser = parse_time)]
    from: Option<u64>,
    /// The first time to exclude.
    #[arg(long, value_parser = parse_time)]
    until: Option<u64>,
    /// Print CSV.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Print a JSON array.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (from_s, until_s) = (args.from.unwrap_or(0), args.until);
    if until_s.is_some_and(|until_s| until_s <= from_s) {
        let message = "--until is exclusive, and must be later than --from\n";
        clap::Error::raw(ErrorKind::ArgumentConflict, message).exit();
    }
    super::block_on(async {
        let source = args.node.find_records().await?;
        let mut output = BufWriter::new(stdout());
        let header = COLUMNS.map(str::to_owned);
        match (args.json, args.csv) {
            (true, _) => write!(output, "[")?,
            (_, true) => writeln!(output, "{}", header.join(","))?,
            _ => writeln!(output, "{}", format_table_row(header))?,
        }
        let (mut cursor, mut separator) = (Vec::new(), "");
        loop {
            let request = HistoryRequest {
                from_s,
                until_s,
                cursor,
            };
            let page = source.read_history(request).await?;
            for entry in &page.entries {
                match (args.json, args.csv) {
                    (true, _) => write!(output, "{separator}\n{}", serde_json::to_string(entry)?)?,
                    (_, true) => writeln!(output, "{}", format_csv_row(build_cells(entry)?))?,
                    _ => writeln!(output, "{}", format_table_row(build_cells(entry)?))?,
                }
                separator = ",";
            }
            cursor = page.cursor;
            if cursor.is_empty() {
                break;
            }
        }
        if args.json {
            writeln!(output, "\n]")?;
        }
        Ok(output.flush()?)
    })
}

/// Returns the Unix time of a UTC date, or of a date with a time.
fn parse_time(text: &str) -> anyhow::Result<u64> {
    let suffix = if text.contains('T') { "" } else { "T00:00:00Z" };
    let time = humantime::parse_rfc3339(&format!("{text}{suffix}"))
        .context("expected a UTC time such as 2027-01-01 or 2027-01-01T12:00:00Z")?;
    Ok(time.duration_since(UNIX_EPOCH)?.as_secs())
}

fn build_cells(entry: &HistoryEntry) -> serde_json::Result<[String; 9]> {
    let mut fields = serde_json::to_value(entry)?;
    let time = UNIX_EPOCH + Duration::from_secs(entry.time_s);
    fields["time"] = humantime::format_rfc3339_seconds(time).to_string().into();
    Ok(COLUMNS.map(|column| match fields[column].take() {
        Value::Null => String::new(),
        Value::String(text) => text,
        number => number.to_string(),
    }))
}

/// No cell has free text, so none needs quotes. A spreadsheet would read a hexadecimal value such as
/// `12e4` as a number without its prefix.
fn format_csv_row(mut cells: [String; 9]) -> String {
    for cell in &mut cells[FIRST_HEXADECIMAL_COLUMN..] {
        if !cell.is_empty() {
            cell.insert_str(0, "0x");
        }
    }
    cells.join(",")
}

fn format_table_row(cells: [String; 9]) -> String {
    let [time, kind, account, amount, fee, channel, other, hash, txid] = cells;
    let [channel, other] = [channel, other].map(shorten_channel_id);
    let row = format!(
        "{time:20}  {kind:15}  {account:11}  {amount:>16}  {fee:>11}  {channel:22}  {other:22}  {hash:16.16}  {txid}"
    );
    row.trim_end().to_owned()
}
