//! Makes several generators act as one. Generator 0 serves a clock over UDP and barriers over TCP, on one port.

mod barrier;
mod clock;

use anyhow::{Context, ensure};
use clap::Args;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;

use barrier::Barriers;
pub use clock::{Clock, ClockError};

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Several generators")]
pub struct GroupOptions {
    /// The index of this generator
    #[arg(long = "generator", default_value_t = 0)]
    pub generator_index: usize,
    /// The number of generators. Each drives and observes its own share of the replicas
    #[arg(long = "generators", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub generator_count: u16,
    /// The HOST:PORT at which generator 0 listens for the others, on TCP and UDP, without authentication
    #[arg(long)]
    pub coordinator: Option<String>,
    /// Shares the replicas of this region with the other generators that name it [default: a share of all replicas]
    #[arg(long)]
    pub region: Option<String>,
}

pub struct Group {
    pub index: usize,
    pub count: usize,
    pub clock: Clock,
    /// `None` for a single generator.
    barriers: Option<Barriers>,
}

impl Group {
    /// Returns once this generator's clock is calibrated.
    pub async fn join(options: &GroupOptions) -> anyhow::Result<Group> {
        let (index, count) = (options.generator_index, usize::from(options.generator_count));
        ensure!(index < count, "--generator {index} is out of range: expected 0..{count}");
        if count == 1 {
            return Ok(Group { index, count, clock: Clock::new(), barriers: None });
        }
        let name = options.coordinator.as_deref().context("--generators above 1 requires --coordinator")?;
        let addresses = tokio::net::lookup_host(name).await.ok();
        let address = addresses.and_then(|addresses| addresses.min_by_key(|address| address.is_ipv6()));
        let address =
            address.with_context(|| format!("--coordinator {name:?} does not resolve: expected HOST:PORT"))?;
        let connect = async {
            anyhow::Ok(match index {
                // The barriers listen first, so a refused connection after calibration means that generator 0 exited.
                0 => (Barriers::serve(address, count).await?, Clock::serve(address)?),
                _ => (Barriers::dial(address, index), spawn_blocking(move || Clock::follow(address)).await??),
            })
        };
        let (barriers, clock) = connect.await.with_context(|| format!("cannot use --coordinator {name}"))?;
        Ok(Group { index, count, clock, barriers: Some(barriers) })
    }

    /// Waits until every generator has made its corresponding call, and returns their values in order of index.
    pub async fn gather_values<T: Serialize + DeserializeOwned>(&mut self, value: T) -> anyhow::Result<Vec<T>> {
        let Some(barriers) = &mut self.barriers else { return Ok(vec![value]) };
        let values = barriers.gather_values(serde_json::to_value(value)?).await?;
        Ok(values.into_iter().map(serde_json::from_value).collect::<Result<_, _>>()?)
    }

    /// Returns the value of generator 0 to every generator.
    pub async fn broadcast_value<T: Serialize + DeserializeOwned>(&mut self, value: Option<T>) -> anyhow::Result<T> {
        self.gather_values(value).await?.swap_remove(0).context("generator 0 sent no value")
    }

    /// Keeps generator 0 running until the others have received the last barrier's values. Dropping a group
    /// instead makes the other generators fail at their next barrier.
    pub async fn leave_group(self) {
        if let Some(barriers) = self.barriers {
            barriers.finish_barriers().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, TcpListener};

    use super::*;

    fn find_free_address() -> SocketAddr {
        TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap()
    }

    async fn join_group(address: SocketAddr, generator_index: usize) -> Group {
        let coordinator = Some(address.to_string());
        Group::join(&GroupOptions { generator_index, generator_count: 3, coordinator, region: None }).await.unwrap()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn generators_share_values_and_a_clock() {
        let address = find_free_address();
        let run_generator = |generator_index| async move {
            let mut group = join_group(address, generator_index).await;
            let times_us = group.gather_values(group.clock.get_time_us()).await.unwrap();
            let latest_us = group.clock.get_time_us() + 2 * group.clock.get_error().bound_us + 1_000;
            assert!(times_us.iter().all(|&time_us| time_us <= latest_us), "{times_us:?} after {latest_us}");
            assert_eq!(group.gather_values(generator_index * 10).await.unwrap(), [0, 10, 20]);
            group.leave_group().await;
        };
        tokio::join!(run_generator(2), run_generator(0), run_generator(1));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn failure_of_one_generator_fails_the_others() {
        let address = find_free_address();
        let groups = tokio::join!(join_group(address, 0), join_group(address, 1), join_group(address, 2));
        drop(groups.2);
        let await_failure = async |mut group: Group| group.gather_values(()).await.unwrap_err();
        let errors = tokio::join!(await_failure(groups.0), await_failure(groups.1));
        assert!(errors.0.to_string().contains("generators [2] have failed"), "{}", errors.0);
        assert!(errors.1.to_string().contains("generator 0 has exited"), "{}", errors.1);
    }
}
