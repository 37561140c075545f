//! The payment key of a slot without a record. The client signs only with keys that a certified
//! state has; here the K frozen devices supply the key, and are the only possible signers.

use std::ops::Range;
use std::sync::Arc;

use bitcoin::Transaction;
use futures::future::try_join_all;
use lnquorum_client::Client;
use lnquorum_crypto::{
    AggregateNonce, DeviceSet, JobSignature, Point, ShareCombiner, SharedKey, SignerResponse,
};
use lnquorum_protocol::spend::{Account, Purpose, RemoteBalance, SpendRequest};
use lnquorum_protocol::{Request, Response, SigningPlan, SigningTarget, Slot, VoterIndex};

use super::convert_client_error;
use crate::{AdminError, build_response_error};

/// Returns, for each of `devices`, its share point of the `payment_basepoint` of each of `slots`.
pub(super) async fn read_share_points(
    client: &Client,
    devices: DeviceSet,
    slots: Range<Slot>,
) -> Result<Vec<Vec<Point>>, AdminError> {
    let request = Request::GetPaymentPoints {
        first_slot: slots.start,
        count: slots.end - slots.start,
    };
    let read_points = async |device| match call_device(client, device, request.clone()).await? {
        Response::PaymentPoints(points) if points.len() == slots.len() => Ok(points),
        _ => Err(build_response_error("PaymentPoints")),
    };
    try_join_all(devices.iter().map(read_points)).await
}

/// Returns the signed transaction that pays `balance`, less `fee_sat`, to the wallet.
pub(super) async fn sign_sweep(
    client: &Client,
    devices: DeviceSet,
    balance: &RemoteBalance,
    fee_sat: u64,
) -> Result<Transaction, AdminError> {
    let share_points = read_share_points(client, devices, balance.slot..balance.slot + 1).await?;
    let shared_key = SharedKey::interpolate(
        client.cluster().threshold(),
        devices,
        &share_points.concat(),
    )
    .map_err(build_refusal)?;
    let request = SpendRequest {
        purpose: Purpose::RemoteBalance(Box::new(balance.clone())),
        wallet_inputs: Vec::new(),
        fee_sat,
        account: Account::Wallet,
    };
    let responses = collect_shares(
        client,
        devices,
        Arc::new(SigningTarget::Spend(Box::new(request))),
    )
    .await?;
    let prepared = balance
        .prepare_sweep(client.cluster(), fee_sat)
        .map_err(build_refusal)?;
    let signature =
        ShareCombiner::default().combine_shares(&prepared.jobs[0], &shared_key, &responses);
    match signature.map_err(build_refusal)? {
        JobSignature::Bip340(signature) => Ok(prepared.attach_signatures(&[signature.0])),
        JobSignature::Musig { .. } => unreachable!("every job of a spend is a BIP 340 job"),
    }
}

/// Runs both rounds for a `subject` with one job.
async fn collect_shares(
    client: &Client,
    signers: DeviceSet,
    subject: Arc<SigningTarget>,
) -> Result<Vec<SignerResponse>, AdminError> {
    let read_nonce =
        async |device| match call_device(client, device, Request::GetNonces { count: 1 }).await? {
            Response::Nonces { first_id, nonces } if nonces.len() == 1 => {
                Ok((device, first_id, nonces[0]))
            }
            _ => Err(build_response_error("Nonces")),
        };
    let nonces = try_join_all(signers.iter().map(read_nonce)).await?;
    let aggregate_nonces = Arc::new(vec![AggregateNonce::from_nonces(
        nonces.iter().map(|(.., nonce)| nonce),
    )]);
    let read_share = async |(device, nonce_id, nonce)| {
        let plan = SigningPlan {
            signers,
            aggregate_nonces: aggregate_nonces.clone(),
            nonce_ids: vec![nonce_id],
        };
        let subject = subject.clone();
        match call_device(client, device, Request::Sign { subject, plan }).await? {
            Response::Shares(shares, _) if shares.len() == 1 => Ok(SignerResponse {
                device,
                nonce,
                share: shares[0],
            }),
            _ => Err(build_response_error("Shares")),
        }
    };
    try_join_all(nonces.into_iter().map(read_share)).await
}

async fn call_device(
    client: &Client,
    device: VoterIndex,
    request: Request,
) -> Result<Response, AdminError> {
    match client
        .request(device, request)
        .await
        .map_err(convert_client_error)?
    {
        Response::Refused(refusal) => {
            Err(build_refusal(format!("device{device} refused: {refusal}")))
        }
        response => Ok(response),
    }
}

pub(super) fn build_refusal(error: impl ToString) -> AdminError {
    AdminError::Refused(error.to_string())
}
