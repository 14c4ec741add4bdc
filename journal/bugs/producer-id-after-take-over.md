# producer-id-after-take-over

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

After a take-over a new producer got the id of a running one, and its records were acknowledged as retries and never stored.

It was mended already: [the count of registrations leaps](../forgetful-voters.md#what-a-take-over-must-leap-past). Its case holds at `a1e97be`, and
`a_take_over_gives_out_no_producer_id_of_a_lost_registration_again` holds the rule.
