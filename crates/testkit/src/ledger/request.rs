//! One JSON-RPC request body, independent of the transport.

use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};

use super::{Ledger, methods};

const MAX_LONG_POLL_TIMEOUT_MS: u64 = 60_000;

#[derive(Deserialize)]
struct Call {
    #[serde(default)]
    id: Value,
    method: String,
    #[serde(default)]
    params: Vec<Value>,
}

/// A single call or a batch.
pub(super) struct Request {
    calls: Vec<Call>,
    is_batch: bool,
}

impl Request {
    pub fn parse(body: &[u8]) -> Result<Self, serde_json::Error> {
        let is_batch = body.trim_ascii_start().starts_with(b"[");
        let calls = match is_batch {
            true => serde_json::from_slice(body)?,
            false => vec![serde_json::from_slice(body)?],
        };
        Ok(Self { calls, is_batch })
    }

    /// Waits for the long polls and for the configured latency of the calls.
    pub async fn wait_until_ready(&self, ledger: &Ledger) {
        let behavior = ledger.get_behavior();
        for call in &self.calls {
            if let Some(delay_ms) = behavior.delays_ms.get(&call.method) {
                tokio::time::sleep(Duration::from_millis(*delay_ms)).await;
            }
            if call.method == "waitforblockheight" && !behavior.errors.contains_key(&call.method) {
                wait_for_height(ledger, &call.params).await;
            }
        }
    }

    /// Runs the calls and returns the response body. It may block.
    pub fn run_calls(self, ledger: &Ledger) -> Vec<u8> {
        let run_call = |call: Call| match methods::dispatch_call(ledger, &call.method, &call.params)
        {
            Ok(_) if ledger.get_behavior().lost_results.contains(&call.method) => {
                json!({"id": call.id})
            }
            Ok(result) => json!({"id": call.id, "result": result, "error": null}),
            Err(error) => json!({"id": call.id, "result": null, "error": error}),
        };
        let responses: Value = self.calls.into_iter().map(run_call).collect();
        match self.is_batch {
            true => responses.to_string().into_bytes(),
            false => responses[0].to_string().into_bytes(),
        }
    }
}

async fn wait_for_height(ledger: &Ledger, params: &[Value]) {
    let target_height: u32 = methods::parse_param(params, 0).unwrap_or(0);
    let timeout_ms = (methods::parse_param(params, 1).ok())
        .filter(|timeout_ms| (1..MAX_LONG_POLL_TIMEOUT_MS).contains(timeout_ms))
        .unwrap_or(MAX_LONG_POLL_TIMEOUT_MS);
    let mut height = ledger.height.subscribe();
    let reached = height.wait_for(|height| *height >= target_height);
    // After a timeout the call returns the current tip.
    let _ = tokio::time::timeout(Duration::from_millis(timeout_ms), reached).await;
}

impl Ledger {
    /// Answers the JSON-RPC request `body`, a call or a batch, at once: `waitforblockheight`
    /// returns the current tip, and [`super::Behavior::delays_ms`] is ignored.
    pub fn handle_request(&self, body: &[u8]) -> Result<Vec<u8>, serde_json::Error> {
        Ok(Request::parse(body)?.run_calls(self))
    }

    /// Like [`Self::handle_request`], but first waits on `tokio::time` for long polls and delays.
    pub async fn serve_request(&self, body: &[u8]) -> Result<Vec<u8>, serde_json::Error> {
        let request = Request::parse(body)?;
        request.wait_until_ready(self).await;
        Ok(request.run_calls(self))
    }
}
