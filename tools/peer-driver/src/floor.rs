//! The machine's limits: a sync, and a loopback round trip.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use serde_json::{Value, json};

use crate::recording::Recording;

const SAMPLE_COUNT: u64 = 2000;

fn measure_operation(mut run_operation: impl FnMut(u64) -> std::io::Result<()>) -> Result<Value> {
    let mut recording = Recording::default();
    for index in 0..SAMPLE_COUNT {
        let start = Instant::now();
        run_operation(index)?;
        recording.record_latency(start.elapsed(), 1);
    }
    Ok(json!({"p50_ms": recording.get_quantile_ms(0.5), "p99_ms": recording.get_quantile_ms(0.99)}))
}

pub fn measure_floors(directory: &Path, address: &str) -> Result<Value> {
    let file = File::create(directory.join("floor"))?;
    let write_block = |index| file.write_all_at(&[1; 4096], index * 4096).and_then(|()| file.sync_data());
    let append = measure_operation(write_block)?;
    let overwrite = measure_operation(write_block)?;
    let listener = TcpListener::bind(address)?;
    let mut client = TcpStream::connect(address)?;
    let (mut server, _) = listener.accept()?;
    std::thread::spawn(move || {
        let mut message = [0; 64];
        while server.read_exact(&mut message).and_then(|()| server.write_all(&message)).is_ok() {}
    });
    let round_trip = measure_operation(|_| client.write_all(&[0; 64]).and_then(|()| client.read_exact(&mut [0; 64])))?;
    Ok(json!({"append_sync": append, "overwrite_sync": overwrite, "round_trip": round_trip}))
}
