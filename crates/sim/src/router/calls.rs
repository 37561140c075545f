//! Calls of the gateway. Each is repeated until it has a final answer, and some are cancelled or replayed.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use tokio::time::{sleep, timeout};
use tonic::{Code, Response, Status};

use super::{Gateway, Router};
use crate::Property;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A call of a partitioned or a stuck gateway is cancelled after this time.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) type Method<Q, R> =
    fn(Arc<Gateway>, Q) -> LocalBoxFuture<'static, Result<Response<R>, Status>>;

/// Calls `$method` of the gateway through `Router::$wrapper`.
macro_rules! call {
    ($router:expr, $wrapper:ident, $method:ident, $request:expr) => {
        $router.$wrapper(stringify!($method), $request, |gateway, request| {
            Box::pin(async move { gateway.$method(tonic::Request::new(request)).await })
        })
    };
}
pub(super) use call;

impl Router {
    /// Makes one attempt. A cancellation and a crash of the gateway give `UNAVAILABLE`.
    pub(super) async fn call_once<Q: Debug, R>(
        &self,
        name: &str,
        request: Q,
        method: Method<Q, R>,
    ) -> Result<R, Status> {
        let simulation = &self.simulation;
        let gateway = self.gateway.borrow().clone();
        let Some((gateway, process)) = gateway.filter(|(_, process)| !process.is_cancelled())
        else {
            return Err(Status::unavailable("no gateway runs"));
        };
        let mut duration = CALL_TIMEOUT;
        if self.disturbs_calls.get() && simulation.draw_bool(0.06) {
            simulation.add_to_count("gateway/calls cancelled", 1);
            duration = Duration::from_millis(simulation.draw_range(0..=8));
        }
        let description = tracing::enabled!(tracing::Level::DEBUG)
            .then(|| format!("{request:?}").replace(": None", ""));
        let result = timeout(
            duration,
            process.run_until_cancelled(method(gateway, request)),
        )
        .await;
        let result = result
            .ok()
            .flatten()
            .unwrap_or_else(|| Err(Status::unavailable("no answer")));
        let code = result.as_ref().map_or_else(Status::code, |_| Code::Ok);
        simulation.add_to_count(&format!("gateway/{name}/{code:?}"), 1);
        let message = result.as_ref().err().map(Status::message);
        tracing::debug!(
            "{code:?} {} from {name}: {:.600}",
            message.unwrap_or_default(),
            description.unwrap_or_default()
        );
        simulation.record_result(Property::Answer.require(
            matches!(
                code,
                Code::Ok | Code::Unavailable | Code::FailedPrecondition | Code::Aborted
            )
                // A restart discards the closee nonce.
                || (name, code) == ("sign_mutual_close", Code::InvalidArgument),
            format_args!("{name} returned {code:?}: {message:?}"),
        ));
        result.map(Response::into_inner)
    }

    /// Repeats the call while it returns `UNAVAILABLE`.
    pub(super) async fn call_until_final<Q: Clone + Debug, R>(
        &self,
        name: &str,
        request: Q,
        method: Method<Q, R>,
    ) -> Result<R, Status> {
        loop {
            match self.call_once(name, request.clone(), method).await {
                Err(status) if status.code() == Code::Unavailable => sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    /// Like [`Self::call_until_final`], but sometimes acts as if the response were lost. Only a close may
    /// then turn a success into an error.
    pub(super) async fn call_with_replay<Q: Clone + Debug, R>(
        &self,
        name: &str,
        request: Q,
        method: Method<Q, R>,
    ) -> Result<R, Status> {
        let result = self.call_until_final(name, request.clone(), method).await;
        if result.is_err() || !self.disturbs_calls.get() || !self.simulation.draw_bool(0.1) {
            return result;
        }
        self.simulation.add_to_count("gateway/calls replayed", 1);
        self.simulation.sleep_between(0..=30).await;
        let replayed = self.call_until_final(name, request, method).await;
        if let Err(status) = &replayed {
            let is_closing = status.code() == Code::Aborted
                || status.metadata().contains_key("lnquorum-htlc-id");
            self.simulation.record_result(Property::Answer.require(
                is_closing,
                format_args!(
                    "the replay of a successful {name} was refused: {}",
                    status.message()
                ),
            ));
        }
        replayed
    }

    /// Like [`Self::call_with_replay`], but can give up with `UNAVAILABLE`.
    pub(super) async fn call_or_abandon<Q: Clone + Debug, R>(
        &self,
        name: &str,
        request: Q,
        method: Method<Q, R>,
    ) -> Result<R, Status> {
        match self.disturbs_calls.get() && self.simulation.draw_bool(0.3) {
            true => self.call_once(name, request, method).await,
            false => self.call_with_replay(name, request, method).await,
        }
    }
}
