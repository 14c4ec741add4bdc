//! A write may take one round or two, and that may change at any moment.

mod table;

use shoal_model::waivers::{Rule, Waivers};
use table::{holds, needs};

const CHANGES: Waivers = Waivers { writes: 2, sessions: 3, without: None };

holds! {
    a_disk_knows_what_may_have_been_acknowledged_however_the_setting_changes: CHANGES;
}

needs! {
    a_crash_would_take_back_a_waiver: WaiverAwaitsTheSync, CHANGES;
    a_leader_would_go_by_a_waiver_that_has_ended: WaiverIsOfASession, CHANGES;
    a_confirmation_on_its_way_would_outlast_the_waiver: EndAwaitsTheLeader, CHANGES;
    the_last_write_before_the_change_would_raise_no_alarm: WaiverStaysForThePast, CHANGES;
}
