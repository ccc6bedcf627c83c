//! A burst of statistics in regions with learners.

use super::{add_keyspaces, build_settings, submit_mixed_request, wait_for_reasons};
use crate::cluster::NodeIndex;
use crate::scripted::heavy_requests::enable_processor_model;
use crate::scripted::script::{Script, run_scripts};
use crate::time::MILLISECOND;

/// Every 20 ms, each of `senders` submits a result and its number of set members of 1 KB. Returns, for each, how many of its results
/// and how many of its requests' members were refused.
fn offer_load<const COUNT: usize>(
    script: &mut Script,
    duration_ms: usize,
    senders: [(NodeIndex, usize); COUNT],
) -> [[usize; 2]; COUNT] {
    let mut ids = Vec::new();
    for _ in 0..duration_ms / 20 {
        ids.push(senders.map(|(node, member_count)| submit_mixed_request(script, node, member_count)));
        script.run_for(20 * MILLISECOND);
    }
    std::array::from_fn(|index| {
        let reasons = Vec::from_iter(ids.iter().map(|ids| wait_for_reasons(script, ids[index])));
        [0, 1].map(|item| reasons.iter().filter(|reasons| reasons[item].is_some()).count())
    })
}

/// The region of seven joins about 1.5 MB a second, and the other region eight times as much.
#[test]
fn burst_in_a_fast_region_is_limited_to_what_a_slow_region_joins() {
    run_scripts(&[3, 7], &build_settings(), |script| {
        add_keyspaces(script);
        enable_processor_model(script);
        (3..10).for_each(|node| script.restart_node(node));
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.run_for(3000 * MILLISECOND);
        for node in 3..10 {
            script
                .cluster
                .get_node_mut(node)
                .process
                .iter_mut()
                .for_each(|process| process.usage.join_cost_factor *= 8);
        }
        assert_eq!(offer_load(script, 1000, [(0, 10), (1, 2)]), [[0, 0]; 2]);

        let [heavy, light] = offer_load(script, 8000, [(0, 60), (1, 2)]);
        assert!(heavy[0] == 0 && heavy[1] > 100 && light == [0, 0], "refusals: {heavy:?} and {light:?}");
        let get_backlog = |node| script.cluster.get_replica(node).unwrap().get_replicator().get_bulk_backlog_bytes();
        let backlogs = Vec::from_iter((3..10).map(get_backlog));
        assert!(backlogs.iter().all(|&byte_count| byte_count < 1 << 20), "backlogs: {backlogs:?}");

        offer_load(script, 1000, [(0, 10), (1, 2)]);
        assert_eq!(offer_load(script, 1000, [(0, 10), (1, 2)]), [[0, 0]; 2]);
        assert!(script.time_seal(0) < 1000 * MILLISECOND);
    });
}
