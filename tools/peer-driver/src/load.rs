//! The description of one load.

use anyhow::{Result, bail};

use crate::client::Interface;

const PACED_CONNECTION_COUNT: usize = 12;

#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    Wins,
    Thresholds,
    Prizes,
    Scores,
    Top,
    Rank,
}

#[derive(Clone, Copy)]
pub struct Load {
    pub operation: Operation,
    pub interface: Interface,
    pub connection_count: usize,
    pub pipeline_length: usize,
    /// Items a second on all connections. With 0, a connection sends as soon as it has its replies.
    pub rate: f64,
}

/// Parses `OPERATION:INTERFACE:CONNECTIONSxLENGTH`, or `OPERATION:INTERFACE:RATE/s`.
pub fn parse_load(text: &str) -> Result<Load> {
    let [operation, interface, shape] = Vec::from_iter(text.split(':'))[..] else { bail!("invalid load {text}") };
    let operation = match operation {
        "wins" => Operation::Wins,
        "thresholds" => Operation::Thresholds,
        "prizes" => Operation::Prizes,
        "scores" => Operation::Scores,
        "top" => Operation::Top,
        "rank" => Operation::Rank,
        _ => bail!("unknown operation {operation}"),
    };
    let interface = match interface {
        "plain" => Interface::Plain,
        "token" => Interface::Token,
        "batch" => Interface::Batch,
        _ => bail!("unknown interface {interface}"),
    };
    let (connection_count, pipeline_length, rate) = match shape.split_once('x') {
        Some((connection_count, length)) => (connection_count.parse()?, length.parse()?, 0.0),
        None => (PACED_CONNECTION_COUNT, 1, shape.trim_end_matches("/s").parse()?),
    };
    Ok(Load { operation, interface, connection_count, pipeline_length, rate })
}
