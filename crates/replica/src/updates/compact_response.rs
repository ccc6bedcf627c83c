//! Keeps the refused bulk updates of a request out of its list of failures until the response has left the engine thread.

use latchdb_command::{CommandError, Response, ResponseBody};

/// The bulk updates of a request, which all have one error.
pub(crate) struct ShedUpdates {
    pub error: CommandError,
    /// The sorted indexes of the other updates.
    pub urgent_indexes: Vec<u32>,
    /// The number of all updates of the request.
    pub update_count: u32,
}

impl ShedUpdates {
    pub fn count_updates(&self) -> usize {
        self.update_count as usize - self.urgent_indexes.len()
    }

    /// Adds these updates to the sorted `failures` of the urgent ones.
    pub fn insert_failures(self, failures: &mut Vec<(u32, CommandError)>) {
        let merged_failures = Vec::with_capacity(self.count_updates() + failures.len());
        let mut urgent_failures = std::mem::replace(failures, merged_failures).into_iter().peekable();
        let mut start = 0;
        for end in self.urgent_indexes.into_iter().chain([self.update_count]) {
            failures.extend((start..end).map(|index| (index, self.error.clone())));
            failures.extend(std::iter::from_fn(|| urgent_failures.next_if(|failure| failure.0 == end)));
            start = end + 1;
        }
    }
}

/// A response whose `expand` takes time for each shed update. The driver should call it on another thread.
pub struct CompactResponse {
    pub(crate) response: Response,
    /// Only a `ResponseBody::Updates` has any.
    pub(crate) shed_updates: Option<ShedUpdates>,
}

impl CompactResponse {
    /// Returns the body without the shed updates.
    pub fn get_body_mut(&mut self) -> &mut ResponseBody {
        &mut self.response.body
    }

    pub fn expand(mut self) -> Response {
        if let (Some(shed_updates), ResponseBody::Updates { failures }) = (self.shed_updates, &mut self.response.body) {
            shed_updates.insert_failures(failures);
        }
        self.response
    }
}

impl From<Response> for CompactResponse {
    fn from(response: Response) -> CompactResponse {
        CompactResponse { response, shed_updates: None }
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::{BACKLOGGED, QUEUE_FULL};

    use super::*;

    #[test]
    fn shed_updates_and_urgent_failures_are_merged_by_index() {
        let shed_updates = ShedUpdates { error: BACKLOGGED, urgent_indexes: vec![0, 2, 3, 6], update_count: 8 };
        let mut failures = vec![(0, QUEUE_FULL), (3, QUEUE_FULL)];
        assert_eq!(shed_updates.count_updates(), 4);
        shed_updates.insert_failures(&mut failures);
        let expected =
            [(0, QUEUE_FULL), (1, BACKLOGGED), (3, QUEUE_FULL), (4, BACKLOGGED), (5, BACKLOGGED), (7, BACKLOGGED)];
        assert_eq!(failures, expected);
    }
}
