//! The tag by which a step of `shoal apply` names its [`Plan`].

use std::collections::BTreeMap;

use bytes::Bytes;
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Admin, Image, PLAN_TAG, Plan};

use crate::failure::Failure;

/// Has the controller hold these steps to the plan that their request names, if it names one.
pub(crate) fn hold_to_plan(
    image: &Image,
    tags: &BTreeMap<i32, Bytes>,
    steps: Vec<Result<Admin, Failure>>,
) -> Vec<Result<Admin, Failure>> {
    let Some(tag) = tags.get(&PLAN_TAG) else { return steps };
    let plan = Plan::from_bytes(tag).filter(|_| image.version >= Plan::SINCE);
    let held = |step| Ok(Admin::Planned(plan.ok_or(ErrorCode::InvalidRequest)?, Box::new(step)));
    steps.into_iter().map(|step| step.and_then(held)).collect()
}
