//! Lets the monitoring endpoints, which no budget may refuse, share their requests for the status.

use std::sync::Arc;
use std::time::Instant;

use latchdb_command::admin::{AdminResponse, Status};
use tokio::sync::{Mutex, mpsc};

use crate::engine::{Completion, EngineHandle, Reply};

#[derive(Default)]
pub(crate) struct StatusRequests(Mutex<State>);

/// Both have the time of their request.
#[derive(Default)]
struct State {
    /// It outlives a caller that is cancelled, so the engine has at most one request.
    unanswered: Option<(Instant, mpsc::UnboundedReceiver<Reply>)>,
    latest: Option<(Instant, Arc<Status>)>,
}

impl StatusRequests {
    /// Returns a status, without a digest, that the engine has built after this call began.
    pub async fn get_status(&self, engine: &EngineHandle) -> Arc<Status> {
        let called_at = Instant::now();
        let mut state = self.0.lock().await;
        loop {
            if let Some((_, status)) = state.latest.as_ref().filter(|latest| latest.0 >= called_at) {
                return status.clone();
            }
            let (requested_at, receiver) = state.unanswered.get_or_insert_with(|| {
                let (requested_at, (sender, receiver)) = (Instant::now(), mpsc::unbounded_channel());
                engine.request_status(sender);
                (requested_at, receiver)
            });
            let Some((_, Completion::Admin(Ok(AdminResponse::Status(status))), _)) = receiver.recv().await else {
                unreachable!("GetStatus returns a status")
            };
            *state = State { latest: Some((*requested_at, status.into())), unanswered: None };
        }
    }
}
