//! `EXPLAIN` through RESP, HTTP and the command line.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use serde_json::{Value, json};

use crate::clients::{HttpClient, RawConnection};
use crate::common::{BINARY, assert_contains, run_against_cluster};
use crate::start_cluster;

#[tokio::test]
async fn every_interface_explains_a_key_that_is_not_utf8() {
    const QUOTED_KEY: &str = r#""wins:\xff\x00""#;
    let cluster = start_cluster().await;
    let mut connection = RawConnection::open(&cluster, "eu-1");
    assert_eq!(connection.run_command(&format!("TALLY {QUOTED_KEY} first 2")), "+OK");
    connection.run_command(&format!("EXPLAIN {QUOTED_KEY}"));
    let resp_reply: Value = connection.read_line().parse().unwrap();
    let key = json!({"base64": "d2luczr/AA=="});
    assert_eq!([&resp_reply["explanation"]["key"], &resp_reply["explanation"]["progress"]], [&key, &json!("2")]);
    let http_reply =
        HttpClient::new(&cluster, "eu-1").post_json("/v1/admin", json!({"request": "explain", "key": key}));
    assert_eq!(http_reply, (200, resp_reply));

    let text = run_against_cluster(&cluster, &format!("explain {QUOTED_KEY}")).unwrap();
    for expected in [QUOTED_KEY, "Progress: 2 in tally(2)", "has fired, and is not acknowledged by payer"] {
        assert_contains(&text, expected);
    }
    assert_contains(&run_against_cluster(&cluster, "explain \"wins:a").unwrap_err(), "quote");
    let address = cluster.find_replica("eu-1").unwrap().resp_address.to_string();
    let output =
        Command::new(BINARY).args(["explain", "--address", &address]).arg(OsStr::from_bytes(b"wins:\xfe")).output();
    assert_contains(&String::from_utf8(output.unwrap().stdout).unwrap(), r#""wins:\xfe" is"#);
}
