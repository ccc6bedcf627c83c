//! Times the per-item costs of the request path: `cargo run --release -p latchdb-protocol --example codec_speed`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use latchdb_command::*;
use latchdb_protocol::*;

const ITEM_COUNT: u64 = 1000;

/// Prints the median and the maximum of 9 runs of `process_items`, which handles `ITEM_COUNT` items.
fn report_speed(name: &str, mut process_items: impl FnMut()) {
    const REPEAT_COUNT: u64 = 300;
    let mut samples = [0.0; 9].map(|_: f64| {
        let start = Instant::now();
        (0..REPEAT_COUNT).for_each(|_| process_items());
        start.elapsed().as_nanos() as f64 / (REPEAT_COUNT * ITEM_COUNT) as f64
    });
    samples.sort_by(f64::total_cmp);
    println!("{name:<44} median {:7.1} ns, maximum {:7.1} ns", samples[4], samples[8]);
}

fn build_pipeline(build_line: impl Fn(u64, u64) -> String) -> Vec<u8> {
    let mut pipeline = Vec::new();
    for index in 1..=ITEM_COUNT {
        let line = build_line(index, index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40);
        write_request(&mut pipeline, &line.split(' ').collect::<Vec<_>>());
    }
    pipeline
}

#[derive(Default)]
struct Server {
    frames: RequestParser,
    commands: CommandParser,
    updates: UpdatePacker,
    queries: QueryPacker,
}

impl Server {
    fn pack_pipeline(&mut self, mut input: &[u8]) -> (PackedUpdates, PackedQueries) {
        while let Some((arguments, size)) = self.frames.parse(input).unwrap() {
            match self.commands.parse(arguments).unwrap() {
                Command::Update { update, .. } => self.updates.push(&update).unwrap(),
                Command::Query { query, .. } => self.queries.push(&query).unwrap(),
                command => panic!("unexpected {command:?}"),
            }
            input = &input[size..];
        }
        (self.updates.finish(), self.queries.finish())
    }
}

fn main() {
    let build_increment =
        |index, player| format!("INCRBY shots:player:{player} 1 DOT 4503599627382841 {}", index + 9_000_000);
    let build_max = |index, player| format!("MAX best:player:{player} {index}");
    let build_tally = |index, player| format!("TALLY wins:player:{player} match:{index}");
    let mixed_pipeline = build_pipeline(|index, player| match player % 20 {
        0 => build_tally(index, player),
        1..=5 => build_max(index, player),
        _ => build_increment(index, player),
    });
    let query_pipeline = build_pipeline(|_, player| format!("ATLEAST wins:player:{player} 100"));
    let mut server = Server::default();
    for (name, pipeline) in [
        ("INCRBY", &build_pipeline(build_increment)),
        ("MAX", &build_pipeline(build_max)),
        ("TALLY", &build_pipeline(build_tally)),
        ("mixed updates", &mixed_pipeline),
        ("ATLEAST", &query_pipeline),
    ] {
        report_speed(&format!("RESP to packed: {name}"), || drop(black_box(server.pack_pipeline(pipeline))));
    }

    let (updates, queries) = (server.pack_pipeline(&mixed_pipeline).0, server.pack_pipeline(&query_pipeline).1);
    report_speed("validate a packed update", || drop(black_box(PackedUpdates::parse(updates.as_bytes().clone()))));
    report_speed("iterate over a packed update", || updates.iter().for_each(|update| _ = black_box(&update)));
    report_speed("validate a packed query", || drop(black_box(PackedQueries::parse(queries.as_bytes().clone()))));
    report_speed("iterate over a packed query", || queries.iter().for_each(|query| _ = black_box(&query)));
    report_token_speed();
}

fn report_token_speed() {
    let responses: Vec<Response> = (0..ITEM_COUNT)
        .map(|step| {
            let frontier =
                (0..200).map(|stream| (StreamId(stream << 52), 1_000_000 + step % 8 * (stream % 5))).collect();
            let token = Arc::new(SessionToken { issuer: 1, frontier, ..SessionToken::default() });
            Response { body: ResponseBody::Updates { failures: Vec::new() }, token }
        })
        .collect();
    let (mut encoder, mut decoder, mut output) =
        (BatchReplyEncoder::default(), BatchReplyDecoder::default(), Vec::new());
    let mut transfer_response = |response: &Response| {
        output.clear();
        encoder.write_response(&mut output, 1, response);
        let Ok(Some((Reply::Bulk(payload), _))) = parse_reply(&output) else { panic!("expected a bulk string") };
        black_box(decoder.decode_reply(payload).unwrap());
    };
    report_speed("200-stream token: delta, both ends", || responses.iter().for_each(&mut transfer_response));
    report_speed("200-stream token: unchanged, both ends", || {
        (0..ITEM_COUNT).for_each(|_| transfer_response(&responses[0]))
    });
    report_speed("200-stream token: text, both ends", || {
        responses.iter().for_each(|response| drop(black_box(SessionToken::parse_text(response.token.format_text()))));
    });
    println!("200-stream token: {} bytes as text", responses[0].token.format_text().len());
}
