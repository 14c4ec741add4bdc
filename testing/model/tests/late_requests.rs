//! The rules for late requests are enough, and none can go.

mod table;

use shoal_model::late_requests::{LateRequests, Rule};
use table::{holds, needs};

const CHANGES: LateRequests = LateRequests { requests: 3, are_commits: false, without: None };
const COMMITS: LateRequests = LateRequests { are_commits: true, ..CHANGES };

holds! {
    no_change_undoes_a_later_one: CHANGES;
    no_commit_undoes_a_later_one: COMMITS;
    #[ignore = "takes up to a few minutes"]
    nor_among_four_changes: LateRequests { requests: 4, ..CHANGES };
    #[ignore = "takes up to a few minutes"]
    nor_among_four_commits: LateRequests { requests: 4, ..COMMITS };
}

needs! {
    changes_need_the_probe: Probe, CHANGES;
    commits_need_the_probe: Probe, COMMITS;
    an_earlier_answer_is_no_probe: OnlyLaterBytesCount, CHANGES;
    a_change_to_the_same_value_must_be_on_record: SameValueFences, CHANGES;
    a_change_can_be_overtaken_during_its_probe: JudgeAgain, CHANGES;
    a_commit_can_be_overtaken_during_its_probe: JudgeAgain, COMMITS;
    a_late_commit_can_arrive_while_the_later_one_waits: WaitingCommitsFence, COMMITS;
    a_connection_can_arrive_as_late_as_its_request: OpeningShowsNothing, CHANGES;
}
