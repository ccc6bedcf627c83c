//! Headless Chromium, driven through the DevTools protocol over a pipe.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use latchdb_cluster::{WAIT_TIMEOUT, wait_until};
use serde_json::{Value, json};
use tempfile::TempDir;

const CHROMIUM_OPTIONS: [&str; 11] = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    // A test cluster has its own certificate authority.
    "--ignore-certificate-errors",
    "--remote-debugging-pipe",
];

/// A browser with one tab.
pub struct Browser {
    process: Child,
    messages: Receiver<Value>,
    command_count: u64,
    session_id: Option<Value>,
    /// Uncaught exceptions, and violations of the content security policy.
    pub errors: Vec<Value>,
    pub requested_urls: Vec<String>,
    _profile_directory: TempDir,
}

impl Browser {
    /// Starts the program that `CHROMIUM` names, or else `chromium` on `PATH`.
    pub fn start() -> Browser {
        let profile_directory = TempDir::new().unwrap();
        let mut process = Command::new("sh")
            // Chromium reads commands from descriptor 3, and writes to descriptor 4.
            .args(["-c", r#"exec "${CHROMIUM:-chromium}" "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1"#, "sh"])
            .args(CHROMIUM_OPTIONS)
            .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"))
            .arg(format!("--user-data-dir={}", profile_directory.path().display()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let (output, (sender, messages)) = (BufReader::new(process.stdout.take().unwrap()), channel());
        std::thread::spawn(move || {
            output
                .split(0)
                .map_while(|bytes| serde_json::from_slice(&bytes.ok()?).ok())
                .try_for_each(|message| sender.send(message))
        });
        let mut browser = Browser {
            process,
            messages,
            command_count: 0,
            session_id: None,
            errors: Vec::new(),
            requested_urls: Vec::new(),
            _profile_directory: profile_directory,
        };
        let target_id = browser.send_command("Target.createTarget", json!({"url": "about:blank"}))["targetId"].take();
        let mut session =
            browser.send_command("Target.attachToTarget", json!({"targetId": target_id, "flatten": true}));
        browser.session_id = Some(session["sessionId"].take());
        for method in ["Page.enable", "Runtime.enable", "Log.enable", "Network.enable"] {
            browser.send_command(method, json!({}));
        }
        browser.set_width(1280);
        browser
    }

    /// Returns the command's result, and records the events that precede it.
    pub fn send_command(&mut self, method: &str, parameters: Value) -> Value {
        self.command_count += 1;
        let mut command = json!({"id": self.command_count, "method": method, "params": parameters});
        if let Some(session_id) = &self.session_id {
            command["sessionId"] = session_id.clone();
        }
        self.process
            .stdin
            .as_mut()
            .unwrap()
            .write_all(format!("{command}\0").as_bytes())
            .expect("chromium is not running");
        loop {
            let mut message =
                self.messages.recv_timeout(WAIT_TIMEOUT).expect("chromium is not installed, or does not reply");
            if message["id"] == self.command_count {
                assert!(message["error"].is_null(), "{method} failed: {message}");
                return message["result"].take();
            }
            let event = message["params"].take();
            match message["method"].as_str() {
                Some("Runtime.exceptionThrown") => self.errors.push(event),
                Some("Log.entryAdded") if event["entry"]["source"] == "security" => self.errors.push(event),
                Some("Network.requestWillBeSent") => {
                    self.requested_urls.extend(event["request"]["url"].as_str().map(str::to_owned))
                }
                _ => {}
            }
        }
    }

    pub fn open_url(&mut self, url: &str) {
        self.send_command("Page.navigate", json!({ "url": url }));
    }

    pub fn set_width(&mut self, width: u32) {
        let metrics = json!({"width": width, "height": 1200, "deviceScaleFactor": 1, "mobile": false});
        self.send_command("Emulation.setDeviceMetricsOverride", metrics);
    }

    /// Returns the value of a JavaScript expression, or the description of its exception.
    pub fn evaluate_script(&mut self, expression: &str) -> Value {
        let mut reply = self.send_command("Runtime.evaluate", json!({"expression": expression, "returnByValue": true}));
        let field = if reply["exceptionDetails"].is_null() { "value" } else { "description" };
        reply["result"][field].take()
    }

    pub async fn wait_for_value(&mut self, expression: &str, expected: Value) {
        wait_until(&format!("{expression} is {expected}"), async || {
            let value = self.evaluate_script(expression);
            if value == expected { Ok(()) } else { Err(value) }
        })
        .await
    }

    /// Waits until the element that `selector` matches is visible and contains `expected`.
    pub async fn wait_for_text(&mut self, selector: &str, expected: &str) {
        let expression = format!("(x => x.checkVisibility() && x.innerText)(document.querySelector({selector:?}))");
        wait_until(&format!("{selector} shows {expected:?}"), async || {
            let value = self.evaluate_script(&expression);
            if value.as_str().is_some_and(|text| text.contains(expected)) { Ok(()) } else { Err(value) }
        })
        .await
    }

    pub async fn wait_for_count(&mut self, selector: &str, expected_count: usize) {
        self.wait_for_value(&format!("document.querySelectorAll({selector:?}).length"), json!(expected_count)).await
    }

    /// Replaces the content of an input with `text`, and presses Enter.
    pub fn submit_text(&mut self, selector: &str, text: &str) {
        self.evaluate_script(&format!("(x => {{ x.focus(); x.select(); }})(document.querySelector({selector:?}))"));
        self.send_command("Input.insertText", json!({ "text": text }));
        self.send_command("Input.dispatchKeyEvent", json!({"type": "keyDown", "key": "Enter", "text": "\r"}));
    }

    /// Writes `target/tmp/NAME.png`.
    pub fn save_screenshot(&mut self, name: &str) {
        let reply = self.send_command("Page.captureScreenshot", json!({"captureBeyondViewport": true}));
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}.png"));
        std::fs::write(path, STANDARD.decode(reply["data"].as_str().unwrap()).unwrap()).unwrap();
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // Waiting closes the command pipe, upon which Chromium exits with its child processes.
        let _ = self.process.wait();
    }
}
