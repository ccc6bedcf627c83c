//! The report as text. The alternate format, `{:#}`, includes the timeline.

use std::fmt::{self, Display, Formatter};

use indicatif::HumanCount;

use super::{Count, Metric, ReplicaUsage, Report, UpdateKind};
use crate::latency::LatencySummary;

fn get_metric_label(metric: Metric) -> &'static str {
    match metric {
        Metric::Acknowledgement => "acknowledgement",
        Metric::SuccessfulAcknowledgement => "  successes only",
        Metric::Threshold => "threshold answer, each replica",
        Metric::ThresholdExcess => "  minus one-way delay",
        Metric::SlowestThreshold => "threshold answer, slowest replica",
        Metric::SlowestThresholdExcess => "  minus one-way delay",
        Metric::Sealed => "sealed answer, each replica",
        Metric::SlowestSealed => "sealed answer, slowest replica",
        Metric::HomeSealed => "home-region seal, each replica",
        Metric::SlowestHomeSealed => "home-region seal, slowest replica",
        Metric::Query => "threshold query",
        Metric::GeneratorDelay => "generator delay",
    }
}

impl Report {
    fn get_count(&self, name: Count) -> HumanCount {
        HumanCount(self.counts.get(&name).copied().unwrap_or(0))
    }

    fn write_timeline(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let titles = ["ack p99", "ack max", "excess p99", "excess max", "sealed p99", "sealed max"];
        let titles = titles.map(|title| format!("{title:>11}")).concat();
        writeln!(formatter, "second   updates/s   queries/s{titles}")?;
        for row in &self.timeline {
            write!(formatter, "{:>6} {:>11} {:>11}", row.start_s, row.acknowledged_per_s, row.answered_queries_per_s)?;
            for summary in row.latencies.values() {
                let [p99, max] = [summary.p99_ms, summary.max_ms].map(|quantile| summary.format_quantile(quantile));
                write!(formatter, "{p99:>11}{max:>11}")?;
            }
            writeln!(formatter)?;
        }
        writeln!(formatter)
    }

    fn write_kind_timeline(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let titles = UpdateKind::ALL.map(|kind| format!("{:>20}", <&str>::from(kind))).concat();
        let subtitles = format!("{:>11}{:>9}", "failures", "ack p99").repeat(UpdateKind::ALL.len());
        writeln!(formatter, "      {titles}\nsecond{subtitles}")?;
        for row in &self.timeline {
            write!(formatter, "{:>6}", row.start_s)?;
            for summary in row.kinds.values() {
                let p99 = summary.latency.format_quantile(summary.latency.p99_ms);
                write!(formatter, " {:>10} {p99:>8}", summary.count_failures())?;
            }
            writeln!(formatter)?;
        }
        writeln!(formatter)
    }

    fn write_kinds(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let titles = ["acknowledged", "refused", "unknown", "not sent", "retries"].map(|title| format!("{title:>13}"));
        writeln!(formatter, "\nkind        {}  ack p50  ack p99  ack max", titles.concat())?;
        for (&kind, summary) in &self.kinds {
            write!(formatter, "{:<12}", <&str>::from(kind))?;
            for count in [
                summary.acknowledged_count,
                summary.refused_count,
                summary.unknown_count,
                summary.unsent_count,
                summary.retried_count,
            ] {
                write!(formatter, " {count:>12}")?;
            }
            for quantile_ms in [summary.latency.p50_ms, summary.latency.p99_ms, summary.latency.max_ms] {
                write!(formatter, " {:>8}", summary.latency.format_quantile(quantile_ms))?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }

    fn write_load(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let workload = &self.workload;
        let shards = match ReplicaUsage::select_largest_replicas(&self.replicas).len() {
            0 | 1 => String::new(),
            shard_count => format!(", shards {shard_count}"),
        };
        writeln!(
            formatter,
            "setup        replicas {}{shards}, regions {}, generators {}, keys {}, duration {} s, send interval {} ms",
            self.replicas.len(),
            workload.regions.len(),
            self.generator_count,
            HumanCount(workload.dataset.key_count),
            workload.duration_s,
            self.send_interval_us as f64 / 1e3,
        )?;
        writeln!(
            formatter,
            "throughput   {} updates/s acknowledged, {} queries/s answered",
            HumanCount(self.acknowledged_per_s as u64),
            HumanCount(self.answered_queries_per_s as u64),
        )?;
        writeln!(
            formatter,
            "updates      {} acknowledged, {} refused, {} unknown, {} not sent",
            self.get_count(Count::AcknowledgedUpdates),
            self.get_count(Count::RefusedUpdates),
            self.get_count(Count::UnknownUpdates),
            self.get_count(Count::UnsentUpdates),
        )?;
        let late_count = self.get_count(Count::LateUpdates);
        if late_count.0 > 0 {
            writeln!(formatter, "late         {late_count} disputed results arrived after their rounds had sealed")?;
        }
        for (code, errors) in &self.errors {
            writeln!(formatter, "errors       {} {code}, such as {:?}", HumanCount(errors.count), errors.example)?;
        }
        Ok(())
    }

    /// Shows whether the tail belongs to a few slow machines or to all.
    fn write_replica_spread(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut replicas = Vec::from_iter(&self.excess_by_replica);
        replicas.sort_by(|a, b| a.1.p99_ms.unwrap_or(f64::MAX).total_cmp(&b.1.p99_ms.unwrap_or(f64::MAX)));
        let Some((worst_name, _)) = replicas.last() else { return Ok(()) };
        let [best, median, worst] = [0, replicas.len() / 2, replicas.len() - 1]
            .map(|index| replicas[index].1.format_quantile(replicas[index].1.p99_ms));
        writeln!(
            formatter,
            "excess p99   {best} ms at the best replica, {median} at the median, {worst} at {worst_name}"
        )
    }

    fn write_resources(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "traffic      {:.1} bytes an update into each replica, {:.1} into each region from the others",
            self.replica_bytes_per_update, self.region_bytes_per_update,
        )?;
        let key_count =
            HumanCount(ReplicaUsage::select_largest_replicas(&self.replicas).iter().map(|usage| usage.key_count).sum());
        writeln!(formatter, "memory       {:.1} bytes a key, {key_count} keys", self.memory_bytes_per_key)?;
        if self.generator_count > 1 {
            writeln!(
                formatter,
                "clocks       within {:.2} ms of generator 0 if delays are symmetric, and {:.2} ms in any case",
                self.clock_error.estimate_us as f64 / 1e3,
                self.clock_error.bound_us as f64 / 1e3,
            )?;
        }
        Ok(())
    }

    fn write_verdict(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match &self.convergence {
            Some(convergence) => writeln!(
                formatter,
                "convergence  {} ms after writes stopped; equal digests confirmed it after {} ms",
                convergence.last_change_ms, convergence.confirmation_ms,
            )?,
            None => writeln!(formatter, "convergence  not reached")?,
        }
        let down_replicas = self.convergence.as_ref().map_or(&[][..], |convergence| &convergence.down_replicas);
        let untimed_count = self.get_count(Count::ObservationsAtDownReplicas);
        if untimed_count.0 > 0 || !down_replicas.is_empty() {
            writeln!(formatter, "down         {untimed_count} observations not timed; at the end: {down_replicas:?}")?;
        }
        writeln!(
            formatter,
            "verified     {} answers, {} feed events, {} values read back ({} exactly)",
            self.get_count(Count::VerifiedAnswers),
            self.get_count(Count::VerifiedFeedEvents),
            HumanCount(self.read_back_count),
            HumanCount(self.exact_read_back_count),
        )?;
        self.generator_errors.iter().try_for_each(|error| writeln!(formatter, "incomplete   {error}"))?;
        let verdict = if self.has_passed() { "PASSED" } else { "FAILED" };
        write!(formatter, "result       {verdict}: {}", self.wrong_answers)
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if formatter.alternate() {
            self.write_timeline(formatter)?;
            self.write_kind_timeline(formatter)?;
        }
        self.write_load(formatter)?;
        self.write_kinds(formatter)?;
        writeln!(formatter, "\n{:<34}{}", "latency, ms", LatencySummary::HEADER)?;
        for (&metric, summary) in &self.latencies {
            writeln!(formatter, "{:<34}{summary}", get_metric_label(metric))?;
        }
        writeln!(formatter)?;
        self.write_replica_spread(formatter)?;
        self.write_resources(formatter)?;
        self.write_verdict(formatter)
    }
}
