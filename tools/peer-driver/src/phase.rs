//! Runs several loads at the same time, and measures each.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::time::timeout_at;

use crate::client::{Client, Interface, PRIZE_WIN_COUNT, System};
use crate::job::{Job, NEXT_PROBE_PLAYER, PLAYER_COUNT, SCORE_SHIFT};
use crate::load::{Load, Operation};
use crate::random::Random;
use crate::recording::Recording;

/// One win in this many is a repetition of an earlier one.
const DUPLICATE_INTERVAL: u64 = 100;
const MAX_PACED_PIPELINE_LENGTH: usize = 2000;
const WARMUP: Duration = Duration::from_millis(500);
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

/// The result of one thread, or of all.
struct Totals {
    recordings: Vec<Recording>,
    win_counts: Vec<u32>,
    retry_count: u64,
}

impl Totals {
    fn create_empty(load_count: usize) -> Totals {
        let recordings = (0..load_count).map(|_| Recording::default()).collect();
        Totals { recordings, win_counts: vec![0; PLAYER_COUNT as usize], retry_count: 0 }
    }
}

/// One run of several loads at the same time.
struct Phase {
    job: Job,
    loads: Vec<Load>,
    /// The Zipf samples of each partition of the players.
    partitions: Vec<Vec<u32>>,
    start: OnceLock<Instant>,
    warmup: Duration,
    duration: Duration,
    remaining_win_count: AtomicI64,
}

/// Returns the total time in seconds for which the cores were idle, or taken by the hypervisor.
fn read_idle_seconds(cores: &[String]) -> f64 {
    let statistics = std::fs::read_to_string("/proc/stat").unwrap();
    let rows = statistics.lines().map(|line| Vec::from_iter(line.split(' ')));
    let rows = rows.filter(|row| row[0].strip_prefix("cpu").is_some_and(|id| cores.iter().any(|core| core == id)));
    rows.map(|row| [4, 5, 8].map(|index| row[index].parse::<f64>().unwrap()).iter().sum::<f64>() / 100.0).sum()
}

pub fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

impl Phase {
    async fn open_connections(&self, load: Load, index: usize) -> Result<Vec<Client>> {
        let job = &self.job;
        let (shard_index, replica_index) = match load.operation {
            Operation::Wins | Operation::Thresholds => (index % job.shards.len(), index / job.shards.len()),
            _ => (0, index),
        };
        let is_update = matches!(load.operation, Operation::Wins | Operation::Scores | Operation::Prizes);
        let replica_index = if is_update && job.system != System::Latchdb { 0 } else { replica_index };
        let mut clients = vec![job.connect_replica(load.interface, shard_index, replica_index).await?];
        if load.operation == Operation::Prizes {
            for reader_index in [1, 2] {
                let mut reader = job.connect_replica(Interface::Plain, 0, reader_index).await?;
                reader.list_prizes().await?;
                clients.push(reader);
            }
        }
        Ok(clients)
    }

    /// Measures the time from the sending of a 100th win until a waiting reader at another replica has the event.
    async fn measure_prize(clients: &mut [Client], random: &mut Random) -> Result<Duration> {
        let player = NEXT_PROBE_PLAYER.fetch_add(1, Relaxed) as u32;
        let wins = Vec::from_iter((0..PRIZE_WIN_COUNT).map(|_| random.draw_win(player)));
        let [writer, reader] = clients.get_disjoint_mut([0, 1 + player as usize % 2])?;
        writer.record_wins(&wins[1..]).await?;
        let pause = Duration::from_millis(5 + random.draw_below(5) as u64);
        let send_win = async {
            tokio::time::sleep(pause).await;
            let start = Instant::now();
            writer.record_wins(&wins[..1]).await.map(|()| start)
        };
        let receive_event = async { reader.wait_for_prize(player).await.map(|()| Instant::now()) };
        let (start, end) = tokio::try_join!(send_win, receive_event)?;
        end.checked_duration_since(start).context("the prize event preceded the 100th win")
    }

    async fn run_connection(
        &self,
        (load_index, index): (usize, usize),
        mut clients: Vec<Client>,
        totals: &RefCell<Totals>,
    ) -> Result<()> {
        let (job, load) = (&self.job, self.loads[load_index]);
        let window_start = *self.start.wait() + self.warmup;
        let window = window_start..window_start + self.duration;
        let mut random = Random::create_unique();
        let samples = &self.partitions[index % self.partitions.len()];
        let mut players = samples.iter().copied().cycle().skip(random.draw_below(samples.len()));
        let (mut wins, mut previous_win) = (Vec::new(), None);
        let mut next_arrival = Instant::now();
        while Instant::now() < window.end && self.remaining_win_count.load(Relaxed) > 0 {
            let (mut start, mut item_count) = (Instant::now(), load.pipeline_length);
            if load.rate > 0.0 {
                // Poisson arrivals. The wait for a busy connection counts, and the timer's error does not.
                if next_arrival > start {
                    tokio::time::sleep_until(next_arrival.into()).await;
                    start = Instant::now();
                } else {
                    start = next_arrival;
                }
                item_count = 0;
                let now = Instant::now();
                while item_count == 0 || (next_arrival <= now && item_count < MAX_PACED_PIPELINE_LENGTH) {
                    let interval_s = -random.draw_fraction().ln() * load.connection_count as f64 / load.rate;
                    next_arrival += Duration::from_secs_f64(interval_s);
                    item_count += 1;
                }
            }
            let mut prize_latency = None;
            match load.operation {
                Operation::Wins => {
                    wins.clear();
                    for player in players.by_ref().take(item_count) {
                        let duplicate = previous_win.filter(|_| random.draw_u64().is_multiple_of(DUPLICATE_INTERVAL));
                        wins.push(duplicate.unwrap_or_else(|| {
                            totals.borrow_mut().win_counts[player as usize] += 1;
                            random.draw_win(player)
                        }));
                    }
                    clients[0].record_wins(&wins).await?;
                    previous_win = wins.last().copied();
                    self.remaining_win_count.fetch_sub(item_count as i64, Relaxed);
                }
                Operation::Thresholds => {
                    let players = Vec::from_iter(players.by_ref().take(item_count));
                    let answers = clients[0].read_thresholds(&players, PRIZE_WIN_COUNT).await?;
                    let expected = players.iter().map(|&player| job.win_counts[player as usize] >= PRIZE_WIN_COUNT);
                    ensure!(expected.eq(answers), "wrong answer to a threshold read");
                }
                Operation::Prizes => prize_latency = Some(Phase::measure_prize(&mut clients, &mut random).await?),
                Operation::Scores => {
                    let scores = Vec::from_iter((0..item_count).map(|_| {
                        let row = random.draw_below(PLAYER_COUNT as usize / load.connection_count);
                        let player = row * load.connection_count + index;
                        let gain = (1 + random.draw_below(1000) as i64) << SCORE_SHIFT;
                        (player as u32, job.scores[player].fetch_add(gain, Relaxed) + gain)
                    }));
                    clients[0].record_scores(&scores).await?;
                }
                Operation::Top => ensure!(clients[0].read_top_scores().await?.len() == 100, "the top is incomplete"),
                Operation::Rank => drop(clients[0].read_rank(random.draw_below(PLAYER_COUNT as usize) as u32).await?),
            }
            let end = Instant::now();
            if window.contains(&end) {
                let latency = prize_latency.unwrap_or(end - start);
                totals.borrow_mut().recordings[load_index].record_latency(latency, item_count);
            }
        }
        totals.borrow_mut().retry_count += clients[0].retry_count;
        Ok(())
    }

    fn run_thread(self: Arc<Phase>, connection_ids: Vec<(usize, usize)>, barrier: &Barrier) -> Result<Totals> {
        let totals = Rc::new(RefCell::new(Totals::create_empty(self.loads.len())));
        tokio::task::LocalSet::new().block_on(&create_runtime(), async {
            let mut connections = Vec::new();
            for id in connection_ids {
                connections.push((id, self.open_connections(self.loads[id.0], id.1).await?));
            }
            barrier.wait();
            let mut tasks = tokio::task::JoinSet::new();
            for (id, clients) in connections {
                let (phase, totals) = (self.clone(), totals.clone());
                tasks.spawn_local(async move { phase.run_connection(id, clients, &totals).await });
            }
            let deadline = tokio::time::Instant::now() + self.duration + REPLY_TIMEOUT;
            while let Some(result) = timeout_at(deadline, tasks.join_next()).await.context("a reply is missing")? {
                result??;
            }
            anyhow::Ok(())
        })?;
        Ok(totals.replace(Totals::create_empty(0)))
    }
}

/// Runs the loads together. With `win_limit`, it ends after that many wins, and has no warm-up.
pub fn run_loads(job: Job, loads: Vec<Load>, duration: Duration, win_limit: Option<i64>) -> Result<(Job, Value)> {
    // A PostgreSQL transaction of several wins would deadlock with others, so each connection has its own players.
    let is_transaction = loads[0].pipeline_length > 1 || loads[0].rate > 0.0;
    let has_own_players = job.system == System::Postgres && loads[0].operation == Operation::Wins && is_transaction;
    let mut partitions = vec![Vec::new(); if has_own_players { loads[0].connection_count } else { job.shards.len() }];
    let partition_count = partitions.len();
    job.zipf_samples.iter().for_each(|&player| partitions[player as usize % partition_count].push(player));

    let thread_count = std::thread::available_parallelism()?.get();
    let mut connection_ids = vec![Vec::new(); thread_count];
    let ids = loads.iter().enumerate().flat_map(|(id, load)| (0..load.connection_count).map(move |index| (id, index)));
    ids.enumerate().for_each(|(number, id)| connection_ids[number % thread_count].push(id));
    connection_ids.retain(|ids| !ids.is_empty());

    let warmup = if win_limit.is_some() { Duration::ZERO } else { WARMUP };
    let remaining_win_count = AtomicI64::new(win_limit.unwrap_or(i64::MAX));
    let phase =
        Arc::new(Phase { job, loads, partitions, start: OnceLock::new(), warmup, duration, remaining_win_count });
    let barrier = Arc::new(Barrier::new(connection_ids.len() + 1));
    let threads = Vec::from_iter(connection_ids.into_iter().map(|ids| {
        let (phase, barrier) = (phase.clone(), barrier.clone());
        std::thread::spawn(move || {
            phase.run_thread(ids, &barrier).unwrap_or_else(|error| {
                eprintln!("{error:#}");
                std::process::exit(1)
            })
        })
    }));
    barrier.wait();
    phase.start.get_or_init(Instant::now);
    std::thread::sleep(warmup);
    let (start, start_idle_s) = (Instant::now(), read_idle_seconds(&phase.job.server_cores));
    while start.elapsed() < duration && phase.remaining_win_count.load(Relaxed) > 0 {
        std::thread::sleep(Duration::from_millis(5));
    }
    let elapsed_s = start.elapsed().as_secs_f64();
    let idle_s = read_idle_seconds(&phase.job.server_cores) - start_idle_s;
    let busy_core_count = phase.job.server_cores.len() as f64 - idle_s / elapsed_s;

    let thread_totals = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
    let Phase { mut job, loads, .. } = Arc::into_inner(phase).unwrap();
    let mut totals = Totals::create_empty(loads.len());
    for part in thread_totals {
        job.win_counts.iter_mut().zip(part.win_counts).for_each(|(total, count)| *total += count);
        totals.retry_count += part.retry_count;
        for (total, recording) in totals.recordings.iter_mut().zip(part.recordings) {
            total.latencies_ns.add(recording.latencies_ns)?;
            total.item_count += recording.item_count;
        }
    }
    let reports = Vec::from_iter(totals.recordings.iter().map(|recording| {
        let (p50_ms, p99_ms) = (recording.get_quantile_ms(0.5), recording.get_quantile_ms(0.99));
        json!({"rate": recording.item_count as f64 / elapsed_s, "p50_ms": p50_ms, "p99_ms": p99_ms})
    }));
    let win_count: u64 = job.win_counts.iter().map(|&count| u64::from(count)).sum();
    let report =
        json!({"loads": reports, "cores": busy_core_count, "retry_count": totals.retry_count, "win_count": win_count});
    Ok((job, report))
}
