//! What the driver has sent, and the checks of every replica against it.

use std::collections::HashSet;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::client::{Client, Interface, PRIZE_WIN_COUNT, System};

pub const PLAYER_COUNT: u32 = 1_000_000;
/// A score has its player in the low bits, so that no two are equal.
pub const SCORE_SHIFT: u32 = 20;
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(30);

pub static NEXT_PROBE_PLAYER: AtomicU64 = AtomicU64::new(PLAYER_COUNT as u64);

pub struct Job {
    pub system: System,
    pub shards: Vec<Vec<String>>,
    pub server_cores: Vec<String>,
    pub zipf_samples: Vec<u32>,
    pub win_counts: Vec<u32>,
    /// The count at which the system stops.
    pub win_cap: u32,
    pub scores: Vec<AtomicI64>,
}

impl Job {
    pub async fn connect_replica(
        &self,
        interface: Interface,
        shard_index: usize,
        replica_index: usize,
    ) -> Result<Client> {
        let replicas = &self.shards[shard_index];
        Client::connect(self.system, interface, &replicas[replica_index % replicas.len()]).await
    }

    /// Checks sampled win counts and all prize events at every replica.
    pub async fn check_wins(&self) -> Result<()> {
        let shard_count = self.shards.len();
        let probe_players = PLAYER_COUNT..NEXT_PROBE_PLAYER.load(Relaxed) as u32;
        for (shard_index, replica_index) in (0..shard_count).flat_map(|shard| (0..3).map(move |index| (shard, index))) {
            let is_in_shard = |player: &u32| *player as usize % shard_count == shard_index;
            let mut client = self.connect_replica(Interface::Plain, shard_index, replica_index).await?;
            for player in self.zipf_samples[..500].iter().copied().filter(is_in_shard) {
                let count = self.win_counts[player as usize].min(self.win_cap);
                let has_count = count == 0 || client.read_thresholds(&[player], count).await?[0];
                let has_more = count < self.win_cap && client.read_thresholds(&[player], count + 1).await?[0];
                ensure!(has_count && !has_more, "player {player} does not have exactly {count} wins");
            }
            let winners = (0..PLAYER_COUNT).filter(|&player| self.win_counts[player as usize] >= PRIZE_WIN_COUNT);
            let mut expected = HashSet::from_iter(winners.filter(is_in_shard));
            expected.extend(probe_players.clone().filter(|_| shard_index == 0));
            let prizes = client.list_prizes().await?;
            ensure!(prizes == expected, "found {} prizes: expected {}", prizes.len(), expected.len());
        }
        Ok(())
    }

    /// Checks the best 100 scores and sampled ranks at every replica.
    pub async fn check_board(&self) -> Result<()> {
        let mut scores = Vec::from_iter(self.scores.iter().map(|score| score.load(Relaxed)));
        scores.sort_unstable_by(|left, right| right.cmp(left));
        for replica_index in 0..3 {
            let mut client = self.connect_replica(Interface::Plain, 0, replica_index).await?;
            ensure!(client.read_top_scores().await? == scores[..100], "the best 100 scores differ");
            for expected_rank in [0, 99, 12_345, 500_000, scores.len() - 1] {
                let rank = client.read_rank((scores[expected_rank] & ((1 << SCORE_SHIFT) - 1)) as u32).await?;
                ensure!(rank == expected_rank as i64, "the rank is {rank}: expected {expected_rank}");
            }
        }
        Ok(())
    }

    pub async fn load_board(&self) -> Result<()> {
        let mut client = self.connect_replica(Interface::Plain, 0, 0).await?;
        let scores = Vec::from_iter((0..PLAYER_COUNT).zip(self.scores.iter().map(|score| score.load(Relaxed))));
        for chunk in scores.chunks(10_000) {
            client.record_scores(chunk).await?;
        }
        Ok(())
    }
}

/// Repeats `check` while replicas catch up.
pub async fn wait_for_convergence(check: impl AsyncFn() -> Result<()>) -> Result<()> {
    let start = Instant::now();
    while let Err(error) = check().await {
        ensure!(start.elapsed() < CONVERGENCE_TIMEOUT, "wrong answer: {error}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}
