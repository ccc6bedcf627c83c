//! Connecting, heartbeats and operator requests.

use std::time::Duration;

use latchdb_client::*;
use latchdb_command::ClusterId;
use latchdb_command::shards::{ShardAssignment, ShardListing, ShardMap, ShardReplica};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use crate::mock::*;

#[tokio::test]
async fn connect_explains_why_no_address_works() {
    assert!(matches!(Client::connect(ClientOptions::new([""; 0])).await, Err(ConnectError::InvalidOptions(_))));
    assert!(TlsOptions::from_ca_pem(b"not a certificate").is_err());
    for (reply, expected) in
        [("-NOAUTH invalid token\r\n", "rejected the connection: NOAUTH"), ("HTTP/1.1 400", "RESP port")]
    {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let options =
            ClientOptions { connect_timeout: LONG_TIMEOUT, ..ClientOptions::new([listener.local_addr().unwrap()]) };
        let send_reply = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.write_all(reply.as_bytes()).await.unwrap();
            socket
        };
        let error = tokio::join!(Client::connect(options), send_reply).0.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn replica_of_another_cluster_is_never_used() {
    let replicas = start_replicas(["eu-a-1"]).await;
    let client = connect_client(&replicas, |options| options.max_retry_count = 0).await;
    replicas[0].access_state(|state| state.identity.cluster_id = ClusterId(2));
    replicas[0].set_reaction(Reaction::Disconnect);
    assert!(matches!(client.raise_max("best:a", 1).await, UpdateOutcome::Unknown { .. }));
    replicas[0].set_reaction(Reaction::Succeed);
    loop {
        let UpdateOutcome::Refused(error) = client.raise_max("best:a", 1).await else { panic!("expected a refusal") };
        if error.message.contains("belongs to cluster 0000000000000002") {
            break;
        }
    }
    assert_eq!(replicas[0].list_requests().len(), 1);
}

#[tokio::test]
async fn waiting_query_stays_on_a_replica_until_it_stops_answering_pings() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    let silence_timeout = Duration::from_secs(1);
    let client = connect_client(&replicas, |options| options.silence_timeout = silence_timeout).await;
    assert_eq!(client.check_at_least("wins:a", 0, Duration::ZERO).await, Ok(Verdict::Yes));
    replicas[0].set_reaction(Reaction::Hold);
    let query = tokio::spawn(async move { client.check_at_least("wins:a", 1, LONG_TIMEOUT).await });
    tokio::time::sleep(2 * silence_timeout).await;
    assert!(replicas[1].list_requests().is_empty());
    replicas[0].access_state(|state| state.is_ping_ignored = true);
    assert_eq!(query.await.unwrap(), Ok(Verdict::Yes));
}

#[tokio::test]
async fn admin_change_is_not_repeated_after_an_unknown_outcome() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_reaction(fail_with(ErrorCode::Unknown));
    let client = connect_client(&replicas, |options| options.max_retry_count = 2).await;
    assert!(client.send_admin_request(AdminRequest::RemoveReplica { name: "eu-3".into() }).await.is_err());
    assert_eq!(replicas[0].list_requests().len(), 1);
    assert!(client.send_admin_request(AdminRequest::GetStatus { include_digest: false }).await.is_err());
    assert_eq!(replicas[0].list_requests().len(), 4);
}

#[test]
fn debug_output_omits_the_access_token() {
    let options = ClientOptions { auth_token: Some("hunter2".into()), ..ClientOptions::new(["replica:7000"]) };
    assert!(!format!("{options:?}").contains("hunter2"));
}

#[tokio::test]
async fn clients_of_a_failed_replica_spread_over_learners_and_origins() {
    let names = ["eu-a-1", "eu-b-1", "eu-c-1", "eu-a-2", "eu-b-2", "eu-c-2", "eu-a-3"];
    let replicas = start_replicas(names).await;
    let origin_names = Vec::from_iter(names[..3].iter().map(|name| name.to_string()));
    replicas.iter().for_each(|replica| replica.access_state(|state| state.origin_names = origin_names.clone()));
    replicas[0].set_reaction(fail_with(ErrorCode::Refused));
    for _ in 0..40 {
        let client = connect_client(&replicas, |_| {}).await;
        client.raise_max("best:a", 1).await.into_result().unwrap();
        client.submit_query(&Query::Filled { key: b"rounds:a" }, Duration::ZERO).await.unwrap();
    }
    let update_counts = replicas.each_ref().map(|replica| replica.list_updates().len());
    let is_queried = |index: &usize| replicas[*index].list_requests().len() > update_counts[*index];
    assert_eq!(update_counts.map(|count| count > 0), [true, true, true, false, false, false, false]);
    assert_eq!((1..3).filter(is_queried).count(), 0);
    assert!((3..7).filter(is_queried).count() > 1);
}

#[tokio::test]
async fn connects_although_the_first_shard_fails_before_it_lists_the_shards() {
    let mut replicas = Vec::from(start_replicas(["eu-a-0", "eu-a-1"]).await);
    let (cluster_ids, mut listed_replicas) = ([ClusterId(1), ClusterId(2)], Vec::new());
    for (shard, replica) in replicas.iter().enumerate() {
        replica.set_reaction(Reaction::Hold);
        let name = replica.access_state(|state| {
            (state.identity.cluster_id, state.identity.shard) = (cluster_ids[shard], Some((shard, 2)));
            state.identity.name.clone()
        });
        let (region, resp_address, http_address) = ("eu".to_owned(), replica.address.clone(), String::new());
        let (is_spanning, is_ready) = (false, None);
        listed_replicas.push(ShardReplica {
            name,
            shard,
            region,
            is_spanning,
            resp_address,
            http_address,
            is_ready,
            is_reachable: true,
        });
    }
    let options = ClientOptions {
        request_timeout: Duration::from_secs(1),
        ..ClientOptions::new(replicas.iter().map(|replica| &replica.address))
    };
    let fail_first_shard = async {
        wait_until(|| replicas.iter().any(|replica| !replica.list_requests().is_empty())).await;
        let index = replicas.iter().position(|replica| replica.list_requests().is_empty()).unwrap();
        let listing = ShardListing {
            assignment: ShardAssignment { index, map: ShardMap::divide_evenly(&cluster_ids).unwrap() },
            region: "eu".to_owned(),
            replicas: listed_replicas,
            removed_replicas: Default::default(),
        };
        replicas[index].access_state(|state| state.shard_listing = Some(listing));
        drop(replicas.remove(1 - index));
    };
    assert_eq!(tokio::join!(Client::connect(options), fail_first_shard).0.unwrap().get_shard_count(), 2);
}
