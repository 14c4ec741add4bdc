//! The rules of generations are enough, and none can go.

mod table;

use shoal_model::generations::{Generations, Rule};
use table::{holds, needs};

const OVERRIDE: Generations =
    Generations { copies: 3, writes: 3, failovers: 0, overrides: 1, skips: 0, repairs: 0, without: None };
const SKIP: Generations = Generations { writes: 2, failovers: 1, overrides: 0, skips: 1, ..OVERRIDE };
const REPAIR: Generations = Generations { writes: 2, repairs: 1, ..OVERRIDE };
const ALL_IN_A_PAIR: Generations =
    Generations { copies: 2, writes: 3, failovers: 1, overrides: 2, skips: 1, repairs: 1, without: None };

holds! {
    copies_agree_after_an_override: OVERRIDE;
    copies_agree_after_two_overrides: Generations { overrides: 2, ..OVERRIDE };
    copies_agree_after_a_skip_and_a_failover: SKIP;
    copies_agree_after_an_outdated_one_has_repaired_the_leader: REPAIR;
    a_pair_agrees_after_all_of_those: ALL_IN_A_PAIR;
    #[ignore = "takes minutes"]
    so_do_three_copies: Generations { copies: 3, overrides: 1, ..ALL_IN_A_PAIR };
}

needs! {
    a_pass_must_raise_the_basis: PassesRaiseTheBasis, OVERRIDE;
    a_source_must_raise_the_basis: SourcesRaiseTheBasis, OVERRIDE;
    a_leader_must_check_itself: LeadersCheckThemselves, OVERRIDE;
    a_skip_must_begin_a_generation: SkipsBeginAGeneration, SKIP;
    a_repair_from_another_generation_must_begin_one: RepairsBeginAGeneration, REPAIR;
    a_count_of_losses_cannot_name_a_generation: NamesAreUnique, SKIP;
    a_skip_must_wait_for_the_isr: SkipsWaitForTheIsr, SKIP;
    an_outdated_copy_must_stay_out: OutdatedCopiesStayOut, OVERRIDE;
    a_replacement_must_start_again: ReplacementsStartAgain, SKIP;
}
