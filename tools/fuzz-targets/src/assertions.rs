//! The panics that a well-formed but untrue peer message or log record may cause.

use std::any::Any;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

/// A replica stops at each of these, because continuing could serve a wrong answer. Any other panic is a bug.
const INVARIANT_MESSAGES: [&str; 4] = [
    "a committed batch is malformed",
    "a state delta chunk is not valid LZ4",
    "a state delta chunk is malformed",
    "adopted state is behind",
];

fn is_invariant_violation(payload: &(dyn Any + Send)) -> bool {
    let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    message.is_some_and(|message| INVARIANT_MESSAGES.iter().any(|prefix| message.starts_with(prefix)))
}

/// Returns the result of `check`, or `false` if it violates one of `INVARIANT_MESSAGES`.
pub(crate) fn catch_invariant_violation(check: impl FnOnce() -> bool) -> bool {
    // libFuzzer's hook aborts the process before the stack unwinds.
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !is_invariant_violation(info.payload()) {
                previous_hook(info);
            }
        }));
    });
    match panic::catch_unwind(AssertUnwindSafe(check)) {
        Ok(is_accepted) => is_accepted,
        Err(payload) if is_invariant_violation(&*payload) => false,
        Err(payload) => panic::resume_unwind(payload),
    }
}
