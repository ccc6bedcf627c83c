use std::time::Duration;

use latchdb_client::{Client, ClientOptions, Verdict};

/// `addresses` is a list such as `["eu-1:7000", "eu-2:7000", "eu-3:7000"]`.
async fn record_win(addresses: &[String]) -> Result<(), Box<dyn std::error::Error>> {
    let client = Client::connect(ClientOptions::new(addresses)).await?;
    client.tally_event("wins:alice", "match-17", 1).await.into_result()?;
    match client.check_at_least("wins:alice", 100, Duration::ZERO).await? {
        Verdict::Yes => println!("alice has 100 wins"),
        Verdict::NotYetKnown => println!("ask again later"),
        Verdict::Never => println!("the key is final below 100"),
    }
    Ok(())
}
