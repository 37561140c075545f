//! The operator's calls. Each can be repeated, cancelled, or interrupted by a crash or a failover.

use std::rc::Rc;
use std::time::Duration;

use lnquorum_node::control::{ControlError, Request};
use lnquorum_protocol::AdminOperation;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::timeout;

use super::Workload;
use crate::Violation;
use crate::reference::{Answer, Subject};

/// A request that the model follows.
#[derive(Clone)]
pub(super) struct Command {
    pub subject: Subject,
    pub request: Request,
    /// The admin operation and its expiry. Each call has it approved by the roster of its time.
    pub admin_operation: Option<(AdminOperation, u64)>,
}

impl Workload {
    /// Runs `command` up to three times, and keeps it for later rounds.
    pub async fn issue_command(self: &Rc<Self>, command: Command) -> Result<(), Violation> {
        let simulation = &self.simulation;
        self.requests.borrow_mut().push(command.clone());
        if simulation.draw_bool(0.15) {
            simulation.count_event("calls/repeated concurrently");
            let (workload, command) = (self.clone(), command.clone());
            self.spawn_checked(&simulation.stopped, async move {
                workload.simulation.sleep_between(0..=40).await;
                workload.run_command(&command).await.map(drop)
            });
        }
        for _ in 0..simulation.choose(&[1, 1, 2, 3]) {
            self.run_command(&command).await?;
            simulation.sleep_between(0..=400).await;
        }
        Ok(())
    }

    pub async fn repeat_earlier_request(self: &Rc<Self>) -> Result<(), Violation> {
        let command = self.simulation.draw_item(&self.requests.borrow());
        match command {
            Some(mut command) => {
                if self.simulation.draw_bool(0.4) {
                    self.renew_approval(&mut command);
                }
                self.run_command(&command).await.map(drop)
            }
            None => Ok(()),
        }
    }

    /// Has the same admin operation approved with a later expiry.
    pub fn renew_approval(&self, command: &mut Command) {
        if let Some((_, expires_at_s)) = &mut command.admin_operation {
            *expires_at_s =
                (*expires_at_s + 1).max(self.simulation.get_time_s() + super::APPROVAL_LIFETIME_S);
        }
    }

    /// Makes one call, and gives the model its answer.
    pub async fn run_command(self: &Rc<Self>, command: &Command) -> Result<Answer, Violation> {
        Ok(self.run_command_with_error(command).await?.0)
    }

    /// Like [`Self::run_command`], and also returns the error of a call that had one.
    pub async fn run_command_with_error(
        self: &Rc<Self>,
        command: &Command,
    ) -> Result<(Answer, Option<ControlError>), Violation> {
        let mut request = command.request.clone();
        if let Some((admin_operation, expires_at_s)) = command.admin_operation.clone() {
            let bytes = borsh::to_vec(&self.approve_admin_operation(admin_operation, expires_at_s));
            let bytes = bytes.expect("writing to a vector cannot fail");
            match &mut request {
                Request::Pay(request) => request.approval = bytes,
                Request::OpenChannel(request) => request.push_approval = bytes,
                Request::Withdraw { approval } => *approval = bytes,
                _ => {}
            }
        }
        if let Request::CloseChannel {
            channel_id,
            force: true,
        } = request
        {
            self.get_model().allow_commitment(channel_id.0);
        }
        let call = self
            .get_model()
            .start_call(command.subject.clone(), self.simulation.ledger.get_height());
        tracing::debug!("{} starts", command.subject);
        let result = self.call_with_faults(request).await;
        tracing::debug!("{} is answered with {result:?}", command.subject);
        let error = result.clone().and_then(Result::err);
        let answer = match result {
            Some(Ok(value)) => {
                self.check_result(&command.request, value)?;
                Answer::Done
            }
            Some(Err(ControlError::Refused(message) | ControlError::Unavailable(message))) => {
                Answer::Failed(message)
            }
            Some(Err(ControlError::Pending(_))) | None => Answer::Unknown,
        };
        let [subject, outcome] = [format!("{:?}", command.subject), format!("{answer:?}")]
            .map(|text| String::from_iter(text.chars().take_while(char::is_ascii_alphabetic)));
        (self.simulation).count_event(&format!("answers/{subject}/{outcome}").to_lowercase());
        self.get_model().end_call(call, answer.clone());
        Ok((answer, error))
    }

    /// Returns the result of a request that has no effect unless it is answered.
    pub async fn query_node<T: DeserializeOwned>(self: &Rc<Self>, request: Request) -> Option<T> {
        let value = self.call_with_faults(request).await?.ok()?;
        Some(serde_json::from_value(value).expect("the answer has the documented type"))
    }

    /// Returns `None` if the call has no answer.
    async fn call_with_faults(
        self: &Rc<Self>,
        request: Request,
    ) -> Option<Result<Value, ControlError>> {
        let (simulation, round) = (&self.simulation, self.round.borrow().clone());
        let call = self.system.nodes.send_request(0, request);
        let max_delay_ms = simulation.choose(&[10, 40, 200]);
        let delay = Duration::from_millis(simulation.draw_range(0..=max_delay_ms));
        match simulation.draw_range(0..10) {
            _ if round.is_cancelled() => {}
            0 => {
                simulation.count_event("calls/cancelled");
                return timeout(delay, call).await.ok().flatten();
            }
            index @ (1 | 2) => {
                let workload = self.clone();
                self.spawn_checked(&simulation.stopped, async move {
                    tokio::time::sleep(delay).await;
                    let _guard = workload.process_lock.lock().await;
                    if round.is_cancelled() {
                        return Ok(());
                    }
                    (workload.simulation).count_event("calls/interrupted by a crash or a failover");
                    match index {
                        1 => workload.restart_node().await,
                        _ => workload.fail_over().await,
                    }
                });
            }
            _ => {}
        }
        call.await
    }
}
