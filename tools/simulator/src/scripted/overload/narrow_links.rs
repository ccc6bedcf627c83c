//! Links between regions that cannot carry both copies of the frames, or not even one.

use latchdb_command::{Operation, Path, Request, Update, UpdatePacker};
use latchdb_replica::Settings;

use crate::cluster::NarrowLinks;
use crate::scripted::script::{Script, run_scripts};
use crate::time::{MILLISECOND, SECOND};

/// `offer_updates` sends about 30 kB of urgent updates a second, and four times as much in all.
const ONE_COPY_CAPACITY: u64 = 180_000;
const URGENT_CAPACITY: u64 = 60_000;
const PARTITION_CAPACITY: u64 = 10_000;

fn count_fetched_batches(script: &Script) -> u64 {
    script.list_statuses().map(|status| status.counters.fetched_batches).sum()
}

/// Limits the links to the last site, or only that from the first one.
fn limit_links(script: &mut Script, bytes_per_second: u64, is_only_first_link: bool) {
    let destination_site = script.cluster.get_site(script.cluster.get_node_count() - 1);
    let network = &mut script.cluster.network;
    let source_site = is_only_first_link.then_some(0);
    network.conditions.narrow_links = Some(NarrowLinks { source_site, destination_site, bytes_per_second });
    network.uses_datagrams = true;
}

/// Sends results and statistics to node 0 for `duration_ms`. Returns the number of refusals for a narrow link, and how many of
/// the results the last node lacks half a second later, while the load continues.
fn offer_updates(script: &mut Script, duration_ms: u64) -> (u64, u64) {
    let (refusal_count, last_node) =
        (script.get_status(0).refusals["narrow_link"], script.cluster.get_node_count() - 1);
    let (mut requests, mut key_count) = (Vec::new(), 0);
    for step in 0..duration_ms / 10 + 50 {
        if step == duration_ms / 10 {
            key_count = script.get_status(0).key_count;
        }
        let (key, value) = (format!("rounds:r{}", script.cluster.get_time()), format!("{step:0250}"));
        requests.push(script.submit_update(0, &key, Operation::Fill { index: 0, value: value.as_bytes() }));
        let (mut packer, operation) = (UpdatePacker::default(), Operation::Max(script.cluster.get_time() as i64));
        for key in (0..7).map(|index| format!("best:{index:0120}")) {
            packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
        }
        script.cluster.submit_request(0, Request::Updates(packer.finish()));
        script.run_for(10 * MILLISECOND);
    }
    let missing_count = key_count.saturating_sub(script.get_status(last_node).key_count);
    requests.into_iter().for_each(|id| _ = script.wait_for_acknowledgement(id));
    (script.get_status(0).refusals["narrow_link"] - refusal_count, missing_count)
}

#[test]
fn statistics_are_refused_only_while_one_copy_does_not_fit_and_that_helps() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        limit_links(script, ONE_COPY_CAPACITY, false);
        assert_eq!(offer_updates(script, 2000), (0, 0));

        limit_links(script, URGENT_CAPACITY, false);
        let (refusal_count, missing_count) = offer_updates(script, 3000);
        assert!(refusal_count > 500 && missing_count == 0, "{refusal_count} refusals, {missing_count} missing keys");

        script.cluster.network.conditions.narrow_links = None;
        script.run_for(200 * MILLISECOND);
        assert_eq!(offer_updates(script, 500), (0, 0));

        limit_links(script, PARTITION_CAPACITY, false);
        let (refusal_count, missing_count) = offer_updates(script, 2000);
        assert!(refusal_count == 0 && missing_count > 0, "{refusal_count} refusals, {missing_count} missing keys");
    });
}

#[test]
fn detour_precedes_refusals() {
    run_scripts(&[3, 3, 3], &Settings::default(), |script| {
        limit_links(script, URGENT_CAPACITY, true);
        assert_eq!(offer_updates(script, 2000), (0, 0));
    });
}

#[test]
fn detour_whose_second_link_is_narrow_too_gives_way_to_refusals() {
    run_scripts(&[3, 3, 3], &Settings::default(), |script| {
        limit_links(script, URGENT_CAPACITY, false);
        let (refusal_count, missing_count) = offer_updates(script, 5000);
        assert!(refusal_count > 500 && missing_count == 0, "{refusal_count} refusals, {missing_count} missing keys");
    });
}

#[test]
fn third_region_passes_on_the_frames_from_before_a_cut_was_noticed() {
    run_scripts(&[3, 3, 3], &Settings::default(), |script| {
        // Gossip would start fetches, which race with the detour.
        let links = (0..9).flat_map(|source| (6..9).map(move |destination| (source, destination)));
        script.cluster.links_without_gossip.extend(links);
        let fetched_count = count_fetched_batches(script);
        script.cut(&[0, 1, 2], &[6, 7, 8]);
        for _ in 0..2 * SECOND / (10 * MILLISECOND) {
            script.submit_scores(0, 1);
            script.run_for(10 * MILLISECOND);
        }
        assert!(script.wait_for_keys() < 400 * MILLISECOND);
        assert_eq!(count_fetched_batches(script), fetched_count);
    });
}
