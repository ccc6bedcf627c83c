//! Reads the exact values of sampled cells while nothing writes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use futures::future::try_join_all;

use super::context::Context;
use crate::connection::Connection;
use crate::deployment::Deployment;
use crate::model::ReadBack;
use crate::monitor::Monitor;
use crate::router::Router;
use crate::value_search::ValueSearch;
use crate::workload::{Cell, KeyNamer, UpdateBuffer};

async fn read_values(connection: &Connection, namer: &KeyNamer, cells: &[Cell]) -> anyhow::Result<Vec<u64>> {
    let mut search = ValueSearch::new(&namer.dataset, cells);
    while let Some(thresholds) = search.list_thresholds() {
        let answers = connection.check_thresholds(namer, &thresholds, Duration::ZERO).await;
        search.apply_answers(&answers.with_context(|| format!("cannot read back from {}", connection.name))?);
    }
    Ok(search.into_values())
}

/// Returns a value for each of `cells` that belongs to `shard`, which is that of `connection`.
async fn read_shard_values(
    connection: &Connection,
    (router, shard): (&Router, usize),
    namer: &KeyNamer,
    cells: &[Cell],
) -> anyhow::Result<Vec<Option<u64>>> {
    let indexes = router.divide_cells(namer, Vec::from_iter(0..cells.len()), |&index| cells[index]).swap_remove(shard);
    let shard_cells = Vec::from_iter(indexes.iter().map(|&index| cells[index]));
    let mut values = vec![None; cells.len()];
    for (index, value) in indexes.into_iter().zip(read_values(connection, namer, &shard_cells).await?) {
        values[index] = Some(value);
    }
    Ok(values)
}

pub(super) async fn read_initial_values(
    deployment: &Deployment,
    namer: &KeyNamer,
    cells: &[Cell],
) -> anyhow::Result<Vec<u64>> {
    let (router, targets) = (&deployment.router, &deployment.targets);
    let read_shard = |shard: usize| read_shard_values(&targets[shard].connection, (router, shard), namer, cells);
    let lists = try_join_all((0..router.get_shard_count()).map(read_shard)).await?;
    Ok((0..cells.len()).filter_map(|index| lists.iter().find_map(|values| values[index])).collect())
}

/// Reads from every live replica. The cluster must have converged.
pub(super) async fn read_final_values(
    context: &Context,
    monitors: &[Arc<Monitor>],
    read_back: &mut ReadBack,
) -> anyhow::Result<()> {
    let cells = ReadBack::list_cells(&context.schedule);
    let read_replica = async |monitor: &Arc<Monitor>| {
        record_final_reads(context, monitor).await?;
        let values = read_shard_values(&monitor.connection, (&context.router, monitor.shard), &context.namer, &cells);
        anyhow::Ok((monitor.connection.name.clone(), values.await?))
    };
    for (replica, values) in
        try_join_all(monitors.iter().filter(|monitor| !monitor.is_down()).map(read_replica)).await?
    {
        read_back.add_values(replica, values);
    }
    Ok(())
}

/// Adds to the history, for each of its cells, the two queries that establish the exact value.
async fn record_final_reads(context: &Context, monitor: &Monitor) -> anyhow::Result<()> {
    let (connection, cells) = (&monitor.connection, context.history.list_written_cells());
    let cells = context.router.divide_cells(&context.namer, cells, |&cell| cell).swap_remove(monitor.shard);
    let values = read_values(connection, &context.namer, &cells).await?;
    let pairs = cells.into_iter().zip(values).flat_map(|(cell, value)| [(cell, value), (cell, value + 1)]);
    let thresholds = Vec::from_iter(
        pairs.filter(|&(cell, threshold)| (1..=context.namer.dataset.get_cap(cell.family)).contains(&threshold)),
    );
    let request = connection
        .send_queries(Connection::pack_thresholds(&context.namer, thresholds.iter().copied()), Duration::ZERO);
    let (answers, call) = context.history.time_call(connection, request).await;
    let mut buffer = UpdateBuffer::default();
    for ((cell, threshold), answer) in thresholds.into_iter().zip(answers) {
        call.record_query(&context.namer.build_threshold_query(cell, threshold, &mut buffer), &answer, true);
    }
    Ok(())
}
