//! The demo's scenario. Each check asks every live replica directly.

use std::fmt::Debug;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::try_join_all;
use latchdb_client::{
    Client, CommandError, DisputedSlot, FeedOptions, FinalValue, Finality, Outcome, Progress, ScoreOrder, Verdict,
};
use latchdb_cluster::{Cluster, ClusterOptions, WAIT_TIMEOUT};

use super::narrator::Narrator;

const SCHEMA: &str = include_str!("schema.toml");
const REGIONS: [&str; 3] = ["eu", "us", "ap"];
const CRASHED_REPLICA: &str = "eu-1";
const PLAYER_KEY: &str = "wins:ada";
const SEALED_ROUND_KEY: &str = "rounds:1";
const DISPUTED_ROUND_KEY: &str = "rounds:2";
const FINAL_ROUND_KEY: &str = "finals:1";
const LAST_SLOT_INDEX: u32 = 63;

/// The wait for an answer that must come.
const ANSWER_WAIT: Duration = Duration::from_secs(30);
/// The wait for an answer that must not come.
const PENDING_WAIT: Duration = Duration::from_secs(1);

struct Tournament {
    cluster: Cluster,
    narrator: Narrator,
    /// One client per region, in the order of `REGIONS`, as a game server would use.
    game_servers: Vec<Client>,
    /// A client pinned to each live replica. Their sessions are independent of the game servers'.
    observers: Vec<(String, Client)>,
}

pub async fn play_tournament(binary: &Path, round_trip_ms: u32) -> anyhow::Result<()> {
    let mut tournament = Tournament::start(binary, round_trip_ms).await?;
    let prize_event_id = tournament.award_prize().await?;
    tournament.seal_round_despite_crash().await?;
    tournament.dispute_round_across_partition().await?;
    tournament.recover_crashed_replica(prize_event_id).await?;
    tournament.seal_round_without_region().await?;
    tournament.narrator.print_summary();
    Ok(())
}

fn format_winner(slot_index: u32) -> String {
    format!("player-{slot_index}")
}

fn build_sealed_outcome() -> Finality<Outcome> {
    let winners = (0..=LAST_SLOT_INDEX).map(|slot_index| format_winner(slot_index).into_bytes());
    Finality::Final(Outcome::Sealed(FinalValue::List(winners.collect())))
}

async fn read_prize_event_ids(client: &Client, wait: Duration) -> Result<Vec<String>, CommandError> {
    let events = client.create_feed_consumer(FeedOptions::new("prize", "payer")).receive_events(wait).await?;
    Ok(events.into_iter().map(|event| event.event_id).collect())
}

impl Tournament {
    async fn start(binary: &Path, round_trip_ms: u32) -> anyhow::Result<Tournament> {
        let mut narrator = Narrator::default();
        narrator.print_section(&format!("Start a cluster: three regions, {round_trip_ms} ms round trips between them"));
        let mut options = ClusterOptions::new(&REGIONS, SCHEMA);
        options.has_spanning_members = true;
        options.conditions.round_trip_ms = round_trip_ms;
        let cluster = Cluster::start_temporary(binary, &options).await?;
        let manifest = cluster.load_manifest()?;
        let mut game_servers = Vec::new();
        for region in REGIONS {
            let replicas = manifest.select_replicas(&[region])?;
            let cells: Vec<_> =
                replicas.iter().map(|replica| format!("{} {}", replica.name, replica.resp_address)).collect();
            narrator.print_step(&cells.join("   "));
            game_servers.push(cluster.connect_client(&[region]).await?);
        }
        narrator
            .print_step(&format!("{} replicas are ready, each a process with its own log.", manifest.replicas.len()));
        let mut tournament = Tournament { cluster, narrator, game_servers, observers: Vec::new() };
        for replica in &manifest.replicas {
            tournament.add_observer(&replica.name).await?;
        }
        Ok(tournament)
    }

    async fn award_prize(&mut self) -> anyhow::Result<String> {
        self.narrator.print_section("Pay a prize at Ada's 100th win, and not before");
        self.narrator.print_step("Ada wins 99 matches. A queue delivers each result twice, in two different regions.");
        let deliveries = (1..=99).flat_map(|match_number| [(match_number, 0), (match_number, 1)]);
        try_join_all(deliveries.map(|(match_number, offset)| self.record_win(match_number, match_number + offset)))
            .await?;
        self.narrator.print_step("A rule turns each result into a win, once no other report can dispute it.");
        let check_wins = async |client: &Client| client.check_at_least(PLAYER_KEY, 99, ANSWER_WAIT).await;
        self.check_replicas("ATLEAST wins:ada 99", check_wins, Verdict::Yes, "yes").await?;
        let get_progress = async |client: &Client| client.get_progress(PLAYER_KEY).await;
        self.check_replicas("PROGRESS wins:ada", get_progress, Progress::AtLeast(99), "99 wins from 198 deliveries")
            .await?;
        let get_leaders = async |client: &Client| {
            Ok(client.get_standings_page("wins", 1, ScoreOrder::Descending, None, 10).await?.members)
        };
        self.check_replicas("STANDINGS wins REACHED 1", get_leaders, vec![(b"ada".into(), 99)], "Ada leads with 99")
            .await?;
        let check_prize = async |client: &Client| client.check_at_least(PLAYER_KEY, 100, PENDING_WAIT).await;
        self.check_replicas("ATLEAST wins:ada 100", check_prize, Verdict::NotYetKnown, "not yet known").await?;

        self.narrator.print_step("Ada wins match 100, in ap.");
        let start_time = Instant::now();
        self.record_win(100, 2).await?;
        self.narrator
            .print_step(&format!("It is on disk in two regions after {} ms.", start_time.elapsed().as_millis()));
        let check_prize = async |client: &Client| client.check_at_least(PLAYER_KEY, 100, ANSWER_WAIT).await;
        self.check_replicas("ATLEAST wins:ada 100", check_prize, Verdict::Yes, "yes").await?;
        self.narrator.print_step(&format!("Every region knew after {} ms.", start_time.elapsed().as_millis()));

        let event_ids = read_prize_event_ids(&self.game_servers[2], ANSWER_WAIT).await?;
        let event_id = event_ids.into_iter().next().context("the prize feed has no event")?;
        self.check_prize_feed(&event_id).await?;
        Ok(event_id)
    }

    async fn seal_round_despite_crash(&mut self) -> anyhow::Result<()> {
        self.narrator.print_section("Seal a round of 64 matches, through a crash");
        self.narrator.print_step("63 results arrive from all regions, and one of them arrives again.");
        self.record_first_results(SEALED_ROUND_KEY).await?;
        self.record_result(SEALED_ROUND_KEY, 0, &format_winner(0), 1).await?;
        self.check_round(SEALED_ROUND_KEY, Finality::Pending, "pending").await?;

        self.narrator.print_fault(&format!("kill -9 {CRASHED_REPLICA}"));
        self.cluster.kill_replicas(&[CRASHED_REPLICA])?;
        self.observers.retain(|(name, _)| name != CRASHED_REPLICA);
        self.narrator.print_step("The 64th result arrives in eu. The client fails over to another replica.");
        let start_time = Instant::now();
        self.record_result(SEALED_ROUND_KEY, LAST_SLOT_INDEX, &format_winner(LAST_SLOT_INDEX), 0).await?;
        self.check_round(SEALED_ROUND_KEY, build_sealed_outcome(), "sealed with the same 64 winners").await?;
        self.narrator.print_step(&format!("Every region knew after {} ms.", start_time.elapsed().as_millis()));
        Ok(())
    }

    async fn dispute_round_across_partition(&mut self) -> anyhow::Result<()> {
        self.narrator.print_section("Catch a disputed round, through a partition");
        self.narrator.print_step("63 results of round 2 arrive.");
        self.record_first_results(DISPUTED_ROUND_KEY).await?;
        self.narrator.print_fault("partition eu | us, ap");
        self.cluster.partition_network(&["eu", "us,ap"]).await?;
        self.narrator.print_step("In eu, Ada is reported to win the last match. In us, Bob is. Both are acknowledged.");
        self.record_result(DISPUTED_ROUND_KEY, LAST_SLOT_INDEX, "ada", 0).await?;
        self.record_result(DISPUTED_ROUND_KEY, LAST_SLOT_INDEX, "bob", 1).await?;
        self.narrator.print_step("Each side now has 64 results, but cannot know what the other side accepted.");
        self.check_round(DISPUTED_ROUND_KEY, Finality::Pending, "pending").await?;

        self.narrator.print_fault("heal");
        self.cluster.heal_network().await?;
        self.check_round(DISPUTED_ROUND_KEY, Finality::Final(Outcome::Conflict), "conflict").await?;
        let get_conflicts = async |client: &Client| client.get_conflicts(DISPUTED_ROUND_KEY, ANSWER_WAIT).await;
        let dispute = DisputedSlot { index: LAST_SLOT_INDEX, candidates: vec![b"ada".into(), b"bob".into()] };
        self.check_replicas("CONFLICTS rounds:2", get_conflicts, Finality::Final(vec![dispute]), "slot 63: ada or bob")
            .await
    }

    async fn recover_crashed_replica(&mut self, prize_event_id: String) -> anyhow::Result<()> {
        self.narrator.print_section("Bring the crashed replica back");
        self.narrator.print_fault(&format!("restart {CRASHED_REPLICA}"));
        self.cluster.restart_replicas(&[CRASHED_REPLICA]).await?;
        self.add_observer(CRASHED_REPLICA).await?;
        self.check_prize_feed(&prize_event_id).await?;
        self.check_round(SEALED_ROUND_KEY, build_sealed_outcome(), "still sealed").await?;
        self.check_round(DISPUTED_ROUND_KEY, Finality::Final(Outcome::Conflict), "still a conflict").await?;

        let digest = self.cluster.wait_until_converged(WAIT_TIMEOUT).await?.digest;
        let mut answers = Vec::new();
        for (name, _) in &self.observers {
            answers.push((name.as_str(), self.cluster.get_status(name, true).await?.digest));
        }
        let claim = format!("digest {:.16}", digest.as_deref().unwrap_or_default());
        self.narrator.check_answers("latchdb status", &answers, &digest, &claim)
    }

    async fn seal_round_without_region(&mut self) -> anyhow::Result<()> {
        self.narrator.print_section("Seal a round while a whole region is cut off");
        self.narrator.print_step("The keyspace finals has survives = \"region\". 63 results arrive from all regions.");
        self.record_first_results(FINAL_ROUND_KEY).await?;
        self.narrator.print_fault("partition ap | eu, us");
        self.cluster.partition_network(&["ap", "eu,us"]).await?;
        let cut_off_observers = Vec::from_iter(self.observers.extract_if(.., |(name, _)| name.starts_with("ap-")));
        self.narrator.print_step("The 64th result arrives in us.");
        let start_time = Instant::now();
        self.record_result(FINAL_ROUND_KEY, LAST_SLOT_INDEX, &format_winner(LAST_SLOT_INDEX), 1).await?;
        self.check_round(FINAL_ROUND_KEY, build_sealed_outcome(), "sealed without ap").await?;
        self.narrator.print_step(&format!("eu and us knew after {} ms.", start_time.elapsed().as_millis()));

        self.narrator.print_fault("heal");
        self.cluster.heal_network().await?;
        self.observers.extend(cut_off_observers);
        self.check_round(FINAL_ROUND_KEY, build_sealed_outcome(), "the same 64 winners in ap").await
    }

    async fn add_observer(&mut self, name: &str) -> anyhow::Result<()> {
        self.observers.push((name.to_owned(), self.cluster.connect_pinned_client(name).await?));
        Ok(())
    }

    /// `region_index` wraps around.
    fn get_game_server(&self, region_index: u32) -> &Client {
        &self.game_servers[region_index as usize % REGIONS.len()]
    }

    async fn record_win(&self, match_number: u32, region_index: u32) -> anyhow::Result<()> {
        self.record_result(&format!("results:match-{match_number}"), 0, "ada", region_index).await
    }

    async fn record_result(&self, key: &str, slot_index: u32, winner: &str, region_index: u32) -> anyhow::Result<()> {
        let outcome = self.get_game_server(region_index).fill_slot(key, slot_index, winner).await;
        outcome.into_result().with_context(|| format!("cannot fill slot {slot_index} of {key}"))
    }

    /// Fills every slot but the last, and waits until every replica has the results.
    async fn record_first_results(&self, key: &str) -> anyhow::Result<()> {
        let record_slot = async |index| self.record_result(key, index, &format_winner(index), index).await;
        try_join_all((0..LAST_SLOT_INDEX).map(record_slot)).await?;
        self.cluster.wait_until_converged(WAIT_TIMEOUT).await?;
        Ok(())
    }

    async fn check_prize_feed(&mut self, event_id: &str) -> anyhow::Result<()> {
        let read_feed = async |client: &Client| read_prize_event_ids(client, ANSWER_WAIT).await;
        let claim = format!("one event, ID {event_id:.16}");
        self.check_replicas("FEED prize payer", read_feed, vec![event_id.to_owned()], &claim).await
    }

    async fn check_round(&mut self, key: &str, expected: Finality<Outcome>, claim: &str) -> anyhow::Result<()> {
        let wait = if expected == Finality::Pending { PENDING_WAIT } else { ANSWER_WAIT };
        let get_final = async |client: &Client| client.get_final(key, wait).await;
        self.check_replicas(&format!("FINAL {key}"), get_final, expected, claim).await
    }

    async fn check_replicas<T: PartialEq + Debug>(
        &mut self,
        query: &str,
        run_query: impl AsyncFn(&Client) -> Result<T, CommandError>,
        expected: T,
        claim: &str,
    ) -> anyhow::Result<()> {
        let answers = try_join_all(self.observers.iter().map(async |(name, client)| {
            let answer = run_query(client).await.with_context(|| format!("{query:?} failed at {name}"))?;
            anyhow::Ok((name.as_str(), answer))
        }));
        self.narrator.check_answers(query, &answers.await?, &expected, claim)
    }
}
