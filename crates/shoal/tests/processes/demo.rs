//! `shoal demo`.

use crate::harness::{Expect, Folder, shoal};

#[test]
fn survives_its_rack_and_loses_nothing() {
    let output = Folder::new().start("demo", &mut shoal("demo --seconds 12 --rate 2000")).succeeds();
    for news in ["the controller among them", "have new leaders", "has caught up", ", 0 failed", "none lost"]
    {
        assert!(output.contains(news), "it does not say {news:?}:\n{output}");
    }
}
