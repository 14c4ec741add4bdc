//! Which admin requests may still be obeyed, as far as their fencing tokens alone tell.

use std::time::Duration;

use shoal_base::Moment;
use shoal_metadata::{Admin, FencingToken, Image, Refusal, RefusalKind, ResourceKind};

use super::{Answer, refuse};

/// As long as a broker waits for the answer. Without it, a backlog that nobody awaits would keep all other requests waiting.
const LIFE: Duration = Duration::from_secs(8);

/// `image` is the committed one, so that a request which takes its own caller's right away is still obeyed whole.
pub fn check_fencing_token(
    now: Moment,
    image: &Image,
    fencing_token: &FencingToken,
    admin: &Admin,
) -> Answer {
    if now - fencing_token.issued.at >= LIFE {
        return Err(Refusal::untried("The controller was reached too late"));
    }
    let kind = match fencing_token.caller.as_ref().and_then(|caller| caller.lacks_right(image, admin)) {
        Some(ResourceKind::Topic) => RefusalKind::ForbiddenOnTopic,
        Some(_) => RefusalKind::ForbiddenOnCluster,
        None => return Ok(()),
    };
    refuse(kind, "The right has been taken away.")
}
