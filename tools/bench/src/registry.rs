//! The list of preloads and runs that have written to a dataset, kept in the cluster as one sealed key per step.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use latchdb_command::{Answer, FinalValue, Operation, Path, Query, Update};

use crate::connection::Connection;
use crate::deployment::Deployment;
use crate::model::Step;
use crate::workload::{Cell, Plan, Workload};

const SEAL_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Registry<'a> {
    deployment: &'a Deployment,
    dataset_name: &'a str,
    pub steps: Vec<Step>,
}

impl<'a> Registry<'a> {
    pub async fn read_steps(deployment: &'a Deployment, dataset_name: &'a str) -> anyhow::Result<Registry<'a>> {
        let mut registry = Registry { deployment, dataset_name, steps: Vec::new() };
        loop {
            let key = registry.format_next_key();
            let connection = deployment.find_connection(key.as_bytes());
            let filled = connection.send_query(&Query::Filled { key: key.as_bytes() }, Duration::ZERO).await;
            let hint = || format!("cannot read {key}; the cluster needs the schema that `bench schema` prints");
            if filled.with_context(hint)? == Answer::Filled(Vec::new()) {
                return Ok(registry);
            }
            registry.steps.push(registry.read_step(&key).await?);
        }
    }

    /// Returns the plan of a run that follows the registered steps.
    pub fn plan_run(&self, workload: Workload) -> Plan {
        let last_score_limit = self.steps.iter().rev().find_map(|step| match step {
            Step::Run(plan) => Some(plan.get_score_limit()),
            _ => None,
        });
        let score_base = last_score_limit.unwrap_or(Cell::MAX_PRELOAD_SCORE);
        Plan { workload, run_number: self.steps.len() as u64, score_base }
    }

    pub async fn append_step(&mut self, step: Step) -> anyhow::Result<()> {
        let (key, value) = (self.format_next_key(), serde_json::to_vec(&step)?);
        let operation = Operation::Fill { index: 0, value: &value };
        let update = Update { key: key.as_bytes(), path: Path::ROOT, operation };
        let connection = self.deployment.find_connection(update.key);
        if let Some(failure) = connection.send_updates(Connection::pack_updates(&[update])?).await.pop() {
            bail!("cannot write {key}: {}", failure.error);
        }
        ensure!(self.read_step(&key).await? == step, "another benchmark wrote {key}; use a different --dataset");
        self.steps.push(step);
        Ok(())
    }

    async fn read_step(&self, key: &str) -> anyhow::Result<Step> {
        let query = Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None };
        let read = async {
            match self.deployment.find_connection(key.as_bytes()).send_query(&query, SEAL_TIMEOUT).await? {
                Answer::Final(FinalValue::List(values)) => Ok(serde_json::from_slice(&values.concat())?),
                _ => bail!("it did not seal in {SEAL_TIMEOUT:?}; `latchdb explain` says why"),
            }
        };
        read.await.with_context(|| format!("cannot read {key}"))
    }

    fn format_next_key(&self) -> String {
        format!("runs:{}:{}", self.dataset_name, self.steps.len())
    }
}
