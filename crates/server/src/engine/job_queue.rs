//! A queue with several consumers, in which a push wakes at most one.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::thread::{self, Thread};

/// The consumer that went to sleep last wakes first, so jobs that arrive one at a time stay on one thread's caches.
pub(super) struct JobQueue<T>(Mutex<State<T>>);

struct State<T> {
    jobs: VecDeque<T>,
    idle_consumers: Vec<Thread>,
}

impl<T> JobQueue<T> {
    pub fn new() -> JobQueue<T> {
        JobQueue(Mutex::new(State { jobs: VecDeque::new(), idle_consumers: Vec::new() }))
    }

    pub fn push_job(&self, job: T) {
        let mut state = self.0.lock().unwrap();
        state.jobs.push_back(job);
        let consumer = state.idle_consumers.pop();
        drop(state);
        consumer.inspect(Thread::unpark);
    }

    pub fn wait_for_job(&self) -> T {
        let consumer = thread::current();
        loop {
            let mut state = self.0.lock().unwrap();
            // `park` can return without a push.
            state.idle_consumers.retain(|idle| idle.id() != consumer.id());
            if let Some(job) = state.jobs.pop_front() {
                return job;
            }
            state.idle_consumers.push(consumer.clone());
            drop(state);
            thread::park();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn every_job_gets_a_consumer_while_the_others_are_blocked() {
        const CONSUMER_COUNT: usize = 4;
        const ROUND_COUNT: usize = 500;
        let (queue, barrier) = (JobQueue::new(), Barrier::new(CONSUMER_COUNT + 1));
        let run_consumer = || Vec::from_iter((0..ROUND_COUNT).map(|_| (queue.wait_for_job(), barrier.wait()).0));
        thread::scope(|scope| {
            let consumers = Vec::from_iter((0..CONSUMER_COUNT).map(|_| scope.spawn(run_consumer)));
            for round in 0..ROUND_COUNT {
                (0..CONSUMER_COUNT).for_each(|_| queue.push_job(round));
                barrier.wait();
            }
            assert!(consumers.into_iter().all(|consumer| consumer.join().unwrap().into_iter().eq(0..ROUND_COUNT)));
        });
    }
}
