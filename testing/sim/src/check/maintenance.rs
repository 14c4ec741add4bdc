//! A leave to stop stays true, whoever asks for a later change.

use shoal_metadata::Image;

use super::order::describe;
use crate::promise::broken;

/// Of two images that are one entry apart. A partition comes to depend on brokers in maintenance only as one begins that.
pub(super) fn check_leaves_stand(earlier: &Image, later: &Image) {
    let mut with_leave = later.brokers().filter(|it| it.in_maintenance).peekable();
    let all_had_leave =
        with_leave.peek().is_some() && with_leave.all(|it| earlier.is_in_maintenance(it.id()));
    if earlier.index + 1 != later.index || !all_had_leave {
        return;
    }
    for topic in later.topics() {
        for (id, partition) in topic.partitions().filter(|(_, it)| later.rests_on_maintenance(topic, it)) {
            let before = earlier.topic(id.topic).zip(earlier.partition(id));
            if !before.is_some_and(|(topic, it)| earlier.rests_on_maintenance(topic, it)) {
                let (name, now) = (&topic.name, describe(partition));
                broken!(
                    LeaveToStop,
                    "{name}-{} has come to depend on a broker in maintenance: {now}",
                    id.index
                );
            }
        }
    }
}
