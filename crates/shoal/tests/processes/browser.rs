//! Headless Chromium, driven over its debugging pipe: JSON messages, each ended by a zero byte.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{Folder, PATIENCE};

/// Chromium ends when its pipe closes, so it cannot outlive the test.
pub struct Browser {
    process: Child,
    replies: BufReader<ChildStdout>,
    session: Option<Value>,
    calls: u64,
    _profile: Folder,
}

impl Browser {
    pub fn open(url: &str) -> Self {
        let profile = Folder::new();
        let line = r#"exec chromium --headless --no-sandbox --no-proxy-server --disable-background-networking \
            --ignore-certificate-errors --window-size=1440,1000 \
            --remote-debugging-pipe --user-data-dir="$0" 3<&0 4>&1 >/dev/null 2>&1"#;
        let mut command = Command::new("sh");
        command.args(["-c", line]).arg(profile.join("profile")).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn().unwrap();
        let replies = BufReader::new(process.stdout.take().unwrap());
        let mut browser = Self { process, replies, session: None, calls: 0, _profile: profile };
        let tab = browser.call("Target.createTarget", json!({"url": "about:blank"}))["targetId"].take();
        let mut attached = browser.call("Target.attachToTarget", json!({"targetId": tab, "flatten": true}));
        browser.session = Some(attached["sessionId"].take());
        browser.call("Runtime.enable", json!({}));
        browser.call("Page.navigate", json!({"url": url}));
        browser
    }

    /// Waits until what `selector` finds shows each of `texts`.
    #[track_caller]
    pub fn shows(&mut self, selector: &str, texts: &[&str]) {
        let expression =
            format!("[...document.querySelectorAll({})].map(it => it.innerText).join(' ')", json!(selector));
        let deadline = Instant::now() + PATIENCE;
        loop {
            let shown = self.evaluate(&expression);
            let shown = Vec::from_iter(shown.as_str().unwrap_or_default().split_whitespace()).join(" ");
            if texts.iter().all(|text| shown.contains(text)) {
                return;
            }
            assert!(Instant::now() < deadline, "{selector} shows {shown:?}, and not {texts:?}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    pub fn evaluate(&mut self, expression: &str) -> Value {
        self.call("Runtime.evaluate", json!({"expression": expression}))["result"]["value"].take()
    }

    fn call(&mut self, method: &str, parameters: Value) -> Value {
        self.calls += 1;
        let mut call = json!({"id": self.calls, "method": method, "params": parameters});
        if let Some(session) = &self.session {
            call["sessionId"] = session.clone();
        }
        _ = write!(self.process.stdin.as_ref().unwrap(), "{call}\0");
        loop {
            let mut bytes = Vec::new();
            self.replies.read_until(0, &mut bytes).unwrap();
            assert_eq!(bytes.pop(), Some(0), "Chromium is missing or has ended; try `cargo xtask test`");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            assert!(message["method"] != "Runtime.exceptionThrown", "the page threw: {message}");
            if message["id"] == self.calls {
                return message["result"].take();
            }
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = self.process.wait();
    }
}
