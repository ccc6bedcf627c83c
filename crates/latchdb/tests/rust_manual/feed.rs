use std::time::Duration;

use latchdb_client::{Client, CommandError, FeedOptions};

async fn pay_prizes(client: &Client, pay_once: impl Fn(&str, &[u8])) -> Result<(), CommandError> {
    let mut consumer = client.create_feed_consumer(FeedOptions::new("prize", "payer"));
    loop {
        let events = consumer.receive_events(Duration::from_secs(30)).await?;
        for event in &events {
            pay_once(&event.event_id, &event.key);
        }
        consumer.acknowledge_events(&events).await?;
    }
}
